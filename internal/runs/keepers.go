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

// mostSilentKeepers is how many more it has in a fleet of any size, so that a host's connections do not grow with the fleet.
const mostSilentKeepers = 4

// Keepers returns those of the known hosts that a host keeps telling its points.
func Keepers(self backend.HostID, known []backend.HostID) []backend.HostID {
	return Ranked(self, known)[:min(len(known), spareKeepers+min(MayBeSilent(len(known)+1), mostSilentKeepers))]
}

// relays is how many hosts ask for all the others. Any one is enough.
const relays = 3

// Relays returns the hosts that ask on behalf of a start, which may include its own. Hosts that know the same fleet choose the same.
// There are none in a fleet so small that every host is a keeper.
func Relays(self backend.HostID, known []backend.HostID) []backend.HostID {
	if len(known) < LargeFleet {
		return nil
	}
	return Ranked(0, append(slices.Clone(known), self))[:relays]
}

// Ranked returns some hosts in an order that differs for each host that asks, and has nothing to do with their ids or zones.
// A host that joins or leaves does not change the order of the others, so an old copy has nearly the same keepers.
// A pair ranks the same from both ends, so a host's first keepers have it as a keeper too. They call it, even if its disk is too old to know them.
func Ranked(self backend.HostID, hosts []backend.HostID) []backend.HostID {
	rank := func(host backend.HostID) uint64 { return mix(mix(uint64(self)) + mix(uint64(host))) }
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

// MayBeSilent returns the most hosts of a fleet whose answers a start may do without, though every host has rebooted.
func MayBeSilent(hosts int) int {
	if hosts < LargeFleet {
		return 1
	}
	return 2 + hosts/40
}

// A start waits for all but one of the hosts that it knows. In a large fleet some are always dead, so it may do without a few more,
// for a group whose leaders have fenced each promotion. Old disks can lose a write of which they are a minority of the voters only
// after a promotion, and only if its leader's disk is among them. A fence has that disk noted by so many hosts that those which may
// be silent, and half of the fleet on old disks too, still leave one. test/spec/keepers is a model of this.

// FenceSize returns how many other hosts must have synced a note for a fence. A small fleet needs none.
// A copy may be from when the fleet was a little larger, and more could be silent.
func FenceSize(hosts int) int {
	if hosts < LargeFleet {
		return 0
	}
	return hosts/2 + MayBeSilent(hosts+hosts/10)
}
