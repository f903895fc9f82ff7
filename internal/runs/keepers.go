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

// HostAnswer is an answer that passes through a relay, with the host that has given it or that it is for.
type HostAnswer struct {
	Host backend.HostID
	Answer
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
	// unanswered is in order. It is replaced and never changed, so that it can be shared.
	unanswered []backend.HostID
	// hosts is the size of the fleet by this start. everHosts has the retired ones too, and mostEverHosts is the highest that any answer has named.
	hosts, everHosts, mostEverHosts int
	// rosterHosts is the size of the fleet by the roster on the disk.
	rosterHosts int
	// missing has the known hosts, and those of the roster, that have given no answer which counts.
	missing map[backend.HostID]bool
	// heard has those that have given any.
	heard map[backend.HostID]bool
}

// NewInquiry begins the inquiry of a host's store, which has a roster or none. Its peers are the members of its groups.
// It knows of some retired hosts besides the others.
func NewInquiry(self backend.HostID, store uint64, known, roster []backend.HostID, peers map[backend.HostID]bool, retired int) Inquiry {
	hosts, missing := len(known)+1, map[backend.HostID]bool{}
	for _, host := range slices.Concat(known, roster) {
		missing[host] = true
	}
	return Inquiry{
		store: store, keepers: Keepers(self, known), peers: peers, unanswered: slices.Sorted(slices.Values(known)), missing: missing, heard: map[backend.HostID]bool{},
		hosts: hosts, everHosts: hosts + retired, mostEverHosts: hosts + retired, rosterHosts: len(roster) + 1,
	}
}

// Take counts the first answer of each known host among some. If one shows the store to be old, the store must have been told so.
func (q *Inquiry) Take(answers ...HostAnswer) {
	var taken []backend.HostID
	for _, a := range answers {
		if !q.Awaits(a.Host) {
			continue
		}
		taken, q.mostEverHosts = append(taken, a.Host), max(q.mostEverHosts, a.Hosts)
		if !a.RanOnAnother(q.store) {
			delete(q.missing, a.Host)
		}
		q.heard[a.Host] = true
	}
	slices.Sort(taken)
	q.unanswered = without(q.unanswered, taken)
}

// Drop ends the wait for a host that was retired. It stays missing, since a fence may have counted it.
func (q *Inquiry) Drop(host backend.HostID) {
	q.unanswered = without(q.unanswered, []backend.HostID{host})
}

// Awaits reports whether a host is among the unanswered.
func (q *Inquiry) Awaits(host backend.HostID) bool {
	_, found := slices.BinarySearch(q.unanswered, host)
	return found
}

// Keepers returns how many keepers have answered, and how many there are.
func (q *Inquiry) Keepers() (heard, all int) {
	return countFunc(q.keepers, func(host backend.HostID) bool { return q.heard[host] }), len(q.keepers)
}

// Unanswered returns the hosts that are silent so far.
func (q *Inquiry) Unanswered() []backend.HostID { return q.unanswered }

// MeetsFences reports whether the answers would have shown a disk from before any fence to be old. That goes by the roster, of which
// each host that has been retired since is as good as silent. So is each host that has joined unseen, since it may have become a keeper.
//
// Peers hear a store sooner than its keepers, and may hear it while those are cut off. So only one of them may be silent, as in any fleet.
func (q *Inquiry) MeetsFences() bool {
	silentPeers := 0
	for _, host := range q.unanswered {
		if q.peers[host] {
			silentPeers++
		}
	}
	hosts := min(q.hosts, q.rosterHosts)
	heard, _ := q.Keepers()
	return hosts >= LargeFleet && silentPeers <= 1 && heard >= spareKeepers && len(q.missing)+q.mostEverHosts-q.everHosts <= MayBeSilent(hosts)
}

// LacksKeepers reports whether too few keepers have answered even for a replica that needs no other host to prove it.
// A majority of the fleet is always enough, so that trusted disks serve as in plain Raft where every host is a voter.
func (q *Inquiry) LacksKeepers() bool {
	heard, _ := q.Keepers()
	return heard < KeepersNeeded(q.hosts) && len(q.unanswered) > 1
}

// HasFewHosts reports whether the fleet is not a large one.
func (q *Inquiry) HasFewHosts() bool { return q.hosts < LargeFleet }

// KeepersNeeded returns how many keepers such a replica waits for.
func KeepersNeeded(hosts int) int { return min(enoughKeepers, hosts/2) }
