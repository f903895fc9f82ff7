package sim

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// withstand puts one group through an ordeal, once for each of some seeds, so that no change of the engine loses the case.
func withstand(t *testing.T, seeds uint64, p plan, i impairment) {
	p.voters, p.groupCount = p.hostCount, 1
	for seed := range seeds {
		w := newWorld(seed, options)
		if err := w.judge(func() {
			w.populate(p)
			w.await(healingTime, w.amiss)
			w.probeAll()
			o := w.newOrdeal(i)
			o.judge(o.undergo(12*w.electionTimeout, w.electionTimeout/10))
		}).Err; err != nil {
			t.Errorf("%v", err)
		}
	}
}

// Each of the other two hosts is connected to a machine that has run under the other's id, and has vanished. So nothing passes between them.
func TestAConnectionToAVanishedSecondMachineDoesNotDelayAnElection(t *testing.T) {
	t.Parallel()
	p := quietPlan(3)
	p.electionTimeout = 300 * ms
	for _, i := range impairments {
		if i.name != "cannot send" && i.name != "crash loop" {
			continue
		}
		i.prepare = func(o *ordeal) {
			o.pass(2 * time.Second)
			for _, h := range o.healthyMembers(o.target) {
				for _, s := range h.running.sockets() {
					if s.id != o.bad.id {
						vanished := &peer{owner: &process{host: s.far.owner.host}, id: h.id}
						s.far, s.arrivalAt = &socket{lane: &lane{peer: vanished}, far: s}, o.now+time.Hour
					}
				}
			}
			o.pass(o.between(o.electionTimeout, 3*o.electionTimeout))
		}
		withstand(t, testenv.Sample[uint64](30), p, i)
	}
}

// The follower's snapshot takes many chunks.
func TestAStalledDiskBesideAReturningFollowerCostsOneElection(t *testing.T) {
	p := quietPlan(3)
	p.latency, p.limits.ChunkBytes, p.snapshotPaddedBytes = 10*ms, 64, 8<<10
	withstand(t, 20, p, impairment{"stalled disk while a follower returns", 1, (*ordeal).leaveAnotherBehind, func(o *ordeal) {
		o.bad.stalledUntil = o.until
		o.comeBack()
	}})
}
