package record

import "slices"

const (
	copiesTag = "copies"
	// upgradedFloor is the first protocol level that 4e5f285d lacks.
	upgradedFloor = 3

	// As a UUID names its version, a cluster's id says in its low bits that no host of 4e5f285d took part in the founding. So a new store learns that with the id,
	// from whoever tells it. One id in 2²⁴ of that build's has those bits by chance. That build then refuses the stores which this one has added to the cluster.
	upgradedClusterMask, UpgradedClusterBits = 1<<24 - 1, 0x5ec0d2
)

// NewClusterID makes an id of a random number. With upgraded, every store that joins the cluster takes the second format.
func NewClusterID(random uint64, upgraded bool) uint64 {
	if upgraded {
		return random&^upgradedClusterMask | UpgradedClusterBits
	} else if random&upgradedClusterMask == UpgradedClusterBits {
		return random ^ 1
	}
	return max(random, 1)
}

func (r *Record) KeepsCopies() bool {
	return slices.ContainsFunc(r.Extensions, func(e Extension) bool { return e.Tag == copiesTag })
}

func (r *Record) Format() int {
	if r.KeepsCopies() {
		return 2
	}
	return 1
}

func (r *Record) Upgrade() {
	if !r.KeepsCopies() {
		r.Extensions = append(slices.Clip(r.Extensions), Extension{Tag: copiesTag, Required: true})
	}
}

// Join makes the store part of a cluster.
func (r *Record) Join(cluster uint64) {
	if r.ClusterID = cluster; cluster&upgradedClusterMask == UpgradedClusterBits {
		r.Upgrade()
	}
}

// RaiseProtocolFloor never lowers it.
func (r *Record) RaiseProtocolFloor(level uint16) {
	if r.ProtocolFloor = max(r.ProtocolFloor, level); r.ProtocolFloor >= upgradedFloor {
		r.Upgrade()
	}
}
