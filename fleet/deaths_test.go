package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startCells starts two cells of three supervised hosts, and the spare host 7. The directory is in the first cell.
func startCells(t *testing.T, repairAfter time.Duration) *testFleet {
	f := newFleet(t, 7, 2, 3)
	f.tellsNames = true
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}, {4, 5, 6}}, []afloat.HostID{1, 2, 3}
	for _, h := range f.file.Hosts {
		f.options[h.ID] = Options{Cluster: f.file, RepairAfter: repairAfter}
	}
	f.up("v1").awaitHealth()
	return f
}

func (f *testFleet) hasty() *Client { return f.newClient(ClientOptions{Patience: 2 * time.Second}) }

// killAt returns a listener that stops some hosts when the first of them enters a phase.
func (f *testFleet) killAt(phase Phase, hosts ...afloat.HostID) func(Event) {
	var once testenv.Once
	return func(e Event) {
		if e.Host == hosts[0] && e.Phase == phase {
			once.Do(func() {
				f.stopOnceStarted(hosts[0])
				f.stop(hosts[1:]...)
			})
		}
	}
}

// hostsAt returns the hosts that are up at a goal.
func (st *Status) hostsAt(goal Goal) (hosts []afloat.HostID) {
	for i := range st.Hosts {
		if h := &st.Hosts[i]; h.Runs(goal) && h.Authority == goal.Backend {
			hosts = append(hosts, h.ID)
		}
	}
	return hosts
}

func (f *testFleet) expectAt(goal Goal, want string) {
	f.t.Helper()
	st, err := f.Status(f.ctx)
	if f.must(err); commaList(st.hostsAt(goal)) != want {
		f.t.Fatalf("hosts %v are at %s, want %s", st.hostsAt(goal), goal, want)
	}
}

var oldPlace, newPlace = Goal{"v1", "flat"}, Goal{"v2", "pebble"}

func TestARolloutHealsAHostThatDiesInItsTurnAndGoesOn(t *testing.T) {
	t.Parallel()
	for _, phase := range []Phase{PhaseChecking, PhaseDraining, PhaseCatchingUp, PhaseComparing, PhaseDone} {
		t.Run(string(phase), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startCells(t, testRepairAfter)
				verify := f.write()
				c := f.hasty()
				f.must(c.Forward(f.ctx, Rollout{StartTimeout: 10 * time.Second, OnEvent: f.killAt(phase, 5)}))
				f.expectAt(newPlace, "1,2,3,4,6,7")
				f.must(f.Commit(f.ctx, Rollout{}))
				verify()
			})
		})
	}
}

func TestADeadHostHoldsUpOnlyItsOwnGroupsHosts(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCells(t, time.Hour)
		var returned testenv.Once
		c := f.newClient(ClientOptions{Patience: 2 * time.Second, OnWait: func(why error) {
			if strings.Contains(why.Error(), "host 5 must return") {
				returned.Do(func() {
					f.expectAt(newPlace, "1,2,3,4,7")
					f.must(f.start(5, "v1"))
				})
			}
		}})
		f.must(c.Forward(f.ctx, Rollout{OnEvent: f.killAt(PhaseChecking, 5)}))
		f.expectAll("v2", "pebble", "flat")
		f.expectMembers(2, "4,5,6", "")
	})
}

func TestWithoutAutomaticRepairARolloutDoesTheOtherCellsAndHalts(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCells(t, -1)
		f.mustFail(f.hasty().Forward(f.ctx, Rollout{OnEvent: f.killAt(PhaseChecking, 5)}), nil, "host 5 is down")
		f.expectAt(newPlace, "1,2,3,4,7")
		f.expectMembers(2, "4,5,6", "")
	})
}

func TestAHostThatDiesInASoakIsHealedInThatSoak(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCells(t, time.Second)
		f.stop(7)
		var once testenv.Once
		c := f.hasty()
		err := c.Forward(f.ctx, Rollout{Soak: time.Hour, OnEvent: func(e Event) {
			if e.Phase == PhaseSoaking {
				once.Do(func() {
					f.stop(2)
					f.supervised.Go(func() {
						f.awaitStatus("host 2 is replaced", func(st Status) bool { return len(st.Directory.HeldBy(2)) == 0 && st.Groups.Degraded == 0 })
						_ = f.PauseRollout(f.ctx)
					})
				})
			}
		}})
		if f.mustFail(err, ErrPaused); f.restartCount() != 1 {
			t.Errorf("%d restarts, want only the canary's", f.restartCount())
		}
	})
}

