package main

import "math/bits"

// The standings of a replica.
const (
	stale = iota
	unproven
	proven
)

const (
	noSeat   = 255 // what a stale replica shows
	noRecord = 254 // what a log says of a host that it has not seated; no replica shows it

	maxHosts, maxStores, maxEntries, maxCampaigns, maxHeld = 5, 16, 72, 20, 3
)

// bounds make the model finite. The first three give the group's shape, and the others say how often each thing may happen.
type bounds struct {
	hosts, voters, learners uint8
	entries, campaigns      uint8
	held                    uint8 // how many replies may be late at once
	most                    budget
}

// budget counts the faults, and what operators and clients do.
type budget struct {
	empties, lowered, reboots, crashes, copies, cuts uint8
	accepts, vouches, changes, snapshots, reads      uint8
	reseats, revokes                                 uint8
}

// model is a rule, the bounds within which it is tried, and what is asked of it beyond safety.
type model struct {
	rule
	bounds
	durable bool // every committed entry is on an accepted store
	folders bool // see folder.go; no original beneath a volume is given an accepted seat, unless an operator accepts it
	heal    bool // see mend
	recover bool // see checkGuard
	strict  bool // the same
	exact   bool // the same
	stop    bool // the same
}

// set is a set of hosts.
type set uint8

func only(host uint8) set         { return 1 << host }
func (s set) has(host uint8) bool { return s&only(host) != 0 }
func (s set) size() int           { return bits.OnesCount8(uint8(s)) }
func (s set) majorityOf(voters set) bool {
	return (s & voters).size() > voters.size()/2
}

// config is a membership. It is joint if the voters before and after differ. The other members are learners.
type config struct{ members, before, after set }

func (c config) votes(host uint8) bool { return (c.before | c.after).has(host) }

// spares reports whether the other members can be a quorum without a host.
func (c config) spares(host uint8) bool { return c.majority(c.members &^ only(host)) }

func (c config) majority(s set) bool { return s.majorityOf(c.before) && s.majorityOf(c.after) }

// ticket is what a replica shows to prove its seat. seat is the Rejoin entry that began the seat. proof is the last
// Rejoin for one of the replica's boots that it knows to be committed, or the one that it took when it was vouched for.
// Initial members show 0 and 0.
type ticket struct{ seat, proof uint8 }

// log is a log and the snapshot beneath it. Each field is the number of an entry.
type log struct {
	last    uint8
	base    uint8 // the snapshot's last entry
	records uint8 // the entry as of which the snapshot has the records; under the rule it is base
}

// store is a disk, and the process that runs on it.
type store struct {
	host, id, boot, standing uint8 // byte copies share an id
	term, commit             uint8
	log
	ticket
	voted, accepted bool
	vouched         bool // since it last took a ticket
	asleep, gone    bool // a backup that has not been started; destroyed
	marked          bool // an original that the host has left, with its mark
	folder          uint8
	beneath         bool // an original that a volume has hidden, and that no operator has accepted since
	acceptedAfresh  bool // since it started
	acceptedLast    bool // before that, and each start since has found the mark, in the same folder
	barred          bool // the group has not been whole since then
}

// The kinds of entry.
const (
	write = iota
	rejoin
	accept
	revoke
	change
)

// Entries are numbered from 1 as they are made, and form a tree. Entry 0 is the first snapshot.
type entry struct {
	term, parent, kind   uint8
	host, boot, seat, id uint8 // of a Rejoin
	folder               uint8 // likewise
	beneath              bool  // a Rejoin or an Accept is for such a store
	accepted             bool
	config                     // of the log that ends here
	changed              uint8 // the entry that brought that configuration
	committedIn          uint8 // the first term in which it was committed
}

// peer is what one boot of a host has told a candidate or leader.
type peer struct {
	boot, id, standing, last, match uint8
	round                           uint8 // the last read that it has confirmed
	ticket
	folder                   uint8
	voted, accepted, vouched bool
	beneath                  bool // only the check looks at this
}

