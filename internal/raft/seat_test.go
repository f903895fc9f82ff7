package raft

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// refill wipes a host, and has host 1 bring it back. It returns the disk that it had.
func (w *world) refill(host id) (old image) {
	w.t.Helper()
	old = w.at(host).disk.clone()
	w.wipe(host)
	w.beat(1)
	w.expect(w.at(host).Standing() == backend.Proven, "the host is refilled")
	return old
}

// entriesOf counts the entries of a kind in a host's log.
func (w *world) entriesOf(host id, kind backend.EntryKind) (count int) {
	for _, e := range w.at(host).log.changes {
		if e.Kind == kind {
			count++
		}
	}
	return count
}

func TestAReplicaIsJudgedByItsSeatAndItsProof(t *testing.T) {
	began, proof := backend.Position{Index: 5, Term: 2}, backend.Position{Index: 9, Term: 3}
	n := &Node{seats: []backend.Seat{{Host: 1, Began: began, Proof: proof}}}
	for name, tc := range map[string]struct {
		ticket backend.Ticket
		atMost backend.Standing
	}{
		"the ticket on record":          {backend.Ticket{Began: began, Proof: proof}, backend.Proven},
		"an older proof":                {backend.Ticket{Began: began, Proof: began}, backend.Unproven},
		"a newer proof":                 {backend.Ticket{Began: began, Proof: backend.Position{Index: 10, Term: 3}}, backend.Unproven},
		"a proof of another term":       {backend.Ticket{Began: began, Proof: backend.Position{Index: 9, Term: 2}}, backend.Unproven},
		"an older seat":                 {firstTicket, backend.Stale},
		"an older seat, with the proof": {backend.Ticket{Began: firstPosition, Proof: proof}, backend.Stale},
		"a newer seat":                  {backend.Ticket{Began: proof, Proof: proof}, backend.Stale},
		"a seat given in another term":  {backend.Ticket{Began: backend.Position{Index: 5, Term: 1}, Proof: proof}, backend.Stale},
		"no ticket":                     {backend.Ticket{}, backend.Stale},
	} {
		for claimed := range backend.Proven + 1 {
			if got := n.judge(1, 1, claimed, tc.ticket); got != min(claimed, tc.atMost) || n.judge(2, 1, claimed, tc.ticket) != backend.Stale {
				t.Errorf("a replica that calls itself %v, and shows %s, is %v", claimed, name, got)
			}
		}
	}
}

func TestOnlyAReplicaThatShowsTheSeatOnRecordKeepsIt(t *testing.T) {
	for name, tc := range map[string]struct {
		restart func(w *world)
		keeps   bool
	}{
		"after a reboot":   {func(w *world) { w.restore(2, w.at(2).disk) }, true},
		"on an empty disk": {func(w *world) { w.wipe(2) }, false},
		"on a disk that was found to be behind": {func(w *world) {
			w.at(2).disk.Standing = backend.Stale
			w.restart(2)
			w.expect(w.at(2).ticket == backend.Ticket{}, "a stale replica shows no ticket")
		}, false},
		"on a volume that was replaced": {func(w *world) { w.startOn(2, w.refill(2)) }, false},
	} {
		w := founded(t, 3)
		tc.restart(w)
		rejoin := backend.Position{Index: w.at(1).log.last + 1, Term: 1}
		w.beat(1)
		want := backend.Seat{Host: 2, Boot: w.at(2).boot, Began: rejoin, Proof: rejoin, Accepted: w.at(2).disk.accepted}
		if tc.keeps {
			want.Began = firstPosition
		}
		w.expect(*w.at(3).seat(2) == want && w.entriesOf(1, backend.EntryAccept) <= 1, "it has the right seat "+name)
		w.expect(w.at(2).disk.Ticket == backend.Ticket{Began: want.Began, Proof: rejoin} && w.at(1).peer(2).standing == backend.Proven, "and the ticket for it")

		last := w.at(1).log.last
		w.restart(2)
		w.beat(1)
		w.expect(w.at(1).log.last == last && w.at(1).peer(2).standing == backend.Proven, "a plain restart needs no Rejoin")
	}
}

