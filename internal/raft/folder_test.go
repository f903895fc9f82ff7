package raft

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

const beneath, volume = 1, 2

// moveTo restarts a host, with its mark, on a copy of its store in another folder. It returns the original.
func (w *world) moveTo(host id, folder uint64) image {
	original := w.at(host).disk.clone()
	w.at(host).disk.folder = folder
	w.restart(host)
	return original
}

// movedToVolumes returns three hosts whose stores were copied to volumes in turn, and the originals.
func movedToVolumes(t *testing.T) (*world, map[id]image) {
	w, originals := founded(t, 3), map[id]image{}
	for _, folder := range []uint64{beneath, volume} {
		for host := id(1); host <= 3; host++ {
			originals[host] = w.moveTo(host, folder)
			w.wantCounting(3, "after a move")
			w.expect(w.at(host).seat(host).Boot == w.at(host).boot && w.at(host).ticket.Began == firstPosition, "the move is on record")
		}
	}
	return w, originals
}

func TestABootKeepsItsFolderWhileItsReplicasCountUp(t *testing.T) {
	for _, folder := range []uint64{0, 1, math.MaxUint64} {
		for _, random := range []uint64{0, math.MaxUint64 - 1<<34, math.MaxUint64} {
			boot := NewBoot(folder, random)
			if boot == 0 || (folderOf(boot) == 0) != (folder == 0) || folder != 0 && folderOf(boot+1<<32) != folderOf(NewBoot(folder, 0)) {
				t.Errorf("folder %x and %x give the boot %x", folder, random, boot)
			}
		}
	}
}

func TestAMovedStoreServesAGroupThatCannotSpareIt(t *testing.T) {
	w, _ := movedToVolumes(t)
	w.only(1, 2)
	w.pass(2 * time.Second)
	w.moveTo(2, volume+1)
	w.expect(w.counting(1, 2) == 2, "two of three serve")
	w.wantCounting(3, "with the third back")
	w.expect(w.at(2).seat(2).Boot == w.at(2).boot, "the move is on record once the group can spare the host")
}

func TestOriginalsThatReturnInTurnAreNoBetterThanEmptyFolders(t *testing.T) {
	w, originals := movedToVolumes(t)
	w.restore(1, originals[1])
	w.wantCounting(3, "with one original")
	w.expect(!w.at(1).disk.accepted && !w.at(1).accepted(1), "neither the original nor its seat is accepted")
	w.restore(2, originals[2])
	w.wantCounting(2, "with two originals")
	w.expect(len(w.at(2).AwaitsAcceptance()) == 1, "the second waits for the first to be accepted")
	w.restore(3, originals[3])
	w.wantCounting(0, "with three originals")
	w.at(2).Vouch()
	w.at(3).Vouch()
	w.wantCounting(0, "after a vouching for stores that were left")
}

func TestAMajorityThatIsRestoredIntoNewFoldersLosesNoWrite(t *testing.T) {
	for _, restored := range [][]id{{1, 2}, {1, 2, 3}} {
		w, _ := movedToVolumes(t)
		old := w.savedOn(1, 2)
		old[3] = w.at(3).disk.clone()
		for _, host := range restored {
			backup := old[host]
			backup.folder = volume + 1
			w.restore(host, backup)
		}
		w.expect(!w.serves(1, 2, 3), "the copies do not serve")
		w.expect(slices.ContainsFunc(restored, func(host id) bool { return strings.Contains(w.at(host).withheld(), "copies") }), "status says why")
	}
}

func TestOneMovedStoreDelaysNobodyAfterABlackout(t *testing.T) {
	w, _ := movedToVolumes(t)
	w.at(1).disk.folder = volume + 1
	for host := id(1); host <= 3; host++ {
		w.restore(host, w.at(host).disk)
	}
	w.wantCounting(3, "after the blackout")
}

