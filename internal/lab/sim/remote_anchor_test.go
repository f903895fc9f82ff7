package sim

import (
	"runtime"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestEverySeedKeepsThePromisesWithAnAnchor(t *testing.T) {
	t.Parallel()
	reached := Counts{}
	err := Sweep(t.Context(), 1, testenv.Sample[uint64](400), runtime.GOMAXPROCS(0), Options{Release: afloat.V2(), Anchor: true}, func(r Result) error {
		reached.Add(r.Reached)
		return r.Err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, situation := range []string{
		"anchor proves a disk after a reboot", "start waits for the anchor", "store leaves a lost anchor", "anchor is restored", "swap arrives late",
		"old disk is noticed", "switch to " + newBackend,
	} {
		if reached[situation] == 0 && !testing.Short() {
			t.Errorf("no seed has reached %q", situation)
		}
	}
}