func TestATicketIsTakenOnceItsRejoinIsCommittedAndSyncedAndShownOnceItIsSynced(t *testing.T) {
	w := founded(t, 3)
	w.restore(2, w.at(2).disk)
	n := w.at(2)
	w.onlyButForHeartbeats(1, 2)
	w.pass(500 * time.Millisecond)
	w.expect(n.log.synced == 3 && n.commit == 2 && n.saveTicket == firstTicket, "it waits for the commit")
	w.expect(w.entriesOf(1, backend.EntryRejoin) == 1, "one Rejoin is enough for a boot")

	w = founded(t, 3)
	w.restore(2, w.at(2).disk)
	n = w.at(2)
	n.stalled = true
	w.beat(1)
	w.expect(n.commit == 3 && n.saveTicket == firstTicket, "it waits until it has synced the entry")
	n.syncOne()
	w.beat(1)
	w.expect(n.saveTicket != firstTicket && w.at(1).peer(2).ticket == firstTicket && n.Standing() == backend.Unproven, "it shows nothing that a crash could take back")
	n.syncOne()
	w.settle()
	w.expect(w.at(1).peer(2).standing == backend.Proven, "it tells the leader at once")
}

func TestARecordCountsFromItsAppendUntilItIsCut(t *testing.T) {
	w := founded(t, 5)
	old := w.at(2).disk.clone()
	w.wipe(2)
	w.onlyButForHeartbeats(1, 2, 3)
	w.beat(1)
	w.restart(3)
	w.expect(w.at(3).seat(2).Began.Index == 3 && w.at(1).commit == 2, "an uncommitted Rejoin is the record, after a restart too")

	w.startOn(2, old)
	w.only(2, 4, 5)
	w.elect(4)
	w.heal()
	w.beat(4)
	for _, m := range w.members {
		w.expect(m.seat(2).Began == firstPosition && m.seat(2).Accepted, "the earlier record is back once that entry is replaced")
	}
}

func TestASnapshotHasTheRecordsAsOfItsIndex(t *testing.T) {
	w := founded(t, 5)
	leader := w.at(1)
	w.refill(2)
	w.accept(2)
	w.beat(1)
	index, before := leader.commit, slices.Clone(leader.seats)
	w.refill(3)
	header := leader.HeaderAt(index)
	header.Blob, header.Size = 1, 1
	w.expect(slices.Equal(header.Seats, before) && slices.Equal(leader.HeaderAt(1).Seats, leader.log.snapshot.Seats), "later entries are not in it")
	w.expect(!leader.HeaderAt(index - 1).Seats[1].Accepted && leader.log.snapshot.Seats[1].Began == firstPosition, "nor do they change an earlier one")

	seats := slices.Clone(leader.seats)
	leader.Compact(header, index, false)
	w.wipe(4)
	w.beat(1)
	w.at(4).Install(*w.at(4).Offer())
	w.expect(slices.Equal(w.at(4).seats, before), "a replica that installs it has those records")
	w.beat(1)
	w.restart(1)
	w.expect(slices.Equal(leader.seats[:3], seats[:3]) && slices.Equal(w.at(4).seats, leader.seats), "the entries after it go on from them")
}

func TestAReplicaTakesItsTicketFromASnapshotThatHasSwallowedItsRejoin(t *testing.T) {
	w := founded(t, 3)
	w.restore(2, w.at(2).disk)
	w.hold = func(m *Message) bool { return m.To == 2 && len(m.Entries) > 0 }
	w.beat(1)
	header := w.at(1).HeaderAt(3)
	header.Blob, header.Size = 1, 1
	w.at(2).Install(header)
	w.settle()
	w.expect(w.at(2).Standing() == backend.Proven && w.at(1).log.last == 3, "it is proven, without another")
}

