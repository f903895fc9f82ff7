package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

func TestACaptureHoldsNoRowInMemoryAndIsMadeAgainAfterACrash(t *testing.T) {
	sim := disk.NewSim(1)
	db := openOn(t, sim)
	m := tallyOn(t, db)
	var batch []*afloat.Command
	for n := uint64(1); n <= 200; n++ {
		c := commandNumbered(n)
		if n == 100 {
			c.Data = Cut(oneGroup, 1)
		}
		batch = append(batch, c)
	}
	atCut := func(m *Machine) []byte {
		var b bytes.Buffer
		ok(t, m.SnapshotAtCut(1)(&b))
		return b.Bytes()
	}
	whole := tallyOn(t, openOn(t, disk.NewSim(2)))
	ok(t, whole.Apply(batch[:100]))
	want := snapshotOf(t, whole)

	ok(t, m.Apply(batch))
	if held := m.captures.list[0].rows.changes.Len(); held > 0 || !bytes.Equal(atCut(m), want) {
		t.Fatalf("the capture holds %d rows, or is not the state at the cut", held)
	}
	ok(t, db.Close()) // The machine writes nothing more.
	again, stamp, err := openOn(t, sim).Open(1, tally{}, func(afloat.GroupID, Work) {})
	ok(t, err)
	ok(t, again.Apply(batch[binary.BigEndian.Uint64(stamp[:]):]))
	ok(t, whole.Apply(batch[100:]))
	if !bytes.Equal(atCut(again), want) || !bytes.Equal(snapshotOf(t, again), snapshotOf(t, whole)) {
		t.Fatal("the log has led to another state after the crash")
	}
}

func TestAReleaseCountsThoughItComesBeforeItsCut(t *testing.T) {
	m := tallyOn(t, openOn(t, disk.NewSim(1)))
	apply := func(entry []byte) { ok(t, m.Apply([]*afloat.Command{{Data: entry}})) }
	apply(Cut(oneGroup, 1))
	for cut := uint64(2); cut < 100; cut += 3 {
		apply(Release(oneGroup, cut))
		apply(Cut(oneGroup, cut))
		apply(Release(oneGroup, cut+1))
		apply(Cut(oneGroup, cut+2))
		ok(t, m.SnapshotAtCut(cut+2)(io.Discard))
		apply(Release(oneGroup, cut+2))
		if err := m.SnapshotAtCut(cut)(io.Discard); !errors.Is(err, ErrNoCapture) {
			t.Fatalf("a released cut gives %v", err)
		}
	}
	if ok(t, m.SnapshotAtCut(1)(io.Discard)); len(m.captures.list) != 1 {
		t.Fatalf("one open cut has %d captures", len(m.captures.list))
	}
}
