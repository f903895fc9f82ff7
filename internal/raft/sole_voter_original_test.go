//go:build known_failures

package raft

import (
	"testing"
	"time"
)

// Host 1 moves to a copy, which is vouched for, and is for a while the only voter. The group grows back, and is healthy on all
// three hosts, after which docs/limits.md calls the original harmless. That starts, and its catch-up is cut off in the middle.
func TestAnOriginalThatIsCatchingUpDoesNotElectItselfByAnEarlierMembership(t *testing.T) {
	w := founded(t, 3)
	original := w.at(1).disk.clone()
	w.only()
	w.restore(1, original)
	w.at(1).Vouch()
	w.pass(3 * time.Second)
	w.only(1, 2)
	w.elect(1)
	w.pass(2 * time.Second)
	for _, host := range []id{3, 2} {
		_, _ = w.change(1, Change{Demote: []id{host}})
	}
	if w.at(1).HasOtherVoters() {
		return // to refuse that is a right answer
	}
	alone := w.propose(1, "x")
	w.heal()
	for _, host := range []id{2, 3} {
		w.pass(2 * time.Second)
		_, _ = w.change(1, Change{Promote: []id{host}})
	}
	w.wantCounting(3, "once the group has grown back")
	w.expect(!w.at(1).ticket.Vouched, "the copy has rejoined")
	w.at(1).HandOver(2)
	w.pass(2 * time.Second)
	w.expect(w.leader() == 2, "host 2 leads")

	w.startOn(1, original)
	w.hold = func(m *Message) bool {
		sent := len(m.Entries)
		for m.To == 1 && len(m.Entries) > 0 && m.Entries[len(m.Entries)-1].Index > alone {
			m.Entries = m.Entries[:len(m.Entries)-1]
		}
		return sent > 0 && len(m.Entries) == 0
	}
	w.pass(time.Second)
	w.expect(!w.serves(1), "the original does not serve by itself")
}
