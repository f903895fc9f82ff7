package runs

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Answer is a host's reply to another host that has just started, and asks whether its disk is old.
type Answer struct {
	// Notes are the answering host's records of how far each of the asker's stores has come. Hosts is how many hosts it
	// knows, including itself and the retired ones, or 0 if it does not say.
	Notes []Point
	Hosts int
}

// HostAnswer is an answer with the host that has given it, or that it is for.
type HostAnswer struct {
	Host backend.HostID
	Answer
}

// RanOnAnother reports whether the asking host was last seen running on a store other than the given one. That other
// store may have had its own position recorded by the fleet (a fence: see [FenceSize]) in this store's place.
func (a Answer) RanOnAnother(store uint64) bool {
	return len(a.Notes) > 0 && a.Notes[len(a.Notes)-1].Store != store
}

// Start is what a starting host knows when it begins to ask the other hosts whether its disk is an old copy.
type Start struct {
	Host  backend.HostID
	Store uint64
	// Known lists the other hosts, and Roster lists those that the disk has on record, if any. Both are sorted.
	Known, Roster []backend.HostID
	// Peers are the members of the host's groups.
	Peers map[backend.HostID]bool
	// Retired counts the hosts that it knows to be retired.
	Retired int
}

// Inquiry counts the answers that a starting host gets when it asks the other hosts whether its disk is an old copy.
type Inquiry struct {
	start   Start
	keepers []backend.HostID
	// unanswered is sorted. It is replaced and never modified, so that it can be shared.
	unanswered []backend.HostID
	// missing has the hosts of Known and Roster that have not given an answer which counts. heard has the hosts that
	// have given any answer.
	missing, heard map[backend.HostID]bool
	// unseen is the number of hosts that have joined without this host's knowledge: the largest fleet size in any
	// answer, minus the size known here. Both sizes include retired hosts.
	unseen int
}

// NewInquiry begins to count the answers to a starting host's question of whether its disk is an old copy.
func NewInquiry(s Start) Inquiry {
	q := Inquiry{start: s, keepers: Keepers(s.Host, s.Known), unanswered: s.Known, missing: map[backend.HostID]bool{}, heard: map[backend.HostID]bool{}}
	for _, host := range slices.Concat(s.Known, s.Roster) {
		q.missing[host] = true
	}
	return q
}

// hosts returns the size of the fleet as the starting host knows it.
func (q *Inquiry) hosts() int { return len(q.start.Known) + 1 }

// Take counts the given answers, but only the first from each known host. If an answer shows the store to be old, the
// caller must already have told the store so.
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

// Drop ends the wait for the answer of a host that was retired. It still counts as silent, since it may have been one
// of the hosts that were relied on to record this store's position.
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

// Keepers returns how many of the hosts that regularly record this store's position have answered, and how many there
// are.
func (q *Inquiry) Keepers() (heard, all int) {
	return countFunc(q.keepers, func(host backend.HostID) bool { return q.heard[host] }), len(q.keepers)
}

// MeetsFences reports whether enough hosts have answered to expose a disk that was copied before any fence. A fence is
// the step in which a leader has many hosts durably record its store's position, before it promotes a learner. The
// answers are counted against the list of hosts on the disk. A listed host that has since been retired counts as
// silent. So does each host that has joined without this one's knowledge, since it may have been chosen to record this
// store's position.
func (q *Inquiry) MeetsFences() bool {
	roster, missing := len(q.start.Roster)+1, len(q.missing)+q.unseen
	silentPeers := countFunc(q.unanswered, func(host backend.HostID) bool { return q.start.Peers[host] })
	hosts := min(q.hosts(), roster)
	heard, keepers := q.Keepers()
	return hosts >= LargeFleet && mayDoWithout(hosts, missing, silentPeers, keepers-heard)
}

// mayDoWithout reports whether a start in a large fleet may proceed although the given numbers of hosts have not
// answered. Peers, which share its groups, learn a store's position sooner than the keepers that it reports to at
// intervals, and may learn it while the keepers are cut off. So only one peer may be silent, as in any fleet.
func mayDoWithout(hosts, silent, silentPeers, silentKeepers int) bool {
	return silent <= MayBeSilent(hosts) && silentPeers <= 1 && silentKeepers <= mostSilentKeepers
}

// WouldMeetFences reports what [Inquiry.MeetsFences] would return after a blackout of the whole fleet, if the hosts in
// silent did not answer.
func WouldMeetFences(self backend.HostID, known, peers, silent []backend.HostID) bool {
	isSilent := func(host backend.HostID) bool { return slices.Contains(silent, host) }
	silentKeepers := 0
	if len(silent) > mostSilentKeepers {
		silentKeepers = countFunc(Keepers(self, known), isSilent)
	}
	return len(known)+1 >= LargeFleet && mayDoWithout(len(known)+1, len(silent), countFunc(peers, isSilent), silentKeepers)
}

// enoughKeepers is how many of the hosts that record a store's position must answer at its start. It is one more than
// the four other hosts in a set of five that hold the same groups, since those may have been restored from a backup
// together with this one.
const enoughKeepers = 5

// KeepersNeeded returns how many of the hosts that record a store's position must answer, before a replica that needs
// no other host's confirmation may count as up to date. A majority of the fleet is always enough, so that where every
// host is a voter, trusted disks serve as in plain Raft.
func KeepersNeeded(hosts int) int { return min(enoughKeepers, hosts/2) }

// LacksKeepers reports whether fewer than [KeepersNeeded] of the hosts that record this store's position have answered,
// and more than one host is still silent.
func (q *Inquiry) LacksKeepers() bool {
	heard, _ := q.Keepers()
	return heard < KeepersNeeded(q.hosts()) && len(q.unanswered) > 1
}

// HasFewHosts reports whether the fleet has fewer than [LargeFleet] hosts.
func (q *Inquiry) HasFewHosts() bool { return q.hosts() < LargeFleet }
