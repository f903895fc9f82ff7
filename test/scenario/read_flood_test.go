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

type costlyToWrite struct{ tally }

func (m *costlyToWrite) Apply(batch []*afloat.Command) error {
	time.Sleep(500 * time.Millisecond)
	return m.tally.Apply(batch)
}

// Each batch takes several beats, and more is always committed behind it.
func TestQueuedReadsDoNotEachWaitForABatchOfWrites(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			c.Kinds = []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return new(costlyToWrite) }}}
			c.ElectionTimeout, c.RequestTimeout = time.Second, time.Hour
		}))
		const reads = 100
		leader, indexes := c.Leader(1), make(chan uint64, reads)
		for step := 0; len(indexes) < reads; step++ {
			leader.Submit(afloat.Request{Command: []byte("x")}, func(afloat.Result, error) {})
			for i := 0; step == 4 && i < reads; i++ {
				leader.SubmitRead(nil, func(r afloat.Result, err error) {
					if err != nil {
						t.Error(err)
					}
					indexes <- r.Index
				})
			}
			time.Sleep(50 * time.Millisecond)
		}
		batches := map[uint64]bool{}
		for range reads {
			batches[<-indexes] = true
		}
		if len(batches) > reads/4 {
			t.Errorf("the reads were spread over %d batches", len(batches))
		}
	})
}
