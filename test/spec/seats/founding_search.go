package main

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

func runFounding(words []string) (outcome, error) {
	var m foundingModel
	var walks int
	err := parse(words, map[string]*bool{
		"late": &m.late, "return": &m.oldDisksRun, "unaccepted": &m.unaccepted, "alone": &m.alone, "accepts": &m.accepts, "heal": &m.heal, "always": &m.always,
		"KEEPS_ANSWERS": &m.keepsAnswers, "KEEPS_BOOT": &m.keepsBoot, "NO_TOKEN": &m.noToken, "NO_FENCE": &m.noFence, "DELETE_AT_ONCE": &m.deleteAtOnce, "DELETE_UNCHECKED": &m.deleteUnchecked,
		"DELETE_UNACCEPTED": &m.deleteUnaccepted, "UNOPENED_IF_BLANK": &m.unopenedIfBlank, "ANY_BOOT": &m.anyBoot, "MAJORITY_SHOWN": &m.majorityShown,
		"ELECTS_UNACCEPTED": &m.electsUnaccepted, "BLANK_CAMPAIGNS": &m.blankCampaigns, "STALE_TAKES_ENTRY": &m.staleTakesEntry,
		"YIELDS_TO_ANYONE": &m.yieldsToAnyone, "NEVER_YIELDS": &m.neverYields,
		"FENCE_STAYS": &m.fenceStays, "HIDES_VOTE": &m.hidesVote, "IGNORES_TERMS": &m.ignoresTerms, "IGNORES_BOOTS": &m.ignoresBoots, "FIRST_BLANK": &m.firstBlank,
		"COUNTS_UNACCEPTED": &m.countsUnaccepted, "IGNORES_TICKETS": &m.ignoresTickets, "synced": &m.synced, "NEVER_SERVED": &m.neverServed,
	}, map[string]any{"founders": &m.founders, "attempts": &m.attempts, "crashes": &m.crashes, "disks": &m.newDisks, "campaigns": &m.campaigns, "walks": &walks},
		func() { m.attempts, m.crashes, m.campaigns, m.late = maxAttempts-1, 6, 20, true })
	m.campaigns = cmp.Or(m.campaigns, m.newDisks+1) // one for each leader that is lost, and one for a survivor
	switch {
	case err != nil:
		return outcome{}, err
	case m.founders < 2 || m.founders > maxHosts || m.founders+m.newDisks > maxDisks || m.attempts >= maxAttempts:
		return outcome{}, fmt.Errorf("there must be 2 to %d founders, and at most %d disks and %d attempts", maxHosts, maxDisks, maxAttempts-1)
	case walks > 0:
		return m.walks(walks), nil
	}
	return m.search(), nil
}

// check requires that at most one incarnation has committed. With heal, founding must also finish if the faults end here, on any
// choice of one accepted disk for each host. Unless "always" is given, it need not after an attempt has overlooked another.
func (m *foundingModel) check(s *founding) string {
	committed := 0
	for k := range s.nAttempts {
		if m.committed(&s.attempts[k]) {
			committed++
		}
	}
	switch {
	case committed > 1:
		return "two incarnations commit"
	case m.heal && (m.always || !s.overlooked) && !m.finishesOnAnyDisks(*s, 0):
		return "founding cannot finish"
	}
	return holds.String()
}

func (m *foundingModel) finishesOnAnyDisks(s founding, host uint8) bool {
	if host == m.founders {
		return m.finishes(&s)
	}
	for keep, t := range s.disks[:s.nDisks] {
		if t.host != host || !t.accepted {
			continue
		}
		next := s
		for d := range s.nDisks {
			if s.disks[d].host == host && int(d) != keep {
				next.disks[d] = disk{host: host, gone: true}
			}
		}
		if !m.finishesOnAnyDisks(next, host+1) {
			return false
		}
	}
	return true
}

// finishes restarts every host, lets any incarnation go on that can, and calls Create once more, with NeverServed if that is true.
// Every founder must end with index 2 of the only incarnation that has committed.
func (m *foundingModel) finishes(s *founding) bool {
	u := *m
	u.attempts, u.campaigns = maxAttempts, math.MaxUint8
	each := func(k uint8, kinds ...uint8) {
		for _, kind := range kinds {
			for d := range s.nDisks {
				x := step{kind: kind, k: k, d: d}
				if kind == elect {
					x.voters, x.term = s.electorate(k)
					x.term++
				}
				if kind != ask || !s.attempts[k].founded {
					u.try(s, x)
				}
			}
		}
	}
	for d := range s.nDisks {
		s.reboot(d)
	}
	for k := range s.nAttempts {
		s.attempts[k].led, s.attempts[k].ledTerms = 0, termSet{}
		if each(k, elect); s.attempts[k].led != 0 {
			each(k, take, invite, invite, take)
			return m.allHold(s, k)
		}
	}
	k := s.nAttempts
	u.neverServed = !slices.ContainsFunc(s.attempts[:k], func(a attempt) bool { return m.committed(&a) })
	each(k, create, ask, ask, ask, erase, ask, ask, invite, take, take)
	return m.allHold(s, k)
}

func (m *foundingModel) allHold(s *founding, k uint8) bool {
	for i := range s.nAttempts {
		if m.committed(&s.attempts[i]) != (i == k) {
			return false
		}
	}
	return !slices.ContainsFunc(s.disks[:s.nDisks], func(t disk) bool { return !t.gone && (t.incarnation != k+1 || !t.full) })
}

