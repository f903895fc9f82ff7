package raft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/leadership"
)

// meet has some hosts meet a recovery at another, and restarts them. Which host shows the recovery makes no difference to them.
func (w *world) meet(_ id, hosts ...id) {
	for _, host := range hosts {
		w.at(host).MeetRecovery()
		w.settle()
		w.restart(host)
	}
}

// Only host 1 has the removal of host 4, which then recovers the group. Hosts 2 and 3 meet that, and take host 4 for a voter that any quorum of theirs would need.
func TestVotersThatHaveMetARecoveryAndMissedTheSurvivorsRemovalElectNobody(t *testing.T) {
	w := founded(t, 4)
	w.onlyButForHeartbeats(1)
	w.removeAtOnce(1, 4)
	if len(w.at(1).members) != 3 || len(w.at(2).members) != 4 {
		t.Fatal("could not set up: the removal is not in host 1's log alone")
	}
	w.only()
	for host := id(2); host <= 3; host++ {
		w.at(host).MeetRecovery()
		w.settle()
		w.restart(host)
	}
	w.restart(1)
	w.expect(!w.serves(1, 2, 3), "the history that was given up acknowledges nothing")
}

// Host 1 still leads when the two restart, and sends them the removal. Their own logs then no longer name the survivor.
func TestVotersThatLearnOfTheSurvivorsRemovalAfterTheyHaveMetItsRecoveryElectNobody(t *testing.T) {
	w := founded(t, 4)
	w.onlyButForHeartbeats(1)
	w.removeAtOnce(1, 4)
	w.meet(4, 2, 3)
	w.only(1, 2, 3)
	w.beat(1)
	w.expect(len(w.at(2).members) == 3 && len(w.at(3).members) == 3, "both have the removal")
	w.expect(!w.serves(1, 2, 3), "the history that was given up acknowledges nothing")
	for host := id(1); host <= 3; host++ {
		w.restart(host)
	}
	w.expect(!w.serves(1, 2, 3), "nor does it after a restart")
	w.at(2).Vouch()
	w.expect(w.serves(1, 2, 3), "a vouching undoes a mistaken recovery")
}

// Host 1 has not met the recovery, still leads, and hands over to host 2, which has not met it either. That election has no pre-vote.
func TestVotersThatHaveMetARecoveryElectNoSuccessor(t *testing.T) {
	w := founded(t, 6)
	_, _ = w.change(1, Change{Demote: []id{6}})
	w.pass(time.Second)
	w.only(1, 2, 3, 4, 5)
	w.meet(6, 3, 4, 5)
	w.at(1).obey(Verdict{Action: leadership.Transfer, To: 2}) // A requested transfer would wait for host 6 to answer the rehearsal.
	w.expect(w.at(1).HandingOver(), "the handover begins")
	w.expect(!w.serves(1, 2, 3, 4, 5), "the history that was given up acknowledges nothing")
}

func TestVotersThatHaveMetARecoveryWaitForAVouchingThoughEveryVoterAnswers(t *testing.T) {
	w := founded(t, 4)
	w.only()
	w.meet(4, 1, 2, 3)
	w.expect(!w.serves(1, 2, 3) && strings.Contains(w.at(2).Status().Withholds, "recovered by force"), "they wait, and say why")
	w.expect(!w.serves(1, 2, 3, 4), "they wait though a proven store of the survivor's host answers")
	w.at(1).Vouch()
	w.at(2).Vouch()
	w.wantCounting(4, "once a majority is proven or vouched for")
}

// The survivor's host is emptied, and the old leader invites it. That replica answers, and shows nothing of what the survivor did.
func TestAnEmptyReplicaOfTheSurvivorDoesNotRefuteItsRecovery(t *testing.T) {
	w := founded(t, 4)
	w.onlyButForHeartbeats(1)
	_, _ = w.change(1, Change{Remove: []id{4}})
	w.only()
	w.meet(4, 2, 3)
	w.restart(1)
	w.wipe(4)
	w.only(1, 2, 3, 4)
	w.pass(5 * time.Second)
	w.expect(w.leader() == 0, "the history that was given up elects nobody")
}

func TestTheRecoveryOfALearnerIsNotForgottenForThatOfAVoter(t *testing.T) {
	w := founded(t, 4)
	_, _ = w.change(1, Change{Demote: []id{4}})
	w.only()
	w.meet(4, 1, 2)
	w.meet(3, 1, 2)
	w.expect(!w.serves(1, 2, 3), "the history that was given up acknowledges nothing")
}

// The survivor's host starts on a store that was replaced long before. That one calls itself unproven, and every log knows better.
func TestAReplacedStoreOfTheSurvivorDoesNotRefuteItsRecovery(t *testing.T) {
	w := founded(t, 4)
	replaced := w.at(4).disk.clone()
	w.wipe(4)
	w.accept(4)
	w.wantCounting(4, "once the new store has its seat")
	w.onlyButForHeartbeats(1)
	_, _ = w.change(1, Change{Remove: []id{4}})
	w.only()
	w.meet(4, 2, 3)
	w.restart(1)
	w.restore(4, replaced)
	w.only(1, 2, 3, 4)
	w.pass(5 * time.Second)
	w.expect(w.leader() == 0, "the history that was given up elects nobody")
}

// missedTheSurvivorsRemoval returns a world in which only host 1 has the removal of host 4, and hosts 2 and 3 have met a recovery there. The image is of host 4's store before that.
func missedTheSurvivorsRemoval(t *testing.T) (*world, image) {
	w := founded(t, 4)
	before := w.at(4).disk.clone()
	w.onlyButForHeartbeats(1)
	_, _ = w.change(1, Change{Remove: []id{4}})
	w.only()
	w.meet(4, 2, 3)
	w.restart(1)
	return w, before
}

