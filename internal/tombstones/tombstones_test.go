package tombstones

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func TestASetAgreesWithAMap(t *testing.T) {
	var set Set
	model, random := map[backend.GroupID]Tombstone{}, rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		group := backend.GroupID(random.IntN(100))
		want, has := model[group]
		got, found := set.Get(group)
		if random.IntN(3) == 0 {
			got, found = set.Take(group)
			delete(model, group)
		} else {
			model[group] = Tombstone{group, backend.Incarnation(random.Uint64()), backend.Dissolved - random.Uint64N(3)}
			set.Put(model[group])
		}
		if got != want || found != has || set.Len() != len(model) {
			t.Fatalf("got %+v of %d, want %+v of %d", got, set.Len(), want, len(model))
		}
	}
	groups := slices.Sorted(maps.Keys(model))
	if all := slices.Collect(set.All()); !slices.EqualFunc(all, groups, func(t Tombstone, g backend.GroupID) bool { return t == model[g] }) {
		t.Errorf("the set has %v", all)
	}
}

func TestRecordsComeBackWholeAndInOrder(t *testing.T) {
	records := []backend.Replica{
		{State: backend.State{Group: 1, Incarnation: 7, Removed: 9}},
		{State: backend.State{Group: 2, Incarnation: 7, Kind: "live"}, Last: 3},
		{State: backend.State{Group: 3, Incarnation: 8, Removed: backend.Dissolved}},
		{State: backend.State{Group: 4, Incarnation: 8, Removed: backend.Dissolved, Kind: "its files are being deleted"}},
	}
	var set Set
	if got := set.Among(set.Absorb(records)); set.Len() != 2 || !reflect.DeepEqual(got, records) {
		t.Errorf("%d were packed, and the records are %+v", set.Len(), got)
	}
}