func TestAHostThatIsRemovedAndAddedAgainNeedsANewSeat(t *testing.T) {
	w := founded(t, 3)
	w.only(1, 2)
	_, _ = w.change(1, Change{Remove: []id{3}})
	_, _ = w.change(1, Change{Add: []id{3}})
	w.expect(w.at(2).seat(3) == nil && w.at(2).seat(1) != nil, "its record has gone with its membership")
	w.heal()
	w.beat(1)
	w.expect(w.at(3).ticket.Began.Index > 4 && w.at(1).peer(3).standing == backend.Proven, "its old ticket has kept nothing")
}

func TestAReplyThatWasOvertakenTakesBackNoTicketAndNoAcceptance(t *testing.T) {
	w := founded(t, 3)
	var replies []Message
	w.hold = func(m *Message) bool {
		if m.From == 2 && m.Boot == w.at(2).boot {
			replies = append(replies, *m)
		}
		return false
	}
	w.wipe(2)
	w.beat(1)
	w.at(2).Vouch()
	w.beat(1)
	w.accept(2)
	w.beat(1)
	w.only()
	p, last := w.at(1).peer(2), w.at(1).log.last
	for _, m := range replies {
		w.deliver(m)
		w.expect(p.standing == backend.Proven && p.ticket == w.at(2).ticket && p.accepted && w.at(1).log.last == last, fmt.Sprintf("%+v changes nothing", m))
	}
}

func TestARejoinIsReplacedAsSoonAsItsBootIs(t *testing.T) {
	w := founded(t, 3)
	w.wipe(2)
	w.onlyButForHeartbeats(1, 2)
	w.beat(1)
	w.restart(2)
	w.heal()
	w.beat(1)
	w.expect(w.at(2).ticket.Began.Index == 4 && w.at(2).Standing() == backend.Proven, "the seat that it never took is not its own")
}

func TestNoRejoinIsAppendedForAReplicaThatCannotTakeItYet(t *testing.T) {
	w := founded(t, 3)
	w.wipe(2)
	w.alsoHold(MsgSnapshot)
	w.pass(time.Second)
	w.expect(w.at(1).peer(2).boot == w.at(2).boot && w.entriesOf(1, backend.EntryRejoin) == 0, "the old store keeps the seat while the new one has nothing")
}

func TestAVouchingIsDurableAndLastsUntilTheRejoinThatItBrings(t *testing.T) {
	w := founded(t, 3)
	w.only()
	w.restore(2, w.at(2).disk)
	n := w.at(2)
	n.stalled = true
	n.Vouch()
	w.settle()
	w.expect(n.Standing() == backend.Unproven, "it waits for the disk")
	n.stalled = false
	w.settle()
	w.restart(2)
	w.expect(n.Standing() == backend.Proven, "it outlasts a restart")
	w.at(1).PeerDown(3)
	w.only(1, 2)
	w.pass(2 * time.Second)
	w.expect(w.entriesOf(1, backend.EntryRejoin) == 0 && w.at(1).peer(2).standing == backend.Proven, "it counts as it is while the group cannot spare it")

	w.heal()
	for range 2 { // the second time it is proven already, and a Rejoin would only make it unproven for a while
		w.beat(1)
		w.expect(w.entriesOf(1, backend.EntryRejoin) == 1 && !n.disk.Ticket.Vouched && !w.at(1).peer(2).ticket.Vouched, "one Rejoin ends it")
		w.expect(n.ticket.Began == firstPosition && n.Standing() == backend.Proven, "the seat is kept")
		n.Vouch()
	}
}

