package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestForwardBackForwardCommitLosesNoWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 7, 6, 5, "v1")
		verify := f.write()

		plan, err := f.PlanForward(f.ctx, Rollout{})
		f.must(err)
		if !plan.Canary || len(plan.Waves) != 6 || len(plan.Waves[0]) != 1 || f.restartCount() != 0 {
			t.Fatalf("want a canary, five waves and no restart from the dry run; got %d restarts and\n%s", f.restartCount(), plan)
		}
		f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "not yet v2 on pebble", "nothing was committed")

		f.must(f.Forward(f.ctx, Rollout{}))
		if st := f.expectAll("v2", "pebble", "flat"); !st.Reversible || st.Groups.MaxProtocolLevel != 1 {
			t.Fatalf("before the commit: reversible %v, groups %+v", st.Reversible, st.Groups)
		}
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectAll("v1", "flat", "any")
		f.must(f.Forward(f.ctx, Rollout{Limit: 1}))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectCommitted()

		f.mustFail(f.Back(f.ctx, Rollout{}), ErrCommitted, "no way back")
		f.mustFail(f.Migrate(f.ctx, 3, "flat", "", nil), ErrCommitted)
		f.mustFail(f.order(f.ctx, 3, "restart", order{Release: "v1"}), ErrCommitted)
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectCommitted()
		if got := f.restartCount(); got != 3*7 {
			t.Errorf("%d restarts, want three of each host", got)
		}
		f.awaitStatus("leaders are back where they belong", func(st Status) bool { return st.Healthy && st.Groups.Displaced == 0 })
		verify()
	})
}

// Groups are few here, because one process holds both ends of every connection.
func TestSixHundredHostsRollInFiveWavesAndACanary(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("set AFLOAT_LONG=1; it needs 20,000 open files")
	}
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		timed := func(what string, do func()) {
			start := time.Now()
			do()
			t.Logf("%s: %v", what, time.Since(start).Round(time.Millisecond))
		}
		f := newFleet(t, 600, 120, 5)
		timed("founding", func() { f.up("v1") })
		verify := f.write()
		timed("status", func() { _, err := f.newClient(ClientOptions{}).Status(f.ctx); f.must(err) })
		waves := 0
		timed("forward", func() { f.must(f.Forward(f.ctx, Rollout{OnEvent: func(e Event) { waves = e.Waves }})) })
		timed("commit", func() { f.must(f.Commit(f.ctx, Rollout{})) })
		if f.expectCommitted(); waves != 6 || f.restartCount() != 600 {
			t.Errorf("%d waves and %d restarts", waves, f.restartCount())
		}
		verify()
	})
}

func (f *testFleet) expectCommitted() {
	f.t.Helper()
	st := f.expectAll("v2", "pebble", "")
	if g := st.Groups; st.Reversible || g.MinProtocolLevel != 3 || g.MinAppLevel != 2 {
		f.t.Fatalf("after the commit: reversible %v, groups %+v", st.Reversible, g)
	}
	dir, err := f.agent(st.DirectoryLeader).Host().Group(DirectoryGroup).Status(f.ctx)
	if want := (afloat.Level{Protocol: 3, App: 1}); err != nil || dir.Level != want {
		f.t.Fatalf("the directory is at level %s (%v), want %s", dir.Level, err, want)
	}
}

// runKilled kills a driver at every step that it has not been killed at before, until a run ends by itself.
func (f *testFleet) runKilled(run func(*Client, context.Context, Rollout) error) (kills int) {
	f.t.Helper()
	seen := map[string]bool{}
	for ; ; kills++ {
		c := f.newClient(ClientOptions{Lease: 60 * time.Millisecond})
		line := attachCord(c)
		ctx, kill := context.WithCancel(f.ctx)
		err := run(c, ctx, Rollout{OnEvent: func(e Event) {
			step := fmt.Sprint(e.Host, e.Phase)
			if !seen[step] && !line.cut.Load() && e.Phase != PhaseHalted {
				seen[step] = true
				line.cut.Store(true)
				kill()
			}
		}})
		kill()
		if !line.cut.Load() && !errors.Is(err, ErrClaimed) { // a dead driver's last beat can arrive late
			f.must(err)
			return kills
		}
	}
}

