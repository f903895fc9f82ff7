//go:build known_failures

package transport

import (
	"testing"
	"time"
)

// Some cases of these tests fail, and docs/known-failures.md says why.

// Each end has a detector, so the peer's report takes its round trip. The lane may be blocked before its first use.
func TestADataLaneThatIsBlockedEitherWayIsFoundAtBothEndsWithinAnElectionTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{50, 100, 150, 200, 500, 1000, 10_000} {
		for _, starved := range [][2]bool{{true, false}, {false, true}, {true, true}} {
			for beats := range time.Duration(3 * beatsPerTimeout) {
				e := newEnds()
				e.pace.ElectionTimeout, e.sends[0] = timeout*time.Millisecond, true
				e.pass(beats * e.pace.Beat())
				e.starved = starved
				if e.pass(e.pace.ElectionTimeout); min(e.failing[0], e.failing[1]) == 0 {
					t.Errorf("with an election timeout of %v, starved %v after %d beats, the verdicts are %v", e.pace.ElectionTimeout, starved, beats, e.failing)
					break
				}
			}
		}
	}
}

func TestSilencesAddUpUnlessTheyAreShortOrRare(t *testing.T) {
	addUpSilences(t, func(e *ends, silent bool) { e.starved[1] = silent })
}
