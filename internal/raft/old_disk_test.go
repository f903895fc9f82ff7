package raft

import (
	"testing"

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
