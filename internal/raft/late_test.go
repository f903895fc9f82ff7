package raft

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// These tests are of answers and disk reads that end after the state that they were for has changed.

// reelect has a leader step down, and win the next term.
func (w *world) reelect(host id) {
	w.t.Helper()
	for _, m := range w.members {
		m.becomeFollower(0)
		m.lastLeader = 0 // or the others would want to go first
	}
	w.elect(host)
	w.beat(host)
}

// beginLoad has the leader of returned start to read what host 3 missed, and returns what the disk will say.
func beginLoad(w *world) (Load, []backend.Entry) {
	load := slices.Collect(w.at(1).Loads())[0]
	w.at(1).Loading(load)
	w.expect(len(slices.Collect(w.at(1).Loads())) == 0, "one read at a time is asked for")
	return load, slices.Clone(w.at(1).disk.entries[load.First-1 : load.Last])
}

// sendsEntries reports whether the end of a read makes host 1 send entries.
func sendsEntries(w *world, load Load, entries []backend.Entry) (sends bool) {
	w.at(1).Loaded(load, entries)
	w.at(1).host.Outbox.Drain(func(_ id, messages []Message) {
		sends = sends || slices.ContainsFunc(messages, func(m Message) bool { return len(m.Entries) > 0 })
	})
	return sends
}

// Between its two terms a leader's log may have been replaced, so the read may hold entries that it no longer has.
func TestEntriesThatWereReadInAnEarlierTermAreNotSent(t *testing.T) {
	w := returned(t)
	load, entries := beginLoad(w)
	w.elect(2)
	w.expect(!sendsEntries(w, load, entries), "a follower sends nothing")

	w = returned(t)
	load, entries = beginLoad(w)
	w.reelect(1)
	p := w.at(1).peer(3)
	p.next, p.mode, p.loading = load.First, streaming, true // as if the same read had been asked for again
	w.expect(!sendsEntries(w, load, entries) && p.loading, "the leader of a later term waits for its own read")
}

func TestEntriesThatWereReadAreSentOnlyIfTheyAreStillTheFollowersNext(t *testing.T) {
	for change, apply := range map[string]func(*member, Load){
		"":                         func(*member, Load) {},
		"the follower moved on":    func(m *member, _ Load) { m.peer(3).next++ },
		"the follower fell back":   func(m *member, _ Load) { m.peer(3).next-- },
		"the follower went silent": func(m *member, _ Load) { m.peer(3).mode = probing },
		"the log was compacted":    func(m *member, l Load) { m.Compact(m.HeaderAt(l.First), l.First, false) },
	} {
		w := returned(t)
		load, entries := beginLoad(w)
		apply(w.at(1), load)
		w.expect(sendsEntries(w, load, entries) == (change == ""), "they are sent unless "+change)
		w.expect(!w.at(1).peer(3).loading, "the read has ended although "+change)
	}
}

func TestAReadOfTheLogThatFailedIsAskedForAgain(t *testing.T) {
	w := returned(t)
	load, _ := beginLoad(w)
	w.expect(w.at(1).Loaded(load, nil), "the failure counts")
	w.expect(slices.Equal(slices.Collect(w.at(1).Loads()), []Load{load}), "the same entries are asked for")
}

func TestAcknowledgementsFromAnEarlierTermCommitNothing(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.alsoHold(MsgAppendReply)
	w.propose(1, "x")
	late := w.heldOf(MsgAppendReply)
	w.heal()
	w.alsoHold(MsgAppend)
	w.reelect(1)
	before := w.at(1).commit
	for i := range late {
		late[i].Index = w.at(1).log.last // as if the log had been that long then
	}
	w.deliver(late...)
	w.expect(len(late) == 2 && w.at(1).commit == before, "nothing is committed")
}

// Each term numbers its rounds afresh, so an old reply may name the very round that a new read waits for.
func TestHeartbeatRepliesFromAnEarlierTermConfirmNoRead(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.alsoHold(MsgHeartbeatReply)
	w.at(1).AskRead()
	w.settle()
	late := w.heldOf(MsgHeartbeatReply)
	w.heal()
	w.reelect(1)
	w.only()
	question := w.at(1).AskRead()
	w.settle()
	for i := range late {
		late[i].Token = w.at(1).rounds.current
	}
	w.deliver(late...)
	w.expect(len(late) == 2 && !w.at(1).hasAnswered(question), "the read waits")
}

func TestAnAnswerServesNoReadThatArrivedAfterItsQuestion(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.alsoHold(MsgReadReply)
	first := w.at(2).AskRead()
	w.settle()
	index := w.propose(1, "x")
	second := w.at(2).AskRead()
	w.settle()
	answers := w.heldOf(MsgReadReply)
	w.deliver(answers[0])
	w.expect(w.at(2).hasAnswered(first) && !w.at(2).hasAnswered(second), "the first answer serves the first read alone")
	w.deliver(answers[1], answers[0])
	w.expect(w.at(2).hasAnswered(second) && w.at(2).asker.index == index, "its repetition does not take the second answer back")
}

func TestAReadThatFindsTheLeadersTableFullWaitsForARoundOfItsOwn(t *testing.T) {
	for _, asker := range []id{1, 2, 3} {
		w := newWorld(t, 3)
		w.at(1).host.Limits.Questions = 1
		w.elect(1)
		w.alsoHold(MsgHeartbeatReply)
		first := w.at(2).AskRead()
		w.settle()
		replies := w.heldOf(MsgHeartbeatReply)
		second := w.at(asker).AskRead()
		w.settle()
		w.expect(len(w.at(1).rounds.waiting) == 1, "the table is bounded")
		w.deliver(replies...)
		w.expect(w.at(2).hasAnswered(first) && !w.at(asker).hasAnswered(second), "replies from before the second read confirm only the first")
		w.heal()
		w.beat(asker)
		w.expect(w.at(asker).hasAnswered(second), "the second is asked again")
	}
}

func TestASnapshotThatArrivesAfterTheLogHasPassedItReplacesNothing(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	snapshot := w.at(1).HeaderAt(w.propose(1, "x"))
	snapshot.Blob, snapshot.Size = 1, 1
	last := w.propose(1, "acknowledged")
	for _, host := range []id{1, 2} {
		w.at(host).Install(snapshot)
		w.expect(w.at(host).log.last == last && w.at(host).First() == 1, "the log stays")
	}
	w.restart(3) // which forgets what is committed
	w.at(3).Install(snapshot)
	w.expect(w.at(3).log.last == last && w.at(3).commit == snapshot.Index, "the log stays, and is committed no further than the snapshot")
}
