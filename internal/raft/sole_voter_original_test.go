package raft

import (
	"strings"
	"testing"
	"time"
)

// Host 1 moves to a copy, which is vouched for, and is for a while the only voter. The group grows back, and is healthy on all
// three hosts, after which docs/internals/edge-cases.md calls the original harmless. That starts, and its catch-up is cut off in the middle.
func TestAnOriginalThatIsCatchingUpDoesNotElectItselfByAnEarlierMembership(t *testing.T) {
	w := founded(t, 3)
	original := w.at(1).disk.clone()
	w.only()
	w.restore(1, original)
	w.at(1).Vouch()
	w.pass(3 * time.Second)
	w.only(1, 2)
	w.campaign(1)
	w.outwait(1)
	w.expect(w.at(1).Leads(), "the copy is elected")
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

func TestAVouchedVoterBecomesTheOnlyOneOnlyOnceItHasRejoined(t *testing.T) {
	w := founded(t, 3)
	w.only(1, 2)
	w.restore(2, w.at(2).disk)
	w.at(2).Vouch()
	w.expect(w.serves(1, 2), "the vouching revives the group")
	w.expect(w.leader() == 1, "host 1 still leads")
	_, _ = w.change(1, Change{Demote: []id{3}})
	for _, change := range []Change{{Demote: []id{1}}, {Remove: []id{1}}} {
		_, err := w.change(1, change)
		w.expect(err != nil && strings.Contains(err.Error(), "three healthy voters"), "the change is refused, with its remedy")
	}

	w.heal()
	w.pass(2 * time.Second)
	_, _ = w.change(1, Change{Promote: []id{3}})
	w.pass(2 * time.Second)
	_, _ = w.change(1, Change{Demote: []id{3, 1}})
	w.pass(2 * time.Second)
	w.expect(w.leader() == 2 && !w.at(2).HasOtherVoters(), "the remedy works")
}

// Host 2 moves to a copy just as its leader makes it the only voter, so nothing could have refused that. The copy is vouched for,
// the group grows back, and is healthy. Then the original starts, and its catch-up is cut off while it is the only voter by its log.
func TestAnOriginalThatWasAboutToBeTheOnlyVoterDoesNotElectItself(t *testing.T) {
	for _, leader := range []string{"has committed", "has restarted, and committed nothing"} {
		t.Run("its leader "+leader, func(t *testing.T) {
			w := founded(t, 3)
			_, _ = w.change(1, Change{Demote: []id{3}})
			original := w.at(2).disk.clone()
			w.only()
			_, _ = w.at(1).ChangeMembers(Change{Demote: []id{1}})
			alone := w.at(1).log.last
			w.restore(2, original)
			w.at(2).Vouch()
			w.heal()
			w.pass(5 * time.Second)
			w.expect(w.leader() == 2 && !w.at(2).HasOtherVoters(), "the copy is the only voter")
			for _, host := range []id{1, 3} {
				_, _ = w.change(2, Change{Promote: []id{host}})
			}
			w.wantCounting(3, "once the group has grown back")
			w.expect(!w.at(2).ticket.Vouched, "the copy has rejoined")

			w.startOn(2, original)
			if leader != "has committed" {
				w.restart(1)
			}
			w.hold = func(m *Message) bool {
				sent := len(m.Entries)
				for m.To == 2 && len(m.Entries) > 0 && m.Entries[len(m.Entries)-1].Index > alone {
					m.Entries = m.Entries[:len(m.Entries)-1]
				}
				return sent > 0 && len(m.Entries) == 0 || m.From == 3 && m.Type == MsgAppendReply
			}
			w.elect(1)
			w.beat(1)
			w.expect(w.at(2).log.synced == alone, "the original has come as far as that membership")
			w.expect(!w.serves(2), "the original does not serve by itself")
			w.restart(2)
			w.expect(!w.serves(2), "nor after a restart")
			w.wantCounting(3, "once it has caught up")
		})
	}
}

func TestAnOriginalDoesNotElectItselfByASnapshotInWhichItIsTheOnlyVoter(t *testing.T) {
	w := founded(t, 3)
	original := w.at(1).disk.clone()
	_, _ = w.change(1, Change{Demote: []id{2, 3}})
	w.beat(1)
	snapshot := w.at(2).HeaderAt(w.at(2).commit)
	w.startOn(1, original)
	w.at(1).Install(snapshot)
	w.expect(!w.at(1).HasOtherVoters() && !w.serves(1), "it does not serve by itself")
}
