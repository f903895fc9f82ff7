package store

import (
	"slices"
)

// A store has one of two formats. In the first, a batch is synced and then stamped, and 4e5f285d can take the store over at any moment.
// In the second, a copy of the batch is synced beside the log (copies.go). 4e5f285d would overlook that copy, and so take a
// damaged last batch for a torn one. So the format is a required extension of STORE, which that build refuses, and it never falls.
//
// A store is upgraded once no rollout can lead it to 4e5f285d: as it joins a cluster that was founded without that build,
// as its floor passes what that build supports, or by [Store.Upgrade].

const (
	copiesTag = "copies"
	// upgradedFloor is the first protocol level that 4e5f285d lacks.
	upgradedFloor = 3

	// As a UUID names its version, a cluster's id says in its low bits that no host of 4e5f285d took part in the founding. So a new store learns that with the id,
	// from whoever tells it. One id in 2²⁴ of that build's has those bits by chance. That build then refuses the stores which this one has added to the cluster.
	upgradedClusterMask, upgradedClusterBits = 1<<24 - 1, 0x5ec0d2
)

// NewClusterID makes an id of a random number. With upgraded, every store that joins the cluster takes the second format.
func NewClusterID(random uint64, upgraded bool) uint64 {
	if upgraded {
		return random&^upgradedClusterMask | upgradedClusterBits
	} else if random&upgradedClusterMask == upgradedClusterBits {
		return random ^ 1
	}
	return max(random, 1)
}

func (r *record) keepsCopies() bool {
	return slices.ContainsFunc(r.extensions, func(e extension) bool { return e.tag == copiesTag })
}

func (r *record) format() int {
	if r.keepsCopies() {
		return 2
	}
	return 1
}

func (r *record) upgrade() {
	if !r.keepsCopies() {
		r.extensions = append(slices.Clip(r.extensions), extension{tag: copiesTag, required: true})
	}
}

// join makes the store part of a cluster.
func (r *record) join(cluster uint64) {
	if r.clusterID = cluster; cluster&upgradedClusterMask == upgradedClusterBits {
		r.upgrade()
	}
}

// raiseProtocolFloor never lowers it.
func (r *record) raiseProtocolFloor(level uint16) {
	if r.protocolFloor = max(r.protocolFloor, level); r.protocolFloor >= upgradedFloor {
		r.upgrade()
	}
}

// Upgrade durably gives the store the second format.
func (s *Store) Upgrade() error {
	return s.amend(func(r *record) error {
		if r.keepsCopies() {
			return errUnchanged
		}
		r.upgrade()
		return nil
	})
}
