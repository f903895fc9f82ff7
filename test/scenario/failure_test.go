package scenario

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

var errInjected = errors.New("injected I/O error")

// faults say which calls of one host's state machines go wrong.
type faults struct {
	mu     sync.Mutex
	left   map[string]int // how many more times each call fails
	panics bool

	opened, closed atomic.Int64
	events         []error
}

func (f *faults) set(call string, times int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.left = map[string]int{call: times}
}

func (f *faults) strike(call string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.left[call] == 0 {
		return nil
	}
	if f.left[call]--; f.panics {
		panic(errInjected)
	}
	return errInjected
}

func (f *faults) told() []error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.events
}

func (f *faults) build() afloattest.Build {
	b := with(oldBuild, func(c *afloat.Config) {
		c.Events.Stopped = func(_ afloat.GroupID, cause error) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.events = append(f.events, cause)
		}
	})
	b.Kinds = []afloat.Kind{{
		Name: "tally",
		Open: func(afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
			if err := f.strike("Open"); err != nil {
				return nil, afloat.Stamp{}, err
			}
			f.opened.Add(1)
			return &faulty{faults: f}, afloat.Stamp{}, nil
		},
		SetAside: func(afloat.GroupID) error { return nil },
		Close:    func(afloat.StateMachine, bool) { f.closed.Add(1) },
	}}
	return b
}

// faulty is a tally that is left with a wrong count by each call of Apply or Restore that fails.
type faulty struct {
	tally
	*faults
}

func (f *faulty) spoil(call string) error {
	f.count += 1000
	if err := f.strike(call); err != nil {
		return err
	}
	f.count -= 1000
	return nil
}

func (f *faulty) Apply(batch []*afloat.Command) error {
	return errors.Join(f.tally.Apply(batch), f.spoil("Apply"))
}

func (f *faulty) Restore(at afloat.Point, r io.Reader) error {
	return errors.Join(f.tally.Restore(at, r), f.spoil("Restore"))
}

func (f *faulty) Query(context.Context, []byte) ([]byte, error) { return f.state(), f.strike("Query") }

func (f *faulty) Snapshot(at afloat.Point) func(io.Writer) error {
	write := f.tally.Snapshot(at)
	return func(w io.Writer) error { return errors.Join(f.strike("Snapshot"), write(w)) }
}

// startFaulty returns a group of three with a count of 3 and a snapshot at 2, and the faults of host 3, which leads.
func startFaulty(t *testing.T, panics bool) (*afloattest.Cluster, *faults) {
	t.Helper()
	c, f := startGroup(t, 3, 3, new(faults).build()), &faults{panics: panics}
	c.Restart(3, f.build())
	write(t, c.Host(3).Group(1), 2)
	wantCount(t, c.Host(3).Group(1), 2)
	check(t, c.Host(3).Group(1).Snapshot(t.Context()))
	write(t, c.Host(3).Group(1), 1)
	check(t, transfer(c, 3))
	return c, f
}

func wantToServe(t *testing.T, c *afloattest.Cluster, count uint64) {
	t.Helper()
	g := c.Host(3).Group(1)
	c.Eventually("host 3 serves", func() bool { _, err := g.Read(t.Context(), nil); return err == nil })
	wantCount(t, g, count)
}

func TestOneFailedSnapshotIsTriedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, f := startFaulty(t, false)
		f.set("Snapshot", 1)
		check(t, c.Host(3).Group(1).Snapshot(c.Context()))
		if wantCount(t, c.Host(3).Group(1), 3); len(f.told()) > 0 {
			t.Fatalf("the replica stopped: %v", f.told())
		}
	})
}

func TestOneFailedRestoreIsTriedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) { failAtStart(t, "Restore") })
}
func TestOneFailedOpenIsTriedAgainOrReported(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) { failAtStart(t, "Open") })
}

