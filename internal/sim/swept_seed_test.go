package sim

import "testing"

// This seed once failed for pauses-1. A change to the engine makes it another run, so its pass says little about that bug.
func TestTheSeedThatFailedInTheLastSweep(t *testing.T) {
	if err := Run(7220920, options).Err; err != nil {
		t.Error(err)
	}
}
