package sim

import (
	"runtime"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

var anchored = Options{Release: options.Release, Anchored: true}

func TestSeedsKeepThePromisesWithAnchors(t *testing.T) {
	t.Parallel()
	reached := Counts{}
	if err := Sweep(t.Context(), 1, 150, runtime.GOMAXPROCS(0), anchored, func(r Result) error {
		reached.Add(r.Reached)
		return r.Err
	}); err != nil {
		t.Fatal(err)
	}
	for _, situation := range []string{"power loss", "crash during recovery", "old disk is noticed", "offline rollback"} {
		if reached[situation] == 0 {
			t.Errorf("no seed reached %q", situation)
		}
	}
}

// The three have never heard of another member, and no other host reaches them. Without anchors they elect a leader.
func TestAnchoredDisksFromBeforeAGroupGrewElectNobody(t *testing.T) {
	for seed := uint64(1); seed <= 10; seed++ {
		w := newWorld(seed, anchored)
		if err := w.judge(func() {
			w.populate(quietPlan(7))
			m, first := &mix{world: w, g: w.newGroup(memoryKind, fiveHosts[:3])}, w.hosts[:3]
			m.settle()
			for _, h := range first {
				h.backUp()
			}
			for _, h := range w.hosts[3:] {
				m.do(m.g.ask(&raft.Change{Add: []backend.HostID{h.id}, Promote: []backend.HostID{h.id}}))
			}
			w.split(first)
			for _, h := range first {
				h.crash(rebooted)
				h.putBack(h.backups[0])
			}
			w.pass(10 * w.electionTimeout)
			w.calm()
			w.finish()
		}).Err; err != nil {
			t.Fatal(err)
		}
	}
}
