package scenario

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// slowRestore is a tally whose Restore waits for a test.
type slowRestore struct {
	tally
	proceed <-chan struct{}
}

func (s *slowRestore) Restore(at afloat.Point, r io.Reader) error {
	<-s.proceed
	return s.tally.Restore(at, r)
}

func TestAHostThatIsRestoringOneGroupIsUnfitToLeadAnother(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Create(2, "tally", c.IDs()...)
		write(t, c.Host(3).Group(2), 1)
		check(t, c.Host(3).Group(2).Snapshot(t.Context()))
		check(t, transfer(c, 1))

		proceed, slow := make(chan struct{}), with(oldBuild, func(c *afloat.Config) { c.Shards = 1 })
		finish := sync.OnceFunc(func() { close(proceed) })
		defer finish()
		slow.Kinds = []afloat.Kind{{Name: "tally", Level: 1, New: func(afloat.GroupID) afloat.StateMachine {
			return &slowRestore{proceed: proceed}
		}}}
		c.Stop(3)
		check(t, c.Start(3, slow))
		seenAs := func(fitness afloat.Fitness) func() bool {
			return func() bool { return statusOf(t, c.Leader(1)).Members[2].Fitness == fitness }
		}
		c.Eventually("the leader of group 1 knows that host 3 is busy", seenAs("copying"))
		finish()
		c.Eventually("it is fit again", seenAs("fit"))
	})
}

// slowApply is a tally that applies as many commands as a test lets it.
type slowApply struct {
	tally
	proceed <-chan struct{}
}

func (s *slowApply) Apply(batch []*afloat.Command) error {
	for range batch {
		<-s.proceed
	}
	return s.tally.Apply(batch)
}

func TestAHostThatIsReplayingOneGroupIsUnfitToLeadAnother(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const commands = 24 // each is read from the log by itself
		c := startGroup(t, 3, 3, oldBuild)
		c.Create(2, "tally", c.IDs()...)
		for range commands {
			_, err := c.Host(3).Group(2).Propose(t.Context(), make([]byte, 600<<10))
			check(t, err)
		}
		check(t, transfer(c, 1))

		proceed, slow := make(chan struct{}), with(oldBuild, func(c *afloat.Config) { c.Shards = 1 })
		finish := sync.OnceFunc(func() { close(proceed) })
		defer finish()
		slow.Kinds = []afloat.Kind{{Name: "tally", Level: 1, New: func(afloat.GroupID) afloat.StateMachine {
			return &slowApply{proceed: proceed}
		}}}
		c.Stop(3)
		check(t, c.Start(3, slow))
		fitness := func() afloat.Fitness { return statusOf(t, c.Leader(1)).Members[2].Fitness }
		pace := time.NewTicker(100 * time.Millisecond)
		defer pace.Stop()
		c.Eventually("the leader of group 1 knows that host 3 is busy", func() bool {
			<-pace.C
			select {
			case proceed <- struct{}{}:
			default:
			}
			return fitness() == "copying"
		})
		finish()
		c.Eventually("it is fit again", func() bool { return fitness() == "fit" })
	})
}

func TestALeaderThatIsStillRestoringHandsOver(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		check(t, transfer(c, 1))
		c.Stop(2)
		write(t, c.Host(3).Group(1), 1) // so that host 2 cannot win
		wantCount(t, c.Host(3).Group(1), 1)
		check(t, c.Host(3).Group(1).Snapshot(t.Context()))
		c.Kill(1)
		c.Kill(3)

		proceed, slow := make(chan struct{}), oldBuild
		defer close(proceed)
		slow.Kinds = []afloat.Kind{{Name: "tally", Level: 1, New: func(afloat.GroupID) afloat.StateMachine {
			return &slowRestore{proceed: proceed}
		}}}
		check(t, c.Start(3, slow))
		check(t, c.Start(2, oldBuild))
		write(t, c.Host(2).Group(1), 1)
		wantCount(t, c.Host(2).Group(1), 2)
	})
}
