package fleet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startUnscripted starts a fleet whose cluster file describes no rollout, as an application's would.
func startUnscripted(t *testing.T, release string) *testFleet {
	t.Helper()
	f := newFleet(t, 3, 2, 3)
	f.file.FirstRollout = nil
	return f.up(release)
}

func toRelease(name string) Rollout { return Rollout{To: Goal{Release: name}} }

func (f *testFleet) expectReleases(want ...string) {
	f.t.Helper()
	var got []string
	for _, h := range f.awaitHealth().Hosts {
		got = append(got, h.Release)
	}
	if !slices.Equal(got, want) {
		f.t.Fatalf("the hosts run %v, want %v", got, want)
	}
}

func TestNothingDefaultsToTheNamesOfTheDemo(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startUnscripted(t, "v1")
		f.mustFail(f.Forward(f.ctx, Rollout{}), ErrRefused, "no rollout is open", "--to-release")
		f.mustFail(f.Back(f.ctx, Rollout{}), ErrRefused, "no rollout is open")
		if st := f.expectAll("v1", "flat", ""); st.Rollout != nil || st.Ends != nil {
			t.Fatalf("the refusals left %+v and %+v", st.Rollout, st.Ends)
		}
		f.must(f.Forward(f.ctx, toRelease("v2")))
		f.expectAll("v2", "flat", "")
	})
}

func TestBackUndoesOnlyTheLastRollout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startUnscripted(t, "v1")
		verify := f.write()
		f.must(f.Forward(f.ctx, toRelease("v1.1")))
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "pebble"}}))
		f.mustFail(f.Back(f.ctx, Rollout{From: Goal{Release: "v1"}}), ErrRefused, "from v1.1 on flat to v2 on pebble")
		for range 2 {
			f.must(f.Back(f.ctx, Rollout{}))
			f.expectAll("v1.1", "flat", "pebble")
		}
		f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "not yet v2 on pebble")

		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectCommitted()
		for _, old := range []string{"v1", "v1.1"} {
			f.mustFail(f.Forward(f.ctx, toRelease(old)), ErrCommitted, "no way back")
		}
		verify()
	})
}

func TestAGoalThatIsKnownToBeImpossibleLeavesTheWayBackAsItWas(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		restarts := f.restartCount()
		f.mustFail(f.Forward(f.ctx, Rollout{To: Goal{Release: "v1"}}), nil, "release v1 has no backend pebble")
		if f.restartCount() != restarts {
			t.Error("a host was restarted for it")
		}
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectAll("v1", "flat", "any")
	})
}

func TestEachHostGoesBackToWhereItStarted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startUnscripted(t, "v1")
		f.reboot(2, "v1.1")
		f.awaitHealth()
		f.must(f.Forward(f.ctx, toRelease("v2")))
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectReleases("v1", "v1.1", "v1")

		f.reboot(3, "v2") // a canary that was made by hand belongs to the rollout
		f.awaitHealth()
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectReleases("v1", "v1.1", "v1")
	})
}

func TestAHostThatWasDownWhenTheRolloutOpenedGoesBackToItsOwnStart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startUnscripted(t, "v1")
		f.stop(3)
		var returned testenv.Once // by then the rollout has taken stock, and waits for the host
		c := f.newClient(ClientOptions{OnWait: func(why error) {
			if strings.Contains(why.Error(), "host 3 is down") {
				returned.Do(func() { f.reboot(3, "v1.1") })
			}
		}})
		f.must(c.Forward(f.ctx, toRelease("v2")))
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectReleases("v1", "v1", "v1.1")
	})
}

func TestAHalfDoneRolloutKeepsItsStartWhenAFixReplacesItsGoal(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startUnscripted(t, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{Release: "v2"}, Hosts: []afloat.HostID{3, 2}}))
		f.expectReleases("v1", "v2", "v2")
		f.must(f.Forward(f.ctx, toRelease("v2.1")))
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectReleases("v1", "v1", "v1")
	})
}

