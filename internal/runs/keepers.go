package runs

import (
	"cmp"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// A host's peers are often restored with it, since they share its groups. So it also tells its points to its keepers, which are
// drawn from all the hosts that it knows. A start without a mark asks every known host, and so asks them.

// spareKeepers is how many of a host's keepers have answered, at least, when its start has all the answers that it waits for.
const spareKeepers = 12

// Keepers returns those of the known hosts that a host keeps telling its points.
func Keepers(self backend.HostID, known []backend.HostID) []backend.HostID {
	return Ranked(self, known)[:min(len(known), spareKeepers+MayBeSilent(len(known)+1))]
}

// Ranked returns some hosts in an order that differs for each host that asks, and has nothing to do with their ids or zones.
// A host that joins or leaves does not change the order of the others, so an old copy has nearly the same keepers.
func Ranked(self backend.HostID, hosts []backend.HostID) []backend.HostID {
	rank := func(host backend.HostID) uint64 { return mix(mix(uint64(self)) + uint64(host)) }
	return slices.SortedFunc(slices.Values(hosts), func(a, b backend.HostID) int { return cmp.Compare(rank(a), rank(b)) })
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// LargeFleet is the fewest hosts among which two may be silent.
const LargeFleet = 15

// MayBeSilent returns the most hosts of a fleet whose answers a start may ever do without.
func MayBeSilent(hosts int) int {
	if hosts < LargeFleet {
		return 1
	}
	return 2 + hosts/40
}
