package pebble

import (
	"bytes"
	"encoding/hex"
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
	l, sim := simLogs(t, small)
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
020000000000000007=070000000000` + `0000000000` + `03` + strings.Repeat("00", 47) + `
030000000000000007` + `0000000000000001` + `0002=0000000000000004` + `00000008` + `0000000e` + `39cd1f63
030000000000000007` + `0000000000000002` + `0000=
040000000000000004=
`
	if got.String() != want {
		t.Fatalf("the records are\n%s", &got)
	}
	const frame = "4116478d" + "0000001d" + "0103000000026869020300000000" // checksum, length and kind, two entries
	if got := hex.EncodeToString(must(disk.ReadFile(sim, simDir+"/db/000002.log"))[:len(frame)/2]); got != frame {
		t.Fatalf("the log begins with %s", got)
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

// FuzzRun reads a value that has passed its checksum.
func FuzzRun(f *testing.F) {
	f.Add(backend.AppendEntry(backend.AppendEntry(nil, &backend.Entry{Index: 1, Term: 3, Data: []byte("hi")}), &backend.Entry{Index: 2}), uint16(2))
	db := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	f.Fuzz(func(t *testing.T, value []byte, count uint16) {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		check(t, batch.Set(run{7, 1, count}.key(), pointer{}.append(nil), nil))
		it := must(batch.NewIter(nil))
		defer it.Close()
		entries, err := readEntries(it, func(pointer) ([]byte, error) { return value, nil }, 7, 1, 2, 1<<30)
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
