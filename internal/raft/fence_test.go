package raft

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// fencedThree returns a group of three voters and a seated learner, host 4, at the level of fences.
func fencedThree(t *testing.T) *world {
	w := threeOf(t, 4)
	for host := range id(4) {
		w.at(host + 1).supports = LevelFences
		w.restart(host + 1)
	}
	w.elect(1)
	w.beat(1)
	_, _ = w.change(1, Change{Add: []id{4}})
	w.pass(2 * time.Second)
	w.at(1).ProposeLevel(LevelFences)
	w.pass(time.Second)
	w.expect(w.at(2).Levels().Active == LevelFences, "the level is active")
	return w
}

// holdFences returns the outcomes of the fences that a host begins from now on. Each is under way until the test sets it.
func (w *world) holdFences(host id) *[]error {
	outcomes := new([]error)
	w.at(host).host.BeginFence = func() Fence {
		i := len(*outcomes)
		*outcomes = append(*outcomes, ErrFencing)
		return func() error { return (*outcomes)[i] }
	}
	return outcomes
}

func TestALearnerIsPromotedOnlyAfterAFenceThatCoversTheLastChange(t *testing.T) {
	w, promotion := fencedThree(t), Change{Promote: []id{4}}
	fences := w.holdFences(1)
	progress, _ := w.change(1, promotion)
	w.expect(progress == Waiting && len(*fences) == 1, "it waits for one fence")
	w.expect(w.propose(1, "meanwhile") == w.at(1).commit, "writes go on")

	(*fences)[0] = nil
	_, _ = w.change(1, Change{Addresses: map[backend.HostID]string{2: "moved"}})
	progress, _ = w.change(1, promotion)
	w.expect(progress == Waiting && len(*fences) == 2, "a fence from before another change does not count")

	failure := errors.New("too few")
	(*fences)[1] = failure
	_, err := w.change(1, promotion)
	w.expect(errors.Is(err, failure) && countVoters(w.at(1).members) == 3, "a fence that fails ends the change")
	_, _ = w.change(1, promotion)
	(*fences)[2] = nil
	progress, _ = w.change(1, promotion)
	w.expect(progress == Done, "the next one lets it through")
}

func TestAFenceThatFailedAfterItsChangeWasGivenUpDoesNotFailTheNext(t *testing.T) {
	w, promotion := fencedThree(t), Change{Promote: []id{4}}
	fences := w.holdFences(1)
	_, _ = w.change(1, promotion)
	(*fences)[0] = errors.New("too few")
	w.pass(2 * time.Second)
	progress, err := w.change(1, promotion)
	w.expect(err == nil && progress == Waiting && len(*fences) == 2, "it waits for a fence of its own")
}

// A deposed leader's log may have activated the level, and would then do without two hosts.
func TestALeaderFencesWhileTheLevelIsPending(t *testing.T) {
	w := threeWithLearners(t, 4)
	w.at(1).ProposeLevel(LevelFences)
	w.beat(1)
	fences := w.holdFences(1)
	progress, _ := w.change(1, Change{Promote: []id{4}})
	w.expect(w.at(1).Levels().Active == backend.FirstLevel && progress == Waiting && len(*fences) == 1, "the promotion waits")
}

func TestAFenceDoesNotOutliveItsTerm(t *testing.T) {
	w, promotion := fencedThree(t), Change{Promote: []id{4}}
	fences := w.holdFences(1)
	_, _ = w.change(1, promotion)
	(*fences)[0] = nil
	w.at(1).becomeFollower(0)
	w.pass(3 * time.Second)
	w.at(w.leader()).HandOver(1)
	w.pass(2 * time.Second)
	progress, _ := w.change(1, promotion)
	w.expect(progress == Waiting && len(*fences) == 2, "the new term has its own")
}

// twoSilent tells some hosts that two of a large fleet have not answered, which is few enough for a fence or not.
func (w *world) twoSilent(meetsFences bool, hosts ...id) {
	for _, host := range hosts {
		w.at(host).host.Answers = Answers{Unanswered: Unanswered{20, 21}, MeetsFences: meetsFences}
	}
}

// The voters' disks may be from between the fence and the promotion.
func TestAGroupDoesWithoutTwoHostsOnlyOnceItsLearnerHasAnsweredWithItsSeatAndItsOwnAnswers(t *testing.T) {
	w := fencedThree(t)
	own := w.at(4).disk.clone()
	w.blackout(1, 2, 3, 4)
	w.twoSilent(true, 1, 2, 3)
	w.expect(!w.serves(1, 2, 3) && strings.Contains(w.at(1).Status().Withholds, "learners [4]"), "even a sole learner must answer")
	w.wipe(4)
	w.expect(!w.serves(1, 2, 3, 4), "an erased one does not count")
	w.restore(4, own)
	w.twoSilent(false, 4)
	w.expect(!w.serves(1, 2, 3, 4), "nor does one whose own disk may yet be found old")
	w.twoSilent(true, 4)
	w.expect(w.serves(1, 2, 3, 4), "the group serves")
}