func TestAnOriginalSeesThatItWasLeftBeforeItIsGivenASeat(t *testing.T) {
	w, originals := movedToVolumes(t)
	lead := w.leader()
	host := lead%3 + 1
	w.restore(host, originals[host])
	w.hold = func(m *Message) bool { return m.To == host && len(m.Entries) > 0 }
	w.pass(time.Second / 2)
	w.expect(w.at(lead).peer(host).mode == streaming && w.at(lead).accepted(host), "the volume keeps its seat while the original lacks its record")
	w.wantCounting(3, "once it has that")
	w.expect(!w.at(lead).accepted(host), "the new seat is not accepted")
}

func TestAStoreThatWasReplacedByAnAcceptedOneLosesItsAcceptance(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		w, _ := movedToVolumes(t)
		first := w.at(2).disk.clone()
		w.startOn(2, image{Replica: w.empty, folder: volume + 1})
		w.wantCounting(3, "with a second store")
		if accepted {
			w.accept(2)
			w.wantCounting(3, "once that is accepted")
		}
		w.startOn(2, first)
		w.wantCounting(3, "with the first store back")
		w.expect(w.at(2).accepted(2) == !accepted, "a host has one accepted store, the last that the operator named")
	}
}

func TestARejoinThatACrashHasCutShortDoesNotMakeAStoreStale(t *testing.T) {
	w, _ := movedToVolumes(t)
	host := w.leader()%3 + 1
	before := w.at(host).disk.clone()
	for range 3 {
		w.restore(host, before)
		w.wantCounting(3, "after a reboot")
		w.expect(w.at(host).ticket.Began == firstPosition && w.at(host).disk.accepted, "it keeps its seat and its acceptance")
	}
}

func TestAnOriginalThatHasKeptItsMarkOutlivesADrillOnItsCopy(t *testing.T) {
	w, _ := movedToVolumes(t)
	originals := map[id]image{}
	for host := id(1); host <= 3; host++ {
		originals[host] = w.moveTo(host, volume+1)
		w.pass(5 * time.Second)
		w.startOn(host, originals[host])
		w.expect(w.at(host%3+1).judge(host, w.at(host).boot, backend.Proven, w.at(host).ticket) == backend.Unproven, "the original is only unproven")
		w.wantCounting(3, "with the original back")
		w.expect(w.at(host).ticket.Began == firstPosition && w.at(host).disk.accepted, "it keeps its seat and its acceptance")
	}
}

// A second blackout comes when the Rejoins of the first are in every log, and no ticket is. The stores then go to new machines.
func TestStoresThatAreCopiedBetweenTheirRejoinsAndTheirTicketsAreNotLeft(t *testing.T) {
	w, _ := movedToVolumes(t)
	for host := id(1); host <= 3; host++ {
		w.restore(host, w.at(host).disk)
	}
	lastRejoin := func(host id) uint64 { return w.at(1).seat(host).Proof.Index }
	before := w.at(1).Last()
	w.hold = func(m *Message) bool {
		return m.Type == MsgAppendReply && min(lastRejoin(1), lastRejoin(2), lastRejoin(3)) > before
	}
	w.elect(1)
	w.beat(1)
	for host := id(1); host <= 3; host++ {
		m := w.at(host)
		w.expect(awaitsTicket(m.seat(host), m.boot, m.disk.Ticket), "each has its Rejoin, and no ticket")
	}
	for host := id(1); host <= 3; host++ {
		w.moveTo(host, volume+1)
	}
	w.wantCounting(0, "on copies that might be from a backup")
	for host := id(1); host <= 3; host++ {
		w.at(host).Vouch()
	}
	w.wantCounting(3, "on the new machines")
	for host := id(1); host <= 3; host++ {
		w.expect(w.at(host).ticket.Began == firstPosition && w.at(host).disk.accepted, "each keeps its seat and its acceptance")
	}
}

func TestAnOriginalThatHasSeenItsCopysRecordIsStillLeftAfterARestart(t *testing.T) {
	w, originals := movedToVolumes(t)
	w.restore(1, originals[1])
	w.wantCounting(3, "with one original")
	w.restore(2, originals[2])
	w.wantCounting(2, "with two originals")
	w.restart(2)
	w.wantCounting(2, "after the second has restarted")
}

