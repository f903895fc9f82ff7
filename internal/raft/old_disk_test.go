package raft

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

func TestAWriteFromBeforeAReplicaWasMadeStaleDoesNotProveItAgain(t *testing.T) {
	n := founded(t, 3).at(2)
	var earlier, later Write
	n.Vouch()
	n.TakeWrite(&earlier)
	n.MakeStale(n.boot + 1)
	n.TakeWrite(&later)
	if n.Synced(earlier.Receipt); n.Standing() != backend.Stale || later.Update.State.Standing != backend.Stale {
		t.Fatalf("the replica is %v, and stores itself as %v", n.Standing(), later.Update.State.Standing)
	}
}

func TestALeaderThatIsMadeStaleCountsAgainOnlyInANewSeat(t *testing.T) {
	w := founded(t, 3)
	old := w.at(w.leader())
	seat := old.ticket.Began
	old.MakeStale(old.boot + 1<<20)
	w.expect(!old.Leads(), "a stale replica does not lead")
	w.wantCounting(3, "once it has caught up")
	w.expect(old.ticket.Began != seat, "it has a new seat")
}

// Old disks have committed an entry of a term of their own. The real group has one of an earlier term in its place.
func TestAReplicaThatHasCommittedInASecondHistorySaysSoAndDoesNotRefuseInSilence(t *testing.T) {
	w := founded(t, 3)
	w.restart(1)
	w.pass(5 * time.Second)
	n := w.at(w.leader()%3 + 1)
	w.expect(n.log.term(n.commit) > 1, "it has committed an entry of a later term")
	n.Step(&Message{Type: MsgAppend, From: 4, To: n.host.ID, Term: n.term + 1, Index: n.commit, LogTerm: 1})
	w.expect(n.Err() != nil, "it stops")
}
