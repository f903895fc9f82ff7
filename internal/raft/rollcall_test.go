package raft

import (
	"strings"
	"testing"
	"time"
)

func TestTwoOldDisksFromWhenTheGroupHadThreeVotersLoseNoWrite(t *testing.T) {
	w := grownAndPutBack(t)
	w.expect(!w.serves(1, 2, 3), "the three that lack the write make no quorum")
}

// threeOf returns a group of three voters. The other hosts are no members, and have empty replicas.
func threeOf(t *testing.T, hosts id) *world {
	w := founded(t, hosts)
	for host := id(4); host <= hosts; host++ {
		_, _ = w.change(1, Change{Remove: []id{host}})
	}
	for host := id(4); host <= hosts; host++ {
		w.startOn(host, image{Replica: w.empty, accepted: true})
	}
	return w
}

func (w *world) addVoter(host id) (Progress, error) {
	_, _ = w.change(1, Change{Add: []id{host}})
	w.pass(2 * time.Second)
	return w.change(1, Change{Promote: []id{host}})
}

func (w *world) blackout(hosts ...id) {
	for _, host := range hosts {
		w.restore(host, w.at(host).disk)
	}
}

func TestAGroupGrowsToFiveVotersOnlyOnceEveryVoterHasHeardOfTheNewOnes(t *testing.T) {
	w := threeOf(t, 5)
	old := w.savedOn(1, 2, 4, 5)
	progress, err := w.addVoter(4)
	w.expect(progress == Done && err == nil, "a fourth voter is added, as in the replacement of a dead one")
	_, err = w.addVoter(5)
	w.expect(err != nil && strings.Contains(err.Error(), "host 3 does not answer") && countVoters(w.at(1).members) == 4, "the fifth is refused")

	w.heal()
	w.pass(time.Second)
	w.only(1, 2, 4, 5)
	progress, err = w.addVoter(5)
	w.expect(progress == Done && err == nil && w.serves(1, 2, 4, 5), "host 3 need only have heard of it")
	w.restore(1, old[1])
	w.restore(2, old[2])
	w.expect(!w.serves(1, 2, 3), "the three that lack the write make no quorum")
	w.wantCounting(5, "once all have met")
}

// Host 3 is frozen as it is about to take over. It wakes among the old disks, with its leader's messages still to be read.
func TestALateHandoverDoesNotRestOnOldDisks(t *testing.T) {
	w := grownAndPutBack(t)
	w.only(1, 2, 3)
	order := Message{From: 1, To: 3, Term: w.at(3).term}
	Prepare{Attempt: 1}.Pack(&order)
	w.deliver(order)
	TakeOver{}.Pack(&order)
	w.deliver(order)
	w.expect(w.at(3).term > order.Term && !w.serves(1, 2, 3), "host 3 campaigns, and is not elected")
}

func TestALearnersEntryThatNoVoterHasDoesNotStopAGroupAfterABlackout(t *testing.T) {
	for _, earlierBuild := range []bool{false, true} {
		w := threeOf(t, 4)
		_, _ = w.change(1, Change{Add: []id{4}})
		w.pass(2 * time.Second)
		w.blackoutWithLearnerAhead()
		w.hold = func(m *Message) bool {
			if m.Type == MsgProbe && earlierBuild { // it knows no flags
				RecoveryProbe{Number: m.RecoveryProbe().Number}.Pack(m)
			}
			return false
		}
		w.pass(5 * time.Second)
		w.expect(w.leader() != 0 && w.serves(1, 2, 3, 4), "the group heals")
	}
}

func TestAfterABlackoutAGroupWaitsForTwoLearnersOrAVouchingButNotForOneLearner(t *testing.T) {
	w := founded(t, 5)
	_, _ = w.change(1, Change{Demote: []id{4, 5}})
	w.blackout(1, 2, 3)
	w.expect(!w.serves(1, 2, 3) && strings.Contains(w.at(1).Status().Withholds, "learners [4 5]"), "host 1 says whom it waits for")
	w.at(1).Vouch()
	w.at(2).Vouch()
	w.expect(w.serves(1, 2, 3), "a vouching ends the wait")
	_, _ = w.change(w.leader(), Change{Remove: []id{5}})
	w.blackout(1, 2, 3)
	w.expect(w.serves(1, 2, 3), "one dead learner stops nothing")
}

