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

// enoughKeepers is one more than the other hosts of a cell of five, which may have been restored too.
const enoughKeepers = 5

// Answer is what a host has said in a handshake.
type Answer struct {
	// Notes are its notes of the asker's stores. Hosts is how many hosts it knows, with itself and the retired ones, or 0 if it does not say.
	Notes []Point
	Hosts int
}

// RanOnAnother reports whether the host of a store was last heard on another store. That may have fenced in its place.
func (a Answer) RanOnAnother(store uint64) bool {
	return len(a.Notes) > 0 && a.Notes[len(a.Notes)-1].Store != store
}

// Inquiry counts the answers to the question of one start.
type Inquiry struct {
	store   uint64
	keepers []backend.HostID
	peers   map[backend.HostID]bool
	// unanswered is replaced and never changed, so that it can be shared.
	unanswered []backend.HostID
	// hosts is the size of the fleet by this start. everHosts has the retired ones too, and mostEverHosts is the highest that any answer has named.
	hosts, everHosts, mostEverHosts int
	// void counts the hosts that have since been retired, and the answers that RanOnAnother.
	void         int
	keepersHeard int
}

// NewInquiry begins the inquiry of a host's store. Its peers are the members of its groups. It knows of some retired hosts besides the others.
func NewInquiry(self backend.HostID, store uint64, known []backend.HostID, peers map[backend.HostID]bool, retired int) Inquiry {
	hosts := len(known) + 1
	return Inquiry{
		store: store, keepers: Keepers(self, known), peers: peers, unanswered: known,
		hosts: hosts, everHosts: hosts + retired, mostEverHosts: hosts + retired,
	}
}

// Take counts a known host's answer, once. If that shows the store to be old, the store must have been told so.
func (q *Inquiry) Take(host backend.HostID, a Answer) {
	q.stopAsking(host)
	q.mostEverHosts = max(q.mostEverHosts, a.Hosts)
	if a.RanOnAnother(q.store) {
		q.void++
	}
	if slices.Contains(q.keepers, host) {
		q.keepersHeard++
	}
}

// Drop ends the wait for a host that was retired. A fence may have counted that host, or have been smaller for its absence.
func (q *Inquiry) Drop(host backend.HostID) {
	q.stopAsking(host)
	q.void++
}

func (q *Inquiry) stopAsking(host backend.HostID) {
	q.unanswered = slices.DeleteFunc(slices.Clone(q.unanswered), func(other backend.HostID) bool { return other == host })
}

// Unanswered returns the hosts that are silent so far.
func (q *Inquiry) Unanswered() []backend.HostID { return q.unanswered }

// MeetsFences reports whether the answers would have shown a disk from before any fence to be old. A fence may have counted hosts
// that have joined since the disk was copied, so each of those is as good as silent, as is each that has been retired since.
//
// Peers hear a store sooner than its keepers, and may hear it while those are cut off. So only one of them may be silent, as in any fleet.
func (q *Inquiry) MeetsFences() bool {
	silentPeers := 0
	for _, host := range q.unanswered {
		if q.peers[host] {
			silentPeers++
		}
	}
	return q.hosts >= LargeFleet && silentPeers <= 1 && len(q.unanswered)+q.void+q.mostEverHosts-q.everHosts <= MayBeSilent(q.hosts)
}

// LacksKeepers reports whether too few keepers have answered even for a replica that needs no other host to prove it.
// In a small fleet such a replica must serve though all other hosts are down.
func (q *Inquiry) LacksKeepers() bool {
	return q.hosts >= LargeFleet && q.keepersHeard < enoughKeepers && len(q.unanswered) > 1
}
