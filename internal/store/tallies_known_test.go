//go:build known_failures

package store

import "testing"

// They may be those of an original that is running, which then stops as if its memory had been restored.
func TestAStartWithoutItsMarkDoesNotTakeOverTheTalliesThoughItTrustsItsDisk(t *testing.T) {
	r := started(t, "flat")
	r.options.TrustDisk = true
	wantNoTalliesWithoutTheMark(t, r)
}