// steps appends every step that might be taken. A campaign has any voters, and any term up to two beyond the highest.
func (m *foundingModel) steps(s *founding, all []step) []step {
	for k := range max(s.nAttempts, 1) {
		for d := range s.nDisks {
			for kind := range uint8(nSteps) {
				if kind != elect {
					all = append(all, step{kind: kind, k: k, d: d})
				}
			}
			if !m.mayCampaign(s, k, d) {
				continue
			}
			electorate, highest := s.electorate(k)
			if !m.losesDisks() {
				electorate, highest = 0, 0
			}
			for term := uint8(2); term <= highest+2; term++ {
				for voters := range int(electorate) + 1 {
					if set(voters)&^electorate == 0 {
						all = append(all, step{elect, k, d, term, set(voters)})
					}
				}
			}
		}
	}
	return all
}

// search goes breadth first, so the schedule that it finds is a shortest one.
// To save memory it keeps only hashes, and makes a state again from its schedule.
func (m *foundingModel) search() outcome {
	type link struct {
		from uint64
		step
	}
	seed, first := maphash.MakeSeed(), m.start()
	hash := func(s *founding) uint64 { return maphash.Bytes(seed, bytesOf(s)) }
	seen := map[uint64]link{hash(&first): {}}
	schedule := func(at uint64) (trace []step) {
		for l := seen[at]; l.from != 0; l = seen[l.from] {
			trace = append(trace, l.step)
		}
		slices.Reverse(trace)
		return trace
	}
	var steps []step
	for queue := []uint64{hash(&first)}; len(queue) > 0; queue = queue[1:] {
		from, s := queue[0], first
		for _, x := range schedule(from) {
			m.try(&s, x)
		}
		next := s
		steps = m.steps(&s, steps[:0])
		for _, x := range steps {
			if !m.try(&next, x) {
				continue
			}
			at := hash(&next)
			if _, ok := seen[at]; !ok {
				seen[at], queue = link{from, x}, append(queue, at)
				if v := m.check(&next); v != holds.String() {
					return outcome{v, fmt.Sprintf("%d states", len(seen)), m.narrate(schedule(at))}
				}
			}
			next = s
		}
	}
	return outcome{verdict: holds.String(), size: fmt.Sprintf("%d states", len(seen))}
}

// walk runs a random schedule. Most steps belong to the latest attempt, so that it gets somewhere.
// A harsh one has many disks take the same step in a row, and replaces only those that have been elected.
func (m *foundingModel) walk(rng *rand.Rand, harsh bool) (s founding, trace []step) {
	pick := func(n uint8) uint8 { return uint8(rng.UintN(uint(n))) }
	s = m.start()
	calm := 2 + pick(30)
	for range rng.IntN(400 * int(m.founders)) {
		x, disks := step{kind: pick(nSteps), k: max(s.nAttempts, 1) - 1}, only(pick(s.nDisks))
		if pick(3) == 0 {
			x.k = pick(x.k + 1)
		}
		switch fault := x.kind == create || x.kind >= crash; {
		case harsh && x.kind == replace:
			disks = math.MaxUint8
		case fault && pick(calm) != 0:
			continue
		case harsh && x.kind == take && pick(calm) > 1:
			continue
		case harsh && !fault && x.kind != take:
			disks = set(rng.Uint32() | rng.Uint32())
		}
		for x.d = range s.nDisks {
			if !disks.has(x.d) || (harsh && x.kind == replace && !s.disks[x.d].elected) {
				continue
			}
			if x.kind == elect {
				electorate, highest := s.electorate(x.k)
				x.term, x.voters = max(2, highest+2-pick(3)), electorate&set(rng.Uint32())
			}
			if m.try(&s, x) {
				trace = append(trace, x)
			}
		}
	}
	return s, trace
}

// walks runs the random schedules with the seeds from 1 to n. If disks can be lost, each seed has a harsh one too.
func (m *foundingModel) walks(n int) outcome {
	out, failed, shortest := outcome{verdict: holds.String()}, 0, 0
	for seed := range uint64(n) {
		rng := rand.New(rand.NewPCG(seed+1, 1))
		s, trace := m.walk(rng, false)
		v := m.check(&s)
		if v == holds.String() && m.losesDisks() {
			s, trace = m.walk(rng, true)
			v = m.check(&s)
		}
		if v != holds.String() {
			if failed++; failed == 1 || len(trace) < shortest {
				out.verdict, out.story, shortest = v, m.narrate(trace), len(trace)
			}
		}
	}
	out.size = fmt.Sprintf("%d/%d schedules", failed, n)
	return out
}

func (m *foundingModel) narrate(trace []step) string {
	var story strings.Builder
	s := m.start()
	for _, x := range trace {
		m.try(&s, x)
		t, k := s.disks[x.d], fmt.Sprint(x.k+1)
		fmt.Fprintf(&story, "    %c%d %s; it has %+v\n", 'A'+t.host, x.d, [...]string{
			"calls Create", "answers attempt " + k, "answers attempt " + k + ", late", "waits as the late answer reaches attempt " + k,
			"is deleted by attempt " + k, "hears from the leader of incarnation " + k, "takes index 2", fmt.Sprintf("campaigns for term %d, and asks the disks %b", x.term, x.voters),
			"enters a leader's term", "restarts", "is replaced", "is accepted",
		}[x.kind], t.replica)
	}
	return story.String()
}
