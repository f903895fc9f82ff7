package main

import "slices"

// record is a host's seat, as some log has it.
type record struct {
	ticket
	boot, id, folder     uint8
	accepted, inSnapshot bool
	revokedAt            uint8 // unless 0, the entry that has taken its acceptance
}

// record returns a host's seat in a log. That comes from the host's last Rejoin, committed or not, unless the host has
// been removed since.
func (m *model) record(s *state, l log, host uint8) (r record) {
	for at := l.last; ; at = s.entries[at].parent {
		if at == l.base && at != 0 && !r.inSnapshot {
			at, r.inSnapshot = l.records, true
		}
		switch e := &s.entries[at]; {
		case !e.members.has(host) && (at == 0 || !m.keepsRecords):
			return record{ticket: ticket{seat: noRecord}, id: noRecord}
		case at == 0:
			return record{boot: 1, id: host, accepted: r.revokedAt == 0, revokedAt: r.revokedAt}
		case e.kind == rejoin && e.host == host:
			return record{ticket{e.seat, at}, e.boot, e.id, e.folder, r.accepted || e.accepted && r.revokedAt == 0, r.inSnapshot, r.revokedAt}
		case r.accepted || r.revokedAt != 0: // the last word stands
		case e.kind == revoke && e.host == host:
			r.revokedAt = at
		case e.kind == accept && e.host == host:
			r.accepted = true
		case m.promotionAccepts && e.votes(host) && !s.entries[e.parent].votes(host):
			r.accepted = true
		}
	}
}

// judge returns the standing with which a host's reply counts, when its ticket is compared with its seat in the log l.
func (m *model) judge(s *state, l log, host uint8, p *peer) uint8 {
	if p.standing == stale {
		return stale
	}
	switch r := m.record(s, l, host); {
	case m.noRecord, m.trustsNewcomers && r.seat == noRecord:
	case m.byStore:
		if p.id != r.id || (m.mustReach && !s.has(p.last, r.proof)) {
			return stale
		}
	case p.seat != r.seat, m.wasLeft(s, r, p):
		return stale
	case p.proof != r.proof && !(p.vouched && m.vouchingIsAFlag) && !m.noProof:
		if m.proofOrStale && p.boot != r.boot {
			return stale
		}
		return unproven
	}
	return p.standing
}

// ownStanding is a replica's standing as judged by its own log.
func (m *model) ownStanding(s *state, t *store) uint8 {
	p := t.says()
	p.last = t.last
	return m.judge(s, t.log, t.host, &p)
}

// standing is how a candidate or leader judges a member, itself included.
func (m *model) standing(s *state, c *campaign, host uint8, p *peer) uint8 {
	switch {
	case m.trustsSelf && host == c.host:
		return p.standing
	case m.committedOnly:
		return m.judge(s, log{last: c.commit}, host, p)
	}
	return m.judge(s, c.log, host, p)
}

// quorum reports whether enough voters agree, in both halves of the configuration. That takes either a majority of the
// voters, all proven, or every voter if there are three or more. In the second case an unproven voter counts too, if
// its boot began before the campaign.
func (m *model) quorum(s *state, c *campaign, judged bool, agrees func(host uint8, p peer) bool) bool {
	var sure, counted, copies set
	for h := range m.hosts {
		p := s.peer(c, h)
		if !agrees(h, p) {
			continue
		}
		weight := p.standing
		if judged {
			weight = m.standing(s, c, h, &p)
		}
		if weight == proven {
			sure |= only(h)
		}
		if weight == proven || (weight == unproven && p.boot <= c.boots) {
			counted |= only(h)
		}
		if m.folders && weight == unproven && m.record(s, c.log, h).folder != p.folder {
			copies |= only(h)
		}
	}
	enough := func(voters set) bool {
		if m.majorityPlusOne && (counted&voters).size() > voters.size()/2+1 {
			return true
		}
		return sure.majorityOf(voters) || (counted&voters == voters && voters.size() > 2 && !copies.majorityOf(voters))
	}
	return enough(s.entries[c.last].before) && enough(s.entries[c.last].after)
}

