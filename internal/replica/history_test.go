package replica

import (
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
)

// restartAsFounder gives a host the disk of a founder that has the first snapshot of an incarnation, and nothing more.
func (c *trio) restartAsFounder(t *testing.T, host backend.HostID, incarnation backend.Incarnation, standing backend.Standing) {
	stored := raft.FirstState(1, incarnation, blankKind.Name, backend.FirstLevel, []raft.Founder{{Host: 1}, {Host: 2}, {Host: 3}})
	stored.Standing, stored.Ticket = standing, backend.Ticket{Began: stored.Base, Proof: stored.Base}
	c.wipe(t, host)
	c.hosts[host-1].shard.start(stored, true)
}

// crash restarts a host on what it has synced.
func (c *trio) crash(t *testing.T, host backend.HostID) {
	d := c.hosts[host-1].disk.Clone()
	d.PowerLoss()
	c.restartOn(t, host, d)
}

// wipe restarts a host on an empty store, which is accepted.
func (c *trio) wipe(t *testing.T, host backend.HostID) {
	c.restartOn(t, host, disk.NewSim(1))
	must(t, c.hosts[host-1].shard.store.SetClusterID(7, true))
}

func (c *trio) restartOn(t *testing.T, host backend.HostID, d *disk.Sim) {
	config := c.hosts[host-1].shard.config
	config.Boot += 1000
	c.hosts[host-1] = &distant{disk: d}
	c.hosts[host-1].start(t, config)
}

// run gives every host these kinds.
func (c *trio) run(kinds ...Kind) {
	for _, h := range c.hosts {
		h.shard.config.Kinds = kinds
	}
}

// create has the first of some founders propose group 1.
func (c *trio) create(founders ...backend.HostID) *call {
	return create(c.hosts[founders[0]-1].shard, 1, founders...)
}

// wantOneGroup demands that after five election timeouts all three hosts are proven replicas of one history, and have its leader's whole log committed.
func (c *trio) wantOneGroup(t *testing.T) {
	t.Helper()
	c.pass(5 * time.Second)
	for host := 1; host <= 3; host++ {
		r := c.replica(host)
		if r == nil || r.failure != nil || r.leader == 0 || r.node.Standing() != backend.Proven {
			t.Fatalf("host %d is not part of the group", host)
		}
		leader := c.replica(int(r.leader))
		if leader == nil || !leader.node.Leads() || r.node.Commit() != leader.node.Last() || r.node.Incarnation() != c.replica(1).node.Incarnation() {
			t.Fatalf("host %d has not caught up with the group's leader", host)
		}
	}
}

func TestAFounderThatAgreedToALosingIncarnationJoinsTheGroup(t *testing.T) {
	c := newTrio(t)
	c.restartAsFounder(t, 2, 99, backend.Unproven)
	c.wantOneGroup(t)
}

func TestFoundersThatAgreedToTwoIncarnationsFoundOneGroup(t *testing.T) {
	for _, standing := range []backend.Standing{backend.Unproven, backend.Proven} {
		for _, odd := range []backend.Incarnation{4, 6} {
			c := newTrio(t)
			c.restartAsFounder(t, 1, 5, backend.Proven)
			c.restartAsFounder(t, 2, odd, standing)
			c.restartAsFounder(t, 3, 5, backend.Proven)
			founding := c.create(1, 2, 3)
			c.wantOneGroup(t)
			founding.want(t, nil)
		}
	}
}

func TestHostsOfAnotherHistoryAreListedAndChangeNothing(t *testing.T) {
	c := newTrio(t)
	r := c.replica(1)
	before := r.status()
	c.hold = func(m *raft.Message) bool { return m.Incarnation == 99 || m.Type == raft.MsgOtherHistory }
	for _, from := range []backend.HostID{2, 3, 4, 5} {
		for typ := raft.MsgAppend; typ <= raft.LastType; typ++ {
			c.deliver(raft.Message{Type: typ, Group: 1, From: from, To: 1, Term: 9, Index: 9, Commit: 9, Incarnation: 99})
		}
	}
	var counts Counts
	r.shard.Count(&counts)
	if st := r.status(); !slices.Equal(st.OtherHistory, []backend.HostID{2, 3, 4, 5}) || counts.OtherHistory != 1 {
		t.Fatalf("it lists %v, and %d replicas are counted", st.OtherHistory, counts.OtherHistory)
	}
	c.pass(6 * time.Second)
	if after := c.replica(1).status(); !reflect.DeepEqual(before, after) {
		t.Fatalf("it was %+v, and is now %+v", before, after)
	}
}

// It has an entry, so it cannot tell a founding that lost from a group that has served, and must stay. Only an operator can remove it.
func TestAReplicaReportsThatAnotherHistoryOfItsGroupWasDissolved(t *testing.T) {
	c := newTrio(t)
	r := c.replica(3)
	c.deliver(raft.Message{Type: raft.MsgRemoved, Group: 1, From: 1, To: 3, Incarnation: 99, Index: backend.Dissolved})
	if st := r.status(); !slices.Equal(st.OtherHistory, []backend.HostID{1}) || r.stopped() != nil {
		t.Fatalf("it is %+v", st)
	}
}

