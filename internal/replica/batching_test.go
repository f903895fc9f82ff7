package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/batching"
	"github.com/afloat-raft/afloat/internal/raft"
)

// trio is group 1 on three hosts, the first of which leads. Time passes only when the test says.
type trio struct {
	hosts    [3]*distant
	sent     map[raft.Type]int // by the leader to host 2
	deaf     backend.HostID
	answered int
	// hold, unless nil, picks messages to put in held instead of delivering them.
	hold func(*raft.Message) bool
	held []raft.Message
}

// emptyTrio returns three hosts that hold no group.
func emptyTrio(t *testing.T) *trio {
	c := &trio{sent: map[raft.Type]int{}}
	for i := range c.hosts {
		c.hosts[i] = newDistant(t, backend.HostID(i+1))
	}
	return c
}

func newTrio(t *testing.T) *trio {
	c := emptyTrio(t)
	create(c.hosts[0].shard, 1, 1, 2, 3)
	c.pass(time.Second)
	if !c.replica(1).node.Leads() {
		t.Fatal("host 1 does not lead")
	}
	clear(c.sent)
	return c
}

func (c *trio) replica(host int) *replica { return c.hosts[host-1].shard.replicas[1] }

// step gives each host one round, and takes each message one hop.
func (c *trio) step(elapsed time.Duration) {
	for _, h := range c.hosts {
		h.round(h.shard, elapsed)
	}
	for _, h := range c.hosts {
		for i := range h.sent {
			m := &h.sent[i]
			if m.From == 1 && m.To == 2 {
				c.sent[m.Type]++
			}
			if c.hold != nil && c.hold(m) {
				c.held = append(c.held, *m)
			} else if m.To != c.deaf {
				c.hosts[m.To-1].shard.Receive(m)
			}
		}
		h.sent = nil
	}
}

func (c *trio) pass(d time.Duration) {
	for range d / time.Millisecond {
		c.step(time.Millisecond)
	}
}

func (c *trio) settle() {
	for range 20 {
		c.step(0)
	}
}

func (c *trio) write(bytes int) { c.hosts[0].shard.Propose(c.proposal(bytes)) }

func (c *trio) proposal(bytes int) *Proposal {
	p, _ := NewProposal(1, Request{Command: make([]byte, bytes)}, func(_ Result, err error) {
		if err == nil {
			c.answered++
		}
	})
	return p
}

// putOff leaves host 2 with a write that it knows is committed, and has not applied.
func (c *trio) putOff(t *testing.T) *replica {
	t.Helper()
	for range 2 {
		c.write(1)
		c.settle()
	}
	r := c.replica(2)
	if c.answered != 2 || r.applied >= r.node.Commit() {
		t.Fatalf("%d writes are answered, and the follower has applied %d of %d", c.answered, r.applied, r.node.Commit())
	}
	return r
}

func TestAFollowerAppliesWhatItPutOffThoughItHearsNoMore(t *testing.T) {
	c := newTrio(t)
	r := c.putOff(t)
	c.deaf = 2
	if c.pass(160 * time.Millisecond); r.applied != r.node.Commit() {
		t.Fatalf("it has applied %d of %d", r.applied, r.node.Commit())
	}
}

func TestAFollowerPutsNothingOffForAKindThatAppliesAtOnce(t *testing.T) {
	c := newTrio(t)
	r := c.replica(2)
	r.machine.Kind().ApplyAtOnce = true
	before := r.node.Commit()
	for range 3 {
		c.write(1)
		if c.settle(); r.applied != r.node.Commit() {
			t.Fatalf("it has applied %d of %d", r.applied, r.node.Commit())
		}
	}
	if r.applied < before+2 {
		t.Fatalf("it has learned of only %d commits", r.applied-before)
	}
}

func TestAReadAtAMinimumIndexDoesNotWaitForAHeartbeat(t *testing.T) {
	c := newTrio(t)
	r, readAt := c.putOff(t), uint64(0)
	written := c.replica(1).node.Commit()
	r.shard.Read(Read{Group: 1, Stale: true, MinIndex: written, Done: func(result Result, _ error) { readAt = result.Index }})
	if c.settle(); readAt != written {
		t.Fatalf("the read saw entry %d of %d", readAt, written)
	}
}

func TestNeitherAReadNorAHandoverWaitsForWhatAFollowerPutOff(t *testing.T) {
	c := newTrio(t)
	r, readAt := c.putOff(t), uint64(0)
	r.shard.Read(Read{Group: 1, Done: func(result Result, _ error) { readAt = result.Index }})
	if c.settle(); readAt != c.replica(1).node.Commit() {
		t.Fatalf("the read saw entry %d of %d", readAt, c.replica(1).node.Commit())
	}

	c = newTrio(t)
	r = c.putOff(t)
	c.hosts[0].shard.Run(1, Transfer(2), func() error { return nil }, func(error) {})
	if c.pass(25 * time.Millisecond); !r.node.Leads() {
		t.Fatal("host 2 does not lead yet")
	}
}

