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

// A boot number identifies one start of a host, and also the data folder that it runs in. From the highest bit down, it
// has: a flag that says whether it names a folder, the folder's hash, a spare bit that absorbs the carry when the
// number is incremented, and random bits. If two folders have the same hash, they are merely not told apart.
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

// folderOf returns a value that is equal for the start ids (boots) of all processes that ran in one data folder, or 0
// for an id that names no folder.
func folderOf(boot uint64) uint64 {
	if boot&namesFolder == 0 {
		return 0
	}
	return boot >> folderShift
}

// hasMoved reports whether a replica's start id (boot) names a data folder, and the log's record of its host's store
// (seat) names another folder or none.
func hasMoved(seat *backend.Seat, boot uint64) bool {
	return seat != nil && folderOf(boot) != 0 && folderOf(boot) != folderOf(seat.Boot)
}

// mayRecordMove reports whether a peer has moved to another data folder, and the group has a quorum without it while
// the Rejoin entry that records the move is committed.
func (n *Node) mayRecordMove(p *peer) bool {
	return hasMoved(n.seat(p.host), p.boot) && n.canSpare(p)
}

// canSpare reports whether the group has a quorum without a peer. Unlike servesWithout, it does not count a draining
// voter, which is about to stop. If that voter stopped before it had acknowledged the entry that readmits the peer (its
// Rejoin), the group would have to wait for the voter's return, or for an operator to declare a disk current.
func (n *Node) canSpare(p *peer) bool {
	return n.quorum(func(q *peer) bool { return q != p && n.inStep(q) && q.fitness != Draining })
}

// isElsewhere reports whether the log's record of a member's store (seat) and a replica's start id (boot) both name
// data folders, and those folders differ.
func isElsewhere(seat *backend.Seat, boot uint64) bool {
	return hasMoved(seat, boot) && folderOf(seat.Boot) != 0
}

// isCopy reports whether a peer has no sync watermark, and runs in another folder than its seat record names. A reboot
// does not change a folder, so someone has copied that store's files, perhaps from a backup.
func (n *Node) isCopy(p *peer) bool {
	return p.standing == backend.Unproven && isElsewhere(n.seat(p.host), p.boot)
}

// heldByCopies explains that the group waits because most of its voters are copies, or returns "".
func (n *Node) heldByCopies() string {
	if !majority(n.members, func(host backend.HostID) bool { p := n.peer(host); return p != nil && n.isCopy(p) }) {
		return ""
	}
	return "most voters have rebooted on copies of their stores, which lack any writes since they were made; start the hosts on the originals, " +
		"or vouch for them if each copy was made after its host last ran"
}

// wasLeft reports whether a replica whose disk might be old (unproven) is in a data folder that its host has abandoned
// for another. The sign is that the replica has missed a Rejoin entry which names the other folder. A host's real store
// may also miss a Rejoin, by crashing, but that entry then names the store's own folder.
func wasLeft(seat *backend.Seat, boot uint64, claimed backend.Standing, ticket backend.Ticket) bool {
	return claimed == backend.Unproven && isElsewhere(seat, boot) && hasMissed(seat, ticket)
}

// hasMissed reports whether the log has confirmed a member's store (seat) at a later position than the replica's own
// copy of that record (ticket) shows. After MeetRecovery the ticket's position has no term, so only the indexes are
// compared.
func hasMissed(seat *backend.Seat, ticket backend.Ticket) bool {
	if ticket.Proof.Term == 0 {
		return seat.Proof.Index > ticket.Proof.Index
	}
	return isLater(seat.Proof, ticket.Proof)
}

// inheritRecord runs as the replica starts, and keeps a store that was moved by copying from being mistaken for the
// abandoned original.
//
// A store may be copied after a Rejoin entry has confirmed it, but before it has saved that confirmation as its ticket.
// Its log then holds a later confirmation (seat record) that names another folder. So does the original's, once its
// leader has sent it the log. But an original drops the operator's acceptance before it syncs such a record, so a store
// that is still accepted is the copy. The copy takes the record into its ticket, and still counts as possibly old. If
// it is old after all, it is no worse than any old disk after a reboot.
func (n *Node) inheritRecord() {
	if n.hasMetRecovery() {
		return
	}
	if seat := n.seat(n.host.ID); wasLeft(seat, n.boot, n.standing, n.ticket) && seat.Began == n.ticket.Began && seat.Accepted && n.host.Accepted {
		n.saveTicket.Proof = seat.Proof
		n.stateChanged()
	}
}

// Inherits reports whether a moved store has yet to sync the record that makes it the member's store: see
// inheritRecord. Until it has, the replica appears to be on an old disk although it is not.
func (n *Node) Inherits() bool {
	return n.standing == backend.Unproven && n.saveStanding == n.standing && n.saveTicket != n.ticket
}

// isSupplanted reports whether the log shows that this store has been replaced as the group's member by another store
// of this host, in another folder, which an operator has accepted.
//
// A newly created replica, such as one made by a repair, has no record of its own admission (ticket). It cannot tell a
// successor's record from those of the stores that preceded its own. So it decides only once its log has caught up, or
// has reached the Rejoin entry that admits it.
func (n *Node) isSupplanted() bool {
	if n.Standing() != backend.Stale {
		return false
	}
	own := n.seat(n.host.ID)
	caughtUp := n.leader != 0 && n.log.last >= n.leaderCommit || own != nil && own.Boot == n.boot
	last := slices.IndexFunc(n.seats, func(s backend.Seat) bool { return s.Host == n.host.ID && s.Accepted })
	return last >= 0 && isElsewhere(&n.seats[last], n.boot) && hasMissed(&n.seats[last], n.saveTicket) && (n.standing != backend.Stale || caughtUp)
}

// hasLostAcceptance reports whether a peer now says that its store is not accepted (confirmed by an operator to be on
// the real volume), although the log has admitted this start of the peer as a new, accepted store. That happens when
// another group has shown the store to be an original that was abandoned after a copy. The result is false until the
// group has a quorum without the peer.
//
// An Accept entry then revokes the acceptance in the log. The replica still counts in quorums, so no quorum is lost,
// whichever host dies meanwhile.
func (n *Node) hasLostAcceptance(p *peer) bool {
	if !p.disowned {
		return false
	}
	seat := n.seat(p.host)
	return seat != nil && seat.Accepted && seat.Boot == p.boot && seat.Began == seat.Proof && n.canSpare(p)
}

// mayNotKnowItIsSupplanted reports whether a peer on an old store, which still claims an operator's acceptance, has yet
// to sync the log record that shows another store to have replaced it. A new record for the peer must wait until it
// has. Otherwise both records could reach the peer in one snapshot, and a snapshot that an earlier build has stored
// keeps only the later record.
func (n *Node) mayNotKnowItIsSupplanted(p *peer) bool {
	known := n.log.snapshot.Index
	if changes := n.log.changes; len(changes) > 0 {
		known = max(known, changes[len(changes)-1].Index)
	}
	seat := n.seat(p.host)
	return p.accepted && isElsewhere(seat, p.boot) && seat.Accepted && p.match < known
}
