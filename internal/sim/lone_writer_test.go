//go:build known_failures

package sim

import (
	"slices"
	"testing"
)

// throughOneHost has all writes go through one healthy host, as those of an application that embeds the library do.
func throughOneHost(i impairment) impairment {
	return impairment{i.name, i.hosts, func(o *ordeal) {
		if i.prepare != nil {
			i.prepare(o)
		}
		writer := pick(o.world, o.healthyMembers(o.target)...)
		o.struck = slices.DeleteFunc(slices.Clone(o.hosts), func(h *host) bool { return h == writer }) // no write goes through these
	}, i.begin}
}

// Partial cuts are left out: a writer that is cut off from its leader alone is given longer, by a test in package replica.
func TestNoImpairmentOfAnotherReplicaPausesALoneWriterForTwoElectionTimeouts(t *testing.T) {
	t.Parallel()
	seeds := uint64(30)
	if long() {
		seeds = 150
	}
	for _, i := range impairments {
		if i.hosts > 1 || slices.Contains([]string{"partial cuts", "flapping partial cuts", "partial cuts while the leader drains"}, i.name) {
			continue
		}
		t.Run(i.name, func(t *testing.T) {
			t.Parallel()
			over, worst := 0, outcome{}
			for _, out := range exploreSeeds(t, seeds, throughOneHost(i), false) {
				if over += count(out.pause > 2); out.pause > worst.pause {
					worst = out
				}
			}
			if over > 0 {
				t.Errorf("%d of %d seeds paused for longer; the worst is %v", over, seeds, worst)
			}
		})
	}
}
