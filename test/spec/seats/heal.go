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
// The group must heal, by itself if no mark was lost, and otherwise at worst after vouching.
func (m *model) mend(s *state) verdict {
	u, on := m.unbounded(), m.volumes(s)
	if v := u.leaderHeals(s, on); v != holds {
		return v
	} else if v := u.heals(s, on); v != stuck {
		return v
	}
	t := *s
	m.vouchAll(&t, on)
	v := u.heals(&t, on)
	if v == holds && s.used.reboots == 0 {
		return needsVouch
	}
	return v
}

// vouchAll vouches for the given stores. Each takes its proof from the newest log among its own and those of the given
// stores that ask for its vote.
func (m *model) vouchAll(s *state, on []uint8) {
	for _, i := range on {
		t := &s.stores[i]
		newest := t.last
		for _, k := range on {
			if o := &s.stores[k]; o.standing != stale && m.stands(s, o, on) && s.entries[o.last].votes(t.host) && s.newer(o.last, newest) {
				newest = o.last
			}
		}
		if t.standing != stale {
			m.vouch(s, i, newest)
		}
	}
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

// leaderHeals requires that a leader which can go on committing among the stores, and so is never replaced, makes every member proven.
func (m *model) leaderHeals(s *state, on []uint8) verdict {
	for c := range s.nCampaigns {
		k := &s.campaigns[c]
		if !k.running || !k.won || !slices.Contains(on, k.store) || slices.ContainsFunc(on, func(i uint8) bool { return s.stores[i].term > k.term }) {
			continue
		}
		t := *s
		if committed, sound := m.lead(&t, c, on); t.broken != holds {
			return t.broken
		} else if committed && sound != t.entries[t.campaigns[c].last].members {
			return stuck
		}
	}
	return holds
}

// heals requires that someone can be elected among the stores, and that whoever is makes every member proven.
func (m *model) heals(s *state, on []uint8) verdict {
	v := stuck
	for _, i := range on {
		t := *s
		if c, won := m.elect(&t, i, on); won {
			if committed, sound := m.lead(&t, c, on); t.broken != holds {
				return t.broken
			} else if !committed || sound != t.entries[t.campaigns[c].last].members {
				return stuck
			}
			v = holds
		}
	}
	return v
}

// stands reports whether a replica's role has it campaign among the given stores.
// A former voter does not if the change is committed, nor a learner unless one of them asks it to vote.
func (m *model) stands(s *state, t *store, on []uint8) bool {
	e := &s.entries[t.last]
	former := s.entries[s.entries[e.changed].parent].votes(t.host) && s.entries[e.changed].committedIn == 0
	return e.votes(t.host) || former || m.askedToVote(s, t, on)
}

// elect has store i campaign among the given stores.
func (m *model) elect(s *state, i uint8, on []uint8) (c uint8, won bool) {
	if !m.stands(s, &s.stores[i], on) {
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
// whether the write was committed, and which members ended up proven, and with a ticket of their own if the group can spare them.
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
		if t := &s.stores[i]; k.running && t.last == k.last && !(t.vouched && s.entries[k.last].spares(t.host)) && m.ownStanding(s, t) == proven {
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
// With stop, where there have been byte copies, the operator may first have to stop the stores that were replaced.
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
		if !m.stop || s.used.copies == 0 || !m.recoversWithoutReplaced(s, on) {
			return noRecovery
		}
	}
	return holds
}

// recoversWithoutReplaced reports whether a survivor with the newest log is let through, once the stores that this log has replaced are stopped.
func (m *model) recoversWithoutReplaced(s *state, on []uint8) bool {
	return slices.ContainsFunc(on, func(i uint8) bool {
		t := &s.stores[i]
		isNewer := func(k uint8) bool { return s.stores[k].standing != stale && s.newer(s.stores[k].last, t.last) }
		rest := slices.DeleteFunc(slices.Clone(on), func(k uint8) bool {
			o := &s.stores[k]
			return k != i && o.seat != m.record(s, t.log, o.host).seat
		})
		return t.standing != stale && !slices.ContainsFunc(on, isNewer) && !m.refusesRecovery(s, t, rest)
	})
}

func (m *model) canElect(s *state, i uint8, on, vouched []uint8) bool {
	t := *s
	m.vouchAll(&t, vouched)
	_, won := m.elect(&t, i, on)
	return won
}
