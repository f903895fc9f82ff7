package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startApart returns a fleet of seven hosts, with the directory on hosts 1 to 3, and group 1 on hosts 4 to 6.
func startApart(t *testing.T) *testFleet {
	t.Helper()
	f := newFleet(t, 7, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
	f.up("v1").awaitHealth()
	return f
}

func (f *testFleet) startOld(ids ...afloat.HostID) {
	f.t.Helper()
	for _, id := range ids {
		f.must(f.start(id, "v1"))
	}
}

// countTo raises group 1's counter by one write at a time, and waits until some hosts have them all.
func (f *testFleet) countTo(want uint64, holders ...afloat.HostID) {
	f.t.Helper()
	n, err := f.count(1)
	for ; err == nil && n < want; n, err = f.add(1, afloat.RequestID{Client: 1, Seq: n + 1, Done: n + 1}) {
	}
	f.must(err)
	for _, id := range holders {
		f.must(retry(f.ctx, forever, func() error { _, err := f.agent(id).Host().Group(1).Read(f.ctx, nil); return err }))
	}
}

// cutOffOnHost6 has host 6 rebuild group 1 at a count of 1, and tells the directory nothing. Hosts 4 and 5 are down.
func cutOffOnHost6(t *testing.T) *testFleet {
	t.Helper()
	f := startApart(t)
	f.countTo(1, 4, 5, 6)
	f.stop(4, 5)
	f.recoverAndBeKilled(f.planRecovery(1, 4, 5))
	return f
}

// goOnWithout6 has hosts 4 and 5 acknowledge two more writes while host 6 is down.
func (f *testFleet) goOnWithout6() {
	f.t.Helper()
	f.stop(6)
	f.startOld(4, 5)
	f.countTo(3, 4, 5)
}

// awaitPlan is planRecovery beside a survivor, which leads its own history.
func (f *testFleet) awaitPlan(group afloat.GroupID, dead ...afloat.HostID) (plan Recovery) {
	f.t.Helper()
	f.must(retry(f.ctx, time.Minute, func() (err error) {
		if plan, err = f.PlanRecovery(f.ctx, group, dead); err != nil {
			return errors.New(err.Error())
		}
		return nil
	}))
	return plan
}

func TestASurvivorThatIsOnNoRecordYieldsToTheOldHistory(t *testing.T) {
	for name, start := range map[string]func(*testFleet){
		"it is restarted": func(f *testFleet) { f.startOld(6) },
		"it is a backup":  func(f *testFleet) { f.reimport(6) },
		"it was unplaced": func(f *testFleet) {
			f.must(f.move(1, 4, 5, 7))
			f.startOld(6)
			f.awaitStatus("status says how to abandon the recovery", func(st Status) bool { return strings.Contains(st.Next, "add it with `afloat group add-replica`") })
			f.must(f.AddReplica(f.ctx, 1, 6))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := cutOffOnHost6(t)
				f.goOnWithout6()
				start(f)
				f.awaitHealth()
				_, err := f.PlanRecovery(f.ctx, 1, nil)
				f.mustFail(err, ErrRefused, "needs no recovery")
				f.expectCount(3)
				if aside, _ := filepath.Glob(filepath.Join(f.config(6, "v1").Dir, "set-aside", "*")); len(aside) != 1 {
					t.Fatalf("host 6 has set aside %v", aside)
				}
			})
		})
	}
}

// The second run is cut off before the survivor gets its order, and the third rebuilds the survivor once more, which raises its index and its term.
func TestARepeatedRecoveryKeepsANewerLogThanItsSurvivorWasRebuiltFrom(t *testing.T) {
	for _, rebuilds := range []int{1, 3} {
		t.Run(fmt.Sprint(rebuilds, " rebuilds"), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := cutOffOnHost6(t)
				for range rebuilds - 1 {
					f.must(f.drive(f.ctx, "reserve", Goal{}, nil, func(ctx context.Context, d *driver) error {
						st, err := f.agent(6).Host().Group(1).Status(ctx)
						return errors.Join(err, d.addToRecord(ctx, reservations, st.Incarnation.Recovered(0)))
					}))
					f.recoverAndBeKilled(f.awaitPlan(1, 4, 5))
				}
				f.goOnWithout6()
				f.stop(4, 5)
				f.startOld(6, 4)
				plan := f.awaitPlan(1, 5)
				if plan.Survivor != 4 || plan.Rebuilt || !slices.Equal(plan.Others, []afloat.HostID{6}) {
					t.Fatalf("the plan is: %v", plan)
				}
				f.must(f.Recover(f.ctx, plan))
				f.expectCount(3)
			})
		})
	}
}

