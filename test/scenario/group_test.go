package scenario

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAnyHostTakesWritesAndReads(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 4, 3, with(oldBuild, func(c *afloat.Config) { c.RequestTimeout = time.Minute })) // speed is not the point
		for i, id := range c.IDs()[:3] {
			write(t, c.Host(id).Group(1), 1)
			wantCount(t, c.Host(id%3+1).Group(1), uint64(i+1))
		}
		_, err := c.Host(4).Group(1).Propose(t.Context(), nil)
		wantErr(t, err, afloat.ErrNoReplica, afloat.ErrNotApplied)
		_, err = c.Leader(1).Propose(t.Context(), make([]byte, afloat.MaxCommandBytes+1))
		wantErr(t, err, afloat.ErrInvalid, afloat.ErrNotApplied)
		_, err = c.Host(2).Group(1).Propose(t.Context(), make([]byte, afloat.MaxCommandBytes))
		check(t, err)
	})
}

func TestARetryTakesEffectOnceAcrossLeadersSnapshotsAndRestarts(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		req := afloat.Request{ID: afloat.RequestID{Client: 7, Seq: 1}}
		first, err := c.Leader(1).Do(t.Context(), req)
		check(t, err)
		for _, id := range c.IDs() {
			wantCount(t, c.Host(id).Group(1), 1)
			check(t, c.Host(id).Group(1).Snapshot(t.Context()))
			c.Restart(id, oldBuild)
			again, err := c.Host(id).Group(1).Do(t.Context(), req)
			if err != nil || !bytes.Equal(again.Data, first.Data) {
				t.Fatalf("the retry gave %v, %v; the first gave %v", again.Data, err, first.Data)
			}
		}
		_, err = c.Leader(1).Do(t.Context(), afloat.Request{ID: afloat.RequestID{Client: 7, Seq: 2, Done: 2}})
		check(t, err)
		_, err = c.Leader(1).Do(t.Context(), req)
		wantErr(t, err, afloat.ErrTooOld)
		wantCount(t, c.Leader(1), 2)
	})
}

func TestAHandoverFailsNoWriteAndRunsNoneTwice(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		var written atomic.Uint64
		var stop atomic.Bool
		var running sync.WaitGroup
		for _, id := range c.IDs() {
			running.Go(func() {
				for !stop.Load() {
					if _, err := c.Host(id).Group(1).Propose(t.Context(), nil); err != nil { // no request id
						t.Error(err)
						return
					}
					written.Add(1)
				}
			})
		}
		for i := range afloat.HostID(12) {
			check(t, transfer(c, (i+1)%3+1))
		}
		stop.Store(true)
		running.Wait()
		wantCount(t, c.Leader(1), written.Load())
	})
}

func TestAnIsolatedLeaderNeverSaysNotAppliedOfWhatItAppended(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) { c.RequestTimeout = 2 * time.Second }))
		old := c.Leader(1)
		c.Isolate(old.Leader())
		_, err := old.Propose(t.Context(), nil)
		if wantErr(t, err, afloat.ErrUnknown); errors.Is(err, afloat.ErrNotApplied) {
			t.Fatal(err)
		}
		write(t, c.Leader(1), 1)
		_, err = old.Read(t.Context(), nil)
		wantErr(t, err, afloat.ErrUnavailable)
	})
}

func TestOverloadIsRefusedAtOnceAndSparesOtherGroups(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var pause testenv.RWMutex
		b := with(oldBuild, func(c *afloat.Config) { c.MaxPendingBytes, c.Shards, c.RequestTimeout = 1<<20, 1, time.Minute })
		b.Kinds = []afloat.Kind{{Name: "tally", New: func(group afloat.GroupID) afloat.StateMachine {
			if group == 1 {
				return &tally{pause: &pause}
			}
			return &tally{}
		}}}
		c := startGroup(t, 3, 3, b)
		c.Create(2, "tally")
		hot := c.Leader(1)
		pause.Lock()
		var taken, refused atomic.Uint64
		const sent = 5000
		for range sent {
			hot.Submit(afloat.Request{Command: make([]byte, 1024)}, func(_ afloat.Result, err error) {
				if err == nil {
					taken.Add(1)
				} else if errors.Is(err, afloat.ErrBusy) {
					refused.Add(1)
				}
			})
		}
		c.Eventually("most are refused", func() bool { return refused.Load() > sent/2 })
		write(t, c.Leader(2), 10) // while group 1's state machine is stuck, too
		pause.Unlock()
		c.Eventually("all are answered", func() bool { return taken.Load()+refused.Load() == sent })
		wantCount(t, hot, taken.Load())
	})
}

