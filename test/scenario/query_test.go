package scenario

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// shared is a tally that allows concurrent queries. One that is not empty waits for its context to end.
type shared struct {
	tally
	mu      sync.Mutex
	t       *testing.T
	waiting *atomic.Int64
}

func (s *shared) Apply(batch []*afloat.Command) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tally.Apply(batch)
}

func (s *shared) Query(ctx context.Context, query []byte) ([]byte, error) {
	if len(query) > 0 {
		s.waiting.Add(1)
		defer s.waiting.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state(), nil
}

func (s *shared) Restore(at afloat.Point, r io.Reader) error {
	s.wantAlone()
	return s.tally.Restore(at, r)
}

func (s *shared) wantAlone() {
	if n := s.waiting.Load(); n > 0 {
		s.t.Errorf("%d queries run beside Restore or Close", n)
	}
}

// startShared returns a group that host 1 leads, and the count of each host's waiting queries.
func startShared(t *testing.T) (*afloattest.Cluster, *[4]atomic.Int64) {
	t.Helper()
	var waiting [4]atomic.Int64
	c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
		id := c.ID
		c.RequestTimeout = 1 << 50 // so that only what a test does ends a query
		c.Kinds = []afloat.Kind{{
			Name: "tally", ConcurrentQueries: true,
			New:   func(afloat.GroupID) afloat.StateMachine { return &shared{t: t, waiting: &waiting[id]} },
			Close: func(sm afloat.StateMachine, _ bool) { sm.(*shared).wantAlone() },
		}}
	}))
	check(t, transfer(c, 1))
	return c, &waiting
}

func TestASlowQueryDoesNotHoldUpWrites(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, waiting := startShared(t)
		g := c.Host(1).Group(1)
		ctx, cancel := context.WithCancel(t.Context())
		go g.Peek(ctx, []byte("wait"))
		c.Eventually("the query runs", func() bool { return waiting[1].Load() == 1 })
		write(t, g, 3)
		wantCount(t, g, 3)
		cancel()
		c.Eventually("it ends with its reader's context", func() bool { return waiting[1].Load() == 0 })
	})
}

func TestReadsOfOneGroupOverlap(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, waiting := startShared(t)
		for range 64 {
			c.Host(1).Group(1).SubmitRead([]byte("wait"), func(afloat.Result, error) {})
		}
		c.Eventually("all run at once", func() bool { return waiting[1].Load() == 64 })
	})
}

func TestQueriesEndBeforeARestore(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, waiting := startShared(t)
		ended := make(chan error, 1)
		c.Host(3).Group(1).SubmitRead([]byte("wait"), func(_ afloat.Result, err error) { ended <- err })
		c.Eventually("the query runs", func() bool { return waiting[3].Load() == 1 })
		c.Isolate(3)
		write(t, c.Host(1).Group(1), 3)
		for _, id := range ids(1, 2) {
			wantCount(t, c.Host(id).Group(1), 3)
			check(t, c.Host(id).Group(1).Snapshot(t.Context()))
		}
		c.Heal()
		wantCount(t, c.Host(3).Group(1), 3)
		wantErr(t, <-ended, afloat.ErrUnavailable)
	})
}

func TestConcurrentQueriesMissNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, _ := startShared(t)
		w := startWriters(t, c, 1, 2, 3)
		for _, id := range c.IDs() {
			w.advance(c)
			check(t, transfer(c, id))
		}
		wantCount(t, c.Leader(1), w.stop())
	})
}