func TestWritesWaitForOneAnotherOnlyOnACrowdedDisk(t *testing.T) {
	const writes = 100
	appendsAfter := func(firstBytes int) int {
		c := newTrio(t)
		intake := Intake{Shard: c.hosts[0].shard, Batcher: new(batching.Host).NewBatcher()}
		round := func(proposals ...*Proposal) {
			intake.Take(proposals, nil, false)
			c.step(0)
		}
		round(c.proposal(firstBytes))
		for range writes / 2 {
			round(c.proposal(1), c.proposal(1), c.proposal(1))
			round(c.proposal(1))
		}
		for range 20 {
			round()
		}
		if c.answered != 2*writes+1 {
			t.Fatalf("%d writes are answered", c.answered)
		}
		return c.sent[raft.MsgAppend] - 1
	}
	if calm, crowded := appendsAfter(1), appendsAfter(100<<10); calm != writes || crowded > writes*3/4 {
		t.Fatalf("%d rounds with writes took %d appends, and %d on a crowded disk", writes, calm, crowded)
	}
}

func TestAShardReportsAQueueOnlyWhileItsOwnWritesCrowdTheDisk(t *testing.T) {
	for bytes, crowded := range map[int]bool{1: false, 100 << 10: true} {
		c := newTrio(t)
		leader, follower := c.hosts[0].shard, c.hosts[1].shard
		c.write(bytes)
		leader.Flush()
		queued := leader.QueuedBytes()
		c.step(0)
		if follower.Flush(); queued > 0 != crowded || follower.unsyncedBytes < bytes || follower.QueuedBytes() != 0 {
			t.Errorf("after a write of %d bytes the leader has a queue of %d, and a follower one of %d", bytes, queued, follower.QueuedBytes())
		}
		if c.settle(); c.answered != 1 || leader.QueuedBytes() != 0 {
			t.Errorf("%d writes are answered, and %d bytes still queue", c.answered, leader.QueuedBytes())
		}
	}
}

func TestAppendsStandInForHeartbeatsOnlyWhileTheyAreAcknowledged(t *testing.T) {
	for deaf, want := range map[backend.HostID]int{0: 3, 2: 9} {
		c := newTrio(t)
		for i := range 120 {
			if i == 20 {
				c.deaf = deaf
			} else if i == 30 {
				clear(c.sent)
			}
			c.write(1)
			c.pass(10 * time.Millisecond)
		}
		if got := c.sent[raft.MsgHeartbeat]; got != want {
			t.Errorf("with host %d deaf, host 2 was sent %d heartbeats in nine intervals, not %d", deaf, got, want)
		}
	}
}

func TestALeaderShortOfMemoryKeepsWhatIsNotCommitted(t *testing.T) {
	c := newTrio(t)
	leader := c.hosts[0]
	leader.shard.host.CacheBytes = 1
	c.write(1)
	for range 3 {
		leader.round(leader.shard, 0) // it syncs the entry, and hears from nobody
	}
	node := c.replica(1).node
	if _, stored := node.Committed(node.Commit()+1, 1); stored != 0 {
		t.Fatal("it will have to read the entry back")
	}
}

func TestALeaderWhoseStateMachineHangsDoesNotKeepItsWholeLogInMemory(t *testing.T) {
	const writes, writeBytes = 20, 400 << 10
	c := newTrio(t)
	leader := c.replica(1)
	for host := range 3 { // all hang, or the leader would hand over
		c.replica(host + 1).busy = true // as if a job had the machine, and never gave it back
	}
	limits := &leader.shard.host.Limits
	limits.WindowBytes, limits.OvertakeBytes = 2*writes*writeBytes, 2*writes*writeBytes // as good times would have left them
	before := leader.node.Commit()
	for range writes {
		c.write(writeBytes)
		for range 12 { // it times out, which makes room for the next
			c.step(100 * time.Millisecond)
			c.settle()
		}
	}
	if !leader.node.Leads() || leader.node.Commit() != before+writes {
		t.Fatalf("%d entries were committed, and host %d leads", leader.node.Commit()-before, leader.node.Leader())
	}
	if _, stored := leader.node.Committed(before+1, 1); stored == 0 {
		t.Fatalf("all %d bytes are in memory, where %d are allowed", writes*writeBytes, leader.shard.host.CacheBytes)
	}
}