type slowSnapshot struct {
	tally
	begun, release chan struct{}
}

func (s *slowSnapshot) Snapshot(at afloat.Point) func(io.Writer) error {
	write := s.tally.Snapshot(at)
	return func(w io.Writer) error {
		close(s.begun)
		<-s.release
		return write(w)
	}
}

func TestASnapshotDoesNotStopWrites(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		sm := &slowSnapshot{begun: make(chan struct{}), release: make(chan struct{})}
		b := oldBuild
		b.Kinds = []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return sm }}}
		c := startGroup(t, 1, 1, b)
		g, done := c.Leader(1), make(chan error)
		go func() { done <- g.Snapshot(t.Context()) }()
		<-sm.begun
		write(t, g, 10)
		close(sm.release)
		check(t, <-done)
		c.Restart(1, oldBuild)
		wantCount(t, c.Leader(1), 10)
	})
}

func TestTheLogIsCompactedToWhatIsToBeKept(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		b := with(oldBuild, func(c *afloat.Config) { c.KeepLogBytes = 100 * 1024 })
		b.Kinds = kindOf(1, tally{})
		c := startGroup(t, 1, 1, b)
		g := c.Leader(1)
		for range 1000 {
			_, err := g.Propose(t.Context(), make([]byte, 1024-33))
			check(t, err)
		}
		c.Eventually("between one and three times the setting is left", func() bool {
			st := statusOf(t, g)
			return st.Last-st.First >= 99 && st.Last-st.First < 300
		})
	})
}

func TestReplicasAreAddedRemovedAndAddedAgainUnderLoad(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 4, 3, oldBuild)
		w := startWriters(t, c, c.IDs()...)
		for _, ch := range []afloat.Change{
			{Add: ids(4), Promote: ids(4)}, {Remove: ids(1)}, {Add: ids(1), Promote: ids(1)}, {Remove: ids(2)},
		} {
			w.advance(c)
			check(t, c.Leader(1).Snapshot(t.Context()))
			check(t, change(c, ch))
			for _, gone := range ch.Remove {
				c.Eventually("the removed replica is deleted", func() bool { return c.Host(gone).Group(1).Level() == afloat.Level{} })
			}
		}
		wantCount(t, c.Host(1).Group(1), w.stop())

		c.Restart(2, oldBuild)
		_, err := c.Host(2).Create(c.Context(), 1, "tally", 1, 2, 3)
		wantErr(t, err, afloat.ErrExists)
		_, err = c.Host(2).Group(1).Status(t.Context())
		wantErr(t, err, afloat.ErrNoReplica)
	})
}

func TestADissolvedGroupIsDeletedEvenOnAHostThatWasAway(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Stop(3)
		check(t, c.Leader(1).Dissolve(c.Context()))
		check(t, c.Start(3, oldBuild))
		c.Eventually("no host holds it", func() bool {
			return !slices.ContainsFunc(c.IDs(), func(id afloat.HostID) bool {
				groups, err := c.Host(id).Groups(t.Context())
				return err != nil || len(groups) > 0
			})
		})
	})
}

