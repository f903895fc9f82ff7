package pebble

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/afloat-raft/afloat/backend"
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
	want := `01=020209
020000000000000007=07000000000003` + strings.Repeat("00", 46) + `
030000000000000007` + `0000000000000001` + `0002=0103000000026869020300000000
030000000000000007` + `0000000000000002` + `0000=
`
	if got.String() != want {
		t.Fatalf("the records are\n%s", &got)
	}
}

func FuzzKeys(f *testing.F) {
	f.Add(run{7, 1, 2}.key())
	f.Add(head{1, 2, 300}.append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := decodeRun(b); err == nil && !bytes.Equal(r.key(), b) {
			t.Fatalf("%x is not the key of %v", b, r)
		}
		if h, err := decodeHead(b); err == nil && must(decodeHead(h.append(nil))) != h {
			t.Fatalf("%v does not survive encoding", h)
		}
	})
}

// FuzzRun reads a value that Pebble's own checksums would pass.
func FuzzRun(f *testing.F) {
	f.Add(backend.AppendEntry(backend.AppendEntry(nil, &backend.Entry{Index: 1, Term: 3, Data: []byte("hi")}), &backend.Entry{Index: 2}), uint16(2))
	db := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	f.Fuzz(func(t *testing.T, value []byte, count uint16) {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		check(t, batch.Set(run{7, 1, count}.key(), value, nil))
		it := must(batch.NewIter(nil))
		defer it.Close()
		entries, err := readEntries(it, 7, 1, 2, 1<<30)
		if !errors.Is(err, backend.ErrDamaged) && (len(entries) != 2 || entries[0].Index != 1 || entries[1].Index != 2) {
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