func TestAVouchingDoesNotCoverACopyThatStartsAfterIt(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		w := founded(t, 3)
		if rebooted { // only then does the vouching set the ticket's flag
			w.only()
			w.restore(2, w.at(2).disk)
		}
		copied := w.at(2).disk.clone()
		w.at(2).Vouch()
		w.settle()
		original := w.at(2).disk.clone()
		w.restore(2, copied)
		w.heal()
		w.beat(1)
		w.only(1, 2)
		w.expect(w.propose(1, "x") == w.at(1).commit, "the copy has rejoined, and commits a write")
		w.only()
		delete(w.members, 2)
		w.startOn(2, original)
		w.expect(!w.serves(2, 3), "the original lacks that write, and makes no quorum with a voter that lacks it too")
	}
}

// missedRejoin returns a group that has lost all its marks. Only the given hosts have a Rejoin for an earlier boot of host 2.
func missedRejoin(t *testing.T, holders ...id) *world {
	w := founded(t, 3)
	w.only(1, 2)
	w.alsoHold(MsgAppendReply)
	w.restore(2, w.at(2).disk)
	w.hold = func(m *Message) bool {
		return m.Type == MsgAppend && len(m.Entries) > 0 && !slices.Contains(holders, m.To)
	}
	w.beat(1)
	w.only()
	for host := id(1); host <= 3; host++ {
		w.restore(host, w.at(host).disk)
	}
	w.expect(w.at(1).seat(2).Proof != w.at(2).seat(2).Proof, "host 2 lacks its Rejoin")
	return w
}

func TestVouchingCoversARejoinThatOnlyACandidateHas(t *testing.T) {
	w := missedRejoin(t, 3)
	w.expect(!w.serves(2, 3), "two unproven voters wait")
	w.at(2).Vouch()
	w.at(3).Vouch()
	w.expect(w.serves(2, 3), "one vouching each is enough")
}

func TestAReplicaThatWasVouchedForTooSoonSaysThatItIsUnproven(t *testing.T) {
	w := missedRejoin(t, 3)
	w.at(2).Vouch()
	w.at(3).Vouch()
	w.expect(!w.serves(2, 3) && w.at(2).Standing() == backend.Unproven, "it had not heard of the record")
	w.at(2).Vouch()
	w.expect(w.serves(2, 3), "a second vouching covers it")
}

func TestAVouchingThatSuitedACandidateWhichIsGoneCanBeRepeated(t *testing.T) {
	w := missedRejoin(t)
	w.expect(!w.serves(1, 2), "two unproven voters wait")
	w.at(2).Vouch()
	w.at(3).Vouch()
	w.expect(!w.serves(2, 3) && w.at(2).Standing() == backend.Unproven, "no log that is left has the record that it took")
	w.at(2).Vouch()
	w.giveUpNewerLogs(2, 3)
	w.expect(w.serves(2, 3), "a second vouching takes theirs")
}

func TestVouchingCoversARejoinThatWasNeverTaken(t *testing.T) {
	w := founded(t, 3)
	w.restore(2, w.at(2).disk)
	w.onlyButForHeartbeats(1, 2)
	w.beat(1)
	w.expect(w.entriesOf(2, backend.EntryRejoin) == 1 && w.at(1).commit == 2, "a Rejoin is appended, and not committed")
	w.restore(1, w.at(1).disk)
	w.restore(2, w.at(2).disk)
	w.expect(!w.serves(1, 2), "two unproven voters wait")
	w.at(1).Vouch()
	w.at(2).Vouch()
	w.expect(w.serves(1, 2), "the record of a boot that is gone does not hold them up")
}

func TestVouchingGivesNoSeatBack(t *testing.T) {
	w := founded(t, 3)
	replaced := w.refill(2)
	w.at(3).disk.Standing = backend.Stale
	w.restart(3)
	w.restore(2, replaced)
	w.only(1, 2, 3)
	w.at(2).Vouch()
	w.at(3).Vouch()
	w.expect(!w.serves(1, 2, 3), "neither counts")
	w.expect(w.at(3).disk.Standing == backend.Stale && w.at(2).Standing() == backend.Stale, "both are stale")
}

