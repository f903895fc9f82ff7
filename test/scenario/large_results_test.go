package scenario

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// verbose is a tally whose every result has 1 MiB.
type verbose struct{ tally }

func (*verbose) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		cmd.Result = make([]byte, 1<<20)
	}
	return nil
}

// The leader's queue to the follower has room for 32 of the results, and the session table for 8.
func TestSmallWritesWithLargeResultsAreAnsweredOrRefusedThroughAFollower(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		kind := afloat.Kind{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return &verbose{} }}
		c := startGroup(t, 3, 3, afloattest.Build{Kinds: []afloat.Kind{kind}, Configure: func(c *afloat.Config) {
			c.ElectionTimeout, c.RequestTimeout = 4*time.Second, 40*time.Second // the race detector takes seconds over so many bytes
		}})
		check(t, transfer(c, 1))
		errs := make(chan error, 200)
		for range cap(errs) {
			c.Host(2).Group(1).Submit(afloat.Request{}, func(_ afloat.Result, err error) { errs <- err })
		}
		for range cap(errs) {
			if err := <-errs; err != nil {
				wantErr(t, err, afloat.ErrBusy)
			}
		}
	})
}