// A replica is made afresh when it is repaired, or its group returns to the host. It then goes through the records of the stores before its own.
func TestAnOldRecordOnTheWayDoesNotTakeAStoresAcceptance(t *testing.T) {
	w, _ := movedToVolumes(t)
	lead := w.leader()
	host := lead%3 + 1
	w.startOn(host, image{Replica: w.empty, accepted: true, folder: volume})
	w.hold = func(m *Message) bool { return m.To == host && m.Type == MsgAppend && len(m.Entries) > 0 }
	for range 100 { // the log arrives one entry at a time
		w.pass(100 * time.Millisecond)
		held := w.held
		w.held = nil
		for _, m := range held {
			for ; len(m.Entries) > 0; m.Index, m.LogTerm, m.Entries = m.Index+1, m.Entries[0].Term, m.Entries[1:] {
				one := m
				one.Entries = m.Entries[:1]
				w.deliver(one)
			}
		}
	}
	w.wantCounting(3, "once it is refilled")
	w.expect(w.at(host).disk.accepted && w.at(lead).accepted(host), "the store and its new seat are accepted")
}

// The original is invited to a group that its host has joined since the move.
func TestAnOriginalLosesItsAcceptanceInAGroupOfWhichItHasNothing(t *testing.T) {
	w, _ := movedToVolumes(t)
	host := w.leader()%3 + 1
	w.startOn(host, image{Replica: w.empty, accepted: true, folder: beneath})
	w.wantCounting(3, "with the original")
	w.expect(!w.at(host).disk.accepted && !w.at(host).accepted(host), "neither the original nor its seat is accepted")
}

func TestAnOriginalIsNotAcceptedAfterAThirdStoreHasHadItsSeat(t *testing.T) {
	w, originals := movedToVolumes(t)
	w.startOn(2, image{Replica: w.empty, folder: volume + 1})
	w.wantCounting(3, "with an empty folder")
	w.restore(2, originals[2])
	w.wantCounting(3, "with the original")
	w.expect(!w.at(2).accepted(2), "the original's seat is not accepted")
}

// A host that is about to stop hands its groups over. If it ran an older program, the new leader is the first to see the moves.
func TestAMoveIsNotRecordedWhileTheGroupDependsOnAHostThatIsAboutToStop(t *testing.T) {
	w, _ := movedToVolumes(t)
	lead := w.leader()
	moved, stopping := lead%3+1, (lead+1)%3+1
	w.at(stopping).host.Fitness = Draining
	w.pass(time.Second)
	w.onlyButForHeartbeats(lead, moved) // it stops before it has acknowledged anything more
	w.moveTo(moved, volume+1)
	w.pass(time.Second / 2)
	w.expect(w.counting(lead, moved) == 2, "two of three serve")
	w.at(stopping).host.Fitness = Fit
	w.wantCounting(3, "with the third back")
	w.expect(w.at(moved).seat(moved).Boot == w.at(moved).boot, "the move is on record by then")
}

// A member whose Rejoin waits is not called healthy. That must end with the wait, whatever has held it up and however it ends.
func TestAMovedStoreIsCalledHealthyAgainOnceItsRejoinNoLongerWaits(t *testing.T) {
	for moved := id(1); moved <= 3; moved++ {
		for stalled := id(1); stalled <= 3; stalled++ {
			for _, restarts := range []bool{false, true} {
				for _, wait := range []time.Duration{100 * time.Millisecond, 20 * time.Second} {
					if moved == stalled {
						continue
					}
					w, _ := movedToVolumes(t)
					w.at(stalled).stalled = true
					w.moveTo(moved, volume+1)
					w.pass(wait)
					if w.at(stalled).stalled = false; restarts {
						w.restart(stalled)
					}
					w.wantCounting(3, "once the disk works")
					w.pass(2 * time.Second)
					for _, m := range w.at(w.leader()).Status().Members {
						w.expect(m.Healthy, "every member is called healthy")
					}
					w.expect(w.at(moved).seat(moved).Boot == w.at(moved).boot, "the move is on record")
				}
			}
		}
	}
}

// The snapshot must keep the record of the copy, or the original would look just like a volume that returns.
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

// In a group of which it has nothing, an original judges only by a log that has caught up, or has its own Rejoin. The leader
// gives it that Rejoin as soon as it has the copy's record. A snapshot then brings the Rejoin.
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

