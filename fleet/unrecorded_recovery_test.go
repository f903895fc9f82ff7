package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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

// The recorded recovery may have been cut off before it took the other history's hosts out of the placement.
func TestAMoveDoesNotTakeUpAnUnrecordedRivalThoughItsHostIsPlaced(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffRival(t)
		f.must(f.drive(f.ctx, "place", Goal{}, nil, func(ctx context.Context, d *driver) error {
			return d.amend(ctx, command{Op: opPlace, Placements: []Placement{{Group: 1, Hosts: []afloat.HostID{4, 5}}}})
		}))
		f.mustFail(f.move(1, 5, 1, 2), ErrRefused, "host 5", "not on record")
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

// Both commands have failed, and the directory has heard of neither.
func TestTheSurvivorOfAnUnrecordedRecoveryStopsThoughTheNextIsCutOffToo(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

// The directory was restored from a backup, and so has forgotten the last two recoveries.
func TestASoleVoterThatIsAheadOfTheRecordServesOn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

// The survivor has gained a voter without the directory, which stands for a directory that was restored from before that recovery.
func TestAHistoryThatTheRecordLacksStopsThoughItHasSeveralVoters(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithoutMajority(t)
		f.recoverAndBeKilled(f.planRecovery(1, 5, 6))
		st, err := f.agent(4).Host().Group(1).Status(f.ctx)
		f.must(errors.Join(err, f.start(6, "v1"), f.agent(4).Host().SetRecoveries(f.ctx, afloat.Recoveries{1: {st.Incarnation}}))) // which it forgets when it stops
		f.must(retry(f.ctx, forever, func() error { return f.agent(4).Host().Group(1).AddVoter(f.ctx, 6, f.agent(6).Host().Addr()) }))
		f.stop(4, 6)
		f.reimport(5)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 4, 6)))
		f.must(errors.Join(f.start(4, "v1"), f.start(6, "v1")))
		f.expectStopped(4)
	})
}

// Nothing else is left of the group, and the directory places it on the survivor alone. The host refuses too, for the sake of older commands.
func TestOnlyGroupRecoverFinishesARecoveryThatWasCutOff(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffRival(t)
		f.discard(4)
		f.must(errors.Join(f.start(4, "v1"), f.drive(f.ctx, "place", Goal{}, nil, func(ctx context.Context, d *driver) error {
			return d.amend(ctx, command{Op: opPlace, Placements: []Placement{{Group: 1, Hosts: []afloat.HostID{5}}}})
		})))
		f.accept(4)
		f.mustFail(f.move(1, 5, 1, 2), ErrRefused, "host 5", "not on record")
		f.mustFail(f.order(f.ctx, 5, "group/change", order{Group: 1, Add: []afloat.HostID{1}}), ErrRefused, "not on record")
		f.expectSilent(5, 1)

		f.finishRecovery(1, 6)
		f.must(f.move(1, 5, 1, 2))
		st, err := f.agent(5).Host().Group(1).Status(f.ctx)
		dir, dirErr := f.Directory(f.ctx)
		if f.must(errors.Join(err, dirErr)); len(dir.Recoveries[1]) != 2 || dir.Recoveries[1][1] != st.Incarnation {
			t.Fatalf("the group is %v, and the record %v", st.Incarnation, dir.Recoveries)
		}
	})
}

// expectSilent demands that a host leads a group, and answers no write or read of it, because its recovery is not on record.
func (f *testFleet) expectSilent(id afloat.HostID, group afloat.GroupID) {
	f.t.Helper()
	g := f.agent(id).Host().Group(group)
	f.awaitStatus("the survivor leads", func(Status) bool { return g.Leader() == id })
	_, err := g.Propose(f.ctx, []byte("+"))
	f.mustFail(err, afloat.ErrNotApplied, unrecorded)
	_, err = g.Read(f.ctx, nil)
	f.mustFail(err, afloat.ErrStopped, unrecorded)
	_, err = g.Peek(f.ctx, nil)
	f.mustFail(err, afloat.ErrStopped, unrecorded)
}

