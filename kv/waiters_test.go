package kv

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestWaitersBehaveAsAMapInWhateverOrderTheyAreAnswered(t *testing.T) {
	var ws waiters
	model, random := map[uint64]waiter{}, rand.New(rand.NewPCG(1, 2))
	for tag := uint64(1); tag < 20_000; tag++ {
		for range 6 {
			answered := tag - random.Uint64N(min(tag+1, 1<<random.IntN(12)))
			if got := ws.take(answered); got != model[answered] {
				t.Fatalf("tag %d has the waiter %p, and not %p", answered, got, model[answered])
			}
			delete(model, answered)
		}
		model[tag] = new(waiterFunc)
		ws.add(tag, model[tag])
	}
	if ws.count != len(model) || !maps.Equal(maps.Collect(ws.all()), model) || len(ws.lapped) == 0 {
		t.Fatalf("%d are left, of which %d were lapped, and %d should be", ws.count, len(ws.lapped), len(model))
	}
}