func TestARepeatedRecoveryKeepsItsSurvivorIfNoOtherLogIsNewer(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		f.stop(4)
		f.countTo(2, 5, 6)
		f.stop(5)
		first := f.planRecovery(1, 4, 5)
		f.recoverAndBeKilled(first)
		f.startOld(4)
		plan := f.awaitPlan(1, 5)
		if lost := fmt.Sprintf("May be lost: every write that the old history took after entry %d,", first.Last); !plan.Rebuilt || !strings.Contains(plan.String(), lost) {
			t.Fatalf("the plan is: %v", plan)
		}
		f.must(f.Recover(f.ctx, plan))
		f.expectCount(2)
	})
}

func TestASurvivorThatARepairHasLeftBehindDoesNotWinALaterRecovery(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffOnHost6(t)
		f.goOnWithout6()
		f.must(f.move(1, 4, 5, 7))
		f.countTo(4, 7)
		f.stop(4, 5)
		f.startOld(6)
		plan := f.awaitPlan(1, 4, 5)
		if plan.Survivor != 7 || !strings.Contains(plan.String(), "Left out: host 6") {
			t.Fatalf("the plan is: %v", plan)
		}
		f.must(f.Recover(f.ctx, plan))
		f.expectCount(4)
	})
}

// A backup lacks the host's note of what the survivor was rebuilt from.
func TestABackupOfASurvivorIsNotPreferredToALaterOneOfTheOldHistory(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffOnHost6(t)
		f.goOnWithout6()
		f.stop(4, 5)
		f.reimport(4)
		f.reimport(6)
		_, err := f.PlanRecovery(f.ctx, 1, []afloat.HostID{5})
		f.mustFail(err, ErrRefused, "host 4 may have later writes", "stop host 6")
		f.stop(6)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 5, 6)))
		f.expectCount(3)
	})
}

// Hosts 4 and 5 have rebooted, so they wait for host 6, which has left their history.
func TestARepeatedRecoveryIsRefusedWhileAMajorityOfTheOldHistoryIsUp(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffOnHost6(t)
		f.must(errors.Join(os.RemoveAll(f.config(4, "v1").RuntimeDir), os.RemoveAll(f.config(5, "v1").RuntimeDir)))
		f.startOld(4, 5)
		_, err := f.PlanRecovery(f.ctx, 1, nil)
		f.mustFail(err, ErrRefused, "a majority of group 1 is up")
		f.awaitStatus("status asks for a vouching", func(st Status) bool { return len(st.Groups.NeedVouching) > 0 })
		f.must(retry(f.ctx, time.Minute, func() error {
			return errors.Join(f.Vouch(f.ctx, 4), f.Vouch(f.ctx, 5), f.order(f.ctx, 4, "group/transfer", order{Group: 1, To: 4}))
		}))
		f.awaitHealth()
		f.expectCount(1)
	})
}

// Host 4 has a newer log, and only the operator's line to it is cut.
func TestARepeatedRecoveryIsRefusedWhileItsSurvivorHearsAHostThatIsNamedDead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := cutOffOnHost6(t)
		f.goOnWithout6()
		f.stop(4, 5)
		f.startOld(6, 4)
		f.must(retry(f.ctx, time.Minute, func() error {
			if st, err := f.agent(6).Host().Group(1).Status(f.ctx); err != nil || len(st.OtherHistory) == 0 {
				return errors.Join(err, errors.New("host 6 has not heard host 4"))
			}
			return nil
		}))
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if f.isFor(r, 4) {
				return nil, errors.New("no route to host")
			}
			return send()
		}}
		_, err := c.PlanRecovery(f.ctx, 1, []afloat.HostID{4, 5})
		f.mustFail(err, ErrRefused, "heard from host 4")
	})
}

func TestARecoveryIsNotRecordedIfAHostThatItGivesUpReturnsWhileTheSurvivorRebuilds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		f.stop(6)
		f.countTo(2, 4, 5)
		f.stop(4, 5)
		f.startOld(6)
		plan, c := f.planRecovery(1, 4, 5), f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			resp, err := send()
			if strings.HasSuffix(r.URL.Path, "group/recover") {
				err = errors.Join(err, f.start(4, "v1"))
			}
			return resp, err
		}}
		f.mustFail(c.Recover(f.ctx, plan), ErrRefused, "host 4 answers")
		f.must(f.Recover(f.ctx, f.awaitPlan(1, 5)))
		f.expectCount(2)
	})
}

func TestARepeatedRecoveryOfAnUnlistedGroupNamesTheHostsThatItGivesUp(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithUnlistedLost(t)
		f.recoverAndBeKilled(f.planRecovery(unlistedGroup, 4, 5, 6))
		_, err := f.PlanRecovery(f.ctx, unlistedGroup, nil)
		f.mustFail(err, ErrRefused, "no answer from hosts 4, 5, 6")
	})
}

