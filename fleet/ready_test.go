package fleet

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func (f *testFleet) awaitReady(id afloat.HostID) {
	f.t.Helper()
	f.must(retry(f.ctx, forever, func() error { return f.get(f.ctx, id, "/readyz", nil) }))
}

func TestADrainedHostIsNotReadyAndItsPeersAre(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		f.awaitReady(3)
		f.must(f.Drain(f.ctx, 3))
		f.mustFail(f.get(f.ctx, 3, "/readyz", nil), nil, "drained")
		f.stop(3)
		f.awaitReady(1)
		f.awaitReady(2)
	})
}

// Host 2 is on a store that is not accepted, so the replicas of host 3 stay stale, though they hear their leaders.
func TestAnEmptiedHostIsNotReadyUntilItsGroupsCanCountOnIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		for _, id := range []afloat.HostID{2, 3} {
			f.awaitHealth()
			f.stop(id)
			f.wipe(id)
			f.must(f.start(id, "v2"))
		}
		f.awaitStatus("host 3 waits for its seats", func(st Status) bool {
			counts := st.Hosts[2].Replicas
			return counts.Waiting == 3 && counts.Leaderless == 0 && f.agent(3).Waiting() == nil
		})
		f.mustFail(f.get(f.ctx, 3, "/readyz", nil), nil)
		f.accept(2, 3)
		f.awaitReady(3)
	})
}

func TestAHostIsNotUnreadyForAPeerThatIsCutOffFromItsLeaderToo(t *testing.T) {
	s := soundFleet()
	s.reports[2].Unreachable = []afloat.HostID{3}
	if got := s.missedBy(2, s.leads[1]); !slices.Equal(got, []afloat.HostID{3}) {
		t.Errorf("with one link cut, host 2 misses %v", got)
	}
	s.leads[1].Unhealthy = []afloat.HostID{3}
	if got := s.missedBy(2, s.leads[1]); len(got) > 0 {
		t.Errorf("with host 3 cut off, host 2 misses %v", got)
	}
}

func TestAHostThatLacksACommittedEntryDoesNotRelyOnItsLeadersEarlierWord(t *testing.T) {
	r := soundFleet().reports[3]
	if !r.keepsUp() {
		t.Error("each probe of a sound host asks its leaders")
	}
	if r.Replicas.Behind = 1; r.keepsUp() {
		t.Error("a host that is behind stays ready")
	}
}
