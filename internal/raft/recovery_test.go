package raft

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// probe returns what one host answers to another's probe.
func (w *world) probe(from, to id) *Message {
	w.t.Helper()
	w.only(from, to)
	w.alsoHold(MsgProbeReply)
	w.at(from).Probe(77)
	w.settle()
	answers := w.heldOf(MsgProbeReply)
	w.expect(len(answers) == 1 && answers[0].Token == 77 && len(w.heldOf(MsgProbe)) == len(w.at(from).members)-2, "every other member is asked")
	return &answers[0]
}

func TestAProbeIsAnsweredInAnyTermAndChangesNone(t *testing.T) {
	w := founded(t, 3)
	w.at(3).enterTerm(5)
	w.expect(w.probe(3, 2).Commit == 1 && w.at(2).term == 1, "a follower names its leader")
	w.expect(w.probe(2, 3).Commit == 0, "a replica without one names none")
}

func TestTheAnswerToAProbeShowsWhoMayVoteAndWhoHasMore(t *testing.T) {
	ahead := func(w *world) {
		w.only(1, 2, 4, 5)
		w.propose(1, "x")
	}
	for name, tc := range map[string]struct {
		befall          func(*world)
		mayVote, better bool
	}{
		"a proven one":         {func(*world) {}, true, false},
		"an unproven one":      {func(w *world) { w.restore(2, w.at(2).disk) }, true, false},
		"an empty one":         {func(w *world) { w.wipe(2) }, false, false},
		"a replaced one":       {func(w *world) { w.startOn(2, w.refill(2)) }, false, false},
		"one with a newer log": {ahead, true, true},
		"one whose seat the asker has not heard of": {func(w *world) { ahead(w); w.refill(2) }, false, true},
		"a stale one with a newer log": {func(w *world) {
			ahead(w)
			w.at(2).disk.Standing = backend.Stale
			w.restart(2)
		}, false, true},
	} {
		w := founded(t, 5)
		tc.befall(w)
		mayVote, better := w.at(3).WeighProbeReply(w.probe(3, 2), backend.Position{})
		w.expect(mayVote == tc.mayVote && better == tc.better, "the asker is right about "+name)
	}
}

func TestAWithdrawnReplicaIsSilentAndHasStoredNothing(t *testing.T) {
	for _, wholeLog := range []bool{false, true} {
		w := founded(t, 3)
		w.only()
		w.propose(1, "x")
		n := w.at(1)
		before := n.disk.clone()
		n.Withdraw(wholeLog)
		w.only()
		w.deliver(Message{Type: MsgVote, From: 2, To: 1, Term: 9, Boot: 9, Index: 9, LogTerm: 9})
		n.Compact(n.HeaderAt(2), 2, false)
		n.Install(backend.Snapshot{Position: backend.Position{Index: 9, Term: 1}, Members: n.members})
		n.AskRead()
		w.pass(5 * time.Second)
		w.expect(n.Withdrawn() && !n.Leads() && !slices.ContainsFunc(w.held, func(m Message) bool { return m.From == 1 }), "it says nothing")
		w.expect((n.commit == 3) == wholeLog && reflect.DeepEqual(n.disk, before), "its last entry counts as committed if it is told so, in memory only")
	}
}

func TestARecoveryBeginsAfterAllThatTheLogOrTheStateHolds(t *testing.T) {
	w := founded(t, 3)
	w.only()
	w.propose(1, "x")
	n, later := w.at(1), backend.Level{Protocol: 1, App: 3}
	w.expect(n.RecoveryHeader(2, backend.Level{}).Position == backend.Position{Index: 4, Term: 2}, "it follows the log")
	header := n.RecoveryHeader(9, later)
	w.expect(header.Index == 10 && header.Levels == backend.Levels{Active: later, Pending: later}, "or the state, and its level")
	n.append(backend.Entry{Index: 4, Term: 1, Kind: backend.EntryActivate, Data: backend.AppendLevel(nil, levelTwo)})
	w.expect(n.RecoveryHeader(0, backend.FirstLevel).Levels.Active == levelTwo, "it has the level of the whole log")
}