func TestAGroupOfFiveReplacesAVoterWhileAnotherIsDead(t *testing.T) {
	w := founded(t, 5)
	w.only(1, 2, 4, 5)
	_, _ = w.change(1, Change{Remove: []id{5}})
	w.startOn(5, image{Replica: w.empty, accepted: true})
	progress, err := w.addVoter(5)
	w.expect(progress == Done && err == nil, "it grows back to five")
}

// threeWithLearners returns a group of three voters, whose other members have never been voters.
func threeWithLearners(t *testing.T, learners ...id) *world {
	w := threeOf(t, id(3+len(learners)))
	_, _ = w.change(1, Change{Add: learners})
	w.pass(2 * time.Second)
	return w
}

func TestAfterABlackoutAGroupWaitsForEveryOneOfSeveralLearnersOrForAVouching(t *testing.T) {
	for _, vouched := range []bool{false, true} {
		w := threeWithLearners(t, 4, 5, 6)
		w.blackout(1, 2, 3)
		w.expect(!w.serves(1, 2, 3, 4), "two silent learners may be new voters")
		w.expect(!w.serves(1, 2, 3, 4, 5), "so may one, beside another that has not heard of its promotion")
		if vouched {
			w.at(1).Vouch()
			w.at(2).Vouch()
			w.expect(w.serves(1, 2, 3), "a vouching ends the wait")
		} else {
			w.expect(w.serves(1, 2, 3, 4, 5, 6), "the last answer ends the wait")
		}
	}
}

func TestOneVotersRebootNeedsNoRollCall(t *testing.T) {
	w := threeWithLearners(t, 4, 5, 6)
	w.only(1, 2, 3)
	w.blackout(1)
	w.expect(w.counting(1, 2, 3) == 3 && len(w.heldOf(MsgProbe)) == 0, "the group heals, and asks no learner")
}

func TestADemotedLearnersEntryThatNoVoterHasDoesNotStopAGroupAfterABlackout(t *testing.T) {
	w := founded(t, 4)
	_, _ = w.change(1, Change{Demote: []id{4}})
	w.blackoutWithLearnerAhead()
	w.expect(w.serves(1, 2, 3, 4), "the group heals")
}

// outgrownAndReplaced returns a group that has grown to five voters, of which host 3 has heard only that hosts 4 and 5 are learners.
// Some of those have since been replaced, and run on empty disks. Hosts 1 and 2 are on disks from before it all.
func outgrownAndReplaced(t *testing.T, replaced ...id) *world {
	w := threeOf(t, 7)
	old := w.savedOn(1, 2, 3, 4, 5, 6, 7)
	_, _ = w.change(1, Change{Add: []id{4, 5}})
	w.pass(2 * time.Second)
	w.only(1, 2, 4, 5, 6, 7)
	for _, host := range []id{4, 5} {
		_, _ = w.addVoter(host)
	}
	for _, host := range replaced {
		_, _ = w.change(1, Change{Remove: []id{host}})
		_, _ = w.addVoter(host + 2)
		w.startOn(host, image{Replica: w.empty, accepted: true})
	}
	w.expect(w.propose(1, "saved by five") == w.at(1).commit && countVoters(w.at(1).members) == 5, "five voters take a write")
	w.restore(1, old[1])
	w.restore(2, old[2])
	return w
}

func TestALearnerThatWasReplacedAndErasedDoesNotExcuseASilentOne(t *testing.T) {
	w := outgrownAndReplaced(t, 4)
	w.expect(!w.serves(1, 2, 3, 4), "the three that lack the write make no quorum")
}

// blackoutWithLearnerAhead cuts the power when only the learner, host 4, has stored the last entry.
func (w *world) blackoutWithLearnerAhead() {
	w.only(1, 4)
	w.at(1).stalled = true
	w.propose(1, "never committed")
	w.at(1).stalled = false
	w.blackout(1, 2, 3, 4)
	w.expect(w.at(4).log.last > w.at(1).log.last, "the learner has the longest log")
}

// Host 3 has stayed a voter. But the learners that it knows answer as they would if they had never been invited.
func TestOldDisksLoseNoWriteThoughEveryLearnerThatTheyKnowWasReplacedAndErased(t *testing.T) {
	w := outgrownAndReplaced(t, 4, 5)
	w.expect(!w.serves(1, 2, 3, 4, 5), "the three that lack the write make no quorum")
}
