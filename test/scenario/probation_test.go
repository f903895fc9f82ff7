package scenario

import (
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

var errNoSuchQuery = errors.New("no such query")

// doubling is a tally that counts every command twice.
type doubling struct{ afloat.StateMachine }

func (d doubling) Apply(batch []*afloat.Command) error {
	return errors.Join(d.StateMachine.Apply(batch), d.StateMachine.Apply(batch))
}

// choosy is a tally that fails every query but the empty one.
type choosy struct{ tally }

func (c *choosy) Query(ctx context.Context, query []byte) ([]byte, error) {
	if len(query) > 0 {
		return nil, errNoSuchQuery
	}
	return c.tally.Query(ctx, query)
}

func buildOf(name string, machine func() afloat.StateMachine) afloattest.Build {
	b := afloattest.Build{Release: afloat.V2(), Kinds: []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return machine() }}}}
	b.Release.Build = name
	return b
}

var (
	soundBuild  = buildOf("sound", func() afloat.StateMachine { return new(choosy) })
	faultyBuild = buildOf("faulty", func() afloat.StateMachine { return doubling{new(choosy)} })
	onProbation = with(faultyBuild, func(c *afloat.Config) { c.Probation = []string{"tally"} })
)

func TestAReplicaOnProbationAnswersOnlyWhatItsLeaderHasComputed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, soundBuild)
		c.Restart(3, onProbation)
		g := c.Host(3).Group(1)
		for want := uint64(1); want <= 20; want++ {
			if got, err := g.Propose(t.Context(), nil); err != nil || binary.BigEndian.Uint64(got) != want {
				t.Fatalf("write %d gave %v, %v", want, got, err)
			}
			wantCount(t, g, want)
			if got, err := g.Peek(t.Context(), nil); err != nil || binary.BigEndian.Uint64(got.Data) != want {
				t.Fatalf("a peek after write %d gave %v, %v", want, got, err)
			}
		}
		_, err := g.Read(t.Context(), []byte("other"))
		wantErr(t, err, errNoSuchQuery)
		if err := c.Leader(1).Transfer(within(t, 3*time.Second), 3); err == nil {
			t.Fatal("a replica on probation was made leader")
		}
		check(t, c.Host(3).EndProbation(t.Context()))
		wantCount(t, g, 40)
		check(t, transfer(c, 3))
	})
}

func TestAReadOnProbationIsRefusedIfTheLeaderCannotRunIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Restart(3, onProbation)
		write(t, c.Host(3).Group(1), 1)
		_, err := c.Host(3).Group(1).Read(t.Context(), nil)
		wantErr(t, err, afloat.ErrStopped, afloat.ErrProbation)
	})
}

// electOnProbation leaves host 3, which is on probation, with the only log that can win. Host 1 is down, and host 2 lacks one write.
func electOnProbation(t *testing.T, second afloattest.Build) (c *afloattest.Cluster, led *atomic.Bool) {
	t.Helper()
	c, led = startGroup(t, 3, 3, soundBuild), new(atomic.Bool)
	c.Restart(3, with(faultyBuild, func(config *afloat.Config) {
		config.Probation = []string{"tally"}
		config.Events.Leader = func(_ afloat.GroupID, leader afloat.HostID, _ uint64) { led.CompareAndSwap(false, leader == 3) }
	}))
	c.Stop(2)
	write(t, c.Leader(1), 1)
	c.Kill(1)
	check(t, c.Start(2, second))
	return c, led
}

func TestAReplicaOnProbationThatIsElectedHandsOverBeforeItAnswers(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, led := electOnProbation(t, soundBuild)
		read := make(chan uint64, 1)
		c.Host(3).Group(1).SubmitRead(nil, func(r afloat.Result, _ error) { read <- binary.BigEndian.Uint64(append(r.Data, make([]byte, 8)...)) })
		if got, err := c.Host(3).Group(1).Propose(t.Context(), nil); err != nil || binary.BigEndian.Uint64(got) != 2 {
			t.Fatalf("the second write gave %v, %v", got, err)
		}
		if n := <-read; n != 1 && n != 2 || !led.Load() || c.Host(3).Group(1).Leader() != 2 {
			t.Fatalf("the read gave %d; host 3 has led: %v; host %d leads", n, led.Load(), c.Host(3).Group(1).Leader())
		}
	})
}