// Host 7 is a learner, and has writes that host 6 lacks. If a move has added it, host 6 may never have heard of it.
func TestARecoveryAsksForASilentLearner(t *testing.T) {
	for name, byMove := range map[string]bool{"the application's": false, "a move's": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startApart(t)
				if byMove {
					f.stop(6)
					f.must(f.drive(f.ctx, "move", Goal{}, nil, func(ctx context.Context, d *driver) error {
						return d.beat(ctx, func(*Claim) { d.joining[replicaID{7, 1}] = true })
					}))
				}
				f.must(retry(f.ctx, forever, func() error { return f.order(f.ctx, 4, "group/change", order{Group: 1, Add: []afloat.HostID{7}}) }))
				if !byMove {
					f.countTo(1, 6)
					f.stop(6)
				}
				f.countTo(3, 7)
				f.stop(4, 5, 7)
				f.startOld(6)
				_, err := f.PlanRecovery(f.ctx, 1, []afloat.HostID{4, 5})
				f.mustFail(err, ErrRefused, "no answer from host 7")
				f.startOld(7)
				f.accept(7)
				f.must(f.Recover(f.ctx, f.planRecovery(1, 4, 5)))
				f.expectCount(3)
			})
		})
	}
}

func TestARecoveryRefillsTheLearnerOfAMoveThatWasCutOff(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		f.must(f.drive(f.ctx, "move", Goal{}, nil, func(ctx context.Context, d *driver) error {
			return d.beat(ctx, func(*Claim) { d.joining[replicaID{7, 1}] = true })
		}))
		f.must(retry(f.ctx, forever, func() error { return f.order(f.ctx, 4, "group/change", order{Group: 1, Add: []afloat.HostID{7}}) }))
		f.countTo(1, 6, 7)
		f.stop(4, 5)
		plan := f.planRecovery(1, 4, 5)
		if plan.Survivor != 6 || !slices.Equal(plan.Others, []afloat.HostID{7}) {
			t.Fatalf("the plan is: %v", plan)
		}
		f.must(errors.Join(f.Recover(f.ctx, plan), f.repair(4, 5)))
		f.awaitHealth()
	})
}

// Host 1 leads the directory as hosts 2 and 3 die, and takes a command that is never committed. Its recovery applies that, and is cut off.
func TestAnAbandonedRecoveryOfTheDirectoryLeavesNoChangeInAnyCopy(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		f.awaitStatus("host 1 leads", func(st Status) bool { return st.DirectoryLeader == 1 })
		f.stop(2, 3)
		ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
		defer cancel()
		_, _ = f.agent(1).propose(ctx, command{Op: opEnrol, Host: f.describe(8, "a")})
		f.recoverAndBeKilled(f.planRecovery(DirectoryGroup, 2, 3))
		f.stop(1)
		f.startOld(1, 2, 3)
		if hosts := f.awaitHealth().Hosts; len(hosts) != 7 {
			t.Fatalf("the fleet has %d hosts", len(hosts))
		}
	})
}

// rebootInRegrowth returns a fleet whose group 1 was recovered on host 6, and whose second voter, host 7, has then rebooted.
func rebootInRegrowth(t *testing.T) *testFleet {
	t.Helper()
	f := startApart(t)
	f.countTo(1, 6)
	f.stop(4, 5)
	f.must(errors.Join(f.Recover(f.ctx, f.planRecovery(1, 4, 5)), f.AddReplica(f.ctx, 1, 7)))
	f.stop(7)
	f.awaitStatus("host 6 has stepped down", func(st Status) bool { return st.Groups.Leaderless == 1 })
	f.must(os.RemoveAll(f.config(7, "v1").RuntimeDir))
	f.startOld(7)
	return f
}

func TestARecoveryThatARebootHasStoppedIsFinishedAsStatusAdvises(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := rebootInRegrowth(t)
		f.awaitStatus("status offers a vouching", func(st Status) bool {
			return strings.Contains(st.Next, "host 7 were not restored from a backup since they last ran")
		})
		f.must(f.Vouch(f.ctx, 7))
		f.expectCount(1)
		f.must(f.repair(4, 5))
		f.awaitHealth()
	})
}

