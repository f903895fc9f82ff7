package move

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// Logs, heads and snapshots have these bytes, so no field may be renamed, and no number changed.
func TestTheFormatsKeepTheirGoldenBytes(t *testing.T) {
	slots := route.Range{First: 1, Last: 2}
	moves, ending := route.Moves{{Slots: slots, Group: 3, Epoch: 4}}, Ending{5, "why"}
	e := entry{sweep, 1, 2, 3, slots, 4, 5, []Row{{Key: []byte("gone")}, {Key: []byte("empty"), Value: []byte{}}}, true, []byte{6}, moves, ending, nil, 0, nil}
	s := State{
		1, 2, []route.Range{slots}, moves, []afloat.GroupID{3}, Giving{Undone, slots, 4}, Taking{5, slots, 6, 7, true},
		false, 8, map[afloat.GroupID]uint64{9: 10, 1: 2}, ending, []route.Range{slots}, []byte{11}, false, 0, nil, false, 0,
	}
	if got := fmt.Sprintf("%x %x", xxhash.Sum64(encode(&e)), xxhash.Sum64(encode(&s))); got != "62d14637c4526263 d093ddd492987dd4" {
		t.Fatalf("the hashes are %s, of\n%q\n%q", got, encode(&e), encode(&s))
	}
	doubt, _ := Decode(Doubt(nil, 2))
	doubt.Recovery = 0 // It is random.
	if got := fmt.Sprintf("%s %s", encode(&entry{Step: reclaim, Takers: []afloat.GroupID{1}}), encode(&doubt)); got != "\xa2dStep\x0dfTakers\x81\x01 \xa3gFounded\x02gInDoubt\xf5gVersion\x00" {
		t.Fatalf("a recovery's bytes are %q", got)
	}
	e, s = entry{Step: reopen, Recovery: 1, Ranges: []route.Range{slots}}, State{Recovery: 1, Closed: []route.Range{slots}, HoldsMessages: true}
	if got := fmt.Sprintf("%x %x", xxhash.Sum64(encode(&e)), xxhash.Sum64(encode(&s))); got != "276df82526963965 9ed561cbba9ee91" {
		t.Fatalf("the hashes are %s, of\n%q\n%q", got, encode(&e), encode(&s))
	}
}

func TestAnEvenPlanEndsEvenFromWhereverItWasCutOff(t *testing.T) {
	r, layout := rand.New(rand.NewPCG(1, 2)), Layout{1: {Owned: []route.Range{{Last: route.Slots - 1}}}}
	carryOut := func(moves []Move) {
		for _, m := range moves {
			from, to := layout[m.From], layout[m.To]
			if !from.owns(m.Slots) {
				t.Fatalf("the plan moves %v, which has %v", m, from.Owned)
			}
			layout[m.From], layout[m.To] = State{Owned: route.Without(from.Owned, m.Slots)}, State{Owned: route.With(to.Owned, m.Slots)}
		}
	}
	for len(layout) < 200 {
		for range 1 + r.IntN(len(layout)) {
			layout[afloat.GroupID(len(layout)+1)] = State{}
		}
		first := layout.Even()
		carryOut(first[:r.IntN(len(first))])
		carryOut(layout.Even())
		for group := range layout {
			if over := layout.Count(group) - route.Slots/len(layout); over < 0 || over > 1 || layout.Even() != nil {
				t.Fatalf("group %d of %d has %d slots", group, len(layout), layout.Count(group))
			}
		}
	}
}
