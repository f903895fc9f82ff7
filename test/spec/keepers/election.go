package main

import "fmt"

// candidates returns each membership by which a candidate with so many committed entries may count votes. A deposed
// leader may have given the candidate one more change, if the next leader then began with an entry that changes
// nothing.
func (md *model) candidates(s *state, length uint8) []members {
	if m := s.log[length]; s.log[length+1] == m {
		return md.next(m, 1<<md.hosts-1)
	}
	return []members{s.log[length]}
}

// elects describes how a log of the given length can be elected, or returns "" if it cannot. It takes the worst case: a
// host that would refuse its vote is silent if the quorum allows that, and is otherwise restored to just that length.
// The old disks are a minority of the present voters. Any number of other hosts may be on old disks, or may have missed
// their removal.
func (md *model) elects(s *state, length uint8, m members) string {
	var behind set
	for h := range md.hosts {
		if s.last[h] <= length {
			behind |= 1 << h
		}
	}
	if m.quorum(behind) {
		return fmt.Sprint("by the proven ", behind&m.all())
	}
	if m.voters.size() < 3 || m.outgoing.size() < 3 {
		return ""
	}
	old := m.all() &^ behind
	for h := range md.hosts {
		if old.has(h) && s.noted[h] > length {
			return ""
		}
	}
	skipped := md.variant == skipsALearner && m.learners.size() == 1 && m.voters.size()%2 == 1
	for h := range md.hosts {
		switch {
		case !m.learners.has(h) || skipped || md.shows(s, h, s.last[h]) <= length:
		case md.variant == erasedLearnerCounts || md.variant == learnerDoesNotAsk || md.mayHide(s, h, length):
			old |= 1 << h
		default:
			return ""
		}
	}
	if !s.log[s.head].minority(old) && md.variant != oldMajority {
		return ""
	}
	return fmt.Sprint("by every voter, with the old disks ", old)
}

// mayHide reports whether a learner can be restored to a disk that no note exposes, and that shows no more than the
// given length.
func (md *model) mayHide(s *state, host int, length uint8) bool {
	for copied := s.noted[host]; copied < s.last[host]; copied++ {
		if md.shows(s, host, copied) <= length {
			return true
		}
	}
	return false
}

// shows returns the shortest log that a disk of the given length may show to a roll call. A host that is a learner by
// its own log shows only what it knows to be committed, which is every change of members but its last.
func (md *model) shows(s *state, host int, length uint8) uint8 {
	if s.log[length].all().has(host) {
		return length
	}
	for changes := 0; length > 0 && md.variant != learnerShowsNothing; length-- {
		if s.log[length] != s.log[length-1] {
			if changes++; changes == 2 {
				return length
			}
		}
	}
	return 0
}

// search returns how many states it has visited, and the first story of a lost write, or "".
func (md *model) search() (states int, story string) {
	var start state
	start.log[0] = plain(1<<md.voters-1, 0)
	seen := map[state]struct{}{}
	var visit func(s state)
	visit = func(s state) {
		if story != "" {
			return
		}
		isLast := int(s.head) == md.entries
		if !isLast { // The last level is checked and not kept, so its states may count twice.
			if _, again := seen[s]; again {
				return
			}
			seen[s] = struct{}{}
		}
		states++
		if story = md.check(&s); !isLast {
			md.steps(&s, visit)
		}
	}
	visit(start)
	return states, story
}

func (md *model) check(s *state) string {
	for length := range s.head {
		for _, m := range md.candidates(s, length) {
			if how := md.elects(s, length, m); how != "" {
				return md.describe(s) + fmt.Sprintf("a log with %d of those entries, the voters %v and the learners %v is elected %s\n", length, m.all(), m.learners, how)
			}
		}
	}
	return ""
}

func (md *model) describe(s *state) (text string) {
	for i, m := range s.log[:s.head+1] {
		text += fmt.Sprintf("%d: voters %v", i, m.voters)
		if m.outgoing != m.voters {
			text += fmt.Sprint(" and ", m.outgoing)
		}
		text += fmt.Sprintln(" learners", m.learners)
	}
	return text + fmt.Sprintf("lengths %v, noted %v\n", s.last[:md.hosts], s.noted[:md.hosts])
}
