package scenario

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// snag makes one kind of call hang until the test ends, as on a dead disk or behind a lock.
type snag struct {
	call    atomic.Value
	reached chan struct{}
	ended   chan struct{}
	own     ownDisk
}

func (s *snag) pass(call string) {
	if s.call.Load() == call {
		select {
		case s.reached <- struct{}{}:
		default:
		}
		<-s.ended
	}
}

type snagged struct {
	*lazyTally
	snag *snag
}

func (m snagged) Query(ctx context.Context, q []byte) ([]byte, error) {
	if string(q) == "hang" {
		m.snag.pass("Query")
	}
	return m.lazyTally.Query(ctx, q)
}

func (m snagged) Snapshot(at afloat.Point) func(io.Writer) error {
	write := m.lazyTally.Snapshot(at)
	return func(w io.Writer) error {
		m.snag.pass("Snapshot")
		return write(w)
	}
}

// startSnagged starts one host, whose group 1 keeps three writes on its own disk.
func startSnagged(t *testing.T) (*afloattest.Cluster, *snag, afloattest.Build) {
	s := &snag{reached: make(chan struct{}, 1), ended: make(chan struct{})}
	inner := s.own.kind()
	kind := inner
	kind.Open = func(g afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
		s.pass("Open")
		sm, stamp, err := inner.Open(g)
		return snagged{sm.(*lazyTally), s}, stamp, err
	}
	kind.Sync = func(sm afloat.StateMachine, at afloat.Point) (afloat.Stamp, error) {
		return inner.Sync(sm.(snagged).lazyTally, at)
	}
	kind.Close = func(afloat.StateMachine, bool) { s.pass("Close") }
	build := with(oldBuild, func(c *afloat.Config) {
		c.Kinds, c.ElectionTimeout, c.RequestTimeout = []afloat.Kind{kind}, 100*time.Millisecond, time.Second
	})
	c := startGroup(t, 1, 1, build)
	t.Cleanup(func() { close(s.ended) })
	write(t, c.Leader(1), 3)
	check(t, c.Leader(1).Snapshot(c.Context()))
	c.Eventually("the snapshot is thin", func() bool { return statusOf(t, c.Leader(1)).ThinSnapshot })
	return c, s, build
}

func mustReturnDespiteSnag(t *testing.T, what string, f func()) {
	t.Helper()
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		f()
	}()
	select {
	case <-returned:
	case <-time.After(15 * time.Second):
		t.Errorf("%s still hangs after 150 election timeouts, which is 15 times RequestTimeout", what)
	}
}

// Backup takes no context, and goes through the groups in turn. So one such group costs the host its whole backup.
func TestABackupEndsThoughAStateMachineHangsOutsideApply(t *testing.T) {
	t.Parallel()
	for _, call := range []string{"Snapshot", "Open"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c, s, build := startSnagged(t)
				if s.call.Store(call); call == "Open" {
					c.Kill(1)
					check(t, c.Start(1, build))
				}
				mustReturnDespiteSnag(t, "Backup", func() { _ = c.Host(1).Storage().BackupWith(io.Discard, []afloat.GroupID{1}) })
			})
		})
	}
}

// Config.RequestTimeout "ends a write or read that has had no answer", and SubmitRead calls done "exactly once".
func TestAReadEndsThoughAQueryHangs(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, s, _ := startSnagged(t)
		s.call.Store("Query")
		answered := make(chan struct{})
		c.Host(1).Group(1).SubmitRead([]byte("hang"), func(afloat.Result, error) { close(answered) })
		<-s.reached
		mustReturnDespiteSnag(t, "a read on a running host", func() { <-answered })
		c.Kill(1)
		select {
		case <-answered:
		case <-time.After(time.Second):
			t.Error("and Close has not ended it either")
		}
	})
}

// Host.Close gives up on "a state machine that is still in a call after Config.RequestTimeout".
func TestCloseReturnsThoughAStateMachineHangsInItsOwnClose(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, s, _ := startSnagged(t)
		s.call.Store("Close")
		mustReturnDespiteSnag(t, "Host.Close", func() { _ = c.Host(1).Close() })
	})
}

func TestAStateMachineThatHangsInItsCloseKeepsNoOtherOpen(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var calls atomic.Int64
		c := startCluster(t, 1, with(oldBuild, func(c *afloat.Config) {
			kind := c.Kinds[0]
			kind.Close = func(afloat.StateMachine, bool) {
				if calls.Add(1) == 1 {
					<-t.Context().Done()
				}
			}
			c.Kinds, c.Shards, c.RequestTimeout = []afloat.Kind{kind}, 1, time.Second
		}))
		for group := afloat.GroupID(1); group <= 3; group++ {
			c.Create(group, "tally")
			write(t, c.Leader(group), 1)
		}
		mustReturnDespiteSnag(t, "Host.Close", func() { _ = c.Host(1).Close() })
		if calls.Load() != 3 {
			t.Errorf("%d of 3 state machines were told to close", calls.Load())
		}
	})
}

// A follower gives up early on an Apply that is stuck, since the leader can answer a retry. A query is not cut short like that.
func TestASlowQueryOnAFollowerHasAllOfItsRequestTimeout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			c.Kinds = []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return new(slowToAnswer) }}}
			c.ElectionTimeout, c.RequestTimeout = 100*time.Millisecond, time.Minute
		}))
		for _, id := range ids(2, 3) { // one of them at least is a follower
			_, err := c.Host(id).Group(1).Peek(c.Context(), nil)
			check(t, err)
		}
	})
}

type slowToAnswer struct{ tally }

func (m *slowToAnswer) Query(ctx context.Context, q []byte) ([]byte, error) {
	time.Sleep(500 * time.Millisecond)
	return m.tally.Query(ctx, q)
}