func TestASeatIsAcceptedOnlyOnceAnAcceptedStoreShowsIt(t *testing.T) {
	w := founded(t, 3)
	old := w.at(2).disk.clone()
	w.wipe(2)
	w.accept(2)
	w.onlyButForHeartbeats(1, 2)
	w.beat(1)
	w.expect(w.at(1).seat(2).Began.Index == 3 && !w.at(1).seat(2).Accepted, "a seat that is not taken yet is not accepted")
	w.expect(!w.at(2).SeatUnaccepted(), "nor is it the replica's own yet")
	w.heal()
	w.beat(1)
	w.expect(w.at(3).seat(2).Accepted && w.entriesOf(1, backend.EntryAccept) == 1 && !w.at(2).SeatUnaccepted(), "it is then accepted, once")

	w.refill(2)
	standIn := w.at(2)
	w.expect(!w.at(3).seat(2).Accepted && standIn.SeatUnaccepted() && !w.at(1).Status().Members[1].Accepted, "the next store inherits nothing")
	delete(w.members, 2)
	w.startOn(2, old)
	w.alsoHold(MsgAppend)
	w.beat(1)
	w.expect(w.entriesOf(1, backend.EntryAccept) == 1, "a store that has been replaced accepts no seat for its successor")
}

func TestALeaderAcceptsItsOwnSeat(t *testing.T) {
	w := founded(t, 3)
	w.refill(2)
	w.elect(2)
	w.accept(2)
	w.settle()
	w.expect(w.at(3).seat(2).Accepted, "it is on record")
}

func TestAHostWaitsForASeatUntilAMajorityWouldKeepAcceptedOnesWithoutIt(t *testing.T) {
	for voters, refills := range map[id]id{2: 0, 3: 1, 4: 1, 5: 2} {
		w := founded(t, voters)
		var unaccepted []id
		for host := id(2); host < 2+refills; host++ {
			w.refill(host)
			w.refill(host) // its own seat makes no difference
			unaccepted = append(unaccepted, host)
		}
		w.wipe(voters)
		w.accept(voters)
		w.beat(1)
		n := w.at(voters)
		w.expect(n.log.last == w.at(1).log.last && n.Standing() == backend.Stale && n.seat(voters).Began == firstPosition, "it has the log, and no seat")
		w.expect(slices.Equal(n.Status().AwaitsAcceptance, unaccepted) && w.at(1).AwaitsAcceptance() == nil && !n.SeatUnaccepted(), "it says whom it waits for")
		if refills > 0 {
			w.accept(2)
			w.beat(1)
			w.expect(n.Standing() == backend.Proven && n.AwaitsAcceptance() == nil, "one acceptance lets it in")
		}
	}
}

func TestAReplicaThatKeepsItsSeatWaitsForNoAcceptance(t *testing.T) {
	w := founded(t, 3)
	w.refill(2)
	w.restore(3, w.at(3).disk)
	w.expect(w.at(3).AwaitsAcceptance() == nil, "it asks for none")
	w.beat(1)
	w.expect(w.at(3).Standing() == backend.Proven && w.at(1).seat(3).Accepted, "it rejoins, and its seat stays accepted")
	w.restore(2, w.at(2).disk)
	w.beat(1)
	w.expect(w.at(2).Standing() == backend.Proven && !w.at(1).seat(2).Accepted, "one that was not accepted does not become so")
}

func TestALearnerIsGivenASeatAndMakesNoAcceptedMajority(t *testing.T) {
	w := founded(t, 3)
	w.refill(2)
	w.wipe(4)
	w.wipe(5)
	w.accept(4)
	_, _ = w.change(1, Change{Add: []id{4, 5}})
	w.beat(1)
	w.expect(w.at(1).seat(4).Accepted && w.at(5).Standing() == backend.Proven, "both have seats")
	w.wipe(3)
	w.beat(1)
	w.expect(slices.Equal(w.at(3).AwaitsAcceptance(), []id{2}) && w.at(1).seat(3).Began == firstPosition, "the voter waits for another voter")
}

