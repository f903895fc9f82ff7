package raft

import (
	"fmt"
	"strings"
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

// Nothing can bring the write back, but the loss need not be silent. Host 3 has not restarted, and has heard that the write was committed.
func TestAVoterThatHasHeardOfACommitElectsNobodyWithoutIt(t *testing.T) {
	w := founded(t, 3)
	old := w.savedOn(1, 2)
	w.hold = func(m *Message) bool { return m.To == 3 && len(m.Entries) > 0 }
	w.pass(time.Second)
	if w.at(3).leaderCommit <= w.at(3).log.last {
		t.Fatal("could not set up: host 3 does not know that it lacks a committed entry")
	}
	w.restore(1, old[1])
	w.restore(2, old[2])
	w.serves(1, 2, 3)
}

// Host 2 has the write and is up, but cannot win: its log has a Rejoin of host 3 that the old disks lack, so it does not count that vouching.
// The others see the same if the vouching is true, and neither that Rejoin nor the write was committed. They wait all the same.
func TestAVouchingForOldDisksDoesNotOutvoteAVoterThatHasTheWriteAndCannotWin(t *testing.T) {
	w := founded(t, 5)
	disks := map[id]image{1: w.at(1).disk.clone(), 3: w.at(3).disk.clone(), 4: w.at(4).disk.clone()}
	w.restore(3, disks[3])
	w.wantCounting(5, "after a reboot")
	w.savedOn(1, 2, 3)
	disks[2] = w.at(2).disk
	for host := id(1); host <= 4; host++ {
		w.restore(host, disks[host])
	}
	for _, host := range []id{1, 3, 4} {
		w.at(host).Vouch()
	}
	w.only(1, 2, 3, 4)
	w.pass(10 * time.Second)
	w.serves(1, 2, 3, 4)
}

// grownAndPutBack returns a group that grew from three voters to five while host 3 was down. Two of the five are on disks from before that.
func grownAndPutBack(t *testing.T) *world {
	w := founded(t, 5)
	_, _ = w.change(1, Change{Demote: []id{4, 5}})
	w.beat(1)
	old1, old2 := w.at(1).disk.clone(), w.at(2).disk.clone()
	w.only(1, 2, 4, 5)
	for _, host := range []id{4, 5} {
		_, _ = w.change(1, Change{Promote: []id{host}})
	}
	w.expect(w.counting(1, 2, 4, 5) == 4 && countVoters(w.at(1).members) == 5, "four of five voters take a write")
	w.restore(1, old1)
	w.restore(2, old2)
	return w
}

// Hosts 4 and 5 are up and within reach. They have yet to miss their leader when the other three elect one.
func TestTwoOldDisksFromWhenTheGroupHadThreeVotersDoNotOutvoteNewVotersThatAreUp(t *testing.T) {
	w := grownAndPutBack(t)
	w.wantCounting(5, "once all have met") // the world fails if a committed entry is replaced
}

func TestAVoterSaysWhichCommitItWaitsForAndGoesOnOnceAHostHasItOrItIsRestarted(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		w := founded(t, 3)
		old := w.savedOn(1, 2)
		w.hold = func(m *Message) bool { return m.To == 3 && len(m.Entries) > 0 }
		w.pass(time.Second)
		own := w.at(2).disk
		w.restore(1, old[1])
		w.restore(2, old[2])
		w.expect(!w.serves(1, 2, 3) && strings.Contains(w.at(3).Status().Withholds, "entry 3 was saved"), "host 3 says why there is no leader")
		if givenUp {
			clear(w.committed)
			w.restart(3)
		} else {
			w.restore(2, own)
		}
		w.wantCounting(3, "once the operator has acted")
		w.expect(w.at(3).Status().Withholds == "", "it says so no more")
	}
}

