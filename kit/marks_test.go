package kit

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// Each move leaves both groups with one more range.
func TestADeliveryAndItsMarksDoNotGrowWithScatteredMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, from, to := newStepped(t, newScripted(1, 0)), keyIn(1, sandboxGroups), keyIn(2, sandboxGroups)
		const moves = 100
		var entryBytes []int
		for slot, sent := route.Slot(1), 0; len(entryBytes) < moves; slot += 10 {
			if slot == route.SlotOf(from) {
				continue
			}
			d.move(move.Move{Slots: route.Range{First: slot, Last: slot}, From: 1, To: 2})
			var entry []byte
			for range 2 {
				sent++
				must(d.scripted.run.Do(t.Context(), d.Client(), from, fmt.Sprint(sent), []Step{{"send", to, 0}}))
				parcels, theirs := []state.Parcel{{From: d.fleet.work[1].Owned, Messages: d.fleet.work[1].Sent}}, d.fleet.work[2].Owned
				entry = state.Deliver(sandboxSlots, 0, theirs, parcels, false)
				if _, err := state.Outcome(d.fleet.apply(2, entry), nil); errors.Is(err, state.ErrUnknownSlots) && sent%2 == 1 {
					must(state.Outcome(d.fleet.apply(2, state.Deliver(sandboxSlots, 0, theirs, parcels, true)), nil))
				} else {
					check(t, err)
				}
			}
			entryBytes = append(entryBytes, len(entry))
		}
		var snapshot bytes.Buffer
		check(t, d.fleet.machines[2].Snapshot(afloat.Point{})(&snapshot))
		if last := entryBytes[moves-1]; last > entryBytes[0]+20 || snapshot.Len() > 64<<10 {
			t.Fatalf("a delivery has grown from %d bytes to %d, and the receiver keeps %d", entryBytes[0], last, snapshot.Len())
		}
		d.deliver() // The courier delivers all of them again.
		if got := must(d.show.Ask(t.Context(), d.Client(), to, struct{}{})); got.Received[from] != 2*moves || len(got.Notes) > 0 {
			t.Fatalf("the receiver has %v", got)
		}
	})
}

// BenchmarkDelivery applies a delivery of one message, in a group that has had parcels from so many others.
func BenchmarkDelivery(b *testing.B) {
	for _, senders := range []int{1, 4000} {
		b.Run(fmt.Sprint("senders=", senders), func(b *testing.B) {
			s := newScripted(1, 0)
			f := newMemoryFleet(s.Service, newYear, func(afloat.GroupID, state.Work) {})
			defer f.close()
			f.apply(1, must(s.run.request(sandboxSlots, keyIn(1, sandboxGroups), "1", []Step{{"send", keyIn(2, sandboxGroups), 0}})).Command)
			own, to := f.work[1], state.SetOf(sandboxSlots.RangesOf(2))
			deliver := func(from state.SlotSet) {
				own.Sent[0].Seq++
				must(state.Outcome(f.apply(2, state.Deliver(sandboxSlots, 0, to, []state.Parcel{{From: from, Messages: own.Sent}}, false)), nil))
			}
			for i := range route.Slot(senders - 1) {
				deliver(state.SetOf([]route.Range{{First: 8192 + i, Last: 8192 + i}}))
			}
			for b.Loop() {
				deliver(own.Owned)
			}
		})
	}
}
