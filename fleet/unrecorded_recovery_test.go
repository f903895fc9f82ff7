package fleet

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// cutOffRival has host 5 rebuild group 1 from the history that a recorded recovery has given up, and tells the directory nothing.
func cutOffRival(t *testing.T) *testFleet {
	f := startRecovered(t, func(*testFleet) {})
	f.stop(4)
	f.reimport(5)
	f.recoverAndBeKilled(f.planRecovery(1, 4, 6))
	f.awaitStatus("status asks for the rest", func(st Status) bool {
		return slices.ContainsFunc(st.Problems, func(p string) bool { return strings.Contains(p, "recovery of group 1 is not on record") })
	})
	return f
}

// Once it has several voters, only the record can stop it when a later recovery gives it up.
func TestARivalRecoveryThatWasCutOffIsRecordedBeforeItsGroupMoves(t *testing.T) {
	f := cutOffRival(t)
	f.must(f.drive(f.ctx, "move", Goal{}, nil, func(ctx context.Context, d *driver) error {
		return d.moveBatch(ctx, []Placement{{Group: 1, Hosts: []afloat.HostID{5, 1, 2}}})
	}))
	st, err := f.agent(5).Host().Group(1).Status(f.ctx)
	dir, dirErr := f.Directory(f.ctx)
	if f.must(errors.Join(err, dirErr)); len(dir.Recoveries[1]) != 2 || dir.Recoveries[1][1] != st.Incarnation {
		t.Fatalf("the group is %v, and the record %v", st.Incarnation, dir.Recoveries)
	}
}

func TestTheRecoveryOfAGroupOfOneVoterIsFinishedAfterItWasCutOff(t *testing.T) {
	for _, group := range []afloat.GroupID{1, DirectoryGroup} {
		t.Run(groupName(group), func(t *testing.T) {
			f := newFleet(t, 2, 1, 1)
			f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{2}}, []afloat.HostID{1}
			f.up("v1").awaitHealth()
			host := map[afloat.GroupID]afloat.HostID{1: 2, DirectoryGroup: 1}[group]
			f.stop(host)
			f.reimport(host)
			f.recoverAndBeKilled(f.planRecovery(group))
			plan, err := f.PlanRecovery(f.ctx, group, nil)
			f.must(err)
			f.must(f.Recover(f.ctx, plan))
			if dir := f.awaitHealth().Directory; len(dir.Recoveries[group]) != 1 {
				t.Fatalf("the record is %v", dir.Recoveries)
			}
			_, err = f.PlanRecovery(f.ctx, group, nil)
			f.mustFail(err, ErrRefused, "needs no recovery")
		})
	}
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
