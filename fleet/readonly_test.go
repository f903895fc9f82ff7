package fleet

import (
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// withReadOnly starts two groups on hosts 1 to 3, at protocol level 3. Host 4 has a read-only replica of each.
func withReadOnly(f *testFleet) *testFleet {
	f.up("v2").join(4, "c", "v2")
	f.mustFail(f.AddReadOnly(f.ctx, 4, nil, nil), ErrRefused, "rollout commit")
	f.accept(4)
	f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
	f.must(f.Commit(f.ctx, Rollout{}))
	f.must(f.AddReadOnly(f.ctx, 4, nil, nil))
	return f
}

func TestAReadOnlyReplicaGetsNoVoteAndIsDeletedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := withReadOnly(newFleet(t, 3, 2, 3))
		f.must(f.AddReadOnly(f.ctx, 4, nil, nil))
		f.mustFail(f.AddReadOnly(f.ctx, 3, []afloat.GroupID{1}, nil), ErrRefused, "votes in group 1")
		f.mustFail(f.AddReadOnly(f.ctx, 4, []afloat.GroupID{3}, nil), ErrRefused, "no group 3")
		f.mustFail(f.RemoveReadOnly(f.ctx, 3, []afloat.GroupID{1}, nil), ErrRefused, "votes in group 1")
		f.mustFail(f.AddReplica(f.ctx, 1, 4), ErrRefused, "read-only")
		f.mustFail(f.RemoveReplica(f.ctx, 1, 4), ErrRefused, "read-only")
		f.mustFail(f.ReplaceHost(f.ctx, 3, Host{ID: 4}, nil), ErrRefused, "read-only")
		f.must(f.Rebalance(f.ctx, Rebalance{}))
		f.stop(3)
		_, err := f.repairAsPlanned()
		f.mustFail(err, nil, "no running host is left")
		f.expectMembers(1, "1,2,3", "4")
		f.expectMembers(2, "1,2,3", "4")

		f.stop(4)
		f.must(f.RemoveReadOnly(f.ctx, 4, []afloat.GroupID{2}, nil))
		f.expectMembers(1, "1,2,3", "4")
		f.expectMembers(2, "1,2,3", "")

		f.join(5, "c", "v2")
		f.must(f.ReplaceHost(f.ctx, 4, Host{ID: 5}, nil))
		f.expectMembers(1, "1,2,3", "5")
		if dir := f.known.Load(); len(dir.ReadOnly) != 1 || !slices.Equal(dir.ReadOnly[5], []afloat.GroupID{1}) {
			t.Errorf("the directory records %v", dir.ReadOnly)
		}
	})
}

func TestARolloutComparesAReadOnlyReplicaAndTheWayBackRefillsIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2.1": withFlaw(wrongAmount)}
		verify := withReadOnly(f).write()
		f.mustFail(f.Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}, Hosts: []afloat.HostID{4}}), ErrDiffers, "host 4")
		f.must(f.Back(f.ctx, Rollout{}))
		f.must(retry(f.ctx, forever, func() error {
			if sums, err := f.Checksum(f.ctx, 1); err != nil || !sums.Equal || len(sums.Replicas) != 4 {
				return errAgain
			}
			return nil
		}))
		f.expectMembers(1, "1,2,3", "4")
		verify()
	})
}

func TestStatusNamesTheReadOnlyReplicasThatARecoveryHasLeftOut(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := withReadOnly(newFleet(t, 3, 2, 3))
		f.stop(4)
		f.stop(2, 3)
		f.recoverWithout(DirectoryGroup, 2, 3)
		_, err := f.PlanRecovery(f.ctx, 1, []afloat.HostID{2, 3})
		f.mustFail(err, ErrRefused, "no answer from host 4", "read-only replica")
		if plan := f.recoverWithout(1, 2, 3, 4); !strings.Contains(plan.String(), "read-only replica on host 4. Such a host may return") {
			t.Errorf("the plan was: %v", plan)
		}
		f.must(f.start(4, "v2"))
		f.awaitStatus("the replica is missed", func(st Status) bool { return mentions(st.Notices, "add-read-only --host 4 --groups 1`") })
		f.must(f.AddReadOnly(f.ctx, 4, []afloat.GroupID{1}, nil))
		f.expectMembers(1, "1", "4")
	})
}

// The read-only replica has a write that host 1 lacks.
func TestAReadOnlyReplicaThatSurvivesARecoveryIsAVoterFromThenOn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := withReadOnly(newFleet(t, 3, 2, 3))
		f.stop(1)
		f.countUp(1, 2)
		_, err := f.agent(4).Host().Group(2).Read(f.ctx, nil)
		f.must(err)
		f.stop(2, 3)
		f.must(f.start(1, "v2"))
		f.recoverWithout(DirectoryGroup, 2, 3)
		f.recoverWithout(2, 2, 3)
		f.expectCountedUp(2)
		if dir, err := f.Directory(f.ctx); err != nil || !dir.Groups[1].Has(4) || dir.isReadOnly(4, 2) {
			t.Errorf("the directory is %+v (%v)", dir, err)
		}
	})
}

func (f *testFleet) recoverWithout(group afloat.GroupID, dead ...afloat.HostID) (plan Recovery) {
	f.t.Helper()
	f.must(retry(f.ctx, forever, func() (err error) {
		if plan, err = f.PlanRecovery(f.ctx, group, dead); err != nil {
			return errAgain
		}
		return f.Recover(f.ctx, plan)
	}))
	return plan
}
