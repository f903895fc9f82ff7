package scenario

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// These tests are of what a Group or a Session answers from memory, without asking its replica.

func wantNotLeader(t *testing.T, err error) {
	t.Helper()
	if _, refused := errors.AsType[*afloat.NotLeaderError](err); !refused {
		t.Fatalf("got %v, want a NotLeaderError", err)
	}
}

func TestAConfirmationOfLeadershipIsNeverReused(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		check(t, transfer(c, 1))
		g := c.Host(1).Group(1)
		term, err := g.ConfirmLeadership(t.Context(), 0)
		if check(t, err); term != statusOf(t, g).Term {
			t.Fatalf("it confirmed term %d in term %d", term, statusOf(t, g).Term)
		}
		ended, cancel := context.WithCancel(t.Context()) // with it, only a remembered confirmation can succeed
		cancel()
		_, err = g.ConfirmLeadership(ended, time.Hour)
		wantErr(t, err, context.Canceled)

		check(t, transfer(c, 2))
		_, err = g.ConfirmLeadership(t.Context(), time.Hour)
		wantNotLeader(t, err)
		_, err = g.ConfirmLeadership(t.Context(), time.Hour) // nor is a refusal remembered as a confirmation
		wantNotLeader(t, err)
		check(t, transfer(c, 1))
		if later, err := g.ConfirmLeadership(t.Context(), 0); later <= term {
			t.Fatalf("after two transfers from term %d it confirmed %d, %v", term, later, err)
		}
	})
}

// A hypervisor stops all of a guest's clocks, so that by them no time passes. Here host 1's timeout is so long that it notices
// nothing while it is away, and so is the age that it accepts. See journal/bugs/library/library-18-a-confirmation-and-a-sleep.md.
func TestAConfirmationOfLeadershipAgesWhileAllOfTheMachinesClocksStand(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, unaware := startGroup(t, 3, 3, oldBuild), oldBuild
		unaware.Configure = func(c *afloat.Config) { c.ElectionTimeout = 20 * time.Second }
		c.Restart(1, unaware)
		c.WaitHealthy(1, 1, 2, 3)
		check(t, transfer(c, 1))
		g := c.Host(1).Group(1)
		_, err := g.ConfirmLeadership(t.Context(), 0)
		check(t, err)

		c.Isolate(1)
		c.Eventually("a successor is elected", func() bool { return c.Host(2).Group(1).Leader() > 1 })
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if term, err := g.ConfirmLeadership(ctx, time.Hour); err == nil {
			t.Fatalf("it confirms term %d, though a successor was elected", term)
		}
	})
}

func TestAGroupsLeaderAndLevelFollowItsReplicaAsThatComesAndGoes(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 4, 3, newBuild)
		g := c.Host(4).Group(1)
		want := func(leads bool, level afloat.Level) {
			t.Helper()
			c.Eventually("the handle agrees with the replica", func() bool { return (g.Leader() == 4) == leads && g.Level() == level })
		}
		want(false, afloat.Level{})
		check(t, change(c, afloat.Change{Add: ids(4), Promote: ids(4)}))
		want(false, afloat.Level{Protocol: 1, App: 1})
		check(t, upgrade(c, afloat.Level{Protocol: 1, App: 2}))
		check(t, transfer(c, 4))
		want(true, afloat.Level{Protocol: 1, App: 2})

		check(t, change(c, afloat.Change{Remove: ids(4)}))
		want(false, afloat.Level{})
		if g.Leader() != 0 {
			t.Fatalf("a host without a replica names host %d", g.Leader())
		}
		_, err := g.Propose(t.Context(), nil)
		wantErr(t, err, afloat.ErrNoReplica, afloat.ErrNotApplied)
		check(t, change(c, afloat.Change{Add: ids(4)}))
		want(false, afloat.Level{Protocol: 1, App: 2})
		write(t, g, 1)
	})
}