func TestLevelTwoIsRefusedWholeUntilEveryVoterHasPinnedIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, newBuild)
		c.Restart(3, oldBuild)
		features := func(g *afloat.Group) []error {
			_, app := g.Do(t.Context(), afloat.Request{Level: 2})
			_, packed := g.Do(t.Context(), afloat.Request{Command: make([]byte, 4096), Compress: true})
			return []error{app, packed, change(c, afloat.Change{Add: ids(4, 5), Promote: ids(4, 5)})}
		}
		c.Eventually("host 3 is named as the blocker", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond) // the raise goes on without its caller
			defer cancel()
			if c.Leader(1).Upgrade(ctx, levelTwo) == nil {
				t.Fatal("the level was raised past an old voter")
			}
			st := statusOf(t, c.Leader(1))
			return slices.Equal(st.Blockers, ids(3))
		})
		before := statusOf(t, c.Leader(1))
		for _, id := range ids(1, 2, 3) {
			for _, err := range features(c.Host(id).Group(1)) {
				wantErr(t, err, afloat.ErrLevel, afloat.ErrNotApplied)
			}
		}
		if now := statusOf(t, c.Leader(1)); now.Last-before.Last > now.Term-before.Term { // a new leader adds one entry
			t.Fatalf("refused requests grew the log from %d to %d", before.Last, now.Last)
		}

		c.Restart(3, newBuild)
		c.Eventually("the raise ends by itself", func() bool { return c.Leader(1).Level() == levelTwo })
		check(t, errors.Join(features(c.Host(3).Group(1))...))
		wantCount(t, c.Host(5).Group(1), 2)
		for _, id := range c.IDs() {
			c.Kill(id)
			wantErr(t, c.Start(id, oldBuild), afloat.ErrStoreTooNew)
		}
	})
}

func TestARestartedLeaderWhoseStateMachineLagsServesNoRead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		for range 5 { // large, so that they are applied in several turns, with room for a read between
			_, err := c.Leader(1).Propose(t.Context(), make([]byte, 1<<20))
			check(t, err)
		}
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		var pause testenv.RWMutex
		pause.Lock()
		lagging := afloattest.Build{Release: newBuild.Release, Kinds: kindOf(2, tally{pause: &pause})}
		for _, id := range c.IDs() {
			check(t, c.Start(id, lagging))
		}
		leader, answers := c.Leader(1), make(chan []byte, 1)
		leader.SubmitRead(nil, func(res afloat.Result, _ error) { answers <- res.Data })
		c.Eventually("it has committed in its own term", func() bool { st := statusOf(t, leader); return st.Commit == st.Last })
		_, err := leader.Do(t.Context(), afloat.Request{Level: 2})
		wantErr(t, err, afloat.ErrLevel) // that takes a quorum's word, so the read has had it too
		early := len(answers)
		pause.Unlock()
		if got := <-answers; early > 0 || len(got) != 8 || got[7] != 5 {
			t.Fatalf("the read gave %v, and %d came early", got, early)
		}
	})
}

func TestAGroupThatLostItsMajorityCanBeRecovered(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 4, 3, oldBuild)
		write(t, c.Leader(1), 5)
		wantCount(t, c.Host(3).Group(1), 5)
		c.Kill(1)
		c.Kill(2)
		check(t, c.Host(3).Group(1).Recover(c.Context()))
		check(t, change(c, afloat.Change{Add: ids(4), Promote: ids(4)}))
		wantCount(t, c.Host(4).Group(1), 5)
	})
}

func TestAFollowerThatIsBehindDoesNotMakeAWriteTooOld(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild) // not in parallel: it is busy enough to slow the others
		c.Create(1, "tally")
		c.Kill(3)
		const clients = 4200 // more than a group remembers
		leader := c.Leader(1)
		var writing sync.WaitGroup
		for first := range uint64(20) {
			writing.Go(func() {
				var last afloat.Result
				for client := first + 1; client <= clients; client += 20 {
					var err error
					if last, err = leader.Do(t.Context(), afloat.Request{ID: afloat.RequestID{Client: client, Seq: 1, After: last.Index}}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		writing.Wait()
		check(t, c.Start(3, oldBuild))
		write(t, c.Host(3).Group(1), 1)
		wantCount(t, c.Leader(1), clients+1)
	})
}
