package pebble

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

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
020000000000000007=070000000003` + strings.Repeat("00", 46) + `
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