func TestASecondRolloutNeedsOnlyItsGoal(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))

		f.must(f.Forward(f.ctx, toRelease("v3")))
		if st := f.expectAll("v3", "pebble", ""); !st.Reversible || !strings.Contains(st.Next, "to return to v2 on pebble") {
			t.Fatalf("reversible %v; next: %s", st.Reversible, st.Next)
		}
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectAll("v2", "pebble", "")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))

		restarts := f.restartCount()
		f.must(errors.Join(f.Forward(f.ctx, Rollout{}), f.Commit(f.ctx, Rollout{})))
		f.mustFail(f.Back(f.ctx, Rollout{}), ErrCommitted, "v3 on pebble")
		if st := f.expectAll("v3", "pebble", ""); st.Reversible || st.Groups.MinAppLevel != 3 || f.restartCount() != restarts {
			t.Fatalf("reversible %v, groups %+v, %d more restarts", st.Reversible, st.Groups, f.restartCount()-restarts)
		}
		verify()
	})
}

func TestALaterRolloutCanReturnToWhatNoLevelShutsOut(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v1", "flat"}})) // the store has to move before the restart
		f.must(f.Back(f.ctx, Rollout{}))                          // and here after it
		f.must(f.Forward(f.ctx, toRelease("v2.1")))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectAll("v2.1", "pebble", "")

		f.mustFail(f.Back(f.ctx, Rollout{}), ErrCommitted, "--to-release")
		f.must(f.Forward(f.ctx, toRelease("v2"))) // the fix turns out bad
		f.must(f.Commit(f.ctx, Rollout{}))

		restarts := f.restartCount()
		f.must(f.Forward(f.ctx, Rollout{To: Goal{Backend: "flat"}}))
		f.expectAll("v2", "flat", "pebble")
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectAll("v2", "pebble", "flat")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Forward(f.ctx, Rollout{To: Goal{Backend: "pebble"}}))
		f.must(f.Back(f.ctx, Rollout{})) // to a backend that the last commit had left
		f.must(f.Forward(f.ctx, Rollout{To: Goal{Backend: "flat"}}))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectAll("v2", "flat", "")
		f.mustFail(f.Migrate(f.ctx, 1, "pebble", "", nil), ErrCommitted)
		if f.restartCount() != restarts {
			t.Error("a rollout of the backend alone restarted a host")
		}
		verify()
	})
}

func TestNeitherAPlainForwardNorACommitDowngradesAHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		f.reboot(2, "v3")
		f.mustFail(f.Forward(f.ctx, Rollout{}), ErrRefused, "no rollout is open") // the file's first rollout is out of date
		f.reboot(2, "v2")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.reboot(2, "v3")
		f.mustFail(f.Forward(f.ctx, Rollout{}), ErrRefused, "host 2 runs v3")
		f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "host 2")

		f.reboot(2, "v2")
		f.awaitHealth() // Its replicas have yet to match.
		f.must(f.Commit(f.ctx, Rollout{}))
		f.reboot(2, "v3")
		f.mustFail(f.Forward(f.ctx, Rollout{}), ErrRefused, "host 2 runs v3")
		f.mustFail(f.Commit(f.ctx, Rollout{}), nil, "is finished", "what runs on host 2 is not committed")
		f.expectReleases("v2", "v3", "v2")
	})
}

func TestACommitSaysSoBeforeItRestartsAHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		f.must(f.Forward(f.ctx, Rollout{}))
		errNo := errors.New("no")
		var asked string
		err := f.Commit(f.ctx, Rollout{
			OnEvent: func(e Event) {
				if e.Phase == PhaseCommitted {
					f.stop(3)
					f.must(errors.Join(afloat.RollbackStore(f.config(3, "v2"), "flat"), f.start(3, "v1")))
				}
			},
			Approve: func(moves []Move) error { asked = fmt.Sprint(moves); return errNo },
		})
		if f.mustFail(err, errNo); asked != "[host 3: from v1 on flat to v2 on pebble]" || f.restartCount() != 0 {
			t.Fatalf("it asked about %s, and made %d restarts", asked, f.restartCount())
		}
		plan, err := f.PlanCommit(f.ctx, Rollout{})
		if f.must(err); !strings.Contains(plan.String(), "host 3: from v1 on flat to v2 on pebble") {
			t.Fatalf("the plan is:\n%s", plan)
		}
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectCommitted()
	})
}

func TestAFleetThatWasFoundedAboveTheFirstLevelCanGoBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amend = func(k *afloat.Kind) { k.MinProtocol, k.MinLevel = 3, 2 }
		f.up("v2")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{Release: "v2.1", Backend: "flat"}}))
		if st := f.expectAll("v2.1", "flat", ""); !st.Reversible || st.Groups.MinProtocolLevel != 3 {
			t.Fatalf("reversible is %t, and the groups are %+v", st.Reversible, st.Groups)
		}
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectAll("v2", "flat", "")
	})
}
