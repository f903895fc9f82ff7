package raft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

func (m *member) learners() (hosts []id) {
	for _, member := range m.members {
		if member.Role == backend.Learner {
			hosts = append(hosts, member.Host)
		}
	}
	return hosts
}

func TestVotersAreDemotedOneAtATimeAndTheLeaderLast(t *testing.T) {
	for _, leader := range []id{1, 2, 3} {
		w := newWorld(t, 5)
		w.elect(leader)
		w.beat(leader)
		n, change := w.at(leader), Change{Demote: []id{1, 2, 3}}
		for demoted := 1; demoted <= 3; demoted++ {
			first, _ := n.ChangeMembers(change)
			second, _ := n.ChangeMembers(change)
			w.expect(first == Appended && second == Waiting, "each step waits for the last to be committed")
			w.expect(len(n.learners()) == demoted && slices.Contains(n.learners(), leader) == (demoted == 3), "each demotes one, and only the last the leader")
			w.settle()
		}
		w.pass(2 * time.Second)
		w.expect(w.leader() > 3 && slices.Equal(w.at(5).learners(), change.Demote), "a voter takes over")
		progress, err := w.at(w.leader()).ChangeMembers(change)
		w.expect(progress == Done && err == nil, "there is then nothing left to do")
	}
}

func TestAVoterIsNotDemotedOrRemovedWhileTheGroupCannotDoWithoutIt(t *testing.T) {
	for _, c := range []Change{{Demote: []id{2}}, {Remove: []id{2}}} {
		w := newWorld(t, 3)
		w.elect(1)
		w.only(1, 2)
		w.pass(2 * time.Second)
		progress, _ := w.at(1).ChangeMembers(c)
		w.expect(progress == Waiting, fmt.Sprintf("%+v waits while host 3 is away", c))
		w.heal()
		w.pass(2 * time.Second)
		progress, _ = w.at(1).ChangeMembers(c)
		w.expect(progress == Appended, "and goes on once it is back")
	}
}

func TestADemotedVoterCountsForNothing(t *testing.T) {
	w := newWorld(t, 4)
	w.elect(1)
	w.beat(1)
	_, _ = w.change(1, Change{Demote: []id{4}})
	w.only(1, 4)
	index, question := w.propose(1, "x"), w.at(1).AskRead()
	w.beat(1)
	w.expect(w.at(4).log.last == index && w.at(1).commit < index && !w.at(1).hasAnswered(question), "it commits no write, and confirms no read")
	w.campaign(1)
	w.expect(w.leader() == 0, "it elects nobody")
	w.only(2, 4)
	w.pass(3 * time.Second)
	w.expect(w.leader() == 0, "nor does it stand itself")
}

func TestADemotedLeaderDoesNotCountItself(t *testing.T) {
	w := newWorld(t, 4)
	w.elect(1)
	w.beat(1)
	w.only(1, 2)
	progress, _ := w.at(1).ChangeMembers(Change{Demote: []id{1}})
	w.settle()
	w.expect(progress == Appended && !w.at(1).MembersCommitted(), "one of the three voters that remain does not commit the change")
}

func TestALearnerIsRemovedAtOnceAndCountsAsNoChangeOfVoters(t *testing.T) {
	w := newWorld(t, 4)
	w.elect(1)
	w.beat(1)
	_, _ = w.change(1, Change{Add: []id{5}})
	_, err := w.change(1, Change{Remove: []id{4, 5}})
	w.expect(err == nil && len(w.at(1).members) == 3 && len(w.at(1).learners()) == 0, "it goes with a voter, below level 2")
}

func TestADemotionThatCannotBeMadeIsAnErrorAndAppendsNothing(t *testing.T) {
	for _, c := range []Change{
		{Demote: []id{4}}, {Demote: []id{1, 2, 3}}, {Demote: []id{1, 2}, Remove: []id{3}},
		{Demote: []id{2}, Remove: []id{2}}, {Demote: []id{2}, Promote: []id{2}},
	} {
		w := newWorld(t, 3)
		w.elect(1)
		last := w.at(1).log.last
		_, err := w.change(1, c)
		w.expect(err != nil && w.at(1).log.last == last, fmt.Sprintf("%+v is refused", c))
	}
}

func TestTheOldVotersOfAJointConfigurationAloneCommitAndElectNothing(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.wipe(4)
	w.wipe(5)
	w.accept(4, 5)
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	swap := Change{Add: []id{4, 5}, Promote: []id{4, 5}, Remove: []id{2, 3}}
	_, _ = w.change(1, Change{Add: swap.Add})
	w.only(1, 2, 3)
	_, _ = w.change(1, swap)
	w.expect(w.at(2).joint() && !w.at(1).MembersCommitted(), "the change is not committed")
	w.at(1).becomeFollower(0)
	w.campaign(2)
	w.expect(w.leader() == 0, "nobody is elected")
}

// Host 1 alone has the promotion of host 4, so it needs that vote, and it refuses its own to host 2.
func TestALearnerWhoseNewerLogBlocksAnElectionWinsItAndHandsOver(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.wipe(4)
	w.accept(4)
	_, _ = w.change(1, Change{Add: []id{4}})
	w.beat(1)
	w.only()
	_, _ = w.at(1).ChangeMembers(Change{Promote: []id{4}})
	w.only(2, 3, 4)
	w.alsoHold(MsgAppend)
	w.elect(3)
	entry := w.at(3).log.lastPosition()
	w.only(3, 4)
	w.deliver(Message{Type: MsgAppend, From: 3, To: 4, Term: entry.Term, Index: entry.Index - 1, LogTerm: 1,
		Entries: []backend.Entry{{Index: entry.Index, Term: entry.Term, Kind: backend.EntryNoop, Level: backend.FirstLevel}}})
	w.expect(len(w.at(1).learners()) == 0 && w.at(4).log.lastPosition() == entry && w.at(2).log.last < entry.Index, "only the learner has the second leader's entry")
	w.at(3).becomeFollower(0)
	w.only(1, 2, 4)
	w.pass(2 * time.Second)
	leader := w.leader()
	w.expect((leader == 1 || leader == 2) && w.at(leader).Established(), "a voter leads without host 3")
	w.expect(slices.Equal(w.at(1).learners(), []id{4}) && !w.at(4).mayCampaign(), "the learner is one again")
}
