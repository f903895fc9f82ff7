package route

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
)

func TestAnUpdateIsAMergeOfEachMoveInTurn(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	edges := []Slot{0, 1, 2, 3, 4, 5, 6, 7, 8, Slots - 2, Slots - 1}
	for range 2000 {
		var known Moves
		for range 4 {
			var heard, wantNews Moves
			want, before := known, slices.Clone(known)
			for range r.IntN(4) {
				first := r.IntN(len(edges))
				moved := Moved{Range{edges[first], edges[min(first+r.IntN(4), len(edges)-1)]}, afloat.GroupID(1 + r.IntN(2)), r.Uint64N(3)}
				heard = append(heard, moved)
				if next := want.Merge(Moves{moved}); !slices.Equal(next, want) {
					want, wantNews = next, append(wantNews, moved)
				}
			}
			updated, news := known.Update(heard)
			if !slices.Equal(updated, want) || !slices.Equal(news, wantNews) || !slices.Equal(known, before) {
				t.Fatalf("%v with %v gives %v and the news %v, and leaves %v", before, heard, updated, news, known)
			}
			known = updated
		}
	}
}
