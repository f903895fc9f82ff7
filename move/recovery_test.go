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
