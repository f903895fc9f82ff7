package fleet

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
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

// Its host is not placed, so it may just as well be a history that the recorded recovery has left behind. Only the operator can say.
func TestAMoveDoesNotTakeUpAnUnrecordedRivalOnAHostThatIsNotPlaced(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffRival(t)
		f.mustFail(f.move(1, 5, 1, 2), ErrRefused, "host 5", "not on record")
		if dir, err := f.Directory(f.ctx); err != nil || len(dir.Recoveries[1]) != 1 {
			t.Fatalf("the directory is %+v (%v)", dir, err)
		}
	})
}

func (f *testFleet) move(group afloat.GroupID, to ...afloat.HostID) error {
	return f.drive(f.ctx, "move", Goal{}, nil, func(ctx context.Context, d *driver) error {
		return d.moveBatch(ctx, []Placement{{Group: group, Hosts: to}})
	})
}

// Once it has several voters, only the record can stop it when a later recovery gives it up.
func TestARivalRecoveryThatWasCutOffIsRecordedBeforeItsGroupMoves(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffRival(t)
		f.must(f.drive(f.ctx, "place", Goal{}, nil, func(ctx context.Context, d *driver) error { // as if it had been restored in place
			return d.amend(ctx, command{Op: opPlace, Placements: []Placement{{Group: 1, Hosts: []afloat.HostID{5}}}})
		}))
		f.must(f.move(1, 5, 1, 2))
		st, err := f.agent(5).Host().Group(1).Status(f.ctx)
		dir, dirErr := f.Directory(f.ctx)
		if f.must(errors.Join(err, dirErr)); len(dir.Recoveries[1]) != 2 || dir.Recoveries[1][1] != st.Incarnation {
			t.Fatalf("the group is %v, and the record %v", st.Incarnation, dir.Recoveries)
		}
	})
}

func TestTheRecoveryOfAGroupOfOneVoterIsFinishedAfterItWasCutOff(t *testing.T) {
	for _, group := range []afloat.GroupID{1, DirectoryGroup} {
		t.Run(groupName(group), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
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
		})
	}
}

// Its incarnation counts more recoveries than the one on record, which has given it up all the same.
func TestTheSurvivorOfTwoUnrecordedRecoveriesStopsOnceAnotherIsRecorded(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithoutMajority(t)
		rebuild := func() {
			f.recoverAndBeKilled(f.planRecovery(1, 5, 6))
			f.awaitStatus("host 4 leads", func(Status) bool { return f.agent(4).Host().Group(1).Leader() == 4 })
			f.stop(4)
		}
		rebuild()
		f.reimport(4)
		rebuild()
		f.reimport(5)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 4, 6)))
		f.must(f.start(4, "v1"))
		f.expectStopped(4)
	})
}

// So it is after a restore of the directory, from before the group was recovered and moved.
func TestAMoveTakesUpAnUnrecordedHistoryIfNoPlacedHostHasTheRecordedOne(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffRival(t)
		f.discard(4)
		f.must(f.start(4, "v1"))
		f.awaitStatus("host 4 is back", func(st Status) bool { return st.Hosts[3].Up })
		f.mustFail(f.move(1, 5, 1, 2), ErrRefused, "host 4 may hold") // it may only lack its volume
		f.must(f.agent(4).Host().Accept(f.ctx))
		f.must(f.move(1, 5, 1, 2))
	})
}

// The recorded recovery may have been cut off before it took the other history's hosts out of the placement.
func TestAMoveDoesNotTakeUpAnUnrecordedRivalThoughItsHostIsPlaced(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffRival(t)
		f.must(f.drive(f.ctx, "place", Goal{}, nil, func(ctx context.Context, d *driver) error {
			return d.amend(ctx, command{Op: opPlace, Placements: []Placement{{Group: 1, Hosts: []afloat.HostID{4, 5}}}})
		}))
		f.mustFail(f.move(1, 5, 1, 2), ErrRefused, "host 4 may hold")
	})
}

// Its next move would otherwise take any other history that shows up for the first recovery, and record that as the last.
func TestADriverKnowsOfTheRecoveryThatItHasRecorded(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithoutMajority(t)
		plan := f.planRecovery(1, 5, 6)
		f.recoverAndBeKilled(plan)
		f.must(f.drive(f.ctx, "record", Goal{}, nil, func(ctx context.Context, d *driver) error {
			err := d.recordRecovery(ctx, plan)
			if err == nil && len(d.known.Load().Recoveries[1]) != 1 {
				t.Error("its copy of the directory lacks the record")
			}
			return err
		}))
	})
}