func TestAVolumeThatReturnsKeepsItsAcceptanceThoughASnapshotHasAnotherStoresRecord(t *testing.T) {
	w, _ := movedToVolumes(t)
	host := w.leader()%3 + 1
	own := w.at(host).disk.clone()
	for _, folder := range []uint64{volume + 1, volume + 2} {
		w.startOn(host, image{Replica: w.empty, folder: folder})
		w.wantCounting(3, "with an empty folder")
	}
	lead := w.at(w.leader())
	header := lead.HeaderAt(lead.commit)
	w.expect(len(header.Seats) == 4, "the snapshot has one former record")
	w.restore(host, own)
	w.at(host).Install(header)
	w.wantCounting(3, "with the volume")
	w.expect(w.at(host).disk.accepted && lead.accepted(host) && len(lead.seats) == 3, "it is accepted with no command, and the former record is gone")
}

// One voter is down. Another is killed when a Rejoin for a move, if there were one, would be in both logs and not committed.
func TestAKillJustAfterAMoveDoesNotStopAGroupThatHasOneVoterDown(t *testing.T) {
	for _, killsLeader := range []bool{false, true} {
		w, _ := movedToVolumes(t)
		lead := w.leader()
		moved := lead%3 + 1
		w.only(lead, moved)
		w.pass(2 * time.Second)
		last, cut := w.at(lead).Last(), w.hold
		w.hold = func(m *Message) bool { return cut(m) || m.Type == MsgAppendReply && m.Index > last }
		w.moveTo(moved, volume+1)
		w.pass(time.Second / 2)
		w.restart(map[bool]id{true: lead, false: moved}[killsLeader])
		w.expect(w.serves(lead, moved), "two of three serve")
	}
}

// A group of two never records a move. Its stores have missed no Rejoin, whatever a recovery has done to their tickets.
func TestAMovedStoreThatMeetsARehearsedRecoveryKeepsItsSeatAndItsAcceptance(t *testing.T) {
	w, _ := movedToVolumes(t)
	_, _ = w.change(w.leader(), Change{Demote: []id{3}})
	w.pass(time.Second)
	for host := id(1); host <= 2; host++ {
		w.moveTo(host, volume+1)
		w.expect(w.counting(1, 2) == 2, "both serve after a move")
	}
	for host := id(1); host <= 2; host++ {
		w.at(host).MeetRecovery()
		w.settle()
		w.restart(host)
	}
	w.expect(!w.serves(1, 2), "they elect nobody")
	w.at(1).Vouch()
	w.at(2).Vouch()
	w.expect(w.serves(1, 2) && w.at(1).disk.accepted && w.at(2).disk.accepted, "the vouching that status asks for brings them back")
}

func TestAnOriginalThatMeetsARecoveryIsStillKnownToHaveBeenLeft(t *testing.T) {
	w, originals := movedToVolumes(t)
	w.restore(2, originals[2])
	w.at(2).MeetRecovery()
	w.settle()
	w.restart(2)
	w.wantCounting(3, "with the original")
	w.expect(!w.at(2).accepted(2), "the original's seat is not accepted")
}

// The group has no record of the copy, and seats the original. Another group then takes the store's acceptance.
func TestAnOriginalIsNotAcceptedByAGroupThatItJoinsBeforeItKnows(t *testing.T) {
	w := founded(t, 3)
	w.startOn(4, image{Replica: w.empty, accepted: true, folder: beneath})
	_, _ = w.change(1, Change{Add: []id{4}})
	w.wantCounting(4, "with the original")
	w.at(4).disk.accepted, w.at(4).host.Accepted = false, false
	w.wantCounting(4, "once the store has lost its acceptance")
	w.expect(!w.at(4).accepted(4), "the original's seat is not accepted")
}

