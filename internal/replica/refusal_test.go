package replica

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

func (c *trio) readThrough(host int) *answer {
	a := &answer{}
	c.hosts[host-1].shard.Read(Read{Group: 1, Done: func(result Result, err error) { *a = answer{true, result, err} }})
	c.settle()
	return a
}

func TestReadsThatWaitAreBoundedAndGiveTheirRoomBackHoweverTheyEnd(t *testing.T) {
	for name, end := range map[string]func(*trio){
		"answered":  func(c *trio) { c.hold = nil },
		"timed out": func(*trio) {},
		"stopped":   func(c *trio) { c.hosts[1].shard.Stop() },
	} {
		c := newTrio(t)
		s := c.hosts[1].shard
		s.config.MaxPendingBytes = 1 << 10
		c.holdOnly(raft.MsgReadReply)
		var reads []*answer
		for range 10 {
			reads = append(reads, c.readThrough(2))
		}
		if reads[0].given || !errors.Is(reads[9].err, ErrBusy) {
			t.Fatalf("the first read has come to %+v, and the last to %+v", *reads[0], *reads[9])
		}
		end(c)
		if c.pass(2 * time.Second); !reads[0].given || (reads[0].err == nil) != (name == "answered") || s.pendingBytes != 0 {
			t.Errorf("a read that was %s has come to %+v, and %d bytes are held", name, *reads[0], s.pendingBytes)
		}
	}
}

func TestATaskThatCannotBeginSaysWhyAndChangesNothing(t *testing.T) {
	c := newTrio(t)
	if err := c.finish(t, 1, ChangeMembers(demoteThird)); err != nil {
		t.Fatal(err)
	}
	term, last := c.replica(1).node.Term(), c.replica(1).node.Last()
	for i, task := range []Task{Transfer(2), Transfer(0), Dissolve(), StartChecksum(new(atomic.Uint64)), ConfirmLeadership(new(atomic.Uint64))} {
		if refusal, ok := errors.AsType[*NotLeaderError](c.finish(t, 2, task)); !ok || refusal.Leader != 1 {
			t.Errorf("task %d on a follower gives %v", i, refusal)
		}
	}
	for _, to := range hosts(3, 9) {
		if err := c.finish(t, 1, Transfer(to)); !errors.Is(err, ErrInvalid) || !errors.Is(err, ErrNotApplied) {
			t.Errorf("a transfer to host %d, which does not vote, gives %v", to, err)
		}
	}
	if n := c.replica(1).node; n.Term() != term || n.Last() != last {
		t.Fatalf("the leader has come to %+v", n.Status())
	}
}

func TestATransferSucceedsOnlyIfTheHostThatItNamesLeads(t *testing.T) {
	c := newTrio(t)
	if err := c.finish(t, 1, Transfer(0)); err != nil || c.replica(1).leader <= 1 {
		t.Fatalf("a transfer to the best ended with %v, and host %d leads", err, c.replica(1).leader)
	}
	c = newTrio(t)
	c.hold = func(m *raft.Message) bool { return m.Type == raft.MsgTakeOver && m.To == 2 }
	if err := c.finish(t, 1, Transfer(2)); (err == nil) != c.replica(2).node.Leads() {
		t.Fatalf("it ended with %v, and host %d leads", err, c.replica(1).leader)
	}
}

func TestAChecksumIsOfItsOwnMarkerAndOfNothingAfterIt(t *testing.T) {
	c := newListingTrio(t)
	var first, second atomic.Uint64
	sum := func(host int, marker *atomic.Uint64) (*StateChecksum, error) {
		var result atomic.Pointer[StateChecksum]
		err := c.finish(t, host, AwaitChecksum(marker.Load(), &result))
		return result.Load(), err
	}
	c.deaf = 3 // so that it gets the marker in one batch with a later write
	err := c.finish(t, 1, StartChecksum(&first))
	c.writeThrough(1, "later")
	c.deaf = 0
	leaders, leadersErr := sum(1, &first)
	followers, followersErr := sum(3, &first)
	if err = errors.Join(err, leadersErr, followersErr); err != nil || *leaders != *followers {
		t.Fatalf("the checksums are %v and %v: %v", leaders, followers, err)
	}
	err = c.finish(t, 1, StartChecksum(&second))
	if next, nextErr := sum(1, &second); err != nil || nextErr != nil || next.Sum == leaders.Sum {
		t.Fatalf("after a write the checksum is %v: %v, %v", next, err, nextErr)
	}
	if late, err := sum(1, &first); !errors.Is(err, ErrBusy) {
		t.Fatalf("a checksum that was replaced is %v, %v", late, err)
	}
}