// Host 4 was deposed with a long tail that nobody acknowledged. The survivor has no note of its origin, as on 93481c62.
func TestARepeatedRecoveryPassesOverADeposedLeadersLongerLog(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 8, 1, 5)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6, 7, 8}}, []afloat.HostID{1, 2, 3}
		f.up("v1").awaitStatus("host 4 leads", func(st Status) bool { return st.Healthy && st.Groups.Displaced == 0 })
		f.stop(7, 8)
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		g := f.agent(4).Host().Group(1)
		f.stop(5, 6)
		for range 50 {
			go g.Do(ctx, afloat.Request{}) // it is never answered
		}
		f.awaitStatus("host 4 has stepped down", func(st Status) bool { return st.Groups.Leaderless == 1 })
		f.stop(4)
		f.startOld(5, 6, 7)
		f.countTo(2, 5)
		f.stop(6, 7)
		f.planRecovery(1, 4, 6, 7, 8)
		f.startOld(4)
		f.recoverAndBeKilled(f.planRecovery(1, 6, 7, 8))
		f.must(os.Remove(filepath.Join(f.config(5, "v1").Dir, "notes", originNote(1))))
		f.must(f.Recover(f.ctx, f.awaitPlan(1, 6, 7, 8)))
		f.expectCount(2)
	})
}

// The survivor is the group's first host, whose view status would go by.
func TestStatusOffersAVouchingToAbandonARecovery(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		f.stop(5, 6)
		f.recoverAndBeKilled(f.planRecovery(1, 5, 6))
		f.must(errors.Join(os.RemoveAll(f.config(5, "v1").RuntimeDir), os.RemoveAll(f.config(6, "v1").RuntimeDir)))
		f.startOld(5, 6)
		f.awaitStatus("host 4 has heard the others", func(Status) bool {
			st, err := f.agent(4).Host().Group(1).Status(f.ctx)
			return err == nil && len(st.OtherHistory) > 0
		})
		st := f.awaitStatus("status asks for a vouching", func(st Status) bool { return commaList(st.Groups.VouchFor) == "5,6" })
		if said := fmt.Sprint(st.Problems, st.Notices); strings.Contains(said, "folders away") {
			t.Fatalf("status says: %s", said)
		}
	})
}

// recordDirectoryUntil recovers the directory from host 1, and calls cut for each request from the first that hands a host the record.
func (f *testFleet) recordDirectoryUntil(ctx context.Context, cut func(*http.Request) error) {
	f.t.Helper()
	f.stop(2, 3)
	plan, c := f.planRecovery(DirectoryGroup, 2, 3), f.newClient(ClientOptions{})
	var rebuilt atomic.Bool
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		if rebuilt.Load() && r.URL.Path == "/v1/recoveries" {
			if err := cut(r); err != nil {
				return nil, err
			}
		}
		rebuilt.CompareAndSwap(false, strings.HasSuffix(r.URL.Path, "group/recover"))
		return send()
	}}
	if c.Recover(ctx, plan) == nil {
		f.t.Fatal("the recovery was not cut off")
	}
}

func TestAnInterruptDoesNotLeaveTheRecordOfTheDirectorysRecoveryHalfTold(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		ctx, interrupt := context.WithCancel(f.ctx)
		defer interrupt()
		f.recordDirectoryUntil(ctx, func(*http.Request) error { interrupt(); return nil })
		if record := f.agent(1).newest().Recoveries; len(record[DirectoryGroup]) != 1 {
			t.Fatalf("the survivor's record is %v", record)
		}
		f.startOld(2, 3)
		f.Client = f.newClient(ClientOptions{}) // as each command has
		f.awaitStatus("status says how to finish", func(st Status) bool { return strings.Contains(st.Next, "group recover --group 1000000") })
		f.must(f.Recover(f.ctx, f.awaitPlan(DirectoryGroup)))
		f.awaitHealth()
	})
}

// killAsItIsRecorded returns a fleet whose directory has stopped in both of its histories.
// The command is killed when the other hosts have the record, and the survivor has not. They are down while the lost hosts return.
func killAsItIsRecorded(t *testing.T) *testFleet {
	f := startApart(t)
	var stop testenv.Once
	f.recordDirectoryUntil(f.ctx, func(r *http.Request) error {
		if f.isFor(r, 1) {
			return final(errors.New("killed"))
		}
		stop.Do(func() { f.stop(1) })
		return nil
	})
	f.stop(4, 5, 6, 7)
	f.startOld(2, 3, 1)
	f.must(retry(f.ctx, forever, func() error { _, err := f.agent(1).Host().Group(DirectoryGroup).Read(f.ctx, nil); return err }))
	f.startOld(4, 5, 6, 7)
	f.awaitStatus("the old history has stopped", func(st Status) bool {
		return !slices.ContainsFunc(st.Hosts[:3], func(h HostStatus) bool { return h.Replicas.Stopped == 0 })
	})
	return f
}

func TestTheDirectoryCanBeRecoveredAfterARecoveryThatWasKilledAsItToldTheHosts(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := killAsItIsRecorded(t)
		plan, err := f.PlanRecovery(f.ctx, DirectoryGroup, nil)
		f.must(err)
		f.must(f.Recover(f.ctx, plan))
		f.awaitHealth()
	})
}
