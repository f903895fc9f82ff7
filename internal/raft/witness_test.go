package raft

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// The world fails a test as soon as an entry is committed in the place of another.

// savedOn has host 1 commit a write among some hosts. It returns the disks as they were before.
func (w *world) savedOn(hosts ...id) map[id]image {
	w.t.Helper()
	before := map[id]image{}
	for host, m := range w.members {
		before[host] = m.disk.clone()
	}
	w.only(hosts...)
	if w.propose(1, "saved") != w.at(1).commit {
		w.t.Fatal("could not set up: the write is not committed")
	}
	return before
}

// Host 5 does not return from a blackout, and three others are vouched for as they
// start. Two of them are on old disks. Host 2 has the write, is up, and refuses its vote to every older log.
func TestAVouchingForOldDisksDoesNotOutvoteAVoterThatAnswersWithANewerLog(t *testing.T) {
	w := founded(t, 5)
	disks := w.savedOn(1, 2, 3)
	disks[2] = w.at(2).disk
	for host := id(1); host <= 4; host++ {
		w.restore(host, disks[host])
	}
	for _, host := range []id{1, 3, 4} {
		w.at(host).Vouch()
	}
	w.expect(w.serves(1, 2, 3, 4), "the group serves")
}

// vouchedBesideAWitness has a blackout strike five voters when the leader's last entry has reached only the witness.
// The leader stays away, and the other three are vouched for as they start. It returns the hosts that are up.
func vouchedBesideAWitness(t *testing.T, away, witness id) (w *world, up []id) {
	w = founded(t, 5)
	if away != w.leader() {
		w.elect(away)
	}
	w.only(away, witness)
	w.propose(away, "newer")
	for host := id(1); host <= 5; host++ {
		if w.restore(host, w.at(host).disk); host != away {
			up = append(up, host)
		}
		if host != away && host != witness {
			w.at(host).Vouch()
		}
	}
	w.only(up...)
	return w, up
}

func TestAVoterWithANewerLogIsElectedBesideAVouchingWhateverItsRankAndThoughItIsLate(t *testing.T) {
	for away := id(1); away <= 5; away++ {
		for witness := id(1); witness <= 5; witness++ {
			for late := time.Duration(0); late <= time.Second && witness != away; late += 250 * time.Millisecond {
				w, up := vouchedBesideAWitness(t, away, witness)
				cut := w.hold
				w.hold = func(m *Message) bool { return cut(m) || m.From == witness || m.To == witness }
				w.pass(late)
				w.restart(witness)
				w.expect(w.serves(up...) && w.leader() == witness, fmt.Sprintf("host %d leads, with host %d away, when it starts %v late", witness, away, late))
			}
		}
	}
}

// The newer entry is not committed here, and so the vouching is true.
func TestAVoterWithANewerLogThatCannotWinDelaysAVouchingOnlyForAWhile(t *testing.T) {
	const away, witness = 1, 2
	for name, tc := range map[string]struct {
		hinder func(w *world)
		within time.Duration
	}{
		"it is stale": {within: 3 * time.Second, hinder: func(w *world) {
			w.at(witness).disk.Standing = backend.Stale
			w.restart(witness)
		}},
		"it is damaged": {within: 3 * time.Second, hinder: func(w *world) {
			w.at(witness).SetDamaged(true)
			cut := w.hold
			w.hold = func(m *Message) bool { return cut(m) || m.To == witness && m.Type == MsgPreVoteReply }
		}},
		"it dies": {within: 3 * time.Second, hinder: func(w *world) {
			w.pass(500 * time.Millisecond)
			w.only(3, 4, 5)
		}},
		"it hears no answer": {within: 7 * time.Second, hinder: func(w *world) {
			cut := w.hold
			w.hold = func(m *Message) bool { return cut(m) || m.To == witness && m.Type == MsgPreVoteReply }
		}},
		"it is restarted again and again": {hinder: func(w *world) {
			for range 14 {
				w.pass(500 * time.Millisecond)
				w.restart(witness)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := vouchedBesideAWitness(t, away, witness)
			tc.hinder(w)
			w.pass(tc.within)
			w.expect(w.leader() != 0 && w.leader() != witness, "the others have elected one of themselves")
		})
	}
}

func TestAVoterWithANewerLogThatWinsButDeliversNoEntryIsNotElectedForEver(t *testing.T) {
	const away, witness = 1, 2
	w, _ := vouchedBesideAWitness(t, away, witness)
	cut := w.hold
	w.hold = func(m *Message) bool { return cut(m) || m.From == witness && len(m.Entries) > 0 }
	for range 100 {
		if w.pass(200 * time.Millisecond); w.at(witness).Leads() {
			w.at(witness).Resign()
		}
	}
	w.expect(w.leader() != 0 && w.leader() != witness, "the others have elected one of themselves")
}