// withinLimit reports whether a majority of a configuration's voters has accepted seats, not counting some hosts.
func (m *model) withinLimit(s *state, c *campaign, in config, without set) bool {
	l, accepted := c.log, set(0)
	if m.limitOnCommit {
		l = log{last: c.commit}
	}
	for h := range m.hosts {
		if m.record(s, l, h).accepted {
			accepted |= only(h)
		}
	}
	if m.limitOnOneHalf {
		in.after = in.before
	}
	return m.noLimit || in.majority(accepted&^without)
}

func (m *model) keepsSeat(s *state, p *peer, r record) bool {
	if m.byStore {
		return p.id == r.id
	}
	return p.seat == r.seat && !m.wasLeft(s, r, p)
}

// awaitsTicket reports whether a seat names the given boot, and that boot has yet to take it as its ticket.
func (s *state) awaitsTicket(r record, boot uint8, t ticket) bool {
	return r.boot == boot && s.newer(r.proof, t.proof)
}

// vouchedProof returns the proof that a replica's ticket gets when an operator vouches for it. newest is the last entry
// of the newest log that the replica knows of.
func (m *model) vouchedProof(s *state, t *store, newest uint8) uint8 {
	if m.vouchesByOwnLog {
		newest = t.last
	}
	for _, last := range [...]uint8{newest, t.last} {
		if r := m.record(s, log{last: last}, t.host); r.seat == t.seat && !m.vouchingKeepsProof && !m.vouchingIsAFlag {
			return r.proof
		}
	}
	return t.proof
}

// servesWithout reports whether the voters that are in step with a leader would be a quorum without a host.
func (m *model) servesWithout(s *state, c *campaign, host uint8) bool {
	return s.entries[c.commit].term == c.term &&
		m.quorum(s, c, true, func(h uint8, p peer) bool { return h != host && p.match >= c.commit })
}

// mayRejoin reports whether a leader appends a Rejoin for a member.
func (m *model) mayRejoin(s *state, c *campaign, host uint8) bool {
	p, r, in := s.peer(c, host), m.record(s, c.log, host), s.entries[c.last].config
	switch {
	case p.boot == 0 || !in.members.has(host):
		return false
	case s.awaitsTicket(r, p.boot, p.ticket):
		return false
	case m.standing(s, c, host, &p) == proven: // a vouched or moved copy shares its proof with its original, until it gets another
		return (p.vouched || p.folder != r.folder) && (m.rejoinsAtOnce || m.servesWithout(s, c, host))
	case m.keepsSeat(s, &p, r) || (m.acceptAtOnce && p.accepted):
		return true
	}
	return m.withinLimit(s, c, in, only(host)) && !m.mayNotKnowItIsSupplanted(s, c, r, &p)
}

// mayCampaign reports whether a replica may campaign, which depends on its durable standing. A replica that its own log
// makes stale does not count itself, but must campaign all the same: it may have the longest log, and so refuse its
// vote to everyone else. For the same reason a former voter campaigns until it knows that its removal is committed, and
// so does a learner that is asked to vote.
func (m *model) mayCampaign(s *state, t *store) bool {
	e := &s.entries[t.last]
	return t.standing != stale && (e.votes(t.host) || s.entries[s.entries[e.changed].parent].votes(t.host) || m.askedToVote(s, t, nil)) &&
		(!m.staleNeverCampaigns || m.ownStanding(s, t) != stale)
}

// askedToVote reports whether t is a voter in the older log of some replica that may campaign. It considers the
// replicas on the stores in on, or on all stores if on is nil.
func (m *model) askedToVote(s *state, t *store, on []uint8) bool {
	for i := range s.nStores {
		o := &s.stores[i]
		if e := &s.entries[o.last]; o.standing != stale && e.votes(o.host) && e.votes(t.host) && s.newer(t.last, o.last) && (on == nil || slices.Contains(on, i)) {
			return s.entries[t.last].members.has(t.host) && !m.learnersNeverCampaign
		}
	}
	return false
}