func TestADriverKilledAtAnyStepGoesOn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		kills := f.runKilled((*Client).Forward)
		f.expectAll("v2", "pebble", "flat")
		kills += f.runKilled((*Client).Back)
		f.expectAll("v1", "flat", "any")
		f.must(f.Forward(f.ctx, Rollout{}))
		kills += f.runKilled(commitAnyway)
		f.expectCommitted()
		if kills < 30 || f.restartCount() != 9 {
			t.Errorf("%d kills and %d restarts, want at least 30, and exactly 9", kills, f.restartCount())
		}
		verify()
	})
}

// freezeAt starts a rollout whose driver stalls at a phase, until thaw is called.
func (f *testFleet) freezeAt(phase Phase, wholly bool) (host afloat.HostID, thaw func() error) {
	c := f.newClient(ClientOptions{Lease: 300 * time.Millisecond})
	line := attachCord(c)
	reached, goOn, ended := make(chan afloat.HostID), make(chan struct{}), make(chan error, 1)
	var once testenv.Once
	go func() {
		ended <- c.Forward(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase != phase {
				return
			}
			once.Do(func() {
				if wholly {
					line.frozen.Lock()
					defer line.frozen.Unlock()
				}
				reached <- e.Host
				<-goOn
			})
		}})
	}()
	select {
	case host = <-reached:
	case err := <-ended:
		f.t.Fatalf("the driver ended before it was %s: %v", phase, err)
	}
	return host, func() error { close(goOn); return <-ended }
}

func TestASecondDriverIsRefusedWhileTheFirstLives(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		host, thaw := f.freezeAt(PhaseDraining, false)
		f.mustFail(f.newClient(ClientOptions{Lease: time.Minute}).Back(f.ctx, Rollout{}), ErrClaimed, `"forward"`)
		f.awaitStatus("status shows the work", func(st Status) bool {
			return st.Hosts[host-1].Phase == PhaseDraining && strings.Contains(st.Next, "wave 1 of 3")
		})
		f.must(thaw())
		f.expectAll("v2", "pebble", "flat")
	})
}

func TestASupersededDriverCannotAct(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		host, thaw := f.freezeAt(PhaseRestarting, true) // its next request is the order to restart
		stale, err := f.head(f.ctx)
		f.must(err)
		successor := f.newClient(ClientOptions{Lease: 100 * time.Millisecond})
		isFenced := func() {
			for _, what := range []string{"drain", "restart", "storage/migrate", "group/change", "upgrade"} {
				f.mustFail(f.order(f.ctx, host, what, order{holder: stale.Claim.holder(), Release: "v2"}), ErrSuperseded)
			}
		}
		for err = ErrClaimed; errors.Is(err, ErrClaimed); {
			err = successor.Back(f.ctx, Rollout{})
		}
		f.must(err)
		isFenced()
		f.must(successor.drive(f.ctx, "back", Goal{}, nil, func(context.Context, *driver) error {
			isFenced() // also while the claim is held again
			return nil
		}))
		f.mustFail(thaw(), ErrSuperseded)
		f.expectAll("v1", "flat", "")
		if n := f.restartCount(); n != 0 {
			t.Errorf("%d restarts, want none", n)
		}
	})
}

func TestPauseStopsAfterTheHostInHandAndARerunGoesOn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		_, thaw := f.freezeAt(PhaseCatchingUp, false)
		paused := make(chan error, 1)
		go func() { paused <- f.PauseRollout(f.ctx) }()
		f.awaitStatus("the pause is recorded", func(st Status) bool { return st.Rollout != nil && st.Rollout.Paused })
		f.mustFail(thaw(), ErrPaused)
		f.must(<-paused)
		f.awaitStatus("status says so", func(st Status) bool { return strings.Contains(st.Next, "forward is paused") })
		if n := f.restartCount(); n != 1 {
			t.Fatalf("%d restarts, want one", n)
		}
		f.must(f.Forward(f.ctx, Rollout{}))
		f.expectAll("v2", "pebble", "flat")
	})
}

