package main

import "slices"

// check returns what is wrong with a state, or with what would follow if the faults ended there.
func (m *model) check(s *state) verdict {
	v := s.broken
	if v == holds && m.heal {
		v = m.mend(s)
	}
	if v == holds && m.recover {
		v, _ = m.unbounded().checkRecover(s, nil, 0)
	}
	return v
}

// mend ends the faults: every host runs on its volume, and every other store is gone.
// The group must heal, by itself if no mark was lost, and otherwise at worst after vouching. VOUCHES_TWICE also lets an earlier vouching be repeated.
func (m *model) mend(s *state) verdict {
	u, on := m.unbounded(), m.volumes(s)
	if v := u.heals(s, on, false); v != stuck {
		return v
	}
	t := *s
	t.vouch(on...)
	v := u.heals(&t, on, m.vouchesTwice)
	if v == holds && s.used.reboots == 0 && (s.used.vouches == 0 || !m.vouchesTwice) {
		return needsVouch
	}
	return v
}

// volumes returns, for each host, the accepted store that was last given a seat, or else its first.
func (m *model) volumes(s *state) []uint8 {
	on := []uint8{0, 1, 2, 3, 4}[:m.hosts]
	var seats [maxHosts]uint8
	for i := range s.nStores {
		if t := &s.stores[i]; t.accepted && t.standing != stale && t.seat > seats[t.host] {
			on[t.host], seats[t.host] = i, t.seat
		}
	}
	return on
}

func (m *model) unbounded() *model {
	u := *m
	u.entries, u.campaigns = maxEntries-1, maxCampaigns
	return &u
}

// heals requires that someone can be elected among the stores, and that whoever is makes every member proven.
func (m *model) heals(s *state, on []uint8, vouchAgain bool) verdict {
	v := stuck
	for _, i := range on {
		t := *s
		if c, won := m.elect(&t, i, on); won {
			healed := func() bool {
				committed, sound := m.lead(&t, c, on)
				return committed && sound == t.entries[t.campaigns[c].last].members
			}
			ok := healed()
			if !ok && vouchAgain {
				t.vouch(on...)
				ok = healed()
			}
			if t.broken != holds {
				return t.broken
			} else if !ok {
				return stuck
			}
			v = holds
		}
	}
	return v
}

// elect has store i campaign among the given stores. A former voter does not if the change is committed, nor a learner unless one of them asks it to vote.
func (m *model) elect(s *state, i uint8, on []uint8) (c uint8, won bool) {
	t := &s.stores[i]
	e := &s.entries[t.last]
	former := s.entries[s.entries[e.changed].parent].votes(t.host) && s.entries[e.changed].committedIn == 0
	if !e.votes(t.host) && !former && !m.askedToVote(s, t, on) {
		return 0, false
	}
	term := uint8(0)
	for k := range s.nCampaigns {
		term = max(term, s.campaigns[k].term)
	}
	c = s.nCampaigns
	if !m.try(s, action{kind: doStand, i: i, x: term + 1}) {
		return c, false
	}
	for _, v := range on {
		m.try(s, action{kind: doVote, i: v, c: c})
	}
	return c, s.campaigns[c].won
}

// lead has leader c make a write and do all that it can among the given stores. It reports
// whether the write was committed, and which members ended up proven without resting on an operator's word.
func (m *model) lead(s *state, c uint8, on []uint8) (committed bool, sound set) {
	k := &s.campaigns[c]
	m.try(s, action{kind: doWrite, c: c})
	w := k.last
	for busy := true; busy; {
		for range 3 {
			for _, i := range on {
				m.try(s, action{kind: doInstall, i: i, c: c})
				m.try(s, action{kind: doLearn, i: i, c: c, x: k.last})
			}
		}
		busy = m.try(s, action{kind: doLeave, c: c})
		for _, i := range on {
			h := s.stores[i].host
			busy = m.try(s, action{kind: doRejoin, c: c, x: h}) || m.try(s, action{kind: doConfirm, c: c, x: h}) || busy
		}
	}
	for _, i := range on {
		if t := &s.stores[i]; k.running && t.last == k.last && !t.vouched && m.ownStanding(s, t) == proven {
			sound |= only(t.host)
		}
	}
	return k.running && k.commit >= w, sound & s.entries[k.last].members
}

// checkRecover tries Recover's guard on every choice of at most one running store for
// each host from the given one on. It returns the first choice for which the guard is wrong.
func (m *model) checkRecover(s *state, on []uint8, host uint8) (verdict, []uint8) {
	if host == m.hosts {
		return m.checkGuard(s, on), on
	}
	v, wrong := m.checkRecover(s, on, host+1)
	for i := range s.nStores {
		if t := &s.stores[i]; v == holds && t.host == host && t.runs() {
			v, wrong = m.checkRecover(s, append(on, i), host+1)
		}
	}
	return v, wrong
}

// checkGuard requires that a survivor which lacks a committed entry is refused if the stores can elect a leader.
// A strict guard refuses any survivor if they can elect one by a membership that the survivor's log has, at any index.
// An exact one refuses all if they can elect anyone, and lets one through if they cannot, even after vouching.
func (m *model) checkGuard(s *state, on []uint8) verdict {
	refused, allowed := false, false
	for _, i := range on {
		t := &s.stores[i]
		if t.standing == stale {
			continue
		} else if m.refusesRecovery(s, t, on) {
			refused = true
			continue
		}
		allowed = true
		lacks := m.exact || !s.has(t.last, s.lastCommitted())
		for _, c := range on {
			if (lacks || (m.strict && s.has(t.last, s.entries[s.stores[c].last].changed))) && m.canElect(s, c, on, nil) {
				return needlessRecovery
			}
		}
	}
	if m.exact && refused && !allowed && !slices.ContainsFunc(on, func(c uint8) bool { return m.canElect(s, c, on, on) }) {
		return noRecovery
	}
	return holds
}

func (m *model) canElect(s *state, i uint8, on, vouched []uint8) bool {
	t := *s
	t.vouch(vouched...)
	_, won := m.elect(&t, i, on)
	return won
}
