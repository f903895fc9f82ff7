package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// stopOnceStarted stops a host that a driver may have seen come up before its supervisor has.
func (f *testFleet) stopOnceStarted(id afloat.HostID) {
	_ = retry(f.ctx, forever, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.restarting[id] {
			return errAgain
		}
		return nil
	})
	f.stop(id)
}

// crash starts a host anew, as a supervisor does that has seen the release failed crash, or with "" has seen it killed.
func (f *testFleet) crash(id afloat.HostID, release, failed string) {
	f.stopOnceStarted(id)
	if err := f.startInstead(id, release, failed); err != nil {
		f.t.Error(err)
	}
}

func TestAHostThatCrashesOnTheNewBuildHaltsTheRollout(t *testing.T) {
	t.Parallel()
	for fate, comeBack := range map[string][2]string{"falls back": {"v1", "v2"}, "is revived": {"v2", "v2"}, "is revived and not told": {"v2", ""}} {
		for moment, at := range map[string]struct {
			soak     time.Duration
			phase    Phase
			host     afloat.HostID
			restarts int
		}{
			"as it catches up":    {0, PhaseCatchingUp, 1, 2},
			"in the soak":         {5 * time.Second, PhaseSoaking, 0, 1},
			"between two waves":   {0, PhaseDone, 1, 1},
			"after the last wave": {0, PhaseDone, 3, 3},
		} {
			t.Run(fate+" "+moment, func(t *testing.T) {
				t.Parallel()
				testenv.Run(t, func(t *testing.T) {
					f := startFleet(t, 3, 2, 3, "v1")
					var once testenv.Once
					err := f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, Soak: at.soak, OnEvent: func(e Event) {
						if e.Phase == at.phase && e.Host == at.host {
							once.Do(func() { f.crash(1, comeBack[0], comeBack[1]) })
						}
					}})
					if f.mustFail(err, nil, "host 1", "on v2"); f.restartCount() > at.restarts {
						t.Errorf("%d restarts, want at most %d", f.restartCount(), at.restarts)
					}
					f.awaitStatus("status names the host", func(st Status) bool { return strings.Contains(st.Next, "host 1") })
				})
			})
		}
	}
}

func TestAHostThatStaysDownAfterItsTurnFailsTheRollout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.mustFail(f.newClient(ClientOptions{Patience: 3 * time.Second}).Forward(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseDone && e.Host == 3 {
				f.stopOnceStarted(3)
			}
		}}), nil, "down", "host 3")
	})
}

func TestAHostThatCrashesAfterItsRestartHaltsARollingRestart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.mustFail(f.Restart(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseDone {
				f.crash(1, "v1", "v1")
			}
		}}), nil, "host 1 has crashed")
		if n := f.restartCount(); n != 1 {
			t.Errorf("%d restarts, want one", n)
		}
	})
}

func TestACrashBetweenTwoRunsBlocksTheRolloutUntilTheAdviceIsFollowed(t *testing.T) {
	t.Parallel()
	for release, remedy := range map[string]string{"v1": "forward", "v2": "restart"} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 2, 3, "v1")
				canary := Rollout{To: Goal{"v2", "flat"}, Hosts: []afloat.HostID{2}}
				f.must(f.Forward(f.ctx, canary))
				f.crash(2, release, "v2")
				advice := map[string]string{"forward": "run the rollout with `--hosts 2`", "restart": "afloat rollout restart --hosts 2"}[remedy]
				if st := f.awaitHealth(); !strings.Contains(fmt.Sprint(st.Notices), advice) || !strings.Contains(st.Next, "v2 has failed") {
					t.Errorf("status notes %q, and advises %q", st.Notices, st.Next)
				}
				f.mustFail(f.newClient(ClientOptions{Patience: time.Second}).Forward(f.ctx, Rollout{}), ErrRefused, advice)
				f.must(f.roll(f.ctx, remedy, canary))
				f.must(f.Forward(f.ctx, Rollout{}))

				f.crash(3, "v2", "v2")
				f.awaitHealth()
				f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "host 3 has crashed on v2")
			})
		})
	}
}

func TestARerunBeginsWithTheHostWhoseCrashHaltedTheLastRun(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.mustFail(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, OnEvent: func(e Event) {
			if e.Phase == PhaseDone && e.Host == 2 {
				f.crash(1, "v1", "v2")
			}
		}}), nil, "host 1 has crashed on v2")
		f.awaitHealth()
		if plan, err := f.PlanForward(f.ctx, Rollout{}); err != nil || len(plan.Blockers) > 0 || fmt.Sprint(plan.Waves) != "[[1] [3]]" {
			t.Fatalf("the plan is\n%s%v", plan, err)
		}
		f.must(f.Forward(f.ctx, Rollout{}))
		f.expectAll("v2", "flat", "")
	})
}