func failAtStart(t *testing.T, call string) {
	t.Helper()
	c, f := startFaulty(t, false)
	c.Stop(3)
	f.set(call, 1)
	check(t, c.Start(3, f.build()))
	wantToServe(t, c, 3)
	if told := f.told(); len(told) != 2 || !errors.Is(told[0], errInjected) || told[1] != nil {
		t.Fatalf("the events were %v", told)
	}
}

func TestAFailedQueryDoesNotEndTheProcess(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, f := startFaulty(t, true)
		f.set("Query", 1)
		_, err := c.Host(3).Group(1).Read(t.Context(), nil)
		wantErr(t, err, errInjected, afloat.ErrStopped)
		wantToServe(t, c, 3)
	})
}

func TestAQuerysErrorGoesToItsReaderAlone(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, f := startFaulty(t, false)
		f.set("Query", 1)
		_, err := c.Host(3).Group(1).Read(t.Context(), nil)
		wantErr(t, err, errInjected)
		wantCount(t, c.Host(3).Group(1), 3)
	})
}

func TestAPanickingStateMachineStopsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, f := startFaulty(t, true)
		b, sound := f.build(), kindOf(1, tally{})[0]
		sound.Name = "sound"
		b.Kinds = append(b.Kinds, sound)
		c.Restart(3, with(b, func(config *afloat.Config) {
			b.Configure(config)
			config.Shards = 1 // so that both groups share a goroutine and its workers
		}))
		c.Create(2, "sound", 3)
		g, neighbour := c.Host(3).Group(1), c.Host(3).Group(2)
		write(t, neighbour, 1)

		f.set("Query", 1)
		_, err := g.Read(t.Context(), nil)
		wantErr(t, err, errInjected, afloat.ErrStopped)
		f.set("Apply", 1<<30) // from here on it stays stopped
		_, err = c.Host(1).Group(1).NewSession().Propose(c.Context(), nil)
		check(t, err)
		c.Eventually("it stops in Apply", func() bool { return strings.Contains(statusOf(t, g).Stopped, "panicked in Apply") })

		write(t, neighbour, 1)
		wantCount(t, neighbour, 2)
		wantCount(t, c.Host(1).Group(1), 4)
	})
}

func TestAPanicWhileASnapshotIsWrittenStopsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, f := startFaulty(t, true)
		f.set("Snapshot", 1)
		wantErr(t, c.Host(3).Group(1).Snapshot(c.Context()), afloat.ErrUnknown)
		wantToServe(t, c, 3)
	})
}

func TestAReplicaWhoseApplyFailsStopsServingStillVotesAndIsReopened(t *testing.T) {
	for name, panics := range map[string]bool{"error": false, "panic": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c, f := startFaulty(t, panics)
				g := c.Host(3).Group(1)
				f.set("Apply", 1<<30)
				payment := afloat.Request{ID: afloat.RequestID{Client: 7, Seq: 1}}
				_, err := g.Do(t.Context(), payment)
				wantErr(t, err, afloat.ErrUnknown)
				c.Eventually("its status says why", func() bool { return strings.Contains(statusOf(t, g).Stopped, errInjected.Error()) })
				_, err = g.Peek(t.Context(), nil)
				wantErr(t, err, afloat.ErrStopped, errInjected)

				c.Eventually("it gives up leading", func() bool { return g.Leader() != 0 && g.Leader() != 3 })
				leader := g.Leader()
				c.Stop(3 - leader) // the other sound host, so that the quorum needs host 3
				write(t, c.Host(leader).Group(1), 1)

				f.set("Apply", 0)
				wantToServe(t, c, 5)
				_, err = g.Do(t.Context(), payment)
				check(t, err)
				wantCount(t, g, 5)
				if open := f.opened.Load() - f.closed.Load(); open != 1 || len(f.told()) != 2 {
					t.Fatalf("%d state machines are open, and the events were %v", open, f.told())
				}
			})
		})
	}
}