// Host 2's log has a Rejoin that host 3 has missed. Nothing was committed since, so the vouching is true.
func TestAVouchingThatAWitnessDoesNotCountWaitsUntilItIsRepeatedOrTheWitnessIsStopped(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		w := founded(t, 5)
		w.restore(3, w.at(3).disk)
		w.hold = func(m *Message) bool { return m.To != 2 && len(m.Entries) > 0 }
		w.pass(time.Second / 2)
		w.expect(w.at(2).seat(3).Boot == w.at(3).boot, "host 2 has the Rejoin")
		for host := id(2); host <= 5; host++ {
			if w.restore(host, w.at(host).disk); host != 2 {
				w.at(host).Vouch()
			}
		}
		w.only(2, 3, 4, 5)
		w.pass(time.Minute)
		w.expect(w.leader() == 0 && strings.Contains(w.at(4).Status().Withholds, "host 2 has a newer log"), "the others say whom they wait for")
		if stopped {
			w.expect(w.serves(3, 4, 5), "they serve without it")
			continue
		}
		w.expect(w.at(3).Standing() == backend.Unproven, "status asks for another vouching")
		w.at(3).Vouch()
		w.expect(w.serves(2, 3, 4, 5) && w.leader() == 2, "the witness leads")
	}
}

// The old disks have never heard of hosts 4 and 5. Host 3 was removed while it was down, so those do not ask it for its vote.
func TestOldDisksDoNotOutvoteVotersOfWhichTheyHaveNeverHeard(t *testing.T) {
	for name, tc := range map[string]struct {
		up     []id
		serves bool
	}{"both are up": {[]id{1, 2, 3, 4, 5}, true}, "one is up, and cannot win": {[]id{1, 2, 3, 4}, false}} {
		for late := time.Duration(0); late <= time.Second; late += 250 * time.Millisecond {
			t.Run(fmt.Sprint(name, "/", late), func(t *testing.T) {
				w := founded(t, 5)
				for _, host := range []id{4, 5} {
					_, _ = w.change(1, Change{Remove: []id{host}})
				}
				old1, old2 := w.at(1).disk.clone(), w.at(2).disk.clone()
				w.only(1, 2, 4, 5)
				_, _ = w.change(1, Change{Remove: []id{3}})
				for _, host := range []id{4, 5} {
					w.startOn(host, image{Replica: w.empty, accepted: true})
					_, _ = w.change(1, Change{Add: []id{host}})
					w.pass(time.Second)
					_, _ = w.change(1, Change{Promote: []id{host}})
				}
				w.expect(w.counting(1, 2, 4, 5) == 4 && len(w.at(1).members) == 4 && countVoters(w.at(1).members) == 4, "four voters take a write")
				w.only()
				w.pass(2 * time.Second)
				w.restore(1, old1)
				w.restore(2, old2)
				w.only(1, 2, 3)
				w.pass(late)
				w.only(tc.up...)
				w.pass(20 * time.Second)
				w.expect(tc.serves && w.serves(1, 2, 4, 5) || !tc.serves && w.leader() == 0, fmt.Sprint("whether it serves is ", tc.serves))
				w.expect(tc.serves || strings.Contains(w.at(1).Status().Withholds, "host 4 has a newer log"), "host 1 says whom it waits for")
			})
		}
	}
}

// Host 2 alone has the write, and is killed in one election after another. A bound on those would save a wait, and lose the write.
func TestAVouchingForOldDisksDoesNotOutvoteAVoterThatHasTheWriteAndDiesInItsElections(t *testing.T) {
	w := founded(t, 5)
	disks := w.savedOn(1, 2, 3)
	disks[2] = w.at(2).disk
	for host := id(1); host <= 4; host++ {
		if w.restore(host, disks[host]); host != 2 {
			w.at(host).Vouch()
		}
	}
	w.only(1, 2, 3, 4)
	cut := w.hold
	w.hold = func(m *Message) bool { return cut(m) || m.To == 2 && m.Type == MsgVoteReply }
	for range 200 {
		if w.pass(100 * time.Millisecond); w.at(2).role == candidate {
			w.restart(2)
			for _, host := range []id{1, 3, 4} {
				w.at(host).PeerDown(2)
			}
		}
	}
	w.expect(w.serves(1, 2, 3, 4), "the group serves, with the write, once host 2 stays up")
}