// An overloaded group refuses writes before they reach its replica.
func TestTheQuickRefusalOfOverloadDeniesNoEarlierAttemptAndEndsWithTheOverload(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		pause := new(testenv.RWMutex)
		b := with(oldBuild, func(c *afloat.Config) { c.MaxPendingBytes, c.Shards, c.RequestTimeout = 4<<20, 1, time.Minute })
		b.Kinds = kindOf(1, tally{pause: pause})
		c := startGroup(t, 1, 1, b)
		large := make([]byte, 256<<10) // Only writes of the size that overloads the group are refused.
		g, payment := c.Leader(1), afloat.Request{Command: large, ID: afloat.RequestID{Client: 1, Seq: 1}}
		_, err := g.Do(t.Context(), payment)
		check(t, err)

		pause.Lock()
		resume := sync.OnceFunc(pause.Unlock)
		defer resume()
		var answered sync.WaitGroup
		c.Eventually("a write is refused", func() bool {
			answers := make(chan error, 1)
			answered.Add(1)
			g.Submit(afloat.Request{Command: large}, func(_ afloat.Result, err error) { answers <- err; answered.Done() })
			statusOf(t, g) // the replica has now seen the write, or will in this round
			statusOf(t, g)
			return len(answers) > 0
		})
		_, err = g.Do(t.Context(), payment)
		if wantErr(t, err, afloat.ErrBusy); errors.Is(err, afloat.ErrNotApplied) {
			t.Fatalf("the payment was applied, and its retry says: %v", err)
		}
		_, err = g.Propose(t.Context(), large)
		wantErr(t, err, afloat.ErrBusy, afloat.ErrNotApplied)

		resume()
		answered.Wait()
		c.Eventually("writes are taken again", func() bool { _, err := g.Propose(t.Context(), large); return err == nil })
	})
}

func prepare(t *testing.T, s *afloat.Session) afloat.Request {
	t.Helper()
	req, err := s.Prepare(t.Context(), afloat.Request{})
	check(t, err)
	return req
}

func TestASessionReleasesItsOldestIDOnlyWhenItsWindowIsFull(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const window = 8192
		session := startGroup(t, 1, 1, oldBuild).Leader(1).NewSession()
		for seq := uint64(1); seq <= window+3; seq++ {
			if id := prepare(t, session).ID; id.Seq != seq || id.Done != max(seq, window)-window+1 {
				t.Fatalf("id number %d is %+v", seq, id)
			}
		}
	})
}

func TestASessionNeverSaysDoneOfAnIDThatIsInUse(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		session := startGroup(t, 1, 1, oldBuild).Leader(1).NewSession()
		client := prepare(t, session).ID.Client
		for range 4 {
			prepare(t, session)
		}
		for i, step := range []struct{ release, done uint64 }{{3, 1}, {99, 1}, {1, 2}, {1, 2}, {0, 2}, {5, 2}, {2, 4}, {3, 4}, {4, 6}} {
			session.Release(afloat.RequestID{Client: client, Seq: step.release})
			if id := prepare(t, session).ID; id.Done != step.done || id.Seq != uint64(6+i) {
				t.Fatalf("after step %d, which released %d, the next id is %+v", i, step.release, id)
			}
		}
	})
}

// An id whose After is old may be refused as too old, and its holder cannot give it another.
func TestASessionsIDsFollowARecentCommittedIndex(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, oldBuild)
		g := c.Leader(1)
		session := g.NewSession()
		others, err := g.Do(t.Context(), afloat.Request{})
		if check(t, err); prepare(t, session).ID.After != others.Index {
			t.Fatalf("a new session does not follow entry %d", others.Index)
		}
		own, err := session.Do(t.Context(), afloat.Request{})
		if check(t, err); prepare(t, session).ID.After != own.Index {
			t.Fatalf("it does not follow its own write, entry %d", own.Index)
		}
		others, err = g.Do(t.Context(), afloat.Request{})
		check(t, err)
		c.Eventually("it follows another's write, however often it is asked", func() bool { return prepare(t, session).ID.After == others.Index })
	})
}