// The others would step aside for a recovery that a crash could still take back.
func TestARecoveryIsNotAnnouncedBeforeItIsSynced(t *testing.T) {
	c := newTrio(t)
	h, old := c.hosts[2], c.replica(3).node.Incarnation()
	c.replica(3).node.Recover(c.replica(3).node.RecoveryHeader(0, backend.FirstLevel), 5)
	h.shard.Receive(&raft.Message{Type: raft.MsgHeartbeat, Group: 1, From: 1, Term: 1, Incarnation: old})
	if h.shard.Flush(); len(h.sent) > 0 {
		t.Fatalf("it has sent %+v", h.sent)
	}
}

func TestAReplicaTellsAnotherHistoryOfItsOwnUnlessThatIsItselfAnAnswerOrATombstone(t *testing.T) {
	c := newTrio(t)
	r := c.replica(3)
	c.cutOff(3)
	c.deliver(raft.Message{Type: raft.MsgRemoved, Group: 1, From: 1, To: 3, Incarnation: r.node.Incarnation().Recovered(5), Index: backend.Dissolved})
	c.deliver(raft.Message{Type: raft.MsgOtherHistory, Group: 1, From: 2, To: 3, Incarnation: 99, Term: 1})
	c.deliver(raft.Message{Type: raft.MsgHeartbeat, Group: 1, From: 2, To: 3, Incarnation: 99, Term: 1})
	if len(c.held) != 1 || c.held[0].Type != raft.MsgOtherHistory || c.held[0].Commit != 2 || r.stopped() != nil {
		t.Fatalf("it has sent %+v, and is %+v", c.held, r.status())
	}
}

func TestAHostTellsEveryoneWhoAsksThatAGroupWasDissolved(t *testing.T) {
	c := newTrio(t)
	c.hold = func(m *raft.Message) bool { return m.To == 3 }
	c.finish(t, c.start(1, Dissolve())).want(t, nil)
	c.hold = nil
	c.await(t, "the replica that missed it has gone", func() bool {
		grave, _ := c.hosts[2].shard.tombstones.Get(1)
		return grave.Index == backend.Dissolved
	})
}

func TestOnlyTheLeaderOfARecoveredGroupHasAReplicaSetAside(t *testing.T) {
	for typ := raft.MsgAppend; typ <= raft.LastType; typ++ {
		if typ == raft.MsgFound || typ == raft.MsgFoundReply || typ == raft.MsgPulse || typ == raft.MsgPulseReply { // they are of no replica
			continue
		}
		c := newTrio(t)
		r := c.replica(1)
		c.deliver(raft.Message{Type: typ, Group: 1, From: 3, To: 1, Term: 1, Incarnation: r.node.Incarnation().Recovered(5)})
		c.pass(100 * time.Millisecond)
		if r.failure == nil || r.gone != typ.FromLeader() {
			t.Errorf("after %v the replica has stopped for %v, and gone is %v", typ, r.failure, r.gone)
		}
	}
}

func TestOnlyAMemberIsBelievedThatAGroupWasDissolved(t *testing.T) {
	for from, believed := range map[backend.HostID]bool{2: true, 4: false} {
		c := newTrio(t)
		r := c.replica(3)
		c.deliver(raft.Message{Type: raft.MsgRemoved, Group: 1, From: from, To: 3, Incarnation: r.node.Incarnation(), Index: backend.Dissolved})
		if c.pass(100 * time.Millisecond); r.gone != believed {
			t.Errorf("on the word of host %d, gone is %v", from, r.gone)
		}
	}
}

// To set a replica aside takes time and room, so the host may well restart before it is gone.
func TestAReplicaThatCouldNotBeSetAsideIsUnprovenAfterARestart(t *testing.T) {
	c := newTrio(t)
	c.cutOff(1)
	c.hosts[0].disk.SetFault(func(op disk.Op) error {
		if strings.Contains(op.Path, "set-aside") {
			return syscall.EACCES
		}
		return nil
	})
	c.deliver(raft.Message{Type: raft.MsgHeartbeat, Group: 1, From: 3, To: 1, Term: 1, Incarnation: c.replica(1).node.Incarnation().Recovered(5)})
	c.pass(100 * time.Millisecond)
	c.crash(t, 1)
	if standing := c.replica(1).node.Standing(); standing != backend.Unproven {
		t.Fatalf("it is %v", standing)
	}
}

// f88932a2 has made two recoveries of one history, and the one that was recorded last has the lower epoch.
func TestTheLastRecoveryOnRecordIsNotReplacedByAnEarlierOneWithAHigherEpoch(t *testing.T) {
	for _, holdsLast := range []bool{true, false} {
		c := newTrio(t)
		c.cutOff(3)
		r := c.replica(3)
		earlier, last := r.node.Incarnation().Recovered(0x1000_9999), r.node.Incarnation().Recovered(0x1000_1111)
		ours, theirs := earlier, last
		if holdsLast {
			ours, theirs = last, earlier
		}
		r.node.Recover(r.node.RecoveryHeader(0, backend.FirstLevel), ours.Epoch())
		r.shard.SetRecoveries(Recoveries{1: {earlier, last}})
		c.deliver(raft.Message{Type: raft.MsgHeartbeat, Group: 1, From: 1, To: 3, Term: 9, Incarnation: theirs})
		if c.pass(100 * time.Millisecond); r.alive() != holdsLast || r.gone == holdsLast {
			t.Errorf("the replica of %v has stopped for %v, and gone is %v", ours, r.failure, r.gone)
		}
	}
}