func TestDeathsThatTheNewBuildMayHaveCausedHaltARollout(t *testing.T) {
	t.Parallel()
	for name, dead := range map[string][]afloat.HostID{"the canary": {1}, "three of those that run it": {6, 7, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startCells(t, testRepairAfter)
				f.mustFail(f.hasty().Forward(f.ctx, Rollout{OnEvent: f.killAt(PhaseDone, dead...)}), nil, "down since")
			})
		})
	}
}

func TestAHostThatWasTakenForDeadAndHasCrashedHaltsTheRollout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCells(t, time.Hour)
		var returned testenv.Once
		c := f.newClient(ClientOptions{Patience: 2 * time.Second, OnWait: func(why error) {
			if strings.Contains(why.Error(), "host 5 must return") {
				returned.Do(func() { f.must(f.startInstead(5, "v2", "v2")) })
			}
		}})
		f.mustFail(c.Forward(f.ctx, Rollout{OnEvent: f.killAt(PhaseDone, 5)}), nil, "host 5 has crashed on v2")
		f.expectAt(oldPlace, "6")
	})
}

func TestARolloutGoesForwardAndBackPastDeadHostsThatHoldNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCells(t, testRepairAfter)
		verify := f.write()
		f.stop(7, 5)
		f.awaitHolding(5, false)
		c := f.Client
		plan, err := c.PlanForward(f.ctx, Rollout{})
		if f.must(err); len(plan.Blockers) > 0 || !slices.Equal(plan.Vacant, []afloat.HostID{5, 7}) {
			t.Fatalf("the plan is\n%s", plan)
		}
		f.mustFail(f.hasty().Forward(f.ctx, Rollout{Hosts: []afloat.HostID{7}}), ErrRefused, "host 7 is down")
		f.must(c.Forward(f.ctx, Rollout{Soak: 100 * time.Millisecond}))
		f.awaitStatus("the way back is open", func(st Status) bool {
			return st.WayBack.State == WayBackOpen && strings.Contains(st.Next, "rollout commit")
		})
		f.must(c.Back(f.ctx, Rollout{}))
		f.expectAt(oldPlace, "1,2,3,4,6")
		verify()
	})
}

func TestHostsThatHaveMissedACommitFollowBeforeTheyGetAReplica(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCells(t, testRepairAfter)
		verify := f.write()
		f.stop(7, 5)
		f.awaitHolding(5, false)
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectAt(newPlace, "1,2,3,4,6")

		unplaced := f.file // A host whose file places the groups asks for no share.
		unplaced.Placement.Groups = nil
		f.options[5] = Options{Cluster: unplaced}
		f.must(f.start(5, "v1"))
		f.must(f.start(7, "v1"))
		f.awaitStatus("host 5 has a share", func(st Status) bool {
			holds := len(st.Directory.HeldBy(5))+len(st.Directory.HeldBy(7)) > 0
			for _, id := range []afloat.HostID{5, 7} {
				if h := st.Hosts[id-1]; len(st.Directory.HeldBy(id)) > 0 && h.Up && !slices.Contains(st.hostsAt(newPlace), id) {
					t.Fatalf("host %d has a replica on %s and %s", id, h.Release, h.Authority)
				}
			}
			return holds && len(st.hostsAt(newPlace)) == 7 && st.Hosts[4].Mirror+st.Hosts[6].Mirror == ""
		})
		verify()
	})
}

func TestARollingRestartPassesADeadHostThatHoldsNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCells(t, -1)
		f.stop(7)
		if f.must(f.Restart(f.ctx, Rollout{})); f.restartCount() != 6 {
			t.Errorf("%d restarts, want 6", f.restartCount())
		}
	})
}