func TestNoChangeOfMembersEndsTheAcceptedMajority(t *testing.T) {
	// Hosts 1 to 3 vote, and 4 to 6 are learners. Only 1, 2 and 6 are accepted.
	for _, tc := range []struct {
		change Change
		needs  []id
	}{
		{Change{Promote: []id{4}}, []id{3, 4}},
		{Change{Remove: []id{2}}, []id{3}},
		{Change{Remove: []id{1}}, []id{3}},
		{Change{Demote: []id{2}}, []id{3}},
		{Change{Promote: []id{4, 5}}, []id{3, 4, 5}},
		{Change{Promote: []id{4}, Remove: []id{2}}, []id{3, 4}},
		{Change{Promote: []id{4, 5}, Remove: []id{3}}, []id{4, 5}},
		{Change{Promote: []id{6}}, nil},
		{Change{Remove: []id{3}}, nil},
		{Change{Demote: []id{3}}, nil},
		{Change{Remove: []id{6}}, nil},
		{Change{Promote: []id{4, 6}}, nil},
		{Change{Promote: []id{4}, Remove: []id{3}}, nil},
	} {
		w := founded(t, 3)
		w.at(1).ProposeLevel(levelTwo)
		w.refill(3)
		for host := id(4); host <= 6; host++ {
			w.wipe(host)
		}
		w.accept(6)
		_, _ = w.change(1, Change{Add: []id{4, 5, 6}})
		w.beat(1)
		last := w.at(1).log.last
		progress, err := w.change(1, tc.change)
		if tc.needs != nil {
			w.expect(errors.Is(err, ErrNotAccepted) && w.at(1).log.last == last, fmt.Sprintf("%+v is refused whole", tc.change))
			w.expect(strings.HasSuffix(err.Error(), AcceptCommand(tc.needs)), fmt.Sprintf("%q names the hosts %v", err, tc.needs))
			w.accept(tc.needs...)
			w.beat(1)
			progress, err = w.change(1, tc.change)
		}
		w.expect(err == nil && (progress == Done || !w.at(1).votes()), fmt.Sprintf("%+v is made, and does not end with %v", tc.change, err))
	}
	if got := AcceptCommand([]id{1, 20}); got != "afloat host accept --host 1,20" {
		t.Errorf("the command is %q", got)
	}
}

func TestDemotionsStopWhereTheAcceptedMajorityWouldEnd(t *testing.T) {
	w := founded(t, 5)
	w.refill(5)
	_, err := w.change(1, Change{Demote: []id{2, 3, 4}})
	w.expect(errors.Is(err, ErrNotAccepted) && w.at(1).acceptedMajority(w.at(1).members, 0), "the third is refused")
}

func TestALearnerOnAnAcceptedStoreIsPromotedAsSoonAsItIsReady(t *testing.T) {
	w := founded(t, 1)
	w.wipe(2)
	w.accept(2)
	w.hold = func(m *Message) bool { return m.Standing == backend.Proven }
	_, _ = w.change(1, Change{Add: []id{2}})
	w.beat(1)
	for i := range w.held {
		w.at(1).Step(&w.held[i])
	}
	progress, err := w.at(1).ChangeMembers(Change{Promote: []id{2}})
	w.expect(progress == Appended && err == nil, "it is not refused for an Accept that is only due")
}

