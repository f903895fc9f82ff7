package scenario

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/statemachine"
)

// checkpointer is a tally whose Sync only completes the checkpoint that the Sync before it began.
type checkpointer struct {
	lazyTally
	begun struct {
		count uint64
		stamp afloat.Stamp
	}
}

func (m *checkpointer) Close(bool) {}

func (m *checkpointer) Sync(afloat.Point) (afloat.Stamp, error) {
	done := m.begun
	m.disk.save(done.count, done.stamp)
	m.begun.count, m.begun.stamp = m.count, m.stamp
	return done.stamp, statemachine.ErrLags
}

func TestASyncThatAlwaysLagsHasItsLogCutAndLosesNothing(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		var d ownDisk
		var opened context.Context
		kind := afloat.Kind{Name: "tally", SetAside: d.kind().SetAside}
		kind.OpenDisk = func(ctx context.Context, r statemachine.Replica) (statemachine.OnDisk, afloat.Stamp, error) {
			if opened = ctx; r.Cluster == 0 || r.Host != 1 || r.Group != 1 {
				t.Errorf("it is opened as %+v", r)
			}
			m := &checkpointer{lazyTally: lazyTally{filed{tally: tally{count: d.count}, stamp: d.stamp}, &d}}
			m.begun.count, m.begun.stamp = d.count, d.stamp
			return m, d.stamp, nil
		}
		build := afloattest.Build{Kinds: []afloat.Kind{kind}, Configure: func(c *afloat.Config) { c.KeepLogBytes = 1 << 10 }}
		c := startGroup(t, 1, 1, build)
		_, err := c.Leader(1).Do(t.Context(), firstPayment)
		check(t, err)
		count := uint64(1)
		for range 3 {
			goal := statusOf(t, c.Leader(1)).Last
			c.Eventually("the log is cut while writes go on", func() bool {
				write(t, c.Leader(1), 10)
				count += 10
				return statusOf(t, c.Leader(1)).First > goal
			})
			if c.Kill(1); d.count >= count || opened.Err() == nil {
				t.Fatalf("%d of %d writes are durable, and the context of Open has %v", d.count, count, opened.Err())
			}
			check(t, c.Start(1, build))
			wantCount(t, c.Leader(1), count)
		}
		if again, err := c.Leader(1).Do(t.Context(), firstPayment); err != nil || binary.BigEndian.Uint64(again.Data) != 1 {
			t.Fatalf("a retry gave %v, %v", again.Data, err)
		}
	})
}

func TestStatusSaysHowLongAMemberHasBeenSilent(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startSkewed(t, 0)
		leader := c.Leader(1)
		silent := leader.Leader()%3 + 1
		c.Kill(silent)
		c.Eventually("the leader tells the silent member from the other", func() bool {
			c.timeVia(t, leader.Leader(), false)
			members := statusOf(t, leader).Members
			return members[silent-1].Silence > time.Second && members[silent%3].Silence < time.Second
		})
	})
}
