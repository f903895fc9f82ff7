package main

import (
	"math/bits"
	"strings"
)

const maxHosts, maxEntries = 8, 8

// set has a bit for each host.
type set uint8

func (s set) size() int      { return bits.OnesCount8(uint8(s)) }
func (s set) has(h int) bool { return s>>h&1 != 0 }

func (s set) String() string {
	var b strings.Builder
	for h := range maxHosts {
		if s.has(h) {
			b.WriteByte(byte('A' + h))
		}
	}
	return "{" + b.String() + "}"
}

// subsets yields every subset, the empty one too.
func (s set) subsets(yield func(set) bool) {
	for sub := s; yield(sub) && sub != 0; sub = (sub - 1) & s {
	}
}

// members is a membership. outgoing equals voters, unless the membership is joint. A learner on standby is in none of
// the sets: it is asked nothing, and is made one of the learners before it is promoted. It differs from any other host
// only in that it may take entries.
type members struct{ voters, outgoing, learners set }

func plain(voters, learners set) members { return members{voters, voters, learners} }

func (m members) all() set { return m.voters | m.outgoing }

func (m members) quorum(s set) bool {
	return 2*(s&m.voters).size() > m.voters.size() && 2*(s&m.outgoing).size() > m.outgoing.size()
}

func (m members) minority(s set) bool {
	return 2*(s&m.voters).size() < m.voters.size() && 2*(s&m.outgoing).size() < m.outgoing.size()
}

// state has the committed log, which is one sequence, so a disk's content is given by its length. An entry that changes
// nothing stands for the first entry of a term, and for all the writes that follow it.
type state struct {
	log [maxEntries + 1]members
	// last is the length of each disk's log, and noted is the length that its peers have noted. A disk that is restored
	// to less than its noted length is exposed when its host asks them.
	last, noted [maxHosts]uint8
	head        uint8
}

type model struct {
	voters, hosts, entries int
	joint, standby         bool
	variant                string
}

// next returns each membership that may follow m. Of the hosts that were never used it takes one, since they are alike.
func (md *model) next(m members, used set) []members {
	all := []members{m}
	if m.voters != m.outgoing {
		return append(all, plain(m.voters, m.learners))
	}
	fresh := false
	for h := range md.hosts {
		switch b := set(1) << h; {
		case m.learners.has(h):
			all = append(all, plain(m.voters|b, m.learners&^b), plain(m.voters, m.learners&^b))
		case m.voters.has(h) && m.voters.size() > 1 && md.variant == removesAtOnce: // or demotes it straight to standby
			all = append(all, plain(m.voters&^b, m.learners))
		case m.voters.has(h) && m.voters.size() > 1:
			all = append(all, plain(m.voters&^b, m.learners|b))
		case !m.voters.has(h) && (used.has(h) || !fresh):
			fresh = fresh || !used.has(h)
			all = append(all, plain(m.voters, m.learners|b))
			if md.variant == promotesFromStandby {
				all = append(all, plain(m.voters|b, m.learners))
			}
		}
	}
	for in := range m.learners.subsets {
		for out := range m.voters.subsets {
			if v := m.voters&^out | in; md.joint && v != 0 && (in|out).size() > 1 {
				all = append(all, members{v, m.voters, m.learners &^ in})
			}
		}
	}
	return all
}

// steps yields each state after one more entry has been committed, by any quorum.
func (md *model) steps(s *state, yield func(state)) {
	m, used := s.log[s.head], set(0)
	for _, e := range s.log {
		used |= e.all() | e.learners
	}
	standbys := set(0)
	if md.standby {
		used, standbys = 1<<md.hosts-1, 1<<md.hosts-1
	}
	for _, to := range md.next(m, used) {
		for _, noted := range md.fences(s, to) {
			for takers := range (to.all() | to.learners | standbys).subsets {
				if !to.quorum(takers) {
					continue
				}
				t := *s
				t.head, t.noted = t.head+1, noted
				t.log[t.head] = to
				for h := range md.hosts {
					if takers.has(h) {
						t.last[h] = t.head
					}
				}
				yield(t)
			}
		}
	}
}

// fences returns what may have been noted before a change: if it promotes a learner, the log of any voter that may be the leader.
func (md *model) fences(s *state, to members) (all [][maxHosts]uint8) {
	m, upTo := s.log[s.head], s.head
	needed := to.voters&^m.all() != 0 && md.variant != noFence
	if md.variant == fencesEarly {
		needed = to.learners&^m.learners != 0
	}
	for md.variant == fenceOutlivesTerm && upTo > 0 && s.log[upTo-1] == m {
		upTo--
	}
	if !needed {
		return append(all, s.noted)
	}
	for h := range md.hosts {
		if m.voters.has(h) && s.last[h] == s.head {
			noted := s.noted
			noted[h] = upTo
			all = append(all, noted)
		}
	}
	return all
}