func TestADemotedLearnerShowsARollCallThatItWasPromoted(t *testing.T) {
	w := fencedThree(t)
	before := w.at(1).log.lastPosition()
	_, _ = w.change(1, Change{Promote: []id{4}})
	_, _ = w.change(1, Change{Demote: []id{4}})
	_, _ = w.change(1, Change{Demote: []id{3}})
	w.blackout(4)
	w.expect(isLater(w.at(4).lastForRollCall(RecoveryProbe{RollCall: true}), before), "it does so though it knows of no commit")
}

// The activation may be lost, and the level withdrawn. Later leaders would then promote without a fence.
func TestAnActivationThatMayNotBeCommittedDoesNotLetAGroupDoWithoutTwoHosts(t *testing.T) {
	w := founded(t, 3)
	for host := range id(3) {
		w.at(host + 1).supports = LevelFences
		w.restart(host + 1)
	}
	w.elect(1)
	w.beat(1)
	isActivated := func(host id) bool { return w.at(host).log.levelsAt(w.at(host).log.last).Active == LevelFences }
	w.hold = func(m *Message) bool { return m.Type == MsgAppendReply && isActivated(m.From) }
	w.at(1).ProposeLevel(LevelFences)
	w.pass(500 * time.Millisecond)
	w.expect(isActivated(2) && isActivated(3) && w.at(1).Levels().Active != LevelFences, "every log has the activation, and it is not committed")
	w.blackout(1, 2, 3)
	w.hold = nil
	w.twoSilent(true, 1, 2, 3)
	w.expect(!w.serves(1, 2, 3), "the group waits for all but one host")

	for host := range id(3) {
		w.at(host + 1).host.Answers = Answers{}
	}
	w.expect(w.serves(1, 2, 3), "it serves once those have answered")
	w.pass(time.Second)
	w.blackout(1, 2, 3)
	w.twoSilent(true, 1, 2, 3)
	w.expect(w.serves(1, 2, 3), "its leader has since shown the commit in the log")
}

func (m *member) isOnStandby(host id) bool {
	member, _ := m.members.Find(host)
	return member.Standby
}

// withStandby returns a group of three voters at the level of fences, to which host 4 was added since.
func withStandby(t *testing.T) *world {
	w := fencedThree(t)
	_, _ = w.change(1, Change{Remove: []id{4}})
	w.wipe(4)
	_, _ = w.change(1, Change{Add: []id{4}})
	w.pass(2 * time.Second)
	w.expect(w.at(2).isOnStandby(4) && w.at(2).seat(4) != nil, "host 4 is seated, and on standby")
	return w
}

func TestAGroupDoesWithoutALearnerOnStandbyOnlyIfItRestsOnFences(t *testing.T) {
	w := withStandby(t)
	_, _ = w.change(1, Change{Add: []id{5}})
	w.blackout(1, 2, 3, 4)
	w.expect(!w.serves(1, 2, 3), "without fences it waits for two learners")
	w.twoSilent(true, 1, 2, 3)
	w.expect(w.serves(1, 2, 3), "with them it serves")
}

// The voters' disks may be from between the fence and the promotion.
func TestAFenceBeginsOnlyOnceItsLearnerIsOffStandby(t *testing.T) {
	w := withStandby(t)
	fences := w.holdFences(1)
	progress, _ := w.at(1).ChangeMembers(Change{Promote: []id{4}})
	w.expect(progress == Appended && len(*fences) == 0 && !w.at(1).isOnStandby(4), "an entry first takes the mark away")
	progress, _ = w.change(1, Change{Promote: []id{4}})
	w.expect(progress == Waiting && len(*fences) == 1, "the fence follows")
	w.blackout(1, 2, 3, 4)
	w.twoSilent(true, 1, 2, 3)
	w.expect(!w.serves(1, 2, 3), "these disks wait for the learner")
}

func TestADemotedVoterGoesOnStandbyOnlyOnceItsDemotionIsCommitted(t *testing.T) {
	w := withStandby(t)
	_, _ = w.change(1, Change{Promote: []id{4}})
	w.pass(time.Second)
	progress, _ := w.at(1).ChangeMembers(Change{Demote: []id{4}})
	w.expect(progress == Appended && countVoters(w.at(1).members) == 3 && !w.at(1).isOnStandby(4), "the demotion has no mark")
	progress, _ = w.change(1, Change{Demote: []id{4}})
	w.expect(progress == Done && w.at(1).isOnStandby(4), "the next entry has")
}