func TestALeaderWhoseStoreLosesItsAcceptanceTakesANewSeatOnlyOnceTheGroupCanSpareIt(t *testing.T) {
	w := founded(t, 3)
	w.only(1, 2)
	w.pass(2 * time.Second)
	w.at(1).disk.accepted, w.at(1).host.Accepted = false, false
	w.expect(w.counting(1, 2) == 2 && w.at(1).accepted(1), "two of three serve")
	w.wantCounting(3, "with the third back")
	w.expect(!w.at(1).accepted(1), "the seat is not accepted")
	w.at(2).disk.accepted, w.at(2).host.Accepted = false, false
	w.wantCounting(3, "when a second store has lost its acceptance")
	w.expect(w.at(1).accepted(2), "a majority keeps accepted seats")
}

func TestASeatStaysAcceptedAfterALateReplyOrARestoreFromBeforeItsAcceptance(t *testing.T) {
	w := founded(t, 3)
	w.refill(2)
	before, seat := w.at(2).disk.clone(), w.at(2).ticket.Began
	w.hold = func(m *Message) bool { return m.From == 2 && m.Type == MsgHeartbeatReply }
	w.pass(400 * time.Millisecond)
	w.accept(2)
	w.propose(1, "x")
	w.expect(w.at(1).accepted(2), "the reply to an append has brought the acceptance")
	w.deliver(w.held[0])
	w.wantCounting(3, "after the late reply")
	w.restore(2, before)
	w.wantCounting(3, "after the restore")
	w.expect(w.at(1).accepted(2) && w.at(2).ticket.Began == seat, "the store has its seat, and that is accepted")
}

// The next tests are named for the new seat that such a store used to be given, which no vouching could undo.

// Host 3 answers the leader's question, and dies before the entry reaches it.
func TestANewSeatForALostAcceptanceDoesNotStopAGroupThatLosesAVoterWithinItsRejoin(t *testing.T) {
	w := founded(t, 3)
	w.onlyButForHeartbeats(1, 2)
	w.at(2).disk.accepted, w.at(2).host.Accepted = false, false
	w.pass(500 * time.Millisecond)
	if w.at(1).accepted(2) {
		t.Fatal("could not set up: the leader has appended no Rejoin")
	}
	w.expect(w.counting(1, 2) == 2, "two of three serve")
	w.wantCounting(3, "with the third back")
	w.expect(!w.at(1).accepted(2), "the seat is not accepted")
}

// Host 3 is being stopped, as in a rollout, and goes before it has the leader's next entry.
func TestANewSeatForALostAcceptanceDoesNotRestOnAVoterThatIsAboutToStop(t *testing.T) {
	w := founded(t, 3)
	w.at(3).host.Fitness = Draining
	w.pass(500 * time.Millisecond)
	w.onlyButForHeartbeats(1, 2)
	w.at(1).disk.accepted, w.at(1).host.Accepted = false, false
	w.pass(500 * time.Millisecond)
	w.expect(w.counting(1, 2) == 2, "two of three serve")
}

// The leader's store has lost its acceptance, and says so in an entry. Host 2 has that, and host 3 dies before it does.
func TestALeadersOwnNewSeatDoesNotStopAGroupThatLosesAVoterWithinItsRejoin(t *testing.T) {
	w := founded(t, 3)
	w.pass(500 * time.Millisecond)
	w.onlyButForHeartbeats(1, 2)
	w.at(1).disk.accepted, w.at(1).host.Accepted = false, false
	w.pass(500 * time.Millisecond)
	w.expect(w.serves(1, 2), "two of three serve")
}

// Host 3 syncs the leader's trial, and its disk hangs from then on. It still answers, so the leader keeps its quorum.
func TestANewSeatForALostAcceptanceDoesNotStopAGroupInWhichADiskHangsWithinItsRejoin(t *testing.T) {
	w := founded(t, 3)
	w.onlyButForHeartbeats(1, 2)
	w.at(2).disk.accepted, w.at(2).host.Accepted = false, false
	w.pass(500 * time.Millisecond)
	w.at(3).stalled = true
	w.expect(w.serves(1, 2, 3), "hosts 1 and 2 serve")
}

// Host 4 answers the leader's question, and dies before the entry reaches it. Host 3 has that entry.
func TestANewSeatForALostAcceptanceDoesNotStopAGroupOfFourThatLosesAVoterWithinItsRejoin(t *testing.T) {
	w := founded(t, 4)
	w.onlyButForHeartbeats(1, 2, 3)
	w.at(2).disk.accepted, w.at(2).host.Accepted = false, false
	w.pass(500 * time.Millisecond)
	w.expect(w.serves(1, 2, 3), "three of four serve")
}