func TestAHostThatHasMissedTheWayBackFollowsByItself(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCells(t, -1)
		f.must(f.Forward(f.ctx, Rollout{}))
		f.stop(7)
		f.must(f.Back(f.ctx, Rollout{}))
		f.must(f.start(7, "v2"))
		f.awaitStatus("all are back", func(st Status) bool { return len(st.hostsAt(oldPlace)) == 7 })
	})
}

func TestAHostThatCannotLeaveABarredReleaseGetsNoReplica(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCells(t, testRepairAfter)
		f.stop(7)
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.broken.Store(true)
		before := f.restartCount()
		f.must(f.start(7, "v1"))
		f.awaitStatus("v2 has failed there", func(st Status) bool { return st.Hosts[6].Failed == "v2" })
		f.awaitNotice("empty, and not yet on v2 on pebble: host 7")
		f.mustFail(f.AddHost(f.ctx, Host{ID: 7}, nil), ErrCommitted)
		f.mustFail(f.AddReplica(f.ctx, 2, 7), ErrRefused, "cannot read")
		f.mustFail(f.agent(7).Ready(f.ctx), nil, "left behind")
		f.stop(4)
		if dir := f.awaitHolding(4, false).Directory; len(dir.HeldBy(7)) > 0 || f.restartCount() != before+1 {
			t.Errorf("host 7 holds %v, after %d restarts", dir.HeldBy(7), f.restartCount()-before)
		}
	})
}

func TestALatecomersNextStep(t *testing.T) {
	v1 := Abilities{Supports: map[string]afloat.Level{"counter": {Protocol: 1, App: 1}}, Backends: []string{"flat"}}
	v2 := Abilities{Supports: map[string]afloat.Level{"counter": {Protocol: 2, App: 2}}, Backends: []string{"flat", "pebble"}}
	runs := func(r *Report, name, backend string) {
		r.Program, r.Supports, r.Backends, r.Storage.Authority = name, v2.Supports, v2.Backends, backend
	}
	for want, change := range map[string]func(*Directory, *Report){
		"restart v2.1:":                                  func(*Directory, *Report) {},
		"restart v2.1: though v2 is not barred":          func(_ *Directory, r *Report) { runs(r, "v2", "pebble") },
		"storage/migrate pebble:":                        func(_ *Directory, r *Report) { runs(r, "v2.1", "flat") },
		"restart v2.1: since its file has been replaced": func(_ *Directory, r *Report) { r.Program, r.Replaced = "v2.1", []string{"v2.1"} },
		" : since the same old file would come up":       func(_ *Directory, r *Report) { r.Program = "v2.1" },
		" : since an operator is trying another program": func(_ *Directory, r *Report) { runs(r, "v3", "pebble") },
		" : since it does not know the name that it has": func(_ *Directory, r *Report) { r.Program = "" },
		" : since that program has failed there":         func(_ *Directory, r *Report) { r.Failed = "v2.1" },
		" : since it has a learner":                      func(_ *Directory, r *Report) { r.Replicas.Total = 1 },
		" : since it is placed":                          func(d *Directory, _ *Report) { d.Own = d.Own.with(4) },
		" : since its store may stand in for its volume": func(_ *Directory, r *Report) { runs(r, "v2", "pebble"); r.Accepted = false },
		" : since the driver of the rollout will take it": func(d *Directory, _ *Report) {
			d.Rollout = &Ends{From: d.Commit.Goal, To: Goal{"v3", "pebble"}, Stage: GoingForward}
		},
	} {
		dir := &Directory{
			Commit:   &Commit{Goal: Goal{"v2.1", "pebble"}, Levels: v2.Supports, LeftBackends: []string{"flat"}},
			Releases: map[string]Abilities{"v1": v1, "v2": v2, "v2.1": v2},
		}
		r := &Report{Program: "v1", Installed: []string{"v1", "v2", "v2.1", "v3"}}
		r.ID, r.Release, r.Accepted, r.Supports, r.Backends, r.Storage.Authority = 4, "v1", true, v1.Supports, v1.Backends, "flat"
		change(dir, r)
		if what, o := dir.nextStep(r); !strings.HasPrefix(want, fmt.Sprintf("%s %s:", what, o.Release+o.Backend)) {
			t.Errorf("got %q with %+v, want %s", what, o, want)
		}
	}
}
