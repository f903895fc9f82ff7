package route

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestListsOfRangesBehaveAsSetsOfSlots(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	edges := []Slot{0, 1, 2, 3, 4, 5, 6, Slots - 3, Slots - 2, Slots - 1}
	some := func() (ranges []Range) {
		for range r.IntN(4) {
			a, b := edges[r.IntN(len(edges))], edges[r.IntN(len(edges))]
			ranges = With(ranges, Range{min(a, b), max(a, b)})
		}
		return ranges
	}
	for range 1000 {
		a, b := some(), some()
		minus, union := a, a
		for _, slots := range b {
			minus, union = Without(minus, slots), With(union, slots)
		}
		if !slices.Equal(Minus(a, b), minus) || !slices.Equal(Union(a, b), union) || !slices.Equal(Common(a, b), Minus(a, minus)) {
			t.Fatalf("%v and %v give %v, %v and %v", a, b, Minus(a, b), Union(a, b), Common(a, b))
		}
		if len(b) > 0 && (Covered(a, b[0]) != (len(Minus(b[:1], a)) == 0) || Touched(a, b[0]) != (len(Common(a, b[:1])) > 0)) {
			t.Fatalf("%v covers %v: %v", a, b[0], Covered(a, b[0]))
		}
	}
}
