package raft

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// alone returns a world whose host 2 has followed host 1 up to entry 2 of term 1, and now hears only the script.
func alone(t *testing.T) *world {
	w := newWorld(t, 3)
	w.elect(1)
	w.propose(1, "x")
	w.beat(1)
	w.only()
	return w
}

// appendTo2 is an append of one entry, from the leader of that entry's term.
func appendTo2(from id, after backend.Position, e backend.Entry) Message {
	e.Level = e.Level.Join(backend.FirstLevel)
	return Message{Type: MsgAppend, From: from, To: 2, Term: e.Term, Index: after.Index, LogTerm: after.Term, Entries: []backend.Entry{e}}
}

func TestAFollowerStopsRatherThanFollowALeaderThatCannotBe(t *testing.T) {
	for name, m := range map[string]Message{
		"a second leader of its term":       appendTo2(3, backend.Position{Index: 2, Term: 1}, backend.Entry{Index: 3, Term: 1}),
		"one that replaces its last commit": appendTo2(3, backend.Position{Index: 1, Term: 1}, backend.Entry{Index: 2, Term: 2}),
	} {
		w := alone(t)
		w.at(2).Step(&m)
		w.expect(w.at(2).Err() != nil && w.at(2).log.lastPosition() == backend.Position{Index: 2, Term: 1}, "it stops, with its log as it was, for "+name)
	}
}

func TestAFollowerStoresNoEntryThatIsMalformed(t *testing.T) {
	for name, change := range map[string]func(*backend.Entry){
		"after a gap":            func(e *backend.Entry) { e.Index++ },
		"of an earlier term":     func(e *backend.Entry) { e.Term-- },
		"of a later term":        func(e *backend.Entry) { e.Term++ },
		"of unreadable members":  func(e *backend.Entry) { e.Kind = backend.EntryMembers },
		"of no members":          func(e *backend.Entry) { e.Kind, e.Data = backend.EntryMembers, backend.AppendMembership(nil, nil) },
		"of an unreadable level": func(e *backend.Entry) { e.Kind = backend.EntryActivate },
	} {
		w := alone(t)
		m := appendTo2(1, backend.Position{Index: 2, Term: 1}, backend.Entry{Index: 3, Term: 1})
		change(&m.Entries[0])
		w.deliver(m)
		w.expect(w.at(2).log.last == 2 && w.at(2).matched == 2, "it neither takes nor acknowledges an entry "+name)
	}
}

// A learner blocks no level, so it may get such an entry before it has heard that the proposal is committed.
func TestAnEntryOfANewLevelIsPinnedBeforeItIsStored(t *testing.T) {
	w := alone(t)
	w.at(2).stalled = true
	w.deliver(appendTo2(1, backend.Position{Index: 2, Term: 1}, backend.Entry{Index: 3, Term: 1, Level: levelTwo}))
	w.expect(len(w.at(2).writes) == 1 && w.at(2).writes[0].Pin == levelTwo, "the write of the entry has the floor")
}

func rejoinData(host id, boot uint64, keepsSeat bool) []byte {
	return field.AppendBool(field.AppendUint(field.AppendUint(nil, host), boot), keepsSeat)
}

func TestARejoinThatWasReplacedProvesNothing(t *testing.T) {
	for name, replace := range map[string]func(*world){
		"an entry": func(w *world) {
			m := appendTo2(3, backend.Position{Index: 2, Term: 1}, backend.Entry{Index: 3, Term: 2})
			m.Commit = 3
			w.at(2).Step(&m)
		},
		"a snapshot": func(w *world) {
			w.at(2).Install(backend.Snapshot{Position: backend.Position{Index: 5, Term: 2}, Members: w.at(2).members, Seats: w.at(1).seats})
		},
	} {
		w := alone(t)
		w.restore(2, w.at(2).disk)
		n := w.at(2)
		w.deliver(appendTo2(1, backend.Position{Index: 2, Term: 1}, backend.Entry{Index: 3, Term: 1, Kind: backend.EntryRejoin, Data: rejoinData(2, n.boot, true)}))
		replace(w)
		for write := (Write{}); n.TakeWrite(&write); n.Flush() {
			n.Synced(write.Receipt)
		}
		w.expect(n.commit >= 3 && n.standing == backend.Unproven, "it stays unproven once "+name+" has taken the place")
	}
}

// The entry that replaces it is of the same term as the one before, so appending it changes no shape.
func TestMembersThatAreCutFromTheLogNoLongerCount(t *testing.T) {
	w := alone(t)
	before := backend.Position{Index: 2, Term: 1}
	w.deliver(appendTo2(3, before, backend.Entry{Index: 3, Term: 2, Kind: backend.EntryMembers, Data: backend.AppendMembership(nil, voters(2, 3))}))
	m := appendTo2(1, before, backend.Entry{Index: 3, Term: 1})
	m.Term = 3
	w.deliver(m)
	w.expect(len(w.at(2).members) == 3 && len(w.at(2).disk.Changes) == 0, "the former members are back, on the disk too")
}

func TestASnapshotThatIsFinishedLateDoesNotReplaceANewerOne(t *testing.T) {
	w := alone(t)
	n := w.at(2)
	own := n.HeaderAt(2)
	n.Install(backend.Snapshot{Position: backend.Position{Index: 9, Term: 1}, Members: n.members})
	n.Compact(own, 2, false)
	w.expect(n.Snapshot().Index == 9, "the snapshot still meets the log")
}

func TestAFollowerStoresNoEntryWhoseTermIsBelowItsPredecessors(t *testing.T) {
	w := alone(t)
	m := appendTo2(3, backend.Position{Index: 2, Term: 1}, backend.Entry{Index: 3, Term: 2})
	m.Entries = append(m.Entries, backend.Entry{Index: 4, Term: 1, Level: backend.FirstLevel})
	w.deliver(m)
	w.expect(w.at(2).log.last == 3, "it takes only the first")
}
