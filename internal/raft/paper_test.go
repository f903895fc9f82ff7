package raft

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// The logs of the Raft paper's figure 7: the leader's, then (a) to (f).
var figure7 = [][]uint64{
	{1, 1, 1, 4, 4, 5, 5, 6, 6, 6},
	{1, 1, 1, 4, 4, 5, 5, 6, 6},
	{1, 1, 1, 4},
	{1, 1, 1, 4, 4, 5, 5, 6, 6, 6, 6},
	{1, 1, 1, 4, 4, 5, 5, 6, 6, 6, 7, 7},
	{1, 1, 1, 4, 4, 4, 4},
	{1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3},
}

func termsOf(d image) (terms []uint64) {
	for _, e := range d.entries {
		terms = append(terms, e.Term)
	}
	return terms
}

func TestFigure7EveryLogBecomesTheLeaders(t *testing.T) {
	w := newWorld(t, 7, figure7...)
	w.elect(1)
	want := append(slices.Clone(figure7[0]), 8)
	for host, m := range w.members {
		if got := termsOf(m.disk); !slices.Equal(got, want) || m.commit != 11 {
			t.Errorf("host %d has %v committed up to %d, want all of %v", host, got, m.commit, want)
		}
	}
}

func TestFigure7OnlyALogAsNewAsAMajoritysCanWin(t *testing.T) {
	for i, wins := range []bool{true, true, false, true, true, false, false} {
		w, host := newWorld(t, 7, figure7...), id(i+1)
		w.campaign(host)
		if !w.at(host).Leads() {
			w.campaign(host)
		}
		if w.at(host).Leads() != wins {
			t.Errorf("host %d leads: %v, want %v", host, !wins, wins)
		}
	}
}

// figure8c reaches panel (c): host 1 leads again, and has copied its entry of
// term 2 to a majority, but no entry of its own term.
func figure8c(t *testing.T) *world {
	w := newWorld(t, 5, []uint64{1, 2}, []uint64{1, 2}, []uint64{1}, []uint64{1}, []uint64{1, 3})
	w.at(3).enterTerm(3) // they elected host 5
	w.at(4).enterTerm(3)
	w.only(1, 2, 3)
	w.alsoHold(MsgAppend)
	w.elect(1)
	old := Message{Type: MsgAppend, From: 1, Term: w.at(1).term, Index: 1, LogTerm: 1, Entries: w.at(1).disk.entries[1:2]}
	for _, to := range []id{2, 3} {
		old.To = to
		w.deliver(old)
	}
	w.expect(w.at(1).peer(2).match == 2 && w.at(1).peer(3).match == 2, "a majority holds the old entry")
	return w
}

func TestFigure8AnOldTermsEntryIsNotCommittedByCounting(t *testing.T) {
	w := figure8c(t)
	w.expect(w.at(1).commit < 2, "the old entry is not committed")
	w.only(2, 3, 4, 5)
	w.elect(5)
	w.expect(w.committed[2].Term == 3, "host 5 has replaced it, as in panel (d)")
}

func TestFigure8AnEntryOfTheLeadersTermCommitsThoseBeforeIt(t *testing.T) {
	w := figure8c(t)
	w.only(1, 2, 3)
	w.beat(1)
	w.expect(w.committed[2].Term == 2, "the old entry is committed, as in panel (e)")
	w.only(2, 3, 4, 5)
	w.campaign(5)
	w.campaign(5)
	w.expect(!w.at(5).Leads(), "host 5 can no longer win")
}

func TestNothingIsAcknowledgedBeforeItIsSynced(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.at(1).stalled, w.at(2).stalled = true, true
	index := w.propose(1, "x")
	w.beat(1)
	w.expect(w.at(1).commit < index, "one synced copy commits nothing")
	w.at(2).stalled = false
	w.settle()
	w.expect(w.at(1).commit == index, "two followers commit without the leader's disk")
}

func TestASoleVoterCommitsOnlyWhatItHasSynced(t *testing.T) {
	w := newWorld(t, 1)
	w.elect(1)
	w.at(1).stalled = true
	w.expect(w.at(1).commit < w.propose(1, "x") && w.at(1).commit == 1, "the write waits for the disk")
}

func TestAVoteIsNotSentBeforeItIsSynced(t *testing.T) {
	w := newWorld(t, 3)
	w.at(2).stalled, w.at(3).stalled = true, true
	w.campaign(1)
	w.expect(w.at(1).role == candidate, "the election waits for a voter's disk")
	w.at(3).stalled = false
	w.settle()
	w.expect(w.at(1).Leads(), "and then ends")
}

func TestAnEarlierWritesSyncDoesNotReleaseAVote(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.at(3).stalled = true
	w.propose(1, "x")
	w.only(2, 3)
	w.campaign(2)
	w.at(3).syncOne() // the entry
	w.settle()
	w.expect(w.at(3).ballot.vote == 2 && w.at(2).role == candidate, "the vote still waits for its own")
}

func TestALateSyncDoesNotVouchForTheEntriesThatReplacedIts(t *testing.T) {
	w := newWorld(t, 3, []uint64{1}, []uint64{1}, []uint64{1})
	w.only()
	f := w.at(3)
	f.stalled = true
	for _, m := range []struct{ term, entryTerm uint64 }{{2, 2}, {3, 3}, {4, 2}} { // the entry comes back
		entry := backend.Entry{Index: 2, Term: m.entryTerm, Level: backend.FirstLevel}
		w.deliver(Message{Type: MsgAppend, From: id(1 + m.term%2), To: 3, Term: m.term, Index: 1, LogTerm: 1, Entries: []backend.Entry{entry}})
	}
	f.syncOne()
	w.expect(f.log.synced == 1, "the first write does not count, since the second will undo it")
	f.syncOne()
	f.syncOne()
	w.expect(f.log.synced == 2, "the third does")
}

func TestMalformedMessagesNeverPanic(t *testing.T) {
	junk := []backend.Entry{{Index: 2, Term: 1, Kind: backend.EntryMembers, Data: []byte{0xff}}, {Index: 9}}
	for typ := Type(0); typ <= LastType+1; typ++ {
		for _, n := range []uint64{0, 1, 2, 1<<64 - 1} {
			w := newWorld(t, 3)
			w.elect(1)
			for _, to := range []id{1, 2} {
				from := 3 - to
				if to == 1 && typ.FromLeader() {
					continue // a second leader stops the replica, rightly
				}
				w.deliver(Message{Type: typ, From: from, To: to, Term: 1, Index: n, LogTerm: n, Token: n, Entries: junk, Data: []byte{1}})
			}
		}
	}
}