// mayChange reports whether a leader may go to a configuration. It follows membership.go in internal/raft.
func (m *model) mayChange(s *state, c *campaign, to config) bool {
	e := &s.entries[c.last]
	if s.entries[c.commit].term != c.term || e.changed > c.commit {
		return false
	}
	if e.before != e.after {
		return to == s.afterJoint(c)
	}
	if s.used.changes == m.most.changes || to == e.config || to.after == 0 {
		return false
	}
	var sound set
	for h := range m.hosts {
		if p := s.peer(c, h); m.standing(s, c, h, &p) == proven {
			sound |= only(h)
		}
	}
	for h := range m.hosts {
		if to.after == only(h) && to.after != e.after && s.peer(c, h).vouched && !m.vouchedSoleVoter {
			return false
		}
	}
	ready := to.after == e.after || (to.after&^e.after&^sound == 0 && sound.majorityOf(to.after))
	return ready && (m.changesFreely || m.withinLimit(s, c, to, 0))
}

// target returns the configuration that an action asks for.
// Hosts are added as learners. Voters are demoted one at a time, and promoted or removed in any number.
func (s *state) target(c *campaign, a action) config {
	to, hosts := s.entries[c.last].config, set(a.x)
	switch a.kind {
	case doAdd:
		to.members |= only(a.x)
	case doDemote:
		to.after &^= only(a.x)
		to.before = to.after
	case doDismiss:
		if !to.votes(a.x) {
			to.members &^= only(a.x)
		}
	case doReplace: // of the hosts in x, the learners are promoted and the voters removed
		hosts &= to.members
		if to.after ^= hosts; hosts.size() == 1 {
			to.members, to.before = to.members&^(hosts&to.before), to.after
		}
	default:
		return s.afterJoint(c)
	}
	return to
}

func (s *state) afterJoint(c *campaign) config {
	e := &s.entries[c.last]
	return config{e.members &^ (e.before &^ e.after), e.after, e.after}
}

// learn has a replica learn what is committed up to an entry. The replica takes its own seat as its ticket, if that
// seat names its boot and is committed. Every seat in a snapshot is committed.
func (m *model) learn(s *state, t *store, upTo, term uint8) {
	upTo = s.committed(upTo, term)
	if m.committedOnly {
		t.commit = max(t.commit, upTo)
	}
	r := m.record(s, t.log, t.host)
	if r.inSnapshot && m.noTicketFromSnapshot {
		return
	}
	if s.awaitsTicket(r, t.boot, t.ticket) && (r.inSnapshot || s.has(upTo, r.proof)) {
		t.ticket, t.standing, t.vouched = r.ticket, proven, false
	}
}

// refusesRecovery models the guard of Recover. It refuses if a replica that is not stale answers with a newer log, or
// if a majority of the voters answers and is not stale. It counts that majority by the asker's log, and again by the
// part of that log which each other replica would campaign with.
func (m *model) refusesRecovery(s *state, asker *store, on []uint8) bool {
	var able set
	for _, i := range on {
		t := &s.stores[i]
		p := t.says()
		standing := m.judge(s, asker.log, t.host, &p)
		switch newer := t.standing != stale && s.newer(t.last, asker.last); {
		case newer && m.recoverAtWord:
			standing = m.ownStanding(s, t)
		case newer:
			return true
		case m.recoverUnjudged:
			standing = t.standing
		}
		if standing == proven || (standing == unproven && !m.recoverCountsProven) {
			able |= only(t.host)
		}
		if t.standing != stale && s.newer(asker.last, t.last) && !s.newer(asker.base, t.last) && !m.recoverByOwnLog && m.couldWin(s, asker.log, t.last, on) {
			return true
		}
	}
	return s.entries[asker.last].majority(able)
}

// couldWin reports whether a majority could vote for a log that ends at last, as far as the newer log l can tell.
func (m *model) couldWin(s *state, l log, last uint8, on []uint8) bool {
	for l.last > l.base && s.newer(l.last, last) {
		l.last = s.entries[l.last].parent
	}
	var able set
	for _, i := range on {
		t := &s.stores[i]
		if p := t.says(); !s.newer(t.last, last) && m.judge(s, l, t.host, &p) != stale {
			able |= only(t.host)
		}
	}
	return s.entries[l.last].majority(able)
}
