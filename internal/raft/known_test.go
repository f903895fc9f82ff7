//go:build known_failures

package raft

import (
	"testing"
	"time"
)

// Host 1 is the only voter when it moves to a copy. The copy is vouched for, and the group grows to three healthy voters.
// The original meets no host that has a note of its copy: see package runs.
// It fails with: has committed
func TestAnOriginalThatWasTheOnlyVoterWhenItWasCopiedDoesNotServe(t *testing.T) {
	w := founded(t, 3)
	_, _ = w.change(1, Change{Demote: []id{2, 3}})
	original := w.at(1).disk.clone()
	w.restore(1, original)
	w.at(1).Vouch()
	w.pass(2 * time.Second)
	for _, host := range []id{2, 3} {
		_, _ = w.change(1, Change{Promote: []id{host}})
	}
	w.wantCounting(3, "once the group has grown")
	w.startOn(1, original)
	w.expect(!w.serves(1), "the original does not serve by itself")
}

// Host 2 has a newer log, is killed in each of its elections, and is back within a timeout. Each time the others enter its term, and begin to wait afresh.
// It fails with: the others have elected one of themselves
func TestAVoterWithANewerLogThatDiesInEachOfItsElectionsDoesNotDelayAVouchingForEver(t *testing.T) {
	const away, witness = 1, 2
	w, _ := vouchedBesideAWitness(t, away, witness)
	cut := w.hold
	w.hold = func(m *Message) bool { return cut(m) || m.To == witness && m.Type == MsgVoteReply }
	for range 400 {
		if w.pass(100 * time.Millisecond); w.at(witness).role == candidate {
			w.restart(witness)
			for host := id(3); host <= 5; host++ {
				w.at(host).PeerDown(witness)
			}
		}
	}
	w.expect(w.leader() != 0, "the others have elected one of themselves")
}

// Host 3 answers the leader's question, and dies before the Rejoin of a stray store reaches it. The leader restarts before it has missed its quorum, and cannot know that it never committed that entry.
// It fails with: serve again
func TestAStrayStoreDoesNotStopAGroupThatLosesAVoterAndItsLeadersProcessWithinItsRejoin(t *testing.T) {
	w := founded(t, 3)
	own := w.at(2).disk.clone()
	w.wipe(2)
	w.onlyButForHeartbeats(1, 2)
	w.beat(1)
	w.only(1, 2)
	w.restart(1)
	w.startOn(2, own)
	w.expect(w.serves(1, 2), "hosts 1 and 2, both on their own disks, serve again")
}

// Host 2's first vouching comes before host 1 has quoted the record. Its second comes just after host 1 has cut that, and before any message shows the cut.
// It fails with: the vouching revives the group
func TestASecondVouchingIsEnoughThoughItComesJustAfterACut(t *testing.T) {
	w, hasCut := tookBackItsRejoin(t)
	w.only()
	w.pass(1200 * time.Millisecond)
	w.at(2).Vouch()
	w.hold = func(m *Message) bool {
		return m.To == 3 || m.From == 3 || m.From == 1 && w.at(1).takenBackTo == w.at(1).log.lastPosition()
	}
	for i := 0; i < 1000 && !hasCut(); i++ {
		w.pass(5 * time.Millisecond)
	}
	if !hasCut() || w.leader() != 0 {
		t.Skip("could not set up: host 1 has not cut the Rejoin, or somebody leads")
	}
	w.at(2).Vouch()
	w.expect(w.serves(1, 2), "the vouching revives the group")
}

// Hosts 1 and 3 are a proven majority, so host 3 needs no other vote. Late news of its old disk makes host 2 stale unless it has caught up.
// It fails with: host 2 has caught up
func TestAReplicaWhoseVoteWasNotNeededIsSparedByLateNewsOnceItHasCaughtUp(t *testing.T) {
	w := founded(t, 3)
	w.hold = func(m *Message) bool { return m.To == 2 && m.Type != MsgVote }
	w.restore(2, w.at(2).disk)
	w.restart(1)
	w.elect(3)
	if !w.at(3).Leads() || w.at(2).ballot.vote != 3 {
		t.Skip("could not set up: host 3 does not lead with host 2's vote")
	}
	w.heal()
	w.wantCounting(3, "once host 2 has its Rejoin")
	w.expect(w.at(2).HasCaughtUp(), "host 2 has caught up")
}
