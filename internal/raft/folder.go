package raft

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// An operator often moves a store to a volume by copying it, and leaves the original beneath the mount point. The two
// have the same seat, ticket and acceptance. If the mount fails after some reboot, the original must not pass for the
// host's store, or the group would count on a folder that the next mount hides. So each boot number includes a hash of
// the folder that the replica runs in, and each seat record in the log has the boot that it was made for.
//
//  1. A replica has moved if it runs in a different folder than its seat record names. It keeps its standing and its
//     seat, and gets a Rejoin entry once the group has a quorum without it. That Rejoin records the move.
//  2. A replica was left behind if it has no sync watermark, and its seat record is later than its ticket and names
//     another folder. It is stale.
//  3. A stale replica is supplanted if its host's last accepted seat record is later than its ticket, and names another
//     folder. Its whole store then loses its acceptance. It gets no Rejoin until it has synced that record.
//  4. So a store that starts with such a record, and is still accepted, was not left behind: see inheritRecord.
//
// An original that returns is then no better than an empty folder. An original that still has its sync watermark is not
// beneath a volume, since the copy would have taken the watermark over. The copy may well be the stray store then, so
// the original is only unproven: see judge.

// From its highest bit down, a boot number has: a flag that says whether it names a folder, the folder's hash, a spare
// bit that absorbs the carry when a boot is incremented, and random bits. If two folders have the same hash, they are
// merely not told apart.
const (
	folderShift = 44
	namesFolder = 1 << 63
)

// NewBoot returns the number that identifies one start of a host (its boot). The number combines a random value with
// the hash of the host's data folder, which is 0 if the folder is not known.
func NewBoot(folder, random uint64) uint64 {
	if folder == 0 {
		return random>>1 | 1
	}
	return namesFolder | folder<<folderShift | random&(1<<(folderShift-1)-1)
}

// folderOf returns a value that is equal for the boots of one folder, or 0 for a boot (one start of a replica) that
// names no folder.
func folderOf(boot uint64) uint64 {
	if boot&namesFolder == 0 {
		return 0
	}
	return boot >> folderShift
}

// hasMoved reports whether a boot names a folder, and its host's seat record names another folder or none.
func hasMoved(seat *backend.Seat, boot uint64) bool {
	return seat != nil && folderOf(boot) != 0 && folderOf(boot) != folderOf(seat.Boot)
}

// mayRecordMove reports whether a peer has moved to another folder, and the group has a quorum without it while its
// Rejoin is committed.
func (n *Node) mayRecordMove(p *peer) bool {
	return hasMoved(n.seat(p.host), p.boot) && n.canSpare(p)
}

// canSpare reports whether the group has a quorum without a peer. Unlike servesWithout, it does not count a draining
// voter, which is about to stop. If that voter stopped before it had acknowledged the peer's Rejoin, the group would
// have to wait for its return, or for an operator to vouch.
func (n *Node) canSpare(p *peer) bool {
	return n.quorum(func(q *peer) bool { return q != p && n.inStep(q) && q.fitness != Draining })
}

// isElsewhere reports whether a seat record and a boot both name folders, and those folders differ.
func isElsewhere(seat *backend.Seat, boot uint64) bool {
	return hasMoved(seat, boot) && folderOf(seat.Boot) != 0
}

// wasLeft reports whether an unproven replica, which has no sync watermark, was left behind while its host went on in
// another folder. A host's real store may also miss a Rejoin, by crashing, but that Rejoin then names the store's own
// folder.
func wasLeft(seat *backend.Seat, boot uint64, claimed backend.Standing, ticket backend.Ticket) bool {
	return claimed == backend.Unproven && isElsewhere(seat, boot) && hasMissed(seat, ticket)
}

// hasMissed reports whether a seat record is later than the proof in a replica's ticket (a replica's proof that its
// store is the member's). After MeetRecovery a proof has no term, so only the indexes are compared.
func hasMissed(seat *backend.Seat, ticket backend.Ticket) bool {
	if ticket.Proof.Term == 0 {
		return seat.Proof.Index > ticket.Proof.Index
	}
	return isLater(seat.Proof, ticket.Proof)
}

// inheritRecord runs as the replica starts, and keeps a moved store from being mistaken for an original that was left
// behind.
//
// A store that is copied after a Rejoin, but before it has taken the ticket for that Rejoin, holds a later seat record
// that names another folder. So does an original, once its leader has sent it the log. But an original loses its
// acceptance before it syncs such a record, so a store that is still accepted is the copy. The copy takes the record as
// its proof, and stays unproven. If it is old after all, it is no worse than any old disk after a reboot.
func (n *Node) inheritRecord() {
	if n.hasMetRecovery() {
		return
	}
	if seat := n.seat(n.host.ID); wasLeft(seat, n.boot, n.standing, n.ticket) && seat.Began == n.ticket.Began && seat.Accepted && n.host.Accepted {
		n.saveTicket.Proof = seat.Proof
		n.stateChanged()
	}
}

// Inherits reports whether the ticket (a replica's proof that its store is the member's) that inheritRecord took is not
// yet synced. Until it is, the replica appears stale although it is not.
func (n *Node) Inherits() bool {
	return n.standing == backend.Unproven && n.saveStanding == n.standing && n.saveTicket != n.ticket
}

// isSupplanted reports whether another accepted store of this host, in another folder, has held the seat since this
// store held it.
//
// A newly created replica, such as one made by a repair, has no ticket. It cannot tell such a seat record from the
// records of the stores that preceded its own. So it decides only once its log has caught up, or has reached its own
// Rejoin.
func (n *Node) isSupplanted() bool {
	if n.Standing() != backend.Stale {
		return false
	}
	own := n.seat(n.host.ID)
	caughtUp := n.leader != 0 && n.log.last >= n.leaderCommit || own != nil && own.Boot == n.boot
	last := slices.IndexFunc(n.seats, func(s backend.Seat) bool { return s.Host == n.host.ID && s.Accepted })
	return last >= 0 && isElsewhere(&n.seats[last], n.boot) && hasMissed(&n.seats[last], n.saveTicket) && (n.standing != backend.Stale || caughtUp)
}

// hasLostAcceptance reports whether a peer now says that its store is not accepted, although its present boot was given
// a new seat that was accepted. That happens when another group has shown the store to be an original that was left
// behind. The result is false until the group has a quorum without the peer.
//
// An Accept entry then revokes the seat's acceptance. The replica keeps its seat and its standing, so no quorum is
// lost, whichever host dies meanwhile.
func (n *Node) hasLostAcceptance(p *peer) bool {
	if !p.disowned {
		return false
	}
	seat := n.seat(p.host)
	return seat != nil && seat.Accepted && seat.Boot == p.boot && seat.Began == seat.Proof && n.canSpare(p)
}

// mayNotKnowItIsSupplanted reports whether a stale peer that claims to be accepted has yet to sync the seat record that
// supplants it. A new record must wait for that. Otherwise both records could reach the peer in one snapshot, and a
// snapshot that an earlier build has stored keeps only the later record.
func (n *Node) mayNotKnowItIsSupplanted(p *peer) bool {
	known := n.log.snapshot.Index
	if changes := n.log.changes; len(changes) > 0 {
		known = max(known, changes[len(changes)-1].Index)
	}
	seat := n.seat(p.host)
	return p.accepted && isElsewhere(seat, p.boot) && seat.Accepted && p.match < known
}
