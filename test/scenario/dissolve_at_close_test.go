package scenario

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// endingGroup is a host with one group, whose state machine has the only copy of a count of 3.
type endingGroup struct {
	*afloattest.Cluster
	build afloattest.Build
	files ownDisk
	sim   *disk.Sim
}

// startEndingGroup has atDeletion called on the host's loop, in the round that deletes the replica. That happens once.
func startEndingGroup(t *testing.T, atDeletion func(*endingGroup)) *endingGroup {
	t.Helper()
	c := &endingGroup{sim: disk.NewSim(1)}
	var armed atomic.Bool
	c.build = afloattest.Build{Release: afloat.V1(flat.Driver()), Configure: func(config *afloat.Config) {
		config.FS, config.Kinds = c.sim, []afloat.Kind{c.files.kind()}
		config.Events.Members = func(_ afloat.GroupID, members []afloat.MemberStatus) {
			if len(members) == 0 && armed.Swap(false) {
				atDeletion(c)
			}
		}
	}}
	c.Cluster = startGroup(t, 1, 1, c.build)
	write(t, c.Leader(1), 3)
	check(t, c.Leader(1).Snapshot(t.Context()))
	armed.Store(true)
	return c
}

// wantGoneAfterARestart allows a host to carry out the Dissolve a second time.
func (c *endingGroup) wantGoneAfterARestart(t *testing.T) {
	t.Helper()
	check(t, c.Start(1, c.build))
	check(t, c.Host(1).Vouch(c.Context()))
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		st, err := c.Host(1).Group(1).Status(t.Context())
		if errors.Is(err, afloat.ErrNoReplica) {
			return
		}
		if time.Now().After(deadline) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			t.Fatalf("the dissolved group is back, and its files hold %d; another Dissolve gives: %v\n%+v", c.files.count, c.Host(1).Group(1).Dissolve(ctx), st)
		}
	}
}

// Close begins in the round in which Dissolve is answered, as it may if it is the caller's next step.
func TestADissolveInAHostsLastRoundStaysDone(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		closed := make(chan struct{})
		c := startEndingGroup(t, func(c *endingGroup) {
			go func() {
				defer close(closed)
				_ = c.Host(1).Close()
			}()
			time.Sleep(300 * time.Millisecond) // a call that asked whether Close has begun would earn the loop another round
		})
		t.Log("Dissolve:", c.Leader(1).Dissolve(c.Context()))
		select {
		case <-closed:
		case <-c.Context().Done():
			t.Fatal("the host has not closed")
		}
		c.Kill(1)
		c.wantGoneAfterARestart(t)
	})
}

// The write that deletes the replica fails, so the host stops. The store still needs the state machine's files.
func TestADissolveWhoseDeletionCannotBeStoredIsFinishedAfterARestart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startEndingGroup(t, func(c *endingGroup) {
			c.sim.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpWrite {
					return syscall.EIO
				}
				return nil
			})
		})
		t.Log("Dissolve:", c.Leader(1).Dissolve(c.Context()))
		select {
		case <-c.Host(1).Done():
		case <-c.Context().Done():
			t.Fatal("the host has not stopped")
		}
		c.Kill(1)
		c.sim.SetFault(nil)
		c.wantGoneAfterARestart(t)
	})
}

func TestADissolvedGroupLeavesAHostWhoseReplicaHasStopped(t *testing.T) {
	c := afloattest.Start(t, 3, oldBuild)
	c.Create(1, "tally")
	write(t, c.Leader(1), 1)
	c.Stop(3)
	check(t, c.Start(3, with(newBuild, func(c *afloat.Config) {
		kind := c.Kinds[0]
		kind.MinLevel = 2
		c.Kinds = []afloat.Kind{kind}
	})))
	c.Eventually("the replica has stopped", func() bool { return statusOf(t, c.Host(3).Group(1)).Stopped != "" })
	check(t, c.Leader(1).Dissolve(c.Context()))
	ctx := within(t, 5*time.Second)
	c.Eventually("the replica is gone", func() bool {
		check(t, ctx.Err())
		_, err := c.Host(3).Group(1).Status(ctx)
		return errors.Is(err, afloat.ErrNoReplica)
	})
}
