package scenario

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// tally counts the commands that it applies. Its snapshots are padded, so that they take several chunks.
type tally struct {
	count   uint64
	padding int64
	// pause, unless nil, is held by a test to stop Apply.
	pause *testenv.RWMutex
}

func (s *tally) Apply(batch []*afloat.Command) error {
	if s.pause != nil {
		s.pause.RLock()
		defer s.pause.RUnlock()
	}
	for _, cmd := range batch {
		s.count++
		cmd.Result = s.state()
	}
	return nil
}

func (s *tally) state() []byte { return binary.BigEndian.AppendUint64(nil, s.count) }

func (s *tally) Query(context.Context, []byte) ([]byte, error) { return s.state(), nil }

func (s *tally) Snapshot(afloat.Point) func(io.Writer) error {
	state := s.state()
	return func(w io.Writer) error {
		if _, err := w.Write(state); err != nil {
			return err
		}
		_, err := io.CopyN(w, rand.NewChaCha8([32]byte{}), s.padding)
		return err
	}
}

func (s *tally) Restore(_ afloat.Point, r io.Reader) error {
	return binary.Read(r, binary.BigEndian, &s.count)
}

func kindOf(level uint16, template tally) []afloat.Kind {
	return []afloat.Kind{{Name: "tally", Level: level, New: func(afloat.GroupID) afloat.StateMachine {
		s := template
		return &s
	}}}
}

var (
	oldBuild = afloattest.Build{Release: afloat.V1(flat.Driver()), Kinds: kindOf(1, tally{padding: 3 << 19})}
	newBuild = afloattest.Build{Release: afloat.V2(flat.Driver()), Kinds: kindOf(2, tally{padding: 3 << 19})}
	levelTwo = afloat.Level{Protocol: 2, App: 2}
)

func with(b afloattest.Build, configure func(*afloat.Config)) afloattest.Build {
	b.Configure = configure
	return b
}

// startCluster starts a cluster on the network that suits testenv.Run.
func startCluster(t testing.TB, hosts int, b afloattest.Build) *afloattest.Cluster {
	t.Helper()
	if _, timed := t.(*testing.B); timed || testenv.RealClock {
		return afloattest.Start(t, hosts, b)
	}
	return afloattest.StartInMemory(t, hosts, b)
}

// startGroup starts a cluster with group 1 on its first hosts.
func startGroup(t *testing.T, hosts, founders int, b afloattest.Build) *afloattest.Cluster {
	t.Helper()
	c := startCluster(t, hosts, b)
	c.Create(1, "tally", c.IDs()[:founders]...)
	return c
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantErr(t *testing.T, err error, want ...error) {
	t.Helper()
	for _, w := range want {
		if !errors.Is(err, w) {
			t.Fatalf("got %v, want %v", err, w)
		}
	}
}

// within returns a context that ends after a time.
func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func write(t *testing.T, g *afloat.Group, n int) {
	t.Helper()
	for range n {
		_, err := g.Propose(t.Context(), []byte("x"))
		check(t, err)
	}
}

func wantCount(t *testing.T, g *afloat.Group, want uint64) {
	t.Helper()
	got, err := g.Read(t.Context(), nil)
	check(t, err)
	if n := binary.BigEndian.Uint64(got); n != want {
		t.Fatalf("the count is %d, want %d", n, want)
	}
}

func statusOf(t *testing.T, g *afloat.Group) afloat.GroupStatus {
	t.Helper()
	st, err := g.Status(t.Context())
	check(t, err)
	return st
}

func change(c *afloattest.Cluster, ch afloat.Change) error {
	return c.Lead(1, func(ctx context.Context, g *afloat.Group) error { return g.Change(ctx, ch) })
}

func upgrade(c *afloattest.Cluster, to afloat.Level) error {
	return c.Lead(1, func(ctx context.Context, g *afloat.Group) error { return g.Upgrade(ctx, to) })
}

func transfer(c *afloattest.Cluster, to afloat.HostID) error {
	return c.Lead(1, func(ctx context.Context, g *afloat.Group) error { return g.Transfer(ctx, to) })
}

func ids(hosts ...afloat.HostID) []afloat.HostID { return hosts }

// writers keep writing through some hosts, retrying with request ids, and check
// that every result is new and that no read misses an acknowledged write.
type writers struct {
	acknowledged, retries atomic.Uint64
	stopping              atomic.Bool
	running               sync.WaitGroup
	results               sync.Map
}

func startWriters(t *testing.T, c *afloattest.Cluster, through ...afloat.HostID) *writers {
	w := &writers{}
	t.Cleanup(func() { w.stop() })
	for client := range uint64(4) {
		w.running.Go(func() {
			for seq := uint64(1); !w.stopping.Load(); seq++ {
				w.once(t, afloat.RequestID{Client: client + 1, Seq: seq, Done: seq}, func() *afloat.Group {
					return c.Host(through[rand.N(len(through))]).Group(1)
				})
			}
		})
	}
	return w
}

func (w *writers) once(t *testing.T, id afloat.RequestID, pick func() *afloat.Group) {
	for ; t.Context().Err() == nil; w.retries.Add(1) {
		res, err := pick().Do(t.Context(), afloat.Request{ID: id})
		if err != nil {
			time.Sleep(time.Millisecond) // a client's backoff
			continue
		}
		count := binary.BigEndian.Uint64(res.Data)
		if _, seen := w.results.LoadOrStore(count, true); seen {
			t.Errorf("two writes were both number %d", count)
		}
		w.acknowledged.Add(1)
		if got, err := pick().Read(t.Context(), nil); err == nil && binary.BigEndian.Uint64(got) < count {
			t.Errorf("a read gave %d after write %d", binary.BigEndian.Uint64(got), count)
		}
		return
	}
}

// advance waits for some more writes.
func (w *writers) advance(c *afloattest.Cluster) {
	goal := w.acknowledged.Load() + 20
	c.Eventually("writes go on", func() bool { return w.acknowledged.Load() >= goal })
}

func (w *writers) stop() uint64 {
	w.stopping.Store(true)
	w.running.Wait()
	return w.acknowledged.Load()
}