func TestARolloutNeverTakesASecondReplica(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 3, 5, "v1")
		f.awaitHealth()
		f.must(f.SafeToStop(f.ctx, 1))
		f.must(f.Drain(f.ctx, 4))
		f.mustFail(f.SafeToStop(f.ctx, 1), nil, "host 4", "drained")
		f.stop(4)

		hasty := f.newClient(ClientOptions{Patience: time.Second})
		f.mustFail(hasty.Forward(f.ctx, Rollout{}), nil, "host 1 cannot be spared", "host 4", "does not answer")
		if n := f.restartCount(); n != 0 {
			t.Fatalf("%d restarts, want none", n)
		}
		f.must(f.start(4, "v1"))
		f.awaitStatus("status gives the reason", func(st Status) bool { return strings.Contains(st.Next, "forward halted") })
		f.must(f.Forward(f.ctx, Rollout{}))
	})
}

func TestAFleetThatSickensWhileSoakingHaltsTheRollout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 2, 5, "v1")
		err := f.newClient(ClientOptions{Patience: 3 * time.Second}).Forward(f.ctx, Rollout{Soak: time.Hour, OnEvent: func(e Event) {
			if e.Phase == PhaseSoaking {
				f.stop(1)
			}
		}})
		f.mustFail(err, nil, "while soaking", "down: host 1")
	})
}

func TestAReleaseThatDoesNotComeUpHaltsAtTheCanary(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		f.broken.Store(true)
		f.mustFail(f.Forward(f.ctx, Rollout{}), nil, "host 1 did not come up on v2", "back on v1")
		f.mustFail(f.Forward(f.ctx, Rollout{To: Goal{Release: "v9"}}), ErrRefused, "v9")
		f.expectAll("v1", "flat", "")
		if n := f.restartCount(); n != 1 {
			t.Errorf("%d restarts, want one", n)
		}
		verify()
	})
}

func TestAReleaseThatStartsButCannotCatchUpIsTakenBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		f.deaf.Store(true)
		f.mustFail(f.Forward(f.ctx, Rollout{StartTimeout: 2 * time.Second}), nil, "host 1 did not come up on v2", "back on v1")
		f.expectAll("v1", "flat", "")
		if n := f.restartCount(); n != 2 {
			t.Errorf("%d restarts, want one there and one back", n)
		}
		verify()
	})
}

func TestAGroupThatLosesItsSpareHaltsACopy(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		f.slow.Lock()
		err := f.newClient(ClientOptions{Patience: time.Second}).Forward(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseCopying || e.Phase == PhaseVerifying {
				f.stop(3)
			}
		}})
		stage := f.agent(1).Host().Storage().Status().Stage
		f.slow.Unlock()
		f.mustFail(err, nil, "lost its spare replica", "host 3")
		if stage != afloat.StoragePaused {
			t.Errorf("the copy is %s, want it paused", stage)
		}
		f.must(f.start(3, "v2"))
		f.must(f.Forward(f.ctx, Rollout{}))
		f.expectAll("v2", "pebble", "flat")
	})
}

func TestAChecksumThatDiffersHaltsAndTheWayBackStaysOpen(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		f.rotten.Store(true)
		f.mustFail(f.Forward(f.ctx, Rollout{}), afloat.ErrMismatch, "host 1")
		st, err := f.Status(f.ctx)
		f.must(err)
		if st.Healthy || st.Hosts[0].Authority != "flat" || st.Hosts[1].Release != "v1" {
			t.Fatalf("healthy %v, hosts %+v", st.Healthy, st.Hosts)
		}
		f.must(f.AbortStorage(f.ctx, 1))
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectAll("v1", "flat", "")
		verify()
	})
}

