package raft

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Host 2 is moved to another machine while host 3 is down. The operator's word is true when it is given.
func TestAnOriginalIsNotProvenOnceItsCopyHasBeenVouchedForAndHasServed(t *testing.T) {
	for name, vouch := range map[string]bool{"control": false, "vouched": true} {
		t.Run(name, func(t *testing.T) {
			w := founded(t, 3)
			original := w.at(2).disk.clone()
			w.only()
			w.restore(2, original)
			w.pass(3 * time.Second)
			if vouch {
				w.at(2).Vouch()
				w.expect(w.serves(1, 2), "the vouching revives the group")
			}
			w.heal()
			w.pass(10 * time.Second) // all three are up, and healthy
			w.expect(w.serves(1, 2), "the copy commits a write")
			w.only()
			delete(w.members, 2)
			w.startOn(2, original) // its machine has not rebooted, so its mark is intact
			w.expect(!w.serves(2, 3), "the original lacks that write, and makes no quorum with a voter that lacks it too")
		})
	}
}

func TestRepeatingAVouchingDoesNotUndoIt(t *testing.T) {
	for name, again := range map[string]bool{"control": false, "repeated": true} {
		t.Run(name, func(t *testing.T) {
			w := missedRejoin(t, 3)
			w.expect(!w.serves(2, 3), "two unproven voters wait")
			w.at(2).Vouch()
			w.at(3).Vouch()
			w.alsoHold(MsgAppend) // host 2 is slow to catch up
			w.pass(3 * time.Second)
			w.expect(w.at(3).Leads(), "the vouching has given the group a leader")
			if again {
				w.at(2).Vouch()
				w.settle()
			}
			w.expect(w.serves(2, 3), "the group serves once host 2 has caught up")
		})
	}
}

func TestAReplicaSaysThatItIsProvenOnceItIsVouchedFor(t *testing.T) {
	w := missedRejoin(t, 3)
	w.expect(!w.serves(2, 3), "two unproven voters wait")
	w.at(2).Vouch()
	w.pass(2 * time.Second)
	w.expect(w.at(3).peer(2).standing == backend.Proven, "the only candidate that can win counts it")
	w.expect(w.at(2).Standing() == backend.Proven, "status no longer names it")
}

func TestACandidateThatHearsNobodyDoesNotSpoilAVouching(t *testing.T) {
	w := missedRejoin(t)
	w.hold = func(m *Message) bool { return m.To == 1 }
	for range 5 {
		w.pass(3 * time.Second)
		w.at(2).Vouch()
		w.at(3).Vouch()
	}
	w.pass(5 * time.Second)
	w.expect(w.leader() != 0, "two of three, which are vouched for and hear each other, elect a leader")
}
