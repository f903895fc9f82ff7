package runs

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Answer is what a host has said to a start.
type Answer struct {
	// Notes are its notes of the asker's stores. Hosts is how many hosts it knows, with itself and the retired ones, or 0 if it does not say.
	Notes []Point
	Hosts int
}

// HostAnswer is an answer with the host that has given it, or that it is for.
type HostAnswer struct {
	Host backend.HostID
	Answer
}

// RanOnAnother reports whether the host of a store was last heard on another store. That may have fenced in its place.
func (a Answer) RanOnAnother(store uint64) bool {
	return len(a.Notes) > 0 && a.Notes[len(a.Notes)-1].Store != store
}

// Start is what a host knows as it begins to ask.
type Start struct {
	Host  backend.HostID
	Store uint64
	// Known are the other hosts, and Roster those that the disk has on record, or none. Both are in order.
	Known, Roster []backend.HostID
	// Peers are the members of the host's groups.
	Peers map[backend.HostID]bool
	// Retired counts the hosts that it knows to be retired.
	Retired int
}

// Inquiry counts the answers to the question of one start.
type Inquiry struct {
	start   Start
	keepers []backend.HostID
	// unanswered is in order. It is replaced and never changed, so that it can be shared.
	unanswered []backend.HostID
	// missing has the known hosts, and those of the roster, that have given no answer which counts. heard has those that have given any.
	missing, heard map[backend.HostID]bool
	// unseen is by how many hosts the largest fleet that an answer has named exceeds this start's, counting the retired ones in both.
	unseen int
}

// NewInquiry begins the inquiry of a start.
func NewInquiry(s Start) Inquiry {
	q := Inquiry{start: s, keepers: Keepers(s.Host, s.Known), unanswered: s.Known, missing: map[backend.HostID]bool{}, heard: map[backend.HostID]bool{}}
	for _, host := range slices.Concat(s.Known, s.Roster) {
		q.missing[host] = true
	}
	return q
}

// hosts returns the size of the fleet by this start.
func (q *Inquiry) hosts() int { return len(q.start.Known) + 1 }

// Take counts the first answer of each known host among some. If one shows the store to be old, the store must have been told so.
func (q *Inquiry) Take(answers ...HostAnswer) {
	var taken []backend.HostID
	for _, a := range answers {
		if !q.Awaits(a.Host) || q.heard[a.Host] {
			continue
		}
		taken, q.heard[a.Host] = append(taken, a.Host), true
		q.unseen = max(q.unseen, a.Hosts-q.hosts()-q.start.Retired)
		if !a.RanOnAnother(q.start.Store) {
			delete(q.missing, a.Host)
		}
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

// Unanswered returns the hosts that are silent so far.
func (q *Inquiry) Unanswered() []backend.HostID { return q.unanswered }

// Heard returns how many hosts have answered, and how many were asked.
func (q *Inquiry) Heard() (heard, all int) { return len(q.heard), len(q.start.Known) }

// Keepers returns how many keepers have answered, and how many there are.
func (q *Inquiry) Keepers() (heard, all int) {
	return countFunc(q.keepers, func(host backend.HostID) bool { return q.heard[host] }), len(q.keepers)
}

// MeetsFences reports whether the answers would have shown a disk from before any fence to be old. That goes by the roster, of which
// each host that has been retired since is as good as silent. So is each host that has joined unseen, since it may have become a keeper.
func (q *Inquiry) MeetsFences() bool {
	roster, missing := len(q.start.Roster)+1, len(q.missing)+q.unseen
	silentPeers := countFunc(q.unanswered, func(host backend.HostID) bool { return q.start.Peers[host] })
	hosts := min(q.hosts(), roster)
	heard, keepers := q.Keepers()
	return hosts >= LargeFleet && mayDoWithout(hosts, missing, silentPeers, keepers-heard)
}

// mayDoWithout is the rule for a large fleet. Peers hear a store sooner than its keepers, and may hear it while those are cut off.
// So only one of them may be silent, as in any fleet.
func mayDoWithout(hosts, silent, silentPeers, silentKeepers int) bool {
	return silent <= MayBeSilent(hosts) && silentPeers <= 1 && silentKeepers <= mostSilentKeepers
}

// WouldMeetFences reports what [Inquiry.MeetsFences] would come to after a blackout of the whole fleet, if some known hosts stayed silent.
func WouldMeetFences(self backend.HostID, known, peers, silent []backend.HostID) bool {
	isSilent := func(host backend.HostID) bool { return slices.Contains(silent, host) }
	silentKeepers := 0
	if len(silent) > mostSilentKeepers {
		silentKeepers = countFunc(Keepers(self, known), isSilent)
	}
	return len(known)+1 >= LargeFleet && mayDoWithout(len(known)+1, len(silent), countFunc(peers, isSilent), silentKeepers)
}

// enoughKeepers is one more than the other hosts of a cell of five, which may have been restored too.
const enoughKeepers = 5

// KeepersNeeded returns how many keepers a replica waits for that needs no other host to prove it.
// A majority of the fleet is always enough, so that trusted disks serve as in plain Raft where every host is a voter.
func KeepersNeeded(hosts int) int { return min(enoughKeepers, hosts/2) }

// LacksKeepers reports whether too few keepers have answered for such a replica.
func (q *Inquiry) LacksKeepers() bool {
	heard, _ := q.Keepers()
	return heard < KeepersNeeded(q.hosts()) && len(q.unanswered) > 1
}

// HasFewHosts reports whether the fleet is not a large one.
func (q *Inquiry) HasFewHosts() bool { return q.hosts() < LargeFleet }