// The command writes a request into a file, as `systemctl` would hand it to systemd.
func TestARestartCommandReplacesTheSupervisorAndIsUndone(t *testing.T) {
	t.Parallel()
	testenv.NeedsRealClock(t) // it waits for a shell
	f := startFleet(t, 3, 2, 3, "v1")
	request := filepath.Join(f.root, "request")
	f.supervised.Go(func() {
		for sleep(f.ctx, 5*time.Millisecond) == nil {
			var id afloat.HostID
			var release string
			data, _ := os.ReadFile(request)
			if _, err := fmt.Sscanf(string(data), "%d %s\n", &id, &release); err == nil {
				f.stop(id)
				if f.start(id, release) != nil {
					_ = os.WriteFile(request+".failed", nil, 0o600)
				}
				_ = os.Remove(request)
			}
		}
	})
	r := Rollout{RestartCommand: strings.ReplaceAll(
		`echo {{.ID}} {{.Release}} >F.new; mv F.new F; while [ -e F ]; do sleep 0.01; done; ! rm F.failed 2>/dev/null`, "F", "'"+request+"'")}

	f.broken.Store(true)
	f.mustFail(f.Forward(f.ctx, r), nil, "host 1 did not come up on v2", "back on v1")
	f.expectAll("v1", "flat", "")
	f.broken.Store(false)
	f.must(f.Forward(f.ctx, r))
	f.expectAll("v2", "pebble", "flat")
	f.mustFail(f.Back(f.ctx, Rollout{RestartCommand: "{{.Nothing}}"}), ErrRefused, "Nothing")
	if n := f.restartCount(); n != 0 {
		t.Errorf("the supervisor was asked %d times", n)
	}
}

func TestACommitOutlastsADeadHostAndRetrievesOneThatSlippedBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 3, 5, "v2")
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{}))
		f.stop(5)
		f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "no answer from host 5")
		f.must(f.start(5, "v2"))
		f.awaitHealth()

		err := commitAnyway(f.newClient(ClientOptions{Patience: 2 * time.Second}), f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseCommitted {
				f.stop(5)
			}
		}})
		f.mustFail(err, nil, "the commit stands", "host 5")
		st := f.awaitStatus("the blocker is named", func(st Status) bool { return slices.Equal(st.Groups.Blockers, []afloat.HostID{5}) })
		if st.Reversible || st.Groups.MaxProtocolLevel != 1 || st.Hosts[0].Mirror != "flat" {
			t.Fatalf("reversible %v, groups %+v, host 1 %+v", st.Reversible, st.Groups, st.Hosts[0])
		}

		f.must(afloat.RollbackStore(f.config(5, "v2"), "flat"))
		f.must(f.start(5, "v1"))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectCommitted()
		verify()
	})
}

func TestAFleetBornNewCommitsWithoutARestartAndNewStoresFollow(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.file.Backend = "pebble"
		f.up("v2")
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectCommitted()

		f.stop(3)
		f.wipe(3)
		f.file.Backend = ""
		f.must(f.start(3, "v2"))
		f.expectCommitted()
	})
}

func TestACommitDeletesTheMirrorOfAHostThatHoldsNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		f.join(4, "a", "v2")
		f.awaitStatus("host 4 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 4 })
		f.accept(4)
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.expectCommitted()
	})
}

func TestAHostThatLosesItsVolumeDuringItsTurnIsNotRestartedUntilItsStoreIsAccepted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		var lost, waited bool
		f.must(f.Back(f.ctx, Rollout{OnEvent: func(e Event) {
			switch {
			case e.Host != 1:
			case e.Phase == PhaseDraining && !lost:
				lost = true
				f.stop(1)
				f.wipe(1)
				f.must(f.start(1, "v2"))
			case strings.Contains(e.Detail, "afloat host accept --host 1") && !waited:
				waited = true
				f.accept(1)
			case e.Phase == PhaseRestarting && !waited:
				t.Error("host 1 was restarted on a store that is not accepted")
			}
		}}))
		if !waited {
			t.Error("the driver did not ask for host 1 to be accepted")
		}
	})
}
