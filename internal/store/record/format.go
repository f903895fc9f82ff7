package record

import "slices"

const (
	// copiesTag names the required extension that marks a store as having on-disk format 2.
	copiesTag = "copies"
	// upgradedFloor is the lowest protocol feature level that only builds with on-disk format 2 support.
	upgradedFloor = 3

	// UpgradedClusterBits, as the low bits of a cluster's id, say that every initial member knew on-disk format 2, much
	// as a UUID names its version. So a new store learns its format together with the id. A build that knows only
	// format 1 draws such an id by chance once in 2²⁴ times, and then refuses the stores that this build has added to
	// the cluster.
	upgradedClusterMask, UpgradedClusterBits = 1<<24 - 1, 0x5ec0d2
)

// NewClusterID makes a cluster's id from a random number. With upgraded, the id tells every store that joins the
// cluster to use on-disk format 2.
func NewClusterID(random uint64, upgraded bool) uint64 {
	if upgraded {
		return random&^upgradedClusterMask | UpgradedClusterBits
	} else if random&upgradedClusterMask == UpgradedClusterBits {
		return random ^ 1
	}
	return max(random, 1)
}

// KeepsCopies reports whether the store has on-disk format 2, in which each small batch is also saved to a backup file.
func (r *Record) KeepsCopies() bool {
	return slices.ContainsFunc(r.Extensions, func(e Extension) bool { return e.Tag == copiesTag })
}

// Format returns the store's format, 1 or 2, which never falls.
//
// In format 1, a batch is synced and then a second sync records it as complete, and version 0.0.6 can take the store
// over at any moment. In format 2, a copy of the batch is synced concurrently with the log instead. Version 0.0.6 would
// overlook that copy, and so mistake a damaged last batch for a torn one. So format 2 is a required extension, which
// that version refuses.
//
// A store is upgraded once no rollout can lead it back to that version: when it joins a cluster that was bootstrapped
// without it, when its protocol floor passes what that version supports, or on the owner's request.
func (r *Record) Format() int {
	if r.KeepsCopies() {
		return 2
	}
	return 1
}

// Upgrade marks the store as having on-disk format 2.
func (r *Record) Upgrade() {
	if !r.KeepsCopies() {
		r.Extensions = append(slices.Clip(r.Extensions), Extension{Tag: copiesTag, Required: true})
	}
}

// Join makes the store part of a cluster, and moves it to on-disk format 2 if the cluster's id says that every member
// knows that format.
func (r *Record) Join(cluster uint64) {
	if r.ClusterID = cluster; cluster&upgradedClusterMask == UpgradedClusterBits {
		r.Upgrade()
	}
}

// RaiseProtocolFloor raises to at least level the protocol level that a release must support to open the store. If that
// shuts out every build that lacks on-disk format 2, it moves the store to that format.
func (r *Record) RaiseProtocolFloor(level uint16) {
	if r.ProtocolFloor = max(r.ProtocolFloor, level); r.ProtocolFloor >= upgradedFloor {
		r.Upgrade()
	}
}
