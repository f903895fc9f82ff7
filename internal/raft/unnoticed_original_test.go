//go:build known_failures

package raft

import (
	"testing"
	"time"
)

// A snapshot has only the last record of each host. If that is of a third store, which is not accepted, the original
// cannot tell that it was ever left, and looks just like a volume that returns. It is accepted, though the copy is too.
func TestAnOriginalIsNotAcceptedAfterASnapshotHasOnlyAThirdStore(t *testing.T) {
	w, originals := movedToVolumes(t)
	w.startOn(2, image{Replica: w.empty, folder: volume + 1})
	w.wantCounting(3, "with an empty folder")
	header := w.at(1).HeaderAt(w.at(1).commit)
	w.restore(2, originals[2])
	w.at(2).Install(header)
	w.wantCounting(3, "with the original")
	w.expect(!w.at(2).accepted(2), "the original's seat is not accepted")
}

// Only a Rejoin can record a move, and that takes the replica's standing until it is committed. So a group
// that cannot spare the host records nothing, and the original passes for the host's store after a reboot.
func TestAnOriginalIsNotAcceptedThoughNoGroupCouldSpareItsCopy(t *testing.T) {
	w, _ := movedToVolumes(t)
	w.only(1, 2)
	w.pass(2 * time.Second)
	original := w.moveTo(2, volume+1)
	w.expect(w.counting(1, 2) == 2, "two of three serve")
	w.restore(2, original)
	w.heal()
	w.campaign(1)
	w.wantCounting(3, "with the third back")
	w.expect(!w.at(2).accepted(2), "the original's seat is not accepted")
}

// In a group of which it has nothing, an original judges only by a log that has caught up, or has its own Rejoin. The leader
// gives it that Rejoin as soon as it has the copy's record. If a snapshot then brings the Rejoin, it never judges that record.
func TestAnOriginalIsNotAcceptedThoughASnapshotBringsItsRejoin(t *testing.T) {
	w, _ := movedToVolumes(t)
	lead := w.leader()
	host, records := lead%3+1, w.at(lead).Last()
	w.propose(lead, "x")
	w.pass(time.Second)
	w.startOn(host, image{Replica: w.empty, accepted: true, folder: beneath})
	w.hold = func(m *Message) bool { return m.To == host && m.Type == MsgAppend && len(m.Entries) > 0 }
	for range 30 { // the log arrives as far as the records
		w.pass(100 * time.Millisecond)
		held := w.held
		w.held = nil
		for _, m := range held {
			if m.Index < records {
				m.Entries = m.Entries[:min(uint64(len(m.Entries)), records-m.Index)]
				w.deliver(m)
			}
		}
	}
	w.at(host).Install(w.at(lead).HeaderAt(w.at(lead).commit))
	w.wantCounting(3, "with the original")
	w.expect(!w.at(host).accepted(host), "the original's seat is not accepted")
}