// campaign is a candidacy, and the leadership that it may become.
type campaign struct {
	store, host, term, commit uint8
	log
	boots        uint8 // later boots did not answer its pre-vote
	running, won bool
	reading      bool
	round        uint8 // the number of its last read
	mustSee      uint8 // what was committed anywhere when that read arrived
	tookBack     uint8 // unless 0, the Rejoin before which it has cut its log
	peers        [maxHosts]peer
}

type reply struct {
	campaign, host uint8
	peer
}

type counts struct {
	nStores, nEntries, nCampaigns, boots uint8
	used                                 budget
	forkedAt                             [maxStores]uint8 // by id: 0, or since the store's copies have diverged the number of the next entry as of then
	broken                               verdict
	held                                 [maxHeld]reply
}

type state struct {
	counts
	stores    [maxStores]store
	entries   [maxEntries]entry
	campaigns [maxCampaigns]campaign
}

type verdict uint8

const (
	holds verdict = iota
	twoLeaders
	lostWrite
	staleRead
	notDurable
	acceptedBeneath
	stuck
	needsVouch
	needlessRecovery
	noRecovery
)

func (v verdict) String() string {
	return [...]string{
		"holds", "two leaders in a term", "a committed entry is lost", "a read misses a committed entry",
		"a committed entry is on no accepted store", "an original beneath a volume has an accepted seat",
		"stuck with every volume back", "needs vouching though no mark was lost",
		"Recover replaces a group that can elect a leader", "Recover refuses though nobody can be elected",
	}[v]
}

// start returns a group that has just been bootstrapped or recovered: host 0 leads term 1, and every member has an
// accepted seat. The remaining hosts have an empty store that nobody has accepted.
func (m *model) start() (s state) {
	voters, members := only(m.voters)-1, only(m.voters+m.learners)-1
	s.entries[0] = entry{term: 1, config: config{members, voters, voters}}
	for h := range m.hosts {
		s.stores[h] = store{host: h, id: h, boot: 1, ticket: ticket{seat: noSeat}}
		if members.has(h) {
			s.stores[h] = store{host: h, id: h, boot: 1, standing: proven, term: 1, voted: true, accepted: true}
		}
	}
	s.nStores, s.boots, s.nCampaigns = m.hosts, 1, 1
	s.campaigns[0] = campaign{term: 1, boots: s.boots, running: true, won: true}
	return s
}

// has reports whether the log that ends at last has entry e.
func (s *state) has(last, e uint8) bool {
	for last > e {
		last = s.entries[last].parent
	}
	return last == e
}

// newer reports whether the log that ends at a is more up to date than the one that ends at b.
func (s *state) newer(a, b uint8) bool {
	if x, y := s.entries[a].term, s.entries[b].term; x != y {
		return x > y
	}
	return a > b
}

// committed returns the last entry of a log that was committed in the given term or before.
func (s *state) committed(last, term uint8) uint8 {
	for last != 0 && (s.entries[last].committedIn == 0 || s.entries[last].committedIn > term) {
		last = s.entries[last].parent
	}
	return last
}

// lastCommitted returns the last entry that any leader has committed.
func (s *state) lastCommitted() uint8 {
	e := s.nEntries
	for e != 0 && s.entries[e].committedIn == 0 {
		e--
	}
	return e
}

func (t *store) runs() bool { return !t.asleep && !t.gone }

func (t *store) says() peer {
	return peer{boot: t.boot, id: t.id, standing: t.standing, ticket: t.ticket, accepted: t.accepted, vouched: t.vouched, folder: t.folder, beneath: t.beneath}
}

// peer returns what a candidate or leader knows of a host, which may be itself.
func (s *state) peer(c *campaign, host uint8) peer {
	if host != c.host {
		return c.peers[host]
	}
	p := s.stores[c.store].says()
	p.voted, p.match, p.last, p.round = true, c.last, c.last, c.round
	return p
}