func TestDuringAJointChangeANewSeatNeedsAnAcceptedMajorityOfBothHalves(t *testing.T) {
	for _, unaccepted := range []id{0, 3, 4} { // host 3 is outgoing, and host 4 incoming
		w := founded(t, 3)
		w.at(1).ProposeLevel(levelTwo)
		w.wipe(4)
		w.accept(4)
		_, _ = w.change(1, Change{Add: []id{4}})
		if unaccepted != 0 {
			w.refill(unaccepted)
		}
		w.beat(1)
		w.onlyButForHeartbeats(1, 2)
		w.wipe(2)
		progress, _ := w.at(1).ChangeMembers(Change{Promote: []id{4}, Remove: []id{3}})
		w.beat(1)
		w.expect(progress == Appended && w.at(2).joint(), "host 2 has caught up under the joint configuration")
		w.expect((w.at(1).seat(2).Boot == w.at(2).boot) == (unaccepted == 0), fmt.Sprint("it is seated only if all others are accepted, and this is not: ", unaccepted))
	}
}

// Nobody else can be elected, since the other voter has the shorter log.
func TestALeaderThatHasRemovedItselfStillCampaigns(t *testing.T) {
	w := founded(t, 2)
	w.only()
	w.removeAtOnce(1, 1)
	w.restart(1)
	w.expect(w.at(1).seat(1) == nil && w.at(1).Standing() == backend.Proven, "it has no record, and is not stale for that")
	w.heal()
	w.pass(5 * time.Second)
	w.expect(w.leader() == 2 && len(w.at(2).members) == 1, "the change is finished")
}

func TestAReplicaThatOnlyItsLogMakesStaleCampaignsWithoutItsOwnVote(t *testing.T) {
	w := founded(t, 3)
	old := w.at(2).disk.clone()
	w.wipe(2)
	w.onlyButForHeartbeats(1, 2)
	w.beat(1)
	old.Term, old.Changes, old.entries, old.Last = 1, w.at(2).disk.Changes, w.at(2).disk.entries, w.at(2).disk.Last
	w.startOn(2, old)
	w.only()
	w.pass(2 * time.Second)
	w.expect(w.at(2).Status().Standing == "stale" && slices.ContainsFunc(w.heldOf(MsgPreVote), func(m Message) bool { return m.From == 2 }), "it asks")
	w.expect(!w.serves(2, 3), "one other vote is not enough")
}

func TestAMajorityIsOneOfEachHalfOfAJointConfiguration(t *testing.T) {
	joint := backend.Membership{
		{Host: 1, Role: backend.Voter}, {Host: 2, Role: backend.Outgoing}, {Host: 3, Role: backend.Incoming}, {Host: 4, Role: backend.Learner},
	}
	for set := range 16 {
		if got := majority(joint, func(host id) bool { return set>>(host-1)&1 != 0 }); got != (set&7 == 7) {
			t.Errorf("the hosts %04b are a majority: %v", set, got)
		}
	}
}

func TestAStaleReplicaNeverCampaignsAndOnlyAProvenOneTakesOver(t *testing.T) {
	w := founded(t, 3)
	w.restore(2, w.at(2).disk)
	w.at(3).disk.Standing = backend.Stale
	w.restart(3)
	w.only()
	for _, to := range []id{2, 3} {
		w.deliver(Message{Type: MsgTakeOver, From: 1, To: to, Term: 1})
		w.expect(w.at(to).term == 1, "it starts no election, since it would have to skip the pre-vote")
	}
	w.pass(3 * time.Second)
	w.expect(!slices.ContainsFunc(w.heldOf(MsgPreVote), func(m Message) bool { return m.From == 3 }), "the stale one asks for no vote")
}

func TestAVouchingThatARebootHasEndedCanBeRepeated(t *testing.T) {
	w := founded(t, 3)
	w.only()
	for range 2 {
		w.restore(2, w.at(2).disk)
		w.expect(w.at(2).Standing() == backend.Unproven, "the reboot leaves it unproven")
		w.at(2).Vouch()
		w.settle()
		w.expect(w.at(2).Standing() == backend.Proven, "it is proven")
	}
}

