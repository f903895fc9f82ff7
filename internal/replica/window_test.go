package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Group 1's write fills host 2's window of large writes, and is never answered.
func TestAWriteThatWaitsBehindAStuckGroupsIsNeitherRefusedNorHeldForGood(t *testing.T) {
	g := newLoaded(t, load{groups: 2, leaders: 1})
	for _, h := range g.hosts {
		h.shard.replicas[1].busy = true // as if a job had the machine, and never gave it back
	}
	g.writeTo(1, 2, 512<<10)
	g.pass(timeout / 10)
	g.writeTo(2, 2, 512<<10)
	if g.pass(4 * timeout); g.done != 1 {
		t.Fatalf("the second group's write is not done; the errors are %v", g.failed)
	}
}

// Group 1 is offered far more than the link carries, in writes of the same size as group 2's.
func TestGroupsTakeTurnsAtASharedWindow(t *testing.T) {
	g := newLoaded(t, load{groups: 2, leaders: 1})
	g.byteTime = time.Microsecond
	const bytes = 100 << 10 // too large to overtake
	flood := g.every(timeout/25, func() { g.write(1, bytes) })
	g.pass(3*timeout, flood)
	for range 10 {
		a := &call{}
		p, _ := NewProposal(2, Request{Command: make([]byte, bytes)}, func(_ Result, err error) { a.done(err) })
		g.hosts[0].shard.Propose(p)
		g.pass(2*timeout, flood)
		a.want(t, nil)
	}
}

// Group 1 has quick followers, and keeps the shared window wide open. Group 2 is offered three times what its own followers' links carry.
func TestAGroupThatIsSlowerThanItsNeighboursFinishesWhatItAdmits(t *testing.T) {
	g := newStrainedAmong(t, 5)
	founding := create(g.hosts[0].shard, 2, 1, 4, 5)
	g.pass(2 * timeout)
	founding.want(t, nil)
	g.hosts[0].shard.config.RequestTimeout = 5 * timeout
	g.hosts[3].linkByteTime, g.hosts[4].linkByteTime = 10*time.Microsecond, 10*time.Microsecond
	g.pass(10*timeout, func() { g.write(1, 300) }, g.every(timeout/50, func() { g.writeTo(2, 1, 6000) }))
	if g.pass(6 * timeout); g.notRefused() > 0 {
		t.Fatalf("%d writes were neither done nor refused", g.notRefused())
	}
}

// Both sizes queue for one link, so the small ones take as long as the large ones, however few are in flight.
func TestAStreamOfSmallWritesDoesNotYieldToAFloodOfLargeOnes(t *testing.T) {
	g := newLoaded(t, load{groups: 2, leaders: 1})
	g.byteTime = time.Microsecond
	done := 0
	small := func() {
		p, _ := NewProposal(2, Request{Command: make([]byte, 1000)}, func(_ Result, err error) {
			if err == nil {
				done++
			}
		})
		g.hosts[0].shard.Propose(p)
	}
	g.pass(20*timeout, g.every(10*time.Millisecond, func() { g.write(1, 32<<10) }), g.every(5*time.Millisecond, small))
	if done < 3000 {
		t.Fatalf("%d of 4,000 small writes were done, though they need only a quarter of the link", done)
	}
}

func TestWritesThatWaitOnlyForTheNextRoundAskForItAtOnce(t *testing.T) {
	c := newTrio(t)
	leader := c.hosts[0].shard
	for range 20 { // so that the windows are open
		c.write(10 << 10)
	}
	c.pass(100 * time.Millisecond)
	w := &leader.routes[1][medium]
	w.size, w.shown.aim = 256<<10, leader.host.Span(raft.FlightTime) // room for all, but not in one round
	for range 10 {
		c.write(10 << 10)
	}
	leader.Advance(leader.clock)
	if wakeAt := leader.Flush(); len(c.replica(1).held) == 0 || wakeAt != leader.clock {
		t.Fatalf("%d writes are held, and the next round is in %v", len(c.replica(1).held), wakeAt-leader.clock)
	}
}

