package scenario

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// outcomes counts the answers to writes.
type outcomes struct{ done, busy, other atomic.Int64 }

func (o *outcomes) count(_ afloat.Result, err error) {
	switch {
	case err == nil:
		o.done.Add(1)
	case errors.Is(err, afloat.ErrBusy) && !errors.Is(err, afloat.ErrUnknown):
		o.busy.Add(1)
	default:
		o.other.Add(1)
	}
}

// offer submits a write every gap for some time, through the hosts in turn.
func offer(c *afloattest.Cluster, through []afloat.HostID, command []byte, gap, length time.Duration) *outcomes {
	o, began := &outcomes{}, time.Now()
	for i := range int(length / gap) {
		time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
		c.Host(through[i%len(through)]).Group(1).Submit(afloat.Request{Command: command}, o.count)
	}
	return o
}

// slowCommit is a tally whose every batch ends with a commit to a disk that may be ailing.
type slowCommit struct {
	tally
	ailing func() bool
}

func (s *slowCommit) Apply(batch []*afloat.Command) error {
	if s.ailing() {
		time.Sleep(200 * time.Millisecond)
	}
	return s.tally.Apply(batch)
}

func TestALeaderWhoseStateMachineIsMerelySlowDoesNotThrottleItsGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var ailing atomic.Uint64
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			id := uint64(c.ID)
			c.Kinds = []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine {
				return &slowCommit{ailing: func() bool { return ailing.Load() == id }}
			}}}
		}))
		check(t, transfer(c, 1))
		ailing.Store(1)
		command := make([]byte, 1000)
		offer(c, ids(2), command, time.Millisecond, 10*time.Second)
		if o := offer(c, ids(2), command, time.Millisecond, 10*time.Second); o.done.Load() < 8000 {
			t.Errorf("after 10 s, %d of the next 10,000 writes were done and %d refused; host %d leads, and both other hosts are sound",
				o.done.Load(), o.busy.Load(), c.Host(2).Group(1).Leader())
		}
	})
}

// Each connection carries about one of these writes a second, and five are offered.
func TestLargeWritesThatOverloadTheNetworkLeaveTheGroupUseful(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, limitedBy("network"))
		command := bytes.Repeat([]byte{'x'}, 900<<10)
		var periods []*outcomes
		for range 3 {
			periods = append(periods, offer(c, c.IDs(), command, 200*time.Millisecond, 15*time.Second))
		}
		ended := time.Now()
		c.Eventually("a small write succeeds", func() bool {
			_, err := c.Host(1).Group(1).Propose(t.Context(), nil)
			return err == nil
		})
		t.Logf("the first write after the load took %v; the term is %d", time.Since(ended).Round(time.Second), statusOf(t, c.Host(1).Group(1)).Term)
		for _, id := range c.IDs() {
			s, err := c.Host(id).Status(t.Context())
			check(t, err)
			t.Logf("host %d has campaigned for these causes: %v", id, s.Replicas.Elections)
		}
		time.Sleep(time.Until(ended.Add(6 * time.Second))) // so that every write has its answer
		for i, o := range periods {
			if o.done.Load() < 7 || o.other.Load() > 0 {
				t.Errorf("of the 75 writes from %d s on, %d were done, %d refused, and %d neither", 15*i, o.done.Load(), o.busy.Load(), o.other.Load())
			}
		}
	})
}
