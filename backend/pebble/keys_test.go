package pebble

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

func TestRecordsKeepTheirBytes(t *testing.T) {
	l, _ := simLogs(t, small)
	entries := []backend.Entry{{Index: 1, Term: 3, Data: []byte("hi")}, {Index: 2, Term: 3}}
	check(t, l.Apply(backend.Batch{Sequence: 8, Updates: []backend.Update{{Group: 7, State: &backend.State{Group: 7, Term: 3}, Entries: entries}}}),
		l.Apply(backend.Batch{Sequence: 9, Updates: []backend.Update{{Group: 7, Cut: 2}}}))
	var got strings.Builder
	it := must(l.Backend.(*instance).db.NewIter(nil))
	for valid := it.First(); valid; valid = it.Next() {
		fmt.Fprintf(&got, "%x=%x\n", it.Key(), it.Value())
	}
	check(t, it.Close())
	want := `010000000000000000=0000000000000000
010000000000000002=0000000000000009
020000000000000007=070000000000` + `0000000000` + `03` + strings.Repeat("00", 47) + `
030000000000000007` + `0000000000000001=0103000000026869
`
	if got.String() != want {
		t.Fatalf("the records are\n%s", &got)
	}
}

// FuzzEntry reads a key and a value that Pebble's own checksums would pass.
func FuzzEntry(f *testing.F) {
	f.Add(entryKey(7, 1), backend.AppendEntry(nil, &backend.Entry{Index: 1, Term: 3, Data: []byte("hi")}))
	f.Add(entryKey(7, 1), backend.AppendEntry(nil, &backend.Entry{Index: 2}))
	db := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	f.Fuzz(func(t *testing.T, key, value []byte) {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		check(t, batch.Set(key, value, nil))
		it := must(batch.NewIter(nil))
		defer it.Close()
		entries, err := (&spillReader{fs: disk.NewSim(1), spills: new(spills)}).readEntries(it, 7, 1, 1, 1<<30)
		if !errors.Is(err, backend.ErrDamaged) && (len(entries) != 1 || entries[0].Index != 1) {
			t.Fatalf("got %v, %v", entries, err)
		}
	})
}

// An upgrade of Pebble must not raise its format by itself: the release before could not open the store again.
func TestPebblesOwnFormatIsFrozen(t *testing.T) {
	l, _ := simLogs(t, small)
	if got := l.Backend.(*instance).db.FormatMajorVersion(); got != 24 {
		t.Fatalf("the format is %d", got)
	}
}