// Two runs are cut off, each while the other's survivor is down. The operator's clock goes back between any two runs.
// The first survivor is then chosen after all, and the second must neither tie with it nor replace it.
func TestRecoveriesAreOrderedAsTheyWereBegunWhateverTheClockSays(t *testing.T) {
	for _, group := range []afloat.GroupID{1, DirectoryGroup} {
		t.Run(groupName(group), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 8, 1, 5)
				f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6, 7, 8}}, []afloat.HostID{1, 2, 3}
				f.up("v1").awaitHealth()
				if group == DirectoryGroup {
					f.must(errors.Join(f.move(1, 1, 2, 3, 7, 8), f.move(DirectoryGroup, 4, 5, 6, 7, 8)))
					f.awaitHealth()
				}
				clock := time.Now()
				f.clock = func() time.Time { clock = clock.Add(-time.Hour); return clock }
				incarnation := func(id afloat.HostID) afloat.Incarnation {
					st, err := f.agent(id).Host().Group(group).Status(f.ctx)
					f.must(err)
					return st.Incarnation
				}

				f.stop(5, 6, 7, 8)
				f.recoverAndBeKilled(f.planRecovery(group, 5, 6, 7, 8))
				f.expectSilent(4, group)
				first := incarnation(4)
				f.stop(4)
				f.must(f.start(5, "v1"))
				f.recoverAndBeKilled(f.planRecovery(group, 4, 6, 7, 8))
				f.expectSilent(5, group)
				second := incarnation(5)
				f.stop(5)
				f.must(f.start(4, "v1"))
				f.expectSilent(4, group)

				f.finishRecovery(group, 5, 6, 7, 8)
				if third := incarnation(4); !second.Replaces(first) || !third.Replaces(second) {
					t.Fatalf("the runs made %v, %v and %v", first, second, third)
				}
				f.must(f.start(5, "v1"))
				_, err := f.agent(5).Host().Group(group).Read(f.ctx, nil)
				f.mustFail(err, afloat.ErrStopped, givenUp)
				f.must(f.AddReplica(f.ctx, group, 5))
				f.write()()
			})
		})
	}
}

// restoreDirectoryFromBeforeARecovery returns a fleet whose directory places group 1 on hosts 4 to 6, and has no recovery on record.
// The group was since recovered from host 4, and has had one write, on hosts 4, 7 and 8. All but the directory's hosts are down.
func restoreDirectoryFromBeforeARecovery(t *testing.T) *testFleet {
	t.Helper()
	f := newFleet(t, 8, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
	cluster := f.up("v1").awaitHealth().ClusterID
	backups := f.backUp(1, 2, 3)
	f.stop(5, 6)
	f.must(f.Recover(f.ctx, f.planRecovery(1, 5, 6)))
	f.must(f.move(1, 4, 7, 8))
	_, err := f.add(1, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
	f.must(err)

	f.stop(1, 2, 3, 4, 7, 8)
	f.restoreInto(cluster, backups, 1, 2, 3)
	f.accept(1, 2, 3)
	f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup)))
	if dir, err := f.Directory(f.ctx); err != nil || len(dir.Recoveries[1]) > 0 {
		t.Fatalf("the restored directory is %+v (%v)", dir, err)
	}
	return f
}

// Host 7 is up only for a while, and no operator does anything. The hosts that were given up then meet nobody but the directory's.
func TestARestoredDirectoryLearnsTheRecordBackFromTheHosts(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := restoreDirectoryFromBeforeARecovery(t)
		f.must(f.start(7, "v1"))
		f.must(retry(f.ctx, time.Minute, func() error {
			for id := afloat.HostID(1); id <= 3; id++ {
				if len(f.agent(id).Directory().Recoveries[1]) == 0 {
					return fmt.Errorf("host %d has not learned of the recovery", id)
				}
			}
			return nil
		}))
		f.stop(7, 1, 2, 3)
		for _, id := range []afloat.HostID{1, 2, 3, 5, 6} {
			f.must(f.start(id, "v1"))
		}
		f.expectStopped(5)
		f.expectStopped(6)
	})
}

// Hosts 5 and 6, on which the restored directory places the group, are dead for good.
func TestAGroupWhoseHistoryIsNotOnRecordMovesOffADeadHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := restoreDirectoryFromBeforeARecovery(t)
		f.must(errors.Join(f.start(4, "v1"), f.start(7, "v1"), f.start(8, "v1")))
		f.must(f.move(1, 4, 7, 1))
		f.expectCount(1)
	})
}

// Every host that knows of the first recovery is down, so the two are rivals. Both stop, and the operator keeps the second.
func TestAHistoryThatARestoredDirectoryHasForgottenStopsAfterALaterRecovery(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := restoreDirectoryFromBeforeARecovery(t)
		f.clock = func() time.Time { return time.Now().Add(time.Minute) }
		f.must(f.start(5, "v1"))
		f.must(f.Recover(f.ctx, f.planRecovery(1, 4, 6)))
		for _, id := range []afloat.HostID{4, 7, 8} {
			f.must(f.start(id, "v1"))
			f.expectStopped(id)
		}
		f.expectRivalry("one is on host")
		f.expectStopped(5)
		f.stop(4, 7, 8)
		f.accept(5)
		f.must(f.Recover(f.ctx, f.planRecovery(1)))
		for _, id := range []afloat.HostID{4, 7, 8} {
			f.must(f.start(id, "v1"))
			f.expectStopped(id)
		}
		f.expectCount(0)
	})
}

// finishRecovery runs a recovery again that was cut off.
func (f *testFleet) finishRecovery(group afloat.GroupID, dead ...afloat.HostID) {
	f.t.Helper()
	plan, err := f.PlanRecovery(f.ctx, group, dead)
	f.must(err)
	f.must(f.Recover(f.ctx, plan))
}

// What a replica's errors say during a forced recovery.
const (
	unrecorded = "its recovery is not on record"
	givenUp    = "a forced recovery has given this replica up"
)