// Hosts 1 and 2 lose their disks just as the others have heard that host 5 has lost its acceptance, and host 5 has not.
// Had that cost it its seat, the three that are left could not tell that it has forgotten nothing.
func TestALostAcceptanceDoesNotStopAGroupOfFiveThatLosesTwoDisksJustThen(t *testing.T) {
	w := founded(t, 5)
	w.onlyButForHeartbeats(1, 3, 4)
	w.at(5).disk.accepted, w.at(5).host.Accepted = false, false
	w.pass(500 * time.Millisecond)
	w.expect(!w.at(3).accepted(5) && w.at(5).accepted(5), "host 3 has the entry, and host 5 has not")
	w.wipe(1)
	w.wipe(2)
	w.expect(w.serves(3, 4, 5), "three of five serve")
}

// Each of host 3's syncs takes longer than an election timeout.
func TestALostAcceptanceCausesNoElectionsBesideASlowDisk(t *testing.T) {
	w := founded(t, 3)
	slow := w.at(3)
	slow.stalled = true
	w.at(2).disk.accepted, w.at(2).host.Accepted = false, false
	for range 20 {
		w.pass(1500 * time.Millisecond)
		for len(slow.writes) > 0 {
			slow.syncOne()
		}
	}
	w.expect(w.at(1).Leads() && w.at(1).term == 1, "the leader has stayed")
	slow.stalled = false
	w.wantCounting(3, "once the disk is quick again")
	w.expect(!w.at(1).accepted(2), "the seat is not accepted")
}

func TestALateReplyDoesNotGiveASeatItsAcceptanceBackForGood(t *testing.T) {
	w := founded(t, 3)
	w.hold = func(m *Message) bool { return m.From == 2 && m.Type == MsgHeartbeatReply }
	w.pass(400 * time.Millisecond)
	late := w.held[0]
	w.at(2).disk.accepted, w.at(2).host.Accepted = false, false
	w.wantCounting(3, "once the store has lost its acceptance")
	w.deliver(late)
	w.wantCounting(3, "after the late reply")
	w.expect(late.Accepted && !w.at(1).accepted(2), "the seat is not accepted")
	w.accept(2)
	w.wantCounting(3, "once an operator has accepted the store")
	w.expect(w.at(1).accepted(2) && len(w.at(1).seats) == 3, "the seat is accepted, and has no former record")
}

func TestStoresThatAllLoseTheirAcceptanceAtOnceCostAMinorityOfTheSeatsOnce(t *testing.T) {
	for _, size := range []int{1, 2, 3, 4, 5} {
		w := founded(t, id(size))
		for _, m := range w.members {
			m.disk.accepted, m.host.Accepted = false, false
		}
		w.wantCounting(size, "when no store is accepted")
		lead := w.at(w.leader())
		last := lead.Last()
		w.pass(5 * time.Second)
		w.expect(lead.Leads() && lead.Last() == last && lead.acceptedMajority(lead.members, 0), "the group is at rest, and a majority keeps accepted seats")
		for host := range w.members {
			w.accept(host)
		}
		w.wantCounting(size, "once all are accepted again")
		w.expect(len(lead.unaccepted(lead.members, 0)) == 0, "every seat is accepted")
	}
}

// Host 3 has the entry, and neither it nor host 2 can tell whether the leader has committed that.
func TestALostAcceptanceDoesNotStopAGroupOfThreeThatLosesItsLeaderJustThen(t *testing.T) {
	w := founded(t, 3)
	w.alsoHold(MsgAppendReply)
	w.at(2).disk.accepted, w.at(2).host.Accepted = false, false
	w.pass(500 * time.Millisecond)
	if w.at(3).accepted(2) {
		t.Fatal("could not set up: host 3 lacks the entry")
	}
	w.only(2, 3)
	w.pass(8 * time.Second)
	w.expect(w.serves(2, 3), "two of three serve")
}
