package fleet

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAHostWithALongerElectionTimeoutCausesNoElections(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 3, 3, "v2")
		f.giveHost3ALongTimeout()
		termsAfter := func(wait time.Duration) (sum uint64) {
			f.must(sleep(f.ctx, wait))
			groups, err := f.Groups(f.ctx, 1)
			f.must(err)
			for i := range groups {
				sum += groups[i].Term
			}
			return sum
		}
		if before, after := termsAfter(20*time.Second), termsAfter(30*time.Second); after > before+4 { // one handover for each group
			t.Errorf("the terms rose by %d", after-before)
		}
	})
}

func (f *testFleet) giveHost3ALongTimeout() {
	f.stop(3)
	config := f.config(3, "v2")
	config.ElectionTimeout = 10 * time.Second
	a, err := Start(config, Options{Cluster: f.file})
	f.must(err)
	f.agents[3] = a
}
