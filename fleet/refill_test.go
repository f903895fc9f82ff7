package fleet

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// On the fake clock no heartbeat comes while a replica keeps trying to restore a void snapshot, so the test then hangs.
func TestAReplicaCanBeRefilledAgainAtOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.countUp(1)
		for range 3 {
			g := f.agent(3).Host().Group(1)
			f.must(g.SetStateAside(f.ctx, "it differs"))
			f.must(g.Refill(f.ctx))
		}
		f.expectCountedUp(1)
	})
}

func TestAComparisonFromBeforeARefillSetsNoReplicaAside(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		var hashed atomic.Int32
		reached, refilled := make(chan struct{}), make(chan struct{})
		f.options[1], f.skewed = Options{Cluster: f.file, CompareInterval: -1}, 1
		f.amendRelease = map[string]func(*afloat.Kind){"v1.1": func(k *afloat.Kind) {
			k.New = func(afloat.GroupID) afloat.StateMachine {
				return &slowToHash{wait: func() {
					if hashed.Add(1) == mostChecksums-1 {
						close(reached)
						<-refilled
					}
				}}
			}
		}}
		f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1"), f.start(3, "v1.1")))
		f.Client = f.newClient(ClientOptions{})
		must(f.found(f.ctx, f.Client))
		f.awaitHealth()
		compared := make(chan struct{})
		go func() {
			defer close(compared)
			_, _ = f.agent(1).compareOwn(f.ctx, 1, forAPeer)
		}()
		select {
		case <-reached:
		case <-compared: // On a slow machine it makes fewer checksums.
		}
		err := f.Refill(f.ctx, 1, 1, 2)
		close(refilled)
		<-compared
		f.must(err)
		if st, err := f.agent(1).Host().Group(1).Status(f.ctx); err != nil || st.Diverged != "" {
			t.Errorf("the replica says %q (%v)", st.Diverged, err)
		}
	})
}

// slowToHash is a counter that waits before it writes each snapshot.
type slowToHash struct {
	counter
	wait func()
}

func (c *slowToHash) Snapshot(at afloat.Point) func(io.Writer) error {
	write := c.counter.Snapshot(at)
	return func(w io.Writer) error {
		c.wait()
		return write(w)
	}
}
