package fleet

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAHostTakesItsSnapshotsBeforeItsRestartAndDuringTheCanarysTurn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const group = 1
		f := startFleet(t, 3, 1, 3, "v1")
		status := func(id afloat.HostID) afloat.GroupStatus {
			st, err := f.agent(id).Host().Group(group).Status(f.ctx)
			f.must(err)
			return st
		}
		f.must(retry(f.ctx, f.patience, func() error {
			_, err := f.agent(1).Host().Group(group).Propose(f.ctx, make([]byte, 512<<10))
			return err
		}))
		written := max(status(1).Last, status(2).Last, status(3).Last)
		for id := afloat.HostID(1); id <= 3; id++ {
			f.awaitStatus("the write is applied everywhere", func(Status) bool { return status(id).Applied >= written })
		}

		f.slow.Lock() // so the first host stays in its migration
		first, thaw := f.freezeAt(PhaseDraining, false)
		second, third := first%3+1, (first+1)%3+1
		if status(first).Snapshot < written {
			t.Errorf("as host %d is drained, it is at %+v", first, status(first))
		}
		if st := status(first); st.First > written {
			t.Errorf("the log begins at %d, so what was kept for followers has been dropped", st.First)
		}
		ended := make(chan error, 1)
		go func() { ended <- thaw() }()
		f.awaitStatus("the other hosts have their snapshots", func(Status) bool {
			return min(status(second).Snapshot, status(third).Snapshot) >= written && f.restartCount() > 0
		})
		if f.restartCount() != 1 {
			t.Errorf("%d restarts, want one", f.restartCount())
		}
		f.slow.Unlock()
		f.must(<-ended)
		f.expectAll("v2", "pebble", "flat")
	})
}

func TestHostsTakeTheirSnapshotsBesideTheCanaryAndAMinorityAtATime(t *testing.T) {
	t.Parallel()
	runTimed(t, func(t *testing.T) {
		f := startFleet(t, 5, 1, 5, "v1")
		var mu sync.Mutex
		taking, taken, allTaken := map[afloat.HostID]bool{}, map[afloat.HostID]bool{}, make(chan struct{})
		c := f.clientHeldAt("snapshot", func(ctx context.Context, id afloat.HostID) error {
			mu.Lock()
			if taken[id] {
				mu.Unlock()
				return nil
			}
			if taking[id] = true; len(taking) > 2 {
				t.Errorf("hosts %v take snapshots at once", sortedKeys(taking))
			}
			mu.Unlock()
			err := sleep(ctx, time.Second)
			mu.Lock()
			defer mu.Unlock()
			if delete(taking, id); !taken[id] && len(taken) == 4 {
				close(allTaken)
			}
			taken[id] = true
			return err
		})
		c.http.Transport = brokenPathTransport{func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			if r.URL.Path == "/v1/drain" {
				if err := awaitClosed(r.Context(), allTaken); err != nil {
					return nil, err
				}
			}
			return next.RoundTrip(r)
		}, c.http.Transport}
		f.must(c.Forward(f.ctx, Rollout{}))
		f.expectAll("v2", "pebble", "flat")
	})
}

// The host that is first to have its snapshots is the one with the fewest writes, which would test the build least.
func TestTheCanaryStaysThoughOtherHostsHaveTheirSnapshotsLongBeforeIt(t *testing.T) {
	t.Parallel()
	runTimed(t, func(t *testing.T) {
		f, log := startCellsOfThree(t, 1+leastCandidates), turnLog{t: t}
		takes := map[afloat.HostID]time.Duration{1: 8 * time.Second}
		driver := f.clientHeldAt("snapshot", func(ctx context.Context, id afloat.HostID) error { return sleep(ctx, takes[id]) })
		if f.must(driver.Forward(f.ctx, Rollout{OnEvent: log.note})); log.done[0] != 1 {
			t.Errorf("the hosts were done in the order %v", log.done)
		}
		f.expectAll("v2", "pebble", "flat")
	})
}

// The canary's drain takes long enough for every host that may prepare to do so.
func TestOnlyHostsWhoseTurnsAreNearTakeSnapshotsBesideTheCanary(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rollout Rollout
		want    string
	}{
		"with a soak, the next wave": {Rollout{Soak: time.Millisecond}, "1,4,7"},
		"with a limit of one":        {Rollout{Limit: 1}, "1,2,4,5,7,8"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTimed(t, func(t *testing.T) {
				f := startCellsOfThree(t, 3)
				var mu sync.Mutex
				ordered := map[afloat.HostID]bool{}
				driver := f.clientHeldAt("snapshot", func(_ context.Context, id afloat.HostID) error {
					mu.Lock()
					defer mu.Unlock()
					ordered[id] = true
					return nil
				})
				var early []afloat.HostID
				c.rollout.OnEvent = func(e Event) {
					if e.Phase == PhaseDraining && early == nil {
						time.Sleep(time.Second)
						mu.Lock()
						defer mu.Unlock()
						early = sortedKeys(ordered)
					}
				}
				if f.must(driver.Forward(f.ctx, c.rollout)); commaList(early) != c.want {
					t.Errorf("hosts %v have taken snapshots before the canary's restart, want %s", early, c.want)
				}
			})
		})
	}
}
