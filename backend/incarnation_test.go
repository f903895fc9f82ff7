package backend_test

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// f88932a2 made the second and the third, by one recovery and by two. The last is ahead of the clock.
var incarnations = []backend.Incarnation{7, 0x1000_ffff_0000_0007, 0x2fff_0001_0000_0007, 0xe000_0000_0000_0007}

func TestNoTwoMembersRecoverToTheSameIncarnationWhateverTheirClocksSay(t *testing.T) {
	now := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	clocks := []time.Time{{}, now, now.Add(time.Second), now.Add(2 * time.Second), now.AddDate(500, 0, 0)}
	for members := 1; members <= 9; members++ {
		madeBy := map[backend.Incarnation]int{}
		for _, old := range incarnations {
			for _, clock := range clocks {
				for rank := range members {
					next := old.Recovered(old.NextEpoch(clock, rank, members))
					if other, taken := madeBy[next]; taken && other != rank || !next.Replaces(old) || old.Replaces(next) {
						t.Fatalf("member %d of %d makes %v of %v at %v; so has member %d: %v", rank, members, next, old, clock, other, taken)
					}
					madeBy[next] = rank
				}
			}
		}
	}
}

func TestARecoveryReplacesEarlierOnesThatItHasNotHeardOf(t *testing.T) {
	now, first := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), incarnations[0]
	earlier := first.Recovered(first.NextEpoch(now, 4, 5))
	later := first.Recovered(first.NextEpoch(now.Add(5*time.Second), 0, 5))
	for _, old := range []backend.Incarnation{earlier, incarnations[1], incarnations[2]} {
		if !later.Replaces(old) || later.Replaces(old+1) {
			t.Errorf("%v must replace %v, and no history of another bootstrap", later, old)
		}
	}
}
