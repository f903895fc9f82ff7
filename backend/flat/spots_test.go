package flat

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASpotListActsAsASliceAndItsCopiesNeverChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	flatten := func(l spotList) []spot { return slices.Concat(slices.Collect(l.runs(0, l.len()))...) }
	upTo := func(n int) int { // favours the edges of pages
		return min(n, random.IntN(4)*pageSpots/2+random.IntN(3))
	}
	var list, snapshot spotList
	var want, wantOfSnapshot []spot
	for step := range uint32(500) {
		switch random.IntN(5) {
		case 0:
			n := max(upTo(len(want)), len(want)-3*pageSpots)
			list.dropFirst(n)
			want = want[n:]
		case 1:
			n := len(want) - upTo(len(want))
			list.keepFirst(n)
			want = want[:n]
		case 2:
			snapshot, wantOfSnapshot = list, slices.Clone(want)
		default:
			more := make([]spot, upTo(3*pageSpots))
			for i := range more {
				more[i] = spot{segment: step, offset: uint32(i)}
			}
			list.push(more)
			want = append(want, more...)
		}
		if !slices.Equal(flatten(list), want) || !slices.Equal(flatten(snapshot), wantOfSnapshot) {
			t.Fatalf("they differ after step %d", step)
		}
	}
}

func TestALogOfManyPagesSurvivesCutsMovesAndRestarts(t *testing.T) {
	r := newRig(t, 1, 64<<10)
	for range 6 {
		r.commit(r.grow(3, 900, 1), r.grow(1, 1, 200<<10))
		r.settle()
		replica, _ := r.Replica(3)
		cut := r.grow(3, 0, 0)
		cut.Cut = replica.Last - 200
		r.commit(cut, r.compact(1, 0))
		r.commit(r.compact(3, 2500))
		r.settle()
		r.powerCycle()
	}
	if len(r.segmentsOf(movedKind)) == 0 {
		t.Error("nothing was moved")
	}
}