// A write that has been sent before cannot be refused: its caller would be told that the outcome is unknown.
func TestAnOverloadedLeaderFinishesTheWritesThatAreRepeatedAfterALoss(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	for _, h := range g.hosts {
		h.applyTime = 3 * time.Millisecond
	}
	flood := func() { g.write(1, 100) }
	g.pass(3*timeout, flood)
	g.lose = func(m *raft.Message) bool { return m.Type == raft.MsgForward }
	for range 600 { // they take the state machines nearly two election timeouts
		g.write(2, 100)
	}
	g.pass(timeout/10, flood)
	g.lose, g.paths[2][1].blocked = nil, false
	g.hosts[1].shard.Lost(1)
	g.pass(3*timeout, flood)
	if g.pass(6 * timeout); g.notRefused() > 0 {
		t.Fatalf("%d writes were neither done nor refused", g.notRefused())
	}
}

// Each group's leader is given a part of the room that is left, so many together can send more than there is.
func TestAFollowerWhoseDiskHangsHoldsABoundedAmountForManyGroups(t *testing.T) {
	const groups, limit, bytes = 100, 64 << 10, 15 << 10
	g := newLoaded(t, load{groups: groups, leaders: 1})
	follower := g.hosts[2]
	follower.syncTime, follower.shard.config.MaxPendingBytes = forever, limit
	g.pass(timeout)
	for group := range backend.GroupID(2 * groups) {
		if g.writeTo(group%groups+1, 1, bytes); (group+1)%(limit/bytes) == 0 {
			g.pass(time.Millisecond) // a real inbox ends the round once it holds as much as the limit
		}
	}
	if g.pass(2 * timeout); g.done != 2*groups || follower.shard.unsyncedBytes > (raft.DropFactor+1)*limit {
		t.Fatalf("%d writes are done, and %d bytes wait for the follower's disk", g.done, follower.shard.unsyncedBytes)
	}
}

// The followers commit without it, so no window holds it back. Nobody can take over, since both are about to stop.
func TestALeaderWhoseDiskHangsHoldsABoundedAmountForIt(t *testing.T) {
	const limit = 64 << 10
	g := newStrained(t)
	leader := g.hosts[0]
	leader.syncTime, leader.shard.config.MaxPendingBytes = forever, limit
	g.hosts[1].shard.Drain()
	g.hosts[2].shard.Drain()
	g.pass(2*timeout, func() { g.write(1, 1000) })
	if g.wantLeader(1, 1); leader.shard.unsyncedBytes > (raft.UnsyncedFactor+1)*limit {
		t.Fatalf("%d bytes wait for the disk", leader.shard.unsyncedBytes)
	}
}

// What is in flight takes longer than a hold would last, and what is held meanwhile must not grow old.
func TestADrainOverAnOverloadedNetworkEndsAndLeavesNoWriteInDoubt(t *testing.T) {
	l := load{1, 1, 4 << 10, 750}
	g := newLoaded(t, l)
	g.byteTime = time.Microsecond
	offer := g.offer(l)
	g.pass(5*timeout, offer)
	g.hosts[0].shard.Drain()
	g.pass(20*timeout, offer)
	if g.wantLeader(0, 2); g.notRefused() > 0 {
		t.Errorf("%d writes were neither done nor refused", g.notRefused())
	}
}

// Each of eight groups has one, and their shared window takes some round trips to open.
func TestALoneWriterIsNotRefusedWhileAWindowOpens(t *testing.T) {
	g := newLoaded(t, load{groups: 8, leaders: 1})
	g.latency = timeout / 10
	var last *writer
	var runs []func()
	for group := range backend.GroupID(8) {
		last = &writer{group: group + 1, through: 2, bytes: 200 << 10}
		runs = append(runs, last.run(g))
	}
	g.pass(10*timeout, runs...)
	last.wantServed(t)
}
