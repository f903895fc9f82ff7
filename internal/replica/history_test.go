package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// restartAsFounder gives a host the disk of a founder that has heard all agree to an incarnation, and nothing more.
func (c *trio) restartAsFounder(t *testing.T, host backend.HostID, incarnation backend.Incarnation, standing backend.Standing) {
	stored := raft.NewState(1, incarnation, blankKind.Name, 0, []backend.HostID{1, 2, 3})
	stored.Standing = standing
	c.hosts[host-1] = newDistant(t, host)
	c.hosts[host-1].shard.start(stored, true)
}

func (c *trio) wantOneGroup(t *testing.T) {
	t.Helper()
	c.pass(5 * time.Second)
	for host := 1; host <= 3; host++ {
		if r := c.replica(host); r == nil || r.failure != nil || r.node.Leader() == 0 || r.node.Incarnation() != c.replica(1).node.Incarnation() {
			t.Fatalf("host %d is not part of the group", host)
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
			c.wantOneGroup(t)
		}
	}
}

func TestAReplicaStopsOnceHalfAsManyHostsAsItHasVotersShowAnotherHistory(t *testing.T) {
	for voters, enough := range map[int]int{1: 1, 2: 1, 3: 2, 4: 2, 5: 3} {
		s := newDistant(t, 1).shard
		stored := raft.NewState(1, 1, blankKind.Name, 0, []backend.HostID{1, 2, 3, 4, 5}[:voters])
		stored.Term = 1
		r := s.start(stored, true)
		for strangers := 1; strangers <= enough; strangers++ {
			s.Receive(&raft.Message{Type: raft.MsgHeartbeat, Group: 1, From: backend.HostID(1 + strangers), Term: 1, Incarnation: 2})
			if stopped := r.failure != nil; stopped != (strangers == enough) {
				t.Errorf("with %d voters and %d strangers, it has stopped: %v", voters, strangers, stopped)
			}
		}
	}
}

// The others would step aside for a recovery that a crash could still take back.
func TestARecoveryIsNotAnnouncedBeforeItIsSynced(t *testing.T) {
	c := newTrio(t)
	h, old := c.hosts[2], c.replica(3).node.Incarnation()
	c.replica(3).node.Recover(5)
	h.shard.Receive(&raft.Message{Type: raft.MsgHeartbeat, Group: 1, From: 1, Term: 1, Incarnation: old})
	if h.shard.Flush(); len(h.sent) > 0 {
		t.Fatalf("it has sent %+v", h.sent)
	}
}
