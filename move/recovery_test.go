package move

import (
	"testing"

	"github.com/afloat-raft/afloat/route"
)

// A second recovery may lose the claim that thawed the slots before the settle.
func TestASettleUndoesAFrozenMoveOfSlotsThatHaveGone(t *testing.T) {
	slots := route.Range{Last: 9}
	s := State{Version: 3, Founded: 1, Owned: route.Map{Founded: 1}.RangesOf(1), Out: Giving{Frozen, slots, 2}, InDoubt: true}
	if s.settle(1, &entry{Moves: route.Moves{{Slots: slots, Group: 3, Epoch: 2}}}); s.Out.Phase != Undone || s.owns(slots) {
		t.Fatalf("the state is %+v", s)
	}
}

func TestSlotsHaveMovedOnThoughTheirGiverHasLearnedOfThat(t *testing.T) {
	slots := route.Range{Last: 9}
	given := route.Moves{{Slots: slots, Group: 2, Epoch: 1}}
	later := given.Merge(route.Moves{{Slots: route.Range{First: 9, Last: 9}, Group: 3, Epoch: 2}})
	giver := func(moves route.Moves) *State { return &State{Moves: moves, Out: Giving{Given, slots, 2}} }
	if giver(given).movedOn(given) || !giver(given).movedOn(later) || !giver(later).movedOn(later) {
		t.Fatal("a giver would take back slots that a third group has, or leave those that no group has")
	}
}

// That move cannot end while its taker is in doubt, and the taker settles only after the adoption.
func TestAGroupAdoptsSlotsThoughItsOlderMoveOfThemHasNotEnded(t *testing.T) {
	slots := route.Range{Last: 9}
	s := State{Version: 3, Founded: 1, Moves: route.Moves{{Slots: slots, Group: 2, Epoch: 1}}, Out: Giving{Given, slots, 2}}
	if v := s.adopt(1, &entry{Moves: route.Moves{{Slots: slots, Group: 1, Epoch: 2}}}); v != taken || !s.owns(slots) || len(s.Serving()) > 0 {
		t.Fatalf("the verdict is %d, and the state is %+v", v, s)
	}
}

// The slots have gone from the taker to a third group and back. The giver learns only of the last of those moves, which names the same group as its own.
func TestARecoveredGiverTakesNoSlotsBackThatHaveMovedSince(t *testing.T) {
	slots := route.Range{Last: 9}
	giver := State{Version: 3, Founded: 1, Moves: route.Moves{{Slots: slots, Group: 2, Epoch: 1}}, Out: Giving{Given, slots, 2}, InDoubt: true}
	r, err := Open(1, noRows{}, encode(&giver))
	for _, e := range []entry{{Step: learn, Moves: route.Moves{{Slots: slots, Group: 2, Epoch: 3}}}, {Step: reclaim}} {
		if err == nil {
			_, err = r.Apply(1, encode(&e))
		}
	}
	if s := r.State(); err != nil || s.owns(slots) || !s.movedOn(s.Moves) {
		t.Fatalf("the state is %+v (%v)", s, err)
	}
}

// noRows is a store for steps that touch none.
type noRows struct{ Store }

func (noRows) Pass(uint64) uint64 { return 0 }

// Otherwise its giver, once recovered, would take the slots for its own.
func TestATakersRecordOutranksAMoveOfALostHistory(t *testing.T) {
	slots := route.Range{Last: 9}
	s := State{Version: 3, Founded: 1, Moves: route.Moves{{Slots: slots, Group: 1, Epoch: 9}}, In: Taking{From: 1, Slots: slots, Attempt: 1, Sealed: true}}
	if s.activate(2, &entry{Peer: 1, Attempt: 1, Moves: route.Moves{{Slots: slots, Group: 2, Epoch: 8}}}); !s.owns(slots) || s.Moves.GroupOf(0) != 2 {
		t.Fatalf("the state is %+v", s)
	}
}
