//go:build known_failures

package sim

import "testing"

// docs/known-failures.md says why this fails. A change to the engine makes the seed
// another run, so a pass counts only together with a new sweep of 300,000 seeds.
func TestTheSeedThatFailedInTheLastSweep(t *testing.T) {
	if err := Run(7220920, options).Err; err != nil {
		t.Error(err)
	}
}