func TestACrashOnANewBackendBlocksTheRolloutAlsoAfterAReboot(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.file.FirstRollout = nil
		f.up("v2")
		canary := []afloat.HostID{2}
		f.must(f.Forward(f.ctx, Rollout{To: Goal{Backend: "pebble"}, Hosts: canary}))
		for _, told := range []string{"v2", ""} {
			f.killWithItsNote(2)
			f.must(f.startInstead(2, "v2", told))
			f.awaitHealth()
			if plan, err := f.PlanForward(f.ctx, Rollout{}); err != nil || !strings.Contains(fmt.Sprint(plan.Blockers), "host 2 has crashed") {
				t.Errorf("after a start that was told of %q, the plan is\n%s%v", told, plan, err)
			}
		}
		f.must(f.Restart(f.ctx, Rollout{Hosts: canary}))
		f.must(f.Forward(f.ctx, Rollout{}))
	})
}

func TestAHostThatStaysDownHaltsItsOwnWave(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 9, 3, 3, "v1")
		var once testenv.Once
		f.mustFail(f.newClient(ClientOptions{Patience: 3 * time.Second}).Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, Limit: 1, OnEvent: func(e Event) {
			if e.Phase == PhaseDone && e.Wave == 2 {
				once.Do(func() { f.stopOnceStarted(e.Host); _ = sleep(f.ctx, watchGap) })
			}
		}}), nil, "down since")
		if n := f.restartCount(); n != 2 {
			t.Errorf("%d restarts, want two", n)
		}
	})
}

func TestWithARestartCommandAHostThatReturnsOnItsOldProgramHasCrashed(t *testing.T) {
	r, err := newRoller(&driver{}, course{action: actionForward}, Rollout{RestartCommand: "true"})
	if err != nil {
		t.Fatal(err)
	}
	r.watch(soundFleet().reports[1])
	s := soundFleet()
	s.reports[1].Release, s.reports[1].Boot = "v1", 2
	mustFail(t, r.crashed(s), ErrRefused, "host 1 has crashed on v2")
}

func TestTheCanaryHoldsAGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 1, 3)
		f.file.Placement.Groups = [][]afloat.HostID{{4, 5, 6}}
		f.up("v1")
		for range 2 { // and also once a host that holds none is done
			if plan, err := f.PlanForward(f.ctx, Rollout{}); err != nil || !plan.Canary || fmt.Sprint(plan.Waves[0]) != "[4]" {
				t.Errorf("the plan is\n%s%v", plan, err)
			}
			f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{2}}))
		}
	})
}

// killWithItsNote stops a host, and leaves its note of a failure as a kill would.
func (f *testFleet) killWithItsNote(id afloat.HostID) {
	path := filepath.Join(f.config(id, "v1").Dir, "notes", failedNote)
	note, err := os.ReadFile(path)
	if f.stop(id); err == nil {
		f.must(os.WriteFile(path, note, 0o600))
	}
}

func TestACrashIsForgottenAtAnOrderlyStopAndUnderAnotherBuild(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 1, 1, 1, "v2")
		for name, meanwhile := range map[string]func(){
			"an orderly stop": func() {},
			"another build":   func() { f.killWithItsNote(1); f.must(f.start(1, "v1")) },
		} {
			f.crash(1, "v2", "v2")
			meanwhile()
			f.stop(1)
			f.must(f.start(1, "v2"))
			if r, err := f.agent(1).Report(f.ctx); err != nil || r.Failed != "" {
				t.Errorf("after %s, the host says that %q has failed; %v", name, r.Failed, err)
			}
		}
	})
}

func TestAHostThatKnowsThatItHasNotCrashedHaltsARolloutAtItsSecondKill(t *testing.T) {
	r, err := newRoller(&driver{}, course{action: actionForward}, Rollout{})
	if err != nil {
		t.Fatal(err)
	}
	r.watch(soundFleet().reports[1])
	for _, boot := range []uint64{1, 1, 2} {
		s := soundFleet()
		s.reports[1].KnowsCrashes, s.reports[1].Boot = true, boot
		if err := r.crashed(s); (err != nil) != (boot == 2) {
			t.Errorf("after %d kills, the driver says %v", boot, err)
		}
	}
}

func TestACrashDuringTheCopyToANewBackendHaltsTheRollout(t *testing.T) {
	c := course{action: actionForward, goal: Goal{"v2", "pebble"}, ends: &Ends{From: Goal{"v2", "flat"}, To: Goal{"v2", "pebble"}}}
	r := soundFleet().reports[1]
	r.Failed, r.Storage.Authority = "v2", "flat"
	if err := c.earlierCrash(c.ends, r); err != nil {
		t.Errorf("before the copy: %v", err)
	}
	r.Storage.Target = "pebble"
	mustFail(t, c.earlierCrash(c.ends, r), nil, "host 1 has crashed")
}

func TestEachOfTwoHostsThatHaveFallenBackCanBeTriedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, Hosts: []afloat.HostID{1, 2}}))
		for _, id := range []afloat.HostID{1, 2} {
			f.crash(id, "v1", "v2")
			f.awaitHealth()
		}
		plan, err := f.PlanForward(f.ctx, Rollout{Hosts: []afloat.HostID{1, 3}})
		f.must(err)
		f.mustFail(plan.Blocked(), ErrRefused, "host 2 has failed")
		f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
	})
}
