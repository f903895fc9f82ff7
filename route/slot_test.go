package route

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
)

func TestEverySlotIsInTheRangeOfItsGroupAlone(t *testing.T) {
	for _, founded := range []int{1, 3, 64, 4000, Slots} {
		m, next := Map{Founded: founded}, Slot(0)
		for group := afloat.GroupID(0); group <= afloat.GroupID(founded)+1; group++ {
			for _, r := range m.RangesOf(group) {
				if r.First != next || m.GroupOf(r.First) != group || m.GroupOf(r.Last) != group {
					t.Fatalf("group %d of %d has %v, after %d slots", group, founded, r, next)
				}
				next = r.Last + 1
			}
		}
		if next != Slots {
			t.Fatalf("%d groups have %d slots", founded, next)
		}
	}
}

func TestAMoveChangesOnlyItsSlotsAndOnlyInTheNewMap(t *testing.T) {
	before := Map{2, Moves{{Range{10, 19}, 3, 1}}}
	after := Map{2, before.Moves.Merge(Moves{{Range{15, 29}, 2, 2}}).Merge(before.Moves)}
	for group, want := range map[afloat.GroupID][]Range{1: {{0, 9}, {30, 8191}}, 2: {{15, 29}, {8192, 16383}}, 3: {{10, 14}}} {
		if got := after.RangesOf(group); !slices.Equal(got, want) {
			t.Errorf("group %d has %v, want %v", group, got, want)
		}
	}
	if got := before.GroupOf(15); got != 3 {
		t.Errorf("the earlier map now has slot 15 in group %d", got)
	}
}