func TestOneWriteMakesEvenAStaleReplicaTheOnlyVoterOfANewIncarnation(t *testing.T) {
	w := founded(t, 3)
	w.wipe(2)
	w.only(1, 2)
	w.beat(1)
	w.only()
	n := w.at(2)
	old := n.incarnation
	n.Withdraw(true)
	header := n.RecoveryHeader(0, backend.Level{})
	n.stalled = true
	n.Recover(header, 5)
	w.pass(time.Second)
	w.expect(len(n.writes) == 1 && !n.PromiseSynced() && !n.Leads(), "nothing happens before that write is synced")
	n.syncOne()
	d, seat := n.disk, backend.Seat{Host: 2, Boot: n.boot, Began: header.Position, Proof: header.Position, Accepted: true}
	w.expect(d.Incarnation.Replaces(old) && d.Term == header.Term && d.Base == header.Position && len(d.Changes) == 0, "it has a new history, and no log")
	w.expect(slices.Equal(d.Snapshot.Members, voters(2)) && slices.Equal(d.Snapshot.Seats, []backend.Seat{seat}), "it is alone, on an accepted seat")

	n.stalled = false
	w.restart(2)
	w.expect(w.counting(2) == 1, "it serves, after a restart too")
}

// Otherwise it would believe the news of an earlier removal, or be invited back as the replica that it was before.
func TestARecoveredReplicaRemembersWhenItJoined(t *testing.T) {
	w := founded(t, 1)
	w.wipe(2)
	_, _ = w.change(1, Change{Add: []id{2}})
	w.beat(1)
	w.expect(w.at(2).RecoveryHeader(0, backend.FirstLevel).Members[0] == backend.Member{Host: 2, Role: backend.Voter, Since: 3}, "the learner votes, and keeps its index")
}

func TestAnEarlierTermsEntryThatWasAppliedIsTakenForCommitted(t *testing.T) {
	w := founded(t, 3)
	w.only(1, 2)
	w.alsoHold(MsgAppendReply)
	w.propose(1, "x")
	n, applied := w.at(2), backend.Position{Index: 3, Term: 1}
	w.only(2, 3)
	w.alsoHold(MsgAppend)
	w.elect(2)
	n.WasApplied(backend.Position{Index: 3, Term: 2})
	n.WasApplied(n.log.lastPosition())
	w.expect(n.commit == 2, "an entry that the log lacks, or has only now made, commits nothing")
	n.WasApplied(applied)
	w.expect(n.commit == 3, "the leader's inherited entry is committed")
}

func TestAnOlderLogCanWinOnlyByTheMembersAndSeatsThatItHas(t *testing.T) {
	for name, tc := range map[string]struct {
		reached []id
		want    bool
	}{"no other host has the entry": {nil, true}, "one of the voters has it": {[]id{2}, false}} {
		for _, entry := range []func(*member){
			func(n *member) { n.appendMembers(voters(1, 2, 4), backend.FirstLevel) },
			func(n *member) { n.appendOwn(backend.EntryRejoin, backend.FirstLevel, []byte{3, 99, 0}) }, // a new seat for host 3
		} {
			w := founded(t, 3)
			w.only(append(tc.reached, 1)...)
			w.alsoHold(MsgAppendReply)
			entry(w.at(1))
			w.settle()
			w.only(1, 2, 3)
			w.alsoHold(MsgProbeReply)
			w.held = nil
			w.at(1).Probe(77)
			w.settle()
			answers := map[id]Message{}
			for _, m := range w.heldOf(MsgProbeReply) {
				answers[m.From] = m
			}
			w.expect(len(answers) == 2 && w.at(1).CouldElectOlder(answers) == tc.want, "the asker is right if "+name)
		}
	}
}
