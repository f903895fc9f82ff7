package raft

import "github.com/afloat-raft/afloat/backend"

// A store is often moved to a volume by copying it, and the original is left beneath the mount. The two have the same
// seat, ticket and acceptance. If the mount later fails, the original must not pass for the host's store after a reboot,
// or the group would count on a folder that the next mount hides. So a boot names the folder that it runs in, and each record has a boot.
//
//  1. A replica that runs in another folder than its record names has been moved. It keeps its standing
//     and its seat, and gets a Rejoin once the group can spare it. That Rejoin records the move.
//  2. A replica without a mark, whose record is later than its ticket and names another folder, has been left. It is stale.
//  3. A stale replica whose record names another folder, and is accepted, takes the acceptance from its store.
//     It gets no Rejoin until it has synced that record.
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

// isElsewhere reports whether a record is known to be that of another folder than a boot's.
func isElsewhere(seat *backend.Seat, boot uint64) bool {
	return hasMoved(seat, boot) && folderOf(seat.Boot) != 0
}

// wasLeft reports whether a host has gone on in another folder than that of a replica which has no mark.
// An honest replica may miss a Rejoin by a crash, but that one names its own folder.
func wasLeft(seat *backend.Seat, boot uint64, claimed backend.Standing, ticket backend.Ticket) bool {
	return claimed == backend.Unproven && isElsewhere(seat, boot) && isLater(seat.Proof, ticket.Proof)
}

// isSupplanted reports whether the group counts on an accepted store of this host in another folder, and not on this one.
func (n *Node) isSupplanted() bool {
	seat := n.seat(n.host.ID)
	return isElsewhere(seat, n.boot) && seat.Accepted && n.Standing() == backend.Stale
}

// mayNotKnowItIsSupplanted reports whether a stale peer's next record could hide the present one from it, by coming in the same message or snapshot.
func (n *Node) mayNotKnowItIsSupplanted(p *peer) bool {
	known := n.log.snapshot.Index
	if changes := n.log.changes; len(changes) > 0 {
		known = max(known, changes[len(changes)-1].Index)
	}
	seat := n.seat(p.host)
	return p.accepted && isElsewhere(seat, p.boot) && seat.Accepted && p.match < known
}
