package fleet

import (
	"context"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestARollingRestartThatIsCutOffRestartsEachHostOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		expectRestarts := func(r Rollout, want int) {
			t.Helper()
			f.must(f.Restart(f.ctx, r))
			if st := f.expectAll("v1", "flat", ""); f.restartCount() != want || st.Directory.Rollout != nil {
				t.Fatalf("%d restarts, want %d; the open rollout is %v", f.restartCount(), want, st.Directory.Rollout)
			}
		}
		f.cutOffRestart()
		expectRestarts(Rollout{}, 3)
		expectRestarts(Rollout{}, 6)
		f.cutOffRestart()
		expectRestarts(Rollout{Afresh: true}, 10)
		expectRestarts(Rollout{Hosts: []afloat.HostID{2}}, 11)

		f.stop(3)
		f.mustFail(f.Restart(f.ctx, Rollout{}), ErrRefused, "host 3 does not answer")
		verify()
	})
}

// The process that follows the crash is the one that gets drained, and only a restart ends that.
func TestACrashBeforeTheDrainDoesNotPassForTheRestart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 2, 5, "v1")
		var restarted error
		f.must(f.Restart(f.ctx, Rollout{Hosts: []afloat.HostID{2}, OnEvent: func(e Event) {
			if e.Phase == PhaseDraining {
				f.stop(2)
				restarted = f.start(2, "v1")
			}
		}}))
		f.must(restarted)
		if n := f.restartCount(); n != 1 {
			t.Fatalf("%d restarts, want 1", n)
		}
		f.expectAll("v1", "flat", "") // and not drained
	})
}

func TestARestartThatWasGivenUpDoesNotStandForALaterOne(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*testFleet){
		"a rollout has run": func(f *testFleet) { f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{2}})) },
		"no host is left":   func(f *testFleet) { f.reboot(2, "v1"); f.awaitHealth(); f.reboot(3, "v1") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 2, 3, "v1")
				f.cutOffRestart()
				meanwhile(f)
				f.awaitHealth()
				before := f.restartCount()
				f.must(f.Restart(f.ctx, Rollout{}))
				if n := f.restartCount() - before; n != 3 {
					t.Errorf("%d restarts, want one of each host", n)
				}
			})
		})
	}
}

// cutOffRestart kills a rolling restart once its first host is done.
func (f *testFleet) cutOffRestart() {
	ctx, kill := context.WithCancel(f.ctx)
	defer kill()
	f.mustFail(f.Restart(ctx, Rollout{OnEvent: func(e Event) {
		if e.Phase == PhaseDone {
			kill()
		}
	}}), context.Canceled)
}