func TestNoAnswerLeavesALeaderOnProbationThoughItHasNoSuccessor(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, _ := electOnProbation(t, onProbation)
		if got, err := c.Leader(1).Read(within(t, 5*time.Second), nil); err == nil && binary.BigEndian.Uint64(got) != 1 {
			t.Fatalf("after one write, the count is %d", binary.BigEndian.Uint64(got))
		}
	})
}

func TestASoleVoterOnProbationServesWhileItsGroupGrows(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 2, 1, soundBuild)
		check(t, c.Host(1).BeginProbation(t.Context(), "tally"))
		write(t, c.Host(1).Group(1), 1)
		check(t, c.Host(1).Group(1).Snapshot(t.Context()))
		check(t, c.Host(1).Group(1).AddVoter(c.Context(), 2, c.Host(2).Addr()))
		wantCount(t, c.Host(2).Group(1), 1)
	})
}

// wantDiverged demands that a replica refuses requests, and that its group still counts on its vote.
func wantDiverged(t *testing.T, c *afloattest.Cluster, id afloat.HostID) {
	t.Helper()
	g := c.Host(id).Group(1)
	c.Eventually("the replica knows that it has diverged", func() bool { return statusOf(t, g).Diverged == "it counts twice" })
	_, err := g.Peek(t.Context(), nil)
	wantErr(t, err, afloat.ErrStopped, afloat.ErrDiverged)
	_, err = g.Propose(t.Context(), nil)
	wantErr(t, err, afloat.ErrNotApplied, afloat.ErrDiverged)
	c.Eventually("it acknowledges writes", func() bool {
		return slices.ContainsFunc(statusOf(t, c.Leader(1)).Members, func(m status.Member) bool { return m.Host == id && m.Acknowledges && !m.Healthy })
	})
}

func TestADivergedReplicaVotesAndWaitsUntilAnotherBuildStarts(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, soundBuild)
		c.Restart(3, faultyBuild)
		write(t, c.Leader(1), 5)
		wantCount(t, c.Host(3).Group(1), 10)
		check(t, c.Host(3).Group(1).Snapshot(t.Context()))
		check(t, transfer(c, 3))
		check(t, c.Host(3).Group(1).SetStateAside(t.Context(), "it counts twice"))
		c.Eventually("another replica leads", func() bool { return c.Leader(1) != c.Host(3).Group(1) })
		wantDiverged(t, c, 3)
		if kept, _ := filepath.Glob(filepath.Join(c.Dir(3), "set-aside", "group-1-*")); len(kept) != 1 {
			t.Fatalf("the store has set aside %v", kept)
		}

		c.Kill(3)
		check(t, c.Start(3, faultyBuild))
		wantDiverged(t, c, 3)
		c.Stop(2)
		write(t, c.Host(1).Group(1), 1)
		time.Sleep(5 * time.Second) // A repair would have ended long before.
		wantDiverged(t, c, 3)

		check(t, c.Start(2, soundBuild))
		c.Restart(3, soundBuild)
		wantCount(t, c.Host(3).Group(1), 6)
	})
}

func TestARefillTakesTheStateOfTheNamedReplicaAndNeverOneOnProbation(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, soundBuild)
		c.Restart(3, onProbation)
		check(t, transfer(c, 1))
		write(t, c.Leader(1), 5)
		g := c.Host(2).Group(1)
		check(t, g.SetStateAside(t.Context(), "it counts twice"))
		wantErr(t, g.Refill(t.Context(), 2), afloat.ErrInvalid)
		wantErr(t, g.Refill(within(t, 3*time.Second), 3), context.DeadlineExceeded)
		check(t, c.Host(3).EndProbation(t.Context()))
		check(t, g.Refill(t.Context(), 3))
		wantCount(t, g, 10)
	})
}

func TestTheFilesOfADivergedStateMachineAreSetAsideAndRefilled(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startOwnDisks(t)
		check(t, transfer(c.Cluster, 1))
		c.Stop(3)
		c.disks[3].save(99, c.disks[3].stamp)
		check(t, c.Start(3, c.build))
		wantCount(t, c.Host(3).Group(1), 99)
		check(t, c.Host(3).Group(1).SetStateAside(t.Context(), "it counts twice"))
		wantDiverged(t, c.Cluster, 3)
		check(t, c.Host(3).Group(1).Refill(t.Context(), 2))
		if c.wantWhole(t, 3); !slices.Equal(c.disks[3].aside, []uint64{99}) {
			t.Fatalf("the files that were set aside have the counts %v", c.disks[3].aside)
		}
	})
}
