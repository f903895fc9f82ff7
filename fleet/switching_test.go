package fleet

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The controller is shown a switch that has much left to read, and goes on until the test ends it.
func TestASwitchBackIsHurriedOnlyWhileItsHostLeadsNothingAndCanBeSpared(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		const leads, both, needed, spare, over = 0, 1, 2, 3, 4
		var state, looks, hurried atomic.Int32
		var switching atomic.Pointer[string]
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/storage/migrate" {
				switching.CompareAndSwap(nil, &r.URL.Host)
			}
			resp, err := send()
			if r.URL.Path == "/v1/storage/hurry" && err == nil && resp.StatusCode == http.StatusOK {
				hurried.Add(1)
			}
			return resp, err
		}}
		amendReplies(c, "/v1/storage", func(from string, st *afloat.StorageStatus) {
			if host := switching.Load(); host != nil && from == *host && state.Load() != over {
				st.Authority, st.Target, st.TotalBytes, st.DoneBytes = "pebble", "flat", 1<<30, int64(looks.Load())
			}
		})
		amendReplies(c, "/v1/report", func(from string, r *Report) {
			switch host, now := switching.Load(), state.Load(); {
			case host == nil || now == over:
			case from != *host:
				r.Replicas.Draining = now == both || now == needed
			case now <= both:
				r.Replicas.Leading = 1
				looks.Add(1)
			default:
				r.Replicas.Leading = 0
				looks.Add(1)
			}
		})
		ended := make(chan error, 1)
		go func() { ended <- c.Back(f.ctx, Rollout{}) }()
		awaitLooks := func() {
			before := looks.Load()
			f.awaitStatus("the controller has looked at the host", func(Status) bool { return looks.Load() >= before+3 })
		}
		awaitLooks()
		state.Store(both) // so that no survey has the host's report from one state, and its peers' from the other
		awaitLooks()
		state.Store(needed)
		if awaitLooks(); hurried.Load() > 0 {
			t.Error("a host that leads, or that its groups need, was hurried")
		}
		state.Store(spare)
		f.awaitStatus("the order is renewed", func(Status) bool { return hurried.Load() >= 2 })
		state.Store(over)
		f.must(<-ended)
		f.expectAll("v1", "flat", "pebble")
	})
}

// verifiedBytes returns how much a host has read back from its second backend.
func (f *testFleet) verifiedBytes(id afloat.HostID) int64 {
	return f.agent(id).Host().Storage().Status().VerifiedBytes
}

const paddingBytes = 128 << 10

// paddedCounter has a snapshot that is far larger than its log.
type paddedCounter struct{ counter }

func (c *paddedCounter) Snapshot(at afloat.Point) func(io.Writer) error {
	write := c.counter.Snapshot(at)
	return func(w io.Writer) error {
		if _, err := w.Write(make([]byte, paddingBytes)); err != nil {
			return err
		}
		return write(w)
	}
}

func (c *paddedCounter) Restore(at afloat.Point, r io.Reader) error {
	if _, err := io.CopyN(io.Discard, r, paddingBytes); err != nil {
		return err
	}
	return c.counter.Restore(at, r)
}

func TestOnlyTheRollbackThatHasOrderedAnEarlyReadingReliesOnIt(t *testing.T) {
	for _, byOperator := range []bool{false, true} {
		t.Run(fmt.Sprint("an operator switches: ", byOperator), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 1, 3)
				pad := func(k *afloat.Kind) { k.New = func(afloat.GroupID) afloat.StateMachine { return new(paddedCounter) } }
				f.amendRelease, f.shares = map[string]func(*afloat.Kind){"v1": pad, "v2": pad}, true
				f.up("v1").awaitHealth()
				f.must(f.Forward(f.ctx, Rollout{}))
				_, err := f.onGroup(1, func(g *afloat.Group) ([]byte, error) { return g.Propose(f.ctx, []byte{1}) })
				f.must(err)
				before := map[afloat.HostID]int64{}
				for id := afloat.HostID(1); id <= 3; id++ {
					f.must(f.agent(id).Host().Group(1).Snapshot(f.ctx))
					before[id] = f.verifiedBytes(id)
				}
				var second afloat.HostID
				var reread int64
				var hosts []afloat.HostID
				f.must(f.Back(f.ctx, Rollout{OnEvent: func(e Event) {
					if e.Phase == PhaseChecking && !slices.Contains(hosts, e.Host) {
						if hosts = append(hosts, e.Host); len(hosts) == 2 {
							second = e.Host
							f.awaitStatus("the host has read early", func(Status) bool { return f.verifiedBytes(second) >= before[second]+paddingBytes })
							if before[second] = f.verifiedBytes(second); byOperator {
								f.must(f.Migrate(f.ctx, second, "flat", "", nil))
								reread = f.verifiedBytes(second) - before[second]
							}
						}
					}
					if e.Phase == PhaseComparing && e.Host == second && !byOperator {
						reread = f.verifiedBytes(second) - before[second]
					}
				}}))
				if reread >= paddingBytes != byOperator {
					t.Errorf("host %d has read %d bytes for its switch", second, reread)
				}
				f.expectAll("v1", "flat", "pebble")
			})
		})
	}
}

// The controller is shown readings that never end, and is held up as the first host is drained.
func TestOnlyAMinorityOfAGroupReadsEarlyAtOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 1, 5, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		var orders, polls atomic.Int32
		var held atomic.Bool
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/storage/read-early" {
				orders.Add(1)
			}
			return send()
		}}
		amendReplies(c, "/v1/storage", func(_ string, st *afloat.StorageStatus) {
			if st.Target == "" && st.Mirror == "flat" {
				st.TotalBytes, st.MirrorAttached = 1<<30, true
				polls.Add(1)
			}
		})
		f.must(c.Back(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseDraining && !held.Swap(true) {
				f.awaitStatus("the readings have lasted", func(Status) bool { return polls.Load() >= 8 })
				if n := orders.Load(); n > 3 { // the first host, which has switched by now, and two others
					t.Errorf("%d hosts were ordered to read", n)
				}
			}
		}}))
		f.expectAll("v1", "flat", "pebble")
	})
}
