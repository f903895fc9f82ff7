package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

type costlyToRead struct{ tally }

func (m *costlyToRead) Query(ctx context.Context, q []byte) ([]byte, error) {
	time.Sleep(time.Millisecond)
	return m.tally.Query(ctx, q)
}

func TestAWriteDoesNotWaitForThousandsOfQueuedReads(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			c.Kinds = []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return new(costlyToRead) }}}
			c.ElectionTimeout, c.RequestTimeout = time.Second, time.Minute
		}))
		const reads = 4000
		leader, answers := c.Leader(1), make(chan error, reads)
		for range reads {
			leader.SubmitRead(nil, func(_ afloat.Result, err error) { answers <- err })
		}
		c.Eventually("a quarter of the reads is answered", func() bool { return len(answers) >= reads/4 })
		write(t, leader, 3)
		if len(answers) == reads {
			t.Error("three writes have waited for every read")
		}
		for range reads {
			check(t, <-answers)
		}
	})
}
