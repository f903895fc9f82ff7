package fleet

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// slowlyHashed does not finish a snapshot, or a checksum, until its gate is closed.
type slowlyHashed struct {
	counter
	gate <-chan struct{}
}

func (c *slowlyHashed) Snapshot(at afloat.Point) func(io.Writer) error {
	write := c.counter.Snapshot(at)
	return func(w io.Writer) error {
		<-c.gate
		return write(w)
	}
}

// rollPastAStraggler takes eleven cells of three forward. The last cell's first host cannot be compared until its peers alone
// are left to do. Then atLast is called, and the gate is opened. So many hosts would starve other tests, so its callers are not parallel.
func rollPastAStraggler(t *testing.T, atLast func(f *testFleet)) (f *testFleet, err error) {
	t.Helper()
	const hosts, groups = 33, 11
	gate := make(chan struct{})
	open := sync.OnceFunc(func() { close(gate) })
	defer open()
	f = newFleet(t, hosts, groups, 3)
	f.amendRelease = map[string]func(*afloat.Kind){"v2": func(k *afloat.Kind) {
		k.New = func(g afloat.GroupID) afloat.StateMachine {
			if g == groups {
				return &slowlyHashed{gate: gate}
			}
			return new(counter)
		}
	}}
	dir, err := f.up("v1").Directory(f.ctx)
	f.must(err)
	cell, _ := dir.placement(groups)
	var inHand []afloat.HostID
	var helper sync.WaitGroup
	defer helper.Wait()
	done := 0
	return f, f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, OnEvent: func(e Event) {
		switch {
		case e.Phase == PhaseChecking && !slices.Contains(inHand, e.Host):
			for _, p := range dir.HeldBy(e.Host) {
				if slices.ContainsFunc(inHand, p.Has) {
					t.Errorf("host %d begins while %v are in hand, one of which is in group %d", e.Host, inHand, p.Group)
				}
			}
			inHand = append(inHand, e.Host)
		case e.Phase == PhaseDone:
			// The last wave but one may leave a straggler of its own, so this does not wait for every other host.
			if inHand, done = except(inHand, e.Host), done+1; done == hosts/3*2 {
				if !slices.ContainsFunc(inHand, cell.Has) {
					t.Errorf("no host of %v is in hand, but %v", cell.Hosts, inHand)
				}
				helper.Go(func() { atLast(f); open() })
			}
		}
	}})
}

func TestAStragglerHoldsUpOnlyItsPeers(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f, err := rollPastAStraggler(t, func(*testFleet) {})
		f.must(err)
		f.expectAll("v2", "flat", "")
	})
}

func TestARolloutThatIsPausedWithAStragglerResumesWithIt(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f, err := rollPastAStraggler(t, func(f *testFleet) {
			if _, err := f.newClient(ClientOptions{}).submit(context.WithoutCancel(f.ctx), command{Op: opPause}); err != nil {
				t.Error(err)
			}
		})
		f.mustFail(err, ErrPaused)
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		f.expectAll("v2", "flat", "")
	})
}