func TestAReplyThatWasOvertakenTakesBackNoVouching(t *testing.T) {
	w := founded(t, 3)
	w.onlyButForHeartbeats(1, 2)
	w.restore(2, w.at(2).disk)
	early := *w.at(2).reply(1)
	HeartbeatReply{}.Pack(&early)
	w.beat(1)
	w.only(1, 2)
	w.alsoHold(MsgHeartbeat) // so it never hears that its Rejoin is committed
	w.at(1).PeerDown(3)      // so no further Rejoin is due
	w.at(2).Vouch()
	w.settle()
	w.only()
	w.deliver(early)
	w.expect(early.Standing == backend.Unproven && w.at(1).peer(2).standing == backend.Proven, "it counts in full")
}

func TestARejoinIsNotTakenForCommittedOnTheWordOfALeaderThatMayLackIt(t *testing.T) {
	w := founded(t, 3)
	w.wipe(2)
	w.onlyButForHeartbeats(1, 2)
	w.beat(1)
	w.only()
	w.deliver(Message{Type: MsgHeartbeat, From: 3, To: 2, Term: 2, Commit: 9})
	w.expect(w.at(2).log.synced == 3 && w.at(2).saveStanding == backend.Stale, "it takes no ticket")
}

func TestACandidateCountsItselfOnlyWithTheStandingThatItHasSynced(t *testing.T) {
	w := founded(t, 3)
	w.restore(2, w.at(2).disk)
	w.only(2, 3)
	w.at(2).stalled = true
	w.at(2).Vouch()
	w.campaign(2)
	w.outwait(2)
	w.expect(w.at(2).term == 1, "it does not pass the pre-vote")
	w.at(2).stalled = false
	w.settle()
	w.expect(w.at(2).Leads(), "and then does, at once")
}

// A Rejoin for that boot would leave its successor unproven, and two voters could not commit another. The model's "probes" rests on this.
func TestALateReplyOfABootThatHasEndedGetsNoRejoin(t *testing.T) {
	w := founded(t, 2)
	w.only(1, 2)
	w.alsoHold(MsgAppendReply)
	w.propose(1, "x")
	late := w.heldOf(MsgAppendReply)
	w.heal()
	w.restore(2, w.at(2).disk)
	w.at(2).Vouch()
	w.pass(time.Second)
	last := w.at(1).log.last
	w.expect(len(late) > 0 && w.at(1).peer(2).standing == backend.Proven, "the new boot counts")
	w.deliver(late...)
	w.pass(5 * time.Second)
	w.expect(w.at(1).log.last == last && w.propose(1, "y") == w.at(1).commit, "the group goes on as it was")
}

// Only a boot that was not proven could be given one. The log has moved on, so its reply does not end the probing.
func TestALateReplyOfAnUnprovenBootThatHasEndedGetsNoRejoin(t *testing.T) {
	w := founded(t, 2)
	w.restore(2, w.at(2).disk)
	w.alsoHold(MsgAppendReply)
	w.propose(1, "x")
	late := w.heldOf(MsgAppendReply)
	w.heal()
	w.restore(2, w.at(2).disk)
	w.at(2).Vouch()
	w.expect(len(late) > 0 && w.serves(1, 2), "the new boot counts")
	w.deliver(late...)
	w.expect(w.serves(1, 2) && w.entriesOf(1, backend.EntryRejoin) == 0, "the group goes on with no Rejoin")
}

// After failed elections it waits for up to eight timeouts, and a vouching takes only a record that was quoted within the last one.
func TestACandidateKeepsQuotingItsRecordsWhileItWaitsForVotes(t *testing.T) {
	w := founded(t, 5)
	w.at(1).becomeFollower(0)
	w.hold = func(m *Message) bool { // all grant the pre-vote, and only host 3 gets to vote
		return m.From != 2 && m.Type != MsgPreVoteReply && m.Type != MsgVoteReply || m.Type == MsgVote && m.To != 3
	}
	w.at(2).attempts = 3
	w.campaign(2)
	w.pass(3 * time.Second)
	w.expect(w.at(2).role == candidate && !w.at(3).host.Elapsed(Timeout, w.at(3).quoted.at), "the voter that has answered has a recent record")
}