// No disk is old, and the newer entries were never committed. But each witness looks just like one that has a saved write.
func TestAWitnessThatIsPartlyCutOffIsNamedAndWaitedForUntilItIsMendedOrStopped(t *testing.T) {
	const witness = 2
	for name, arrange := range map[string]func(t *testing.T) (w *world, others []id){
		"a voter reaches only one of those that were vouched for": func(t *testing.T) (*world, []id) {
			w, _ := vouchedBesideAWitness(t, 1, witness)
			cut := w.hold
			w.hold = func(m *Message) bool {
				return cut(m) || m.From == witness && m.To != 3 || m.To == witness && m.From != 3
			}
			w.at(witness).startPreVote() // it has been asking for a while when the others begin to
			w.at(witness).turns.answersDue = 0
			return w, []id{3, 4, 5}
		},
		"a leader that had just removed itself is deaf after a blackout": func(t *testing.T) (*world, []id) {
			w := founded(t, 4)
			w.elect(witness)
			w.hold = func(m *Message) bool { return m.Type == MsgAppendReply }
			_, _ = w.change(witness, Change{Remove: []id{witness}})
			w.only()
			w.propose(witness, "newer")
			for host, m := range w.members {
				w.restore(host, m.disk)
			}
			w.hold = func(m *Message) bool { return m.To == witness }
			return w, []id{1, 3, 4}
		},
	} {
		for _, stopped := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/stopped=", stopped), func(t *testing.T) {
				w, up := arrange(t)
				w.pass(20 * time.Second)
				w.expect(w.leader() == 0 && strings.Contains(w.at(3).Status().Withholds, "stop host 2"), "host 3 says whom it waits for")
				if !stopped {
					up = append(up, witness)
				}
				w.only(up...)
				w.pass(5 * time.Second)
				w.expect(w.leader() != 0, "there is a leader")
			})
		}
	}
}

// Nobody answers a sole voter's pre-vote, so no answer has it count again.
func TestASoleVoterGoesOnOnceItsWitnessHasStopped(t *testing.T) {
	w := founded(t, 1)
	w.restore(1, w.at(1).disk.clone())
	n := w.at(1)
	n.Vouch()
	n.Step(&Message{Type: MsgPreVote, Group: n.group, Incarnation: n.incarnation, From: 2, To: 1, Boot: 7, Term: n.term + 2, Index: 50, LogTerm: n.term + 1})
	w.pass(500 * time.Millisecond)
	w.expect(!w.at(1).Leads() && w.at(1).Status().Withholds != "", "it waits, and says why")
	w.pass(5 * time.Second)
	w.expect(w.at(1).Leads(), "it leads once the witness asks no more")
}

// Host 2 alone has the write. It still answers when the others are vouched for, so Host.Vouch does not refuse, and it falls silent before it is elected.
func TestAVouchingForOldDisksDoesNotOutvoteAVoterThatHasShownTheWriteAndFallsSilent(t *testing.T) {
	w := founded(t, 5)
	disks := w.savedOn(1, 2, 3)
	disks[2] = w.at(2).disk
	for host := id(1); host <= 4; host++ {
		w.restore(host, disks[host])
	}
	w.only(1, 2, 3, 4)
	w.pass(3 * time.Second)
	for _, host := range []id{1, 3, 4} {
		w.at(host).Vouch()
	}
	w.only(1, 3, 4)
	w.expect(!w.serves(1, 3, 4), "the three that lack the write wait")
}

func TestAVouchingGoesOnWithoutANewerLogThatWasShownOnlyAfterTheRestartsThatStatusNames(t *testing.T) {
	w := founded(t, 5)
	w.only(1, 2)
	w.propose(1, "never committed")
	w.blackout(1, 2, 3, 4, 5)
	w.expect(!w.serves(2, 3, 4, 5), "four of five wait")
	for host := id(3); host <= 5; host++ {
		w.at(host).Vouch()
	}
	w.expect(!w.serves(3, 4, 5) && strings.Contains(w.at(3).Status().Withholds, "host 2 has shown a newer log"), "host 3 says whom it waits for")
	w.giveUpNewerLogs(3, 4, 5)
	w.expect(w.serves(3, 4, 5), "the three go on")
}
