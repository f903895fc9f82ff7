package scenario

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// waiter is a tally that waits for something for each command, as for its own disk.
type waiter struct {
	tally
	wait func()
}

func (s *waiter) Apply(batch []*afloat.Command) error {
	for range batch {
		s.wait()
	}
	return s.tally.Apply(batch)
}

// waiters is a build whose state machines call wait in each Apply.
func waiters(wait func(afloat.HostID, afloat.GroupID), configure func(*afloat.Config)) afloattest.Build {
	return with(oldBuild, func(c *afloat.Config) {
		host := c.ID
		c.Kinds = []afloat.Kind{{Name: "tally", New: func(group afloat.GroupID) afloat.StateMachine {
			return &waiter{wait: func() { wait(host, group) }}
		}}}
		configure(c)
	})
}

// startWaiters starts some groups on one shard. A sole host then runs without timers, so that no heartbeat comes to their rescue.
func startWaiters(t *testing.T, hosts int, groups afloat.GroupID, wait func(afloat.GroupID), configure func(*afloat.Config)) *afloattest.Cluster {
	build := func(timeout time.Duration) afloattest.Build {
		return waiters(func(_ afloat.HostID, group afloat.GroupID) { wait(group) }, func(c *afloat.Config) {
			c.Shards, c.ElectionTimeout = 1, timeout
			if configure != nil && timeout != 0 {
				configure(c)
			}
		})
	}
	c := startGroup(t, hosts, hosts, build(0))
	for id := afloat.GroupID(2); id <= groups; id++ {
		c.Create(id, "tally")
	}
	if hosts == 1 {
		c.Restart(1, build(24*time.Hour))
	}
	return c
}

func TestStateMachinesThatWaitForTheirDisksDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const groups = 64
		var inside atomic.Int64
		gate := t.Context().Done()
		c := startWaiters(t, 1, groups, func(afloat.GroupID) { inside.Add(1); <-gate }, nil)
		for id := range afloat.GroupID(groups) {
			c.Host(1).Group(id+1).Submit(afloat.Request{}, func(afloat.Result, error) {})
		}
		c.Eventually("all state machines are in Apply at once", func() bool { return inside.Load() == groups })
	})
}

// A sole host runs without heartbeats here, so the stuck groups may not hold the other up even for one.
func TestStuckStateMachinesHoldUpAnotherGroupForAtMostAHeartbeat(t *testing.T) {
	for _, hosts := range []int{1, 3} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				const stuck = 16
				gate := t.Context().Done()
				c := startWaiters(t, hosts, 1+stuck, func(group afloat.GroupID) {
					if group != 1 {
						<-gate
					}
				}, nil)
				for id := range afloat.GroupID(stuck) {
					c.Host(1).Group(id+2).Submit(afloat.Request{}, func(afloat.Result, error) {})
				}
				for range 2 {
					_, err := c.Host(1).Group(1).Propose(c.Context(), nil)
					check(t, err)
				}
			})
		})
	}
}

func TestCloseReturnsPastAHungStateMachine(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var hung atomic.Bool
		var closed sync.Map
		gate := t.Context().Done()
		c := startWaiters(t, 1, 2, func(group afloat.GroupID) {
			if group == 1 {
				hung.Store(true)
				<-gate
			}
		}, func(c *afloat.Config) {
			c.RequestTimeout = time.Second
			c.Kinds[0].Close = func(sm afloat.StateMachine, _ bool) { closed.Store(sm.(*waiter).count, true) }
		})
		write(t, c.Host(1).Group(2), 2)
		answer := make(chan error, 1)
		c.Host(1).Group(1).Submit(afloat.Request{}, func(_ afloat.Result, err error) { answer <- err })
		c.Eventually("the state machine hangs", hung.Load)

		result := make(chan error, 1)
		go func() { result <- c.Host(1).Close() }()
		c.Eventually("Close returns, and the write is answered", func() bool { return len(result) > 0 && len(answer) > 0 })
		if err := <-answer; !errors.Is(err, afloat.ErrUnknown) {
			t.Errorf("the write that hangs ended with %v", err)
		}
		_, closedHung := closed.Load(uint64(0))
		if _, closedOther := closed.Load(uint64(2)); closedHung || !closedOther {
			t.Errorf("the hung state machine is closed: %v; the other: %v", closedHung, closedOther)
		}
	})
}

// countedRestore is a tally that says when its Restore has begun, and then never ends it.
type countedRestore struct {
	slowRestore
	begun *atomic.Int64
}

func (s *countedRestore) Restore(at afloat.Point, r io.Reader) error {
	s.begun.Add(1)
	return s.slowRestore.Restore(at, r)
}

// The stuck restores are more than a follower's scheduler has places for, and nobody waits for any of them.
func TestAStuckRestoreHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const groups = 9
		build := with(oldBuild, func(c *afloat.Config) { c.Shards = 1 })
		c := startGroup(t, 3, 3, build)
		for id := afloat.GroupID(1); id <= groups; id++ {
			if id > 1 {
				c.Create(id, "tally")
			}
			write(t, c.Host(3).Group(id), 1)
			wantCount(t, c.Host(3).Group(id), 1)
			check(t, c.Host(3).Group(id).Snapshot(t.Context()))
		}
		c.Stop(3)
		var begun atomic.Int64
		gate := t.Context().Done()
		build.Kinds = []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine {
			return &countedRestore{slowRestore{proceed: gate}, &begun}
		}}}
		check(t, c.Start(3, build))
		c.Eventually("every restore has begun", func() bool { return begun.Load() == groups })
	})
}

// BenchmarkSixtyFourGroupsThatWaitInApply has one client for each group. An operation is one write by each.
func BenchmarkSixtyFourGroupsThatWaitInApply(b *testing.B) {
	const groups = 64
	for _, wait := range []time.Duration{0, 2 * time.Millisecond} {
		b.Run(fmt.Sprint(wait), func(b *testing.B) {
			c := afloattest.Start(b, 1, waiters(func(afloat.HostID, afloat.GroupID) { time.Sleep(wait) }, func(c *afloat.Config) { c.Shards = 4 }))
			for id := range afloat.GroupID(groups) {
				c.Create(id+1, "tally")
			}
			b.ResetTimer()
			var clients sync.WaitGroup
			for id := range afloat.GroupID(groups) {
				clients.Go(func() {
					for range b.N {
						if _, err := c.Host(1).Group(id+1).Propose(b.Context(), nil); err != nil {
							b.Error(err)
						}
					}
				})
			}
			clients.Wait()
			b.StopTimer()
		})
	}
}
