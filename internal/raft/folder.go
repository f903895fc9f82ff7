package raft

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// A store is often moved to a volume by copying it, and the original is left beneath the mount. The two have the same
// seat, ticket and acceptance. If the mount later fails, the original must not pass for the host's store after a reboot,
// or the group would count on a folder that the next mount hides. So a boot names the folder that it runs in, and each record has a boot.
//
//  1. A replica that runs in another folder than its record names has been moved. It keeps its standing
//     and its seat, and gets a Rejoin once the group can spare it. That Rejoin records the move.
//  2. A replica without a mark, whose record is later than its ticket and names another folder, has been left. It is stale.
//  3. A stale replica whose last accepted record is later than its ticket, and names another folder, takes
//     the acceptance from its store. It gets no Rejoin until it has synced that record.
//  4. So a store that starts with such a record, and is still accepted, was not left: see inheritRecord.
//
// An original that returns is then no better than an empty folder. One that has kept its mark is not beneath a volume, since
// the copy would have taken the mark over. The copy may well be the stray one then, so the original is only unproven: see judge.

// From the top, a boot has a bit that says whether it names a folder, the folder's hash, a bit to
// carry into, and random bits. If two folders have the same hash, they are merely not told apart.
const (
	folderShift = 44
	namesFolder = 1 << 63
)

// NewBoot returns the boot of a host that starts in a folder, which is given by its hash, or as 0 if that is not known.
func NewBoot(folder, random uint64) uint64 {
	if folder == 0 {
		return random>>1 | 1
	}
	return namesFolder | folder<<folderShift | random&(1<<(folderShift-1)-1)
}

// folderOf returns 0 for a boot that names no folder.
func folderOf(boot uint64) uint64 {
	if boot&namesFolder == 0 {
		return 0
	}
	return boot >> folderShift
}

// hasMoved reports whether a boot names a folder that its host's record does not.
func hasMoved(seat *backend.Seat, boot uint64) bool {
	return seat != nil && folderOf(boot) != 0 && folderOf(boot) != folderOf(seat.Boot)
}

// mayRecordMove reports whether a peer has moved, and the group can spare it.
func (n *Node) mayRecordMove(p *peer) bool {
	return hasMoved(n.seat(p.host), p.boot) && n.canSpare(p)
}

// canSpare is servesWithout, but a voter that is about to stop is not counted on: should it
// go before it has acknowledged the peer's Rejoin, the group would wait for it, or for a vouching.
func (n *Node) canSpare(p *peer) bool {
	return n.quorum(func(q *peer) bool { return q != p && n.inStep(q) && q.fitness != Draining })
}

// isElsewhere reports whether a record is known to be that of another folder than a boot's.
func isElsewhere(seat *backend.Seat, boot uint64) bool {
	return hasMoved(seat, boot) && folderOf(seat.Boot) != 0
}

// wasLeft reports whether a host has gone on in another folder than that of a replica which has no mark.
// An honest replica may miss a Rejoin by a crash, but that one names its own folder.
func wasLeft(seat *backend.Seat, boot uint64, claimed backend.Standing, ticket backend.Ticket) bool {
	return claimed == backend.Unproven && isElsewhere(seat, boot) && hasMissed(seat, ticket)
}

// hasMissed reports whether a record is later than a ticket's proof, of which a recovery may have left only the index.
func hasMissed(seat *backend.Seat, ticket backend.Ticket) bool {
	if ticket.Proof.Term == 0 {
		return seat.Proof.Index > ticket.Proof.Index
	}
	return isLater(seat.Proof, ticket.Proof)
}

// inheritRecord follows a start. A store that is copied between a Rejoin and its ticket has a later record of another folder, as an
// original has once its leader has sent it the log. But the original lost its acceptance before it synced that. The copy takes
// the record as its proof, and stays unproven. Should it be old after all, it is no worse than any old disk after a reboot.
func (n *Node) inheritRecord() {
	if n.hasMetRecovery() {
		return
	}
	if seat := n.seat(n.host.ID); wasLeft(seat, n.boot, n.standing, n.ticket) && seat.Began == n.ticket.Began && seat.Accepted && n.host.Accepted {
		n.saveTicket.Proof = seat.Proof
		n.stateChanged()
	}
}

// Inherits reports whether the record that inheritRecord took has yet to be synced. Until then the replica shows as stale, and is not.
func (n *Node) Inherits() bool {
	return n.standing == backend.Unproven && n.saveStanding == n.standing && n.saveTicket != n.ticket
}

// isSupplanted reports whether an accepted store of this host, in another folder, has had the seat since this one.
//
// A replica that is made afresh, as by a repair, has no ticket to tell such a record from those of the stores
// before its own. So it judges only by a log that has caught up, or that has come as far as its own Rejoin.
func (n *Node) isSupplanted() bool {
	if n.Standing() != backend.Stale {
		return false
	}
	own := n.seat(n.host.ID)
	caughtUp := n.leader != 0 && n.log.last >= n.leaderCommit || own != nil && own.Boot == n.boot
	last := slices.IndexFunc(n.seats, func(s backend.Seat) bool { return s.Host == n.host.ID && s.Accepted })
	return last >= 0 && isElsewhere(&n.seats[last], n.boot) && hasMissed(&n.seats[last], n.saveTicket) && (n.standing != backend.Stale || caughtUp)
}

// hasLostAcceptance reports whether a boot that was given a new seat, and had that accepted, says that its store is not, and the group can spare it.
// Another group has then shown it to be an original. An Accept entry takes the seat's acceptance back, and leaves the replica its seat and its standing,
// so no quorum is lost, whoever dies meanwhile. An earlier build reads that entry as one more acceptance, which changes nothing.
func (n *Node) hasLostAcceptance(p *peer) bool {
	if !p.disowned {
		return false
	}
	seat := n.seat(p.host)
	return seat != nil && seat.Accepted && seat.Boot == p.boot && seat.Began == seat.Proof && n.canSpare(p)
}

// mayNotKnowItIsSupplanted reports whether a stale peer's next record could hide the present one from it, by coming in the same snapshot of an earlier build.
func (n *Node) mayNotKnowItIsSupplanted(p *peer) bool {
	known := n.log.snapshot.Index
	if changes := n.log.changes; len(changes) > 0 {
		known = max(known, changes[len(changes)-1].Index)
	}
	seat := n.seat(p.host)
	return p.accepted && isElsewhere(seat, p.boot) && seat.Accepted && p.match < known
}
