package runs

import (
	"cmp"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Other hosts record how far a host's store has come, so that they can recognise an old copy of its disk. The peers
// that share its groups are often restored from a backup together with it. The host therefore also reports its position
// to its keepers, which are chosen from all the hosts that it knows. A host that starts with no record of its own of
// how far its disk was synced asks every known host, which includes its keepers.

// spareKeepers is how many of the hosts that record a store's position (its keepers) have answered, at the least, once
// a start has all the answers that it waits for.
const spareKeepers = 12

// mostSilentKeepers is how many more hosts than spareKeepers may record a store's position, and so the most of them
// whose answer a start may do without. It is a constant so that a host's connections do not grow with the fleet.
const mostSilentKeepers = 4

// Keepers returns the known hosts to which the host self regularly reports how far its store has come.
func Keepers(self backend.HostID, known []backend.HostID) []backend.HostID {
	return Ranked(self, known)[:min(len(known), spareKeepers+min(MayBeSilent(len(known)+1), mostSilentKeepers))]
}

// relays is how many hosts ask the whole fleet, on behalf of all starting hosts, whether their disks are old copies.
// Any one of them is enough.
const relays = 3

// Relays returns the hosts that ask the fleet, on behalf of a starting host, whether its disk is an old copy. It may be
// one of them itself. Hosts that know the same fleet choose the same relays. There are none in a fleet so small that
// every host records every other's position.
func Relays(self backend.HostID, known []backend.HostID) []backend.HostID {
	if len(known) < LargeFleet {
		return nil
	}
	return Ranked(0, append(slices.Clone(known), self))[:relays]
}

// Ranked sorts hosts by rendezvous hashing, in an order that differs for each self and is unrelated to ids and zones.
// The first ones record how far self's store has come. A host that joins or leaves does not change the order of the
// others, so an old copy of the disk chooses nearly the same ones. The hash of a pair is the same from both ends, so
// the first hosts choose self too. They therefore dial it, even if its disk is too old to know them.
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

// LargeFleet is the smallest fleet in which a starting host, which asks all others whether its disk is an old copy, may
// proceed with two of them silent.
const LargeFleet = 15

// MayBeSilent returns how many answers a starting host may do without, when it asks the other hosts of a fleet of the
// given size whether its disk is an old copy. That holds even if every host has rebooted.
func MayBeSilent(hosts int) int {
	if hosts < LargeFleet {
		return 1
	}
	return 2 + hosts/40
}

// A starting host asks whether its disk is an old copy, and waits for answers from all but one of the hosts that it
// knows. In a large fleet some hosts are always dead, so it may do without a few more, for a group whose leaders have
// made a fence before each promotion of a learner. In a fence, many hosts durably record how far the leader's store has
// come.
//
// Restored disks that are a minority of a write's voters can lose that write only after a promotion, and only if the
// promoting leader's disk is among them. The hosts of a fence are so many that one still answers with its record, even
// if the permitted number are silent and half of the fleet is on old disks too. test/spec/keepers is a model of this.

// FenceSize returns how many other hosts must durably record a leader's store position before it promotes a learner (a
// fence). A small fleet needs none. The result has a margin, since a disk may have been copied when the fleet was a
// little larger, and more hosts could be silent.
func FenceSize(hosts int) int {
	if hosts < LargeFleet {
		return 0
	}
	return hosts/2 + MayBeSilent(hosts+hosts/10)
}
