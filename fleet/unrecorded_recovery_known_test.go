//go:build known_failures

package fleet

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat"
)

// Both commands have failed, and the directory has heard of neither.
func TestTheSurvivorOfAnUnrecordedRecoveryStopsThoughTheNextIsCutOffToo(t *testing.T) {
	f := newFleet(t, 8, 1, 5)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6, 7, 8}}, []afloat.HostID{1, 2, 3}
	f.up("v1").awaitHealth()
	f.stop(6, 7, 8)
	plan := f.planRecovery(1, 6, 7, 8)
	first, second := plan.Survivor, plan.Others[0]
	f.recoverAndBeKilled(plan)
	f.stop(first, second)
	f.must(f.start(second, "v1"))
	f.accept(second)
	f.recoverAndBeKilled(f.planRecovery(1, first, 6, 7, 8))
	f.must(f.start(first, "v1"))
	f.expectStopped(first)
}

// The directory was restored from a backup, and so has forgotten the last two recoveries.
func TestASoleVoterThatIsAheadOfTheRecordServesOn(t *testing.T) {
	f := startRecovered(t, func(*testFleet) {})
	dir, err := f.Directory(f.ctx)
	f.must(err)
	for range 2 {
		f.must(errors.Join(f.start(5, "v1"), f.AddReplica(f.ctx, 1, 5)))
		f.stop(5)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 5)))
	}
	f.must(f.agent(4).Host().SetRecoveries(f.ctx, dir.Recoveries))
	if st, err := f.agent(4).Host().Group(1).Status(f.ctx); err != nil || st.Stopped != "" {
		t.Fatalf("it has stopped: %s (%v)", st.Stopped, err)
	}
}

// The survivor has gained a voter without the directory, which stands for a directory that was restored from before that recovery.
func TestAHistoryThatTheRecordLacksStopsThoughItHasSeveralVoters(t *testing.T) {
	f := startWithoutMajority(t)
	f.recoverAndBeKilled(f.planRecovery(1, 5, 6))
	f.must(f.start(6, "v1"))
	f.must(retry(f.ctx, forever, func() error { return f.agent(4).Host().Group(1).AddVoter(f.ctx, 6, f.agent(6).Host().Addr()) }))
	f.stop(4, 6)
	f.reimport(5)
	f.must(f.Recover(f.ctx, f.planRecovery(1, 4, 6)))
	f.must(errors.Join(f.start(4, "v1"), f.start(6, "v1")))
	f.expectStopped(4)
}

// Host 4 is dead for good, and host 5 has the only history. But it looks the same if host 4 is only down, and has the one that counts.
func TestAGroupWhoseHistoryIsNotOnRecordMovesOffADeadHost(t *testing.T) {
	f := cutOffRival(t)
	f.discard(4)
	f.must(f.move(1, 5, 1, 2))
}