func TestAnOldCopyOfTheSurvivorsStoreDoesNotRefuteItsRecovery(t *testing.T) {
	for name, meetsIt := range map[string]bool{"it knows nothing": false, "it has met the recovered group at a new host": true} {
		t.Run(name, func(t *testing.T) {
			w, before := missedTheSurvivorsRemoval(t)
			if w.restore(4, before); meetsIt {
				w.meet(9, 4)
			}
			w.heal()
			w.pass(5 * time.Second)
			w.expect(w.leader() == 0, "the history that was given up elects nobody")
			w.at(2).Vouch()
			w.expect(w.serves(1, 2, 3), "a vouching undoes a mistaken recovery")
		})
	}
}

// The old copy still takes host 5 for a voter, and the recovered group has added that host. Nobody else waits for its answer.
func TestAnOldCopyThatMeetsTheRecoveryAtAFormerVoterDoesNotRefuteIt(t *testing.T) {
	w := founded(t, 5)
	before := w.at(4).disk.clone()
	_, _ = w.change(1, Change{Remove: []id{5}})
	w.pass(time.Second)
	w.onlyButForHeartbeats(1)
	_, _ = w.change(1, Change{Remove: []id{4}})
	w.only()
	w.meet(4, 2, 3)
	w.restart(1)
	w.restore(4, before)
	w.meet(5, 4)
	w.only(1, 2, 3, 4)
	w.pass(5 * time.Second)
	w.expect(w.leader() == 0, "the history that was given up elects nobody")
}

// The recovered group is on hosts 4 and 5. Each in turn starts on an old copy, and meets it at the other.
func TestTwoOldCopiesThatMeetTheRecoveryAtEachOthersHostsDoNotRefuteIt(t *testing.T) {
	w := founded(t, 5)
	before := map[id]image{4: w.at(4).disk.clone(), 5: w.at(5).disk.clone()}
	w.onlyButForHeartbeats(1)
	_, _ = w.change(1, Change{Remove: []id{4}})
	w.only()
	w.meet(4, 2, 3)
	w.restart(1)
	w.restore(4, before[4])
	w.meet(5, 4)
	w.restore(5, before[5])
	w.meet(4, 5)
	w.heal()
	w.pass(5 * time.Second)
	w.expect(w.leader() == 0, "the history that was given up elects nobody")
}

// The recovery is made on a copy of host 3's store, so that host can only reboot.
func TestAfterAMistakenRecoveryAGroupServesOrItsStatusAsksForTheVouchingThatRevivesIt(t *testing.T) {
	fates := []string{"", "reboot", "meet", "meet reboot", "reboot meet"}
	for i := range len(fates) * len(fates) * 2 {
		run := []string{fates[i%5], fates[i/5%5], fates[i/25]}
		w := founded(t, 3)
		w.only()
		for j, fate := range run {
			host := id(j + 1)
			w.restart(host)
			for step := range strings.FieldsSeq(fate) {
				if step == "meet" {
					w.meet(3, host)
				} else {
					w.restore(host, w.at(host).disk.clone())
				}
			}
		}
		for vouchings := 0; !w.serves(1, 2, 3); vouchings++ {
			asks := slices.IndexFunc([]id{1, 2, 3}, func(host id) bool { return strings.Contains(w.at(host).Status().Withholds, "vouch for the host") })
			if asks < 0 || vouchings == 3 {
				t.Fatalf("after %q the group has no leader, and no advice that helps", run)
			}
			w.at(id(asks + 1)).Vouch()
		}
	}
}

// The group was recovered from a copy of host 4's store, and that is meant to last. The original still has its mark.
func TestTheOriginalOfASurvivorsStoreDoesNotRefuteItsRecovery(t *testing.T) {
	w, original := missedTheSurvivorsRemoval(t)
	w.startOn(4, original)
	w.heal()
	w.pass(5 * time.Second)
	w.expect(w.leader() == 0, "the history that was given up elects nobody")
}

// The copy was made while host 4 had met an earlier rehearsal, and is then like its real store after a reboot.
func TestACopyFromAnEarlierRehearsalDoesNotRefuteTheSurvivorsRecovery(t *testing.T) {
	w := founded(t, 4)
	w.meet(2, 4)
	before := w.at(4).disk.clone()
	w.wantCounting(4, "once the rehearsal is over")
	w.onlyButForHeartbeats(1)
	_, _ = w.change(1, Change{Remove: []id{4}})
	w.only()
	w.meet(4, 2, 3)
	w.restart(1)
	w.restore(4, before)
	w.heal()
	w.pass(5 * time.Second)
	w.expect(w.leader() == 0, "the history that was given up elects nobody")
}

// The election of a handover has no pre-vote, and a successor on an earlier build may count an unproven voter.
func TestAVoterThatHasMetARecoveryGrantsNoVoteThatNoPreVoteHasPreceded(t *testing.T) {
	for _, met := range []bool{false, true} {
		w := founded(t, 3)
		w.only()
		if met {
			w.meet(0, 3)
		}
		w.at(3).becomeFollower(0)
		last := w.at(2).log.lastPosition()
		w.deliver(Message{Type: MsgVote, From: 2, To: 3, Term: last.Term + 1, Boot: w.at(2).boot, Index: last.Index, LogTerm: last.Term, Accepted: true})
		w.expect((w.at(3).ballot.vote == 2) != met, "it votes only if it has not met a recovery")
	}
}
