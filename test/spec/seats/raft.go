package main

// count has a candidate or leader act on what it has heard.
func (m *model) count(s *state, c *campaign) {
	if !c.won {
		if m.quorum(s, c, true, func(_ uint8, p peer) bool { return p.voted }) {
			s.win(c)
		}
		return
	}
	for e := c.last; e > c.commit && s.entries[e].term == c.term; e = s.entries[e].parent {
		if m.quorum(s, c, true, func(_ uint8, p peer) bool { return p.match >= e }) {
			m.commit(s, c, e)
			break
		}
	}
	// ReadIndex: the answer is the commit index, once the leader has committed in its term and a quorum has confirmed it.
	if c.reading && s.entries[c.commit].term == c.term && m.quorum(s, c, !m.unjudgedReads, func(_ uint8, p peer) bool { return p.round == c.round }) {
		if c.reading = false; !s.has(c.commit, c.mustSee) {
			s.broken = staleRead
		}
	}
}

func (s *state) win(c *campaign) {
	for i := range s.nCampaigns {
		if o := &s.campaigns[i]; o.won && o.term == c.term {
			s.broken = twoLeaders
		}
	}
	for e := uint8(1); e <= s.nEntries; e++ {
		if t := s.entries[e].committedIn; t != 0 && t < c.term && !s.has(c.last, e) {
			s.broken = lostWrite
		}
	}
	c.won = true
	for h := range c.peers {
		c.peers[h].voted = false
	}
}

func (m *model) commit(s *state, c *campaign, e uint8) {
	c.commit = e
	if m.committedOnly {
		s.stores[c.store].commit = e
	}
	if m.durable && !s.onAcceptedStore(e) {
		s.broken = notDurable
	}
	for i := range s.nCampaigns {
		if o := &s.campaigns[i]; o.won && o.term > c.term && !s.has(o.last, e) {
			s.broken = lostWrite
		}
	}
	for o := uint8(1); o <= s.nEntries; o++ {
		if s.entries[o].committedIn != 0 && !s.has(e, o) && !s.has(o, e) {
			s.broken = lostWrite
		}
	}
	for ; e != 0; e = s.entries[e].parent {
		if x := &s.entries[e]; x.beneath && (x.accepted || x.kind == accept) && s.broken == holds {
			s.broken = acceptedBeneath
		}
		if t := &s.entries[e].committedIn; *t == 0 || *t > c.term {
			*t = c.term
		}
	}
}

// onAcceptedStore lets a byte copy pass for its original, wherever it lies, and even if it was taken before that was accepted.
func (s *state) onAcceptedStore(e uint8) bool {
	for _, t := range s.stores[:s.nStores] {
		for k := range s.nStores {
			if s.stores[k].id == t.id && s.stores[k].accepted && s.has(t.last, e) {
				return true
			}
		}
	}
	return false
}

// hear is Node.observe: all that a boot said is forgotten with it, and within a boot things only rise.
// The exception is the ticket, which a vouching may move back: a candidate believes the latest reply.
// The engine probes a boot that displaces another at the end of its log, and appends no Rejoin
// for it until that is answered. The model does not wait, which allows more schedules.
func (m *model) hear(s *state, r reply) {
	c := &s.campaigns[r.campaign]
	if !c.running || !s.entries[c.last].members.has(r.host) {
		return
	}
	p := &c.peers[r.host]
	if p.boot == r.boot {
		later := s.newer(r.proof, p.proof) || (r.proof == p.proof && r.vouched)
		said := r.ticket
		if r.standing < p.standing || (r.standing == p.standing && c.won && !later) {
			r.standing, r.ticket, r.vouched = p.standing, p.ticket, p.vouched
		}
		r.match, r.last, r.round = max(r.match, p.match), max(r.last, p.last), max(r.round, p.round)
		r.voted, r.beneath = r.voted || p.voted, r.beneath && p.beneath
		// A store may lose its acceptance on the way to a ticket.
		r.accepted = (r.accepted && said == r.ticket) || (p.accepted && (p.ticket == r.ticket || m.acceptanceSticks))
	}
	r.voted = r.voted && !c.won
	*p = r.peer
	m.count(s, c)
}

// resign ends what store i campaigns for or leads. Its requests stay deliverable.
func (s *state) resign(i uint8) {
	for k := range s.nCampaigns {
		if c := &s.campaigns[k]; c.running && c.store == i {
			*c = campaign{host: c.host, term: c.term, log: c.log, won: c.won}
		}
	}
}

func (s *state) enterTerm(i, term uint8) {
	if t := &s.stores[i]; term > t.term {
		t.term, t.voted = term, false
		s.resign(i)
	}
}

func (s *state) restart(i, atMost uint8) {
	s.resign(i)
	s.boots++
	t := &s.stores[i]
	t.acceptedLast = (t.acceptedLast || t.acceptedAfresh) && atMost == proven
	t.boot, t.standing, t.acceptedAfresh = s.boots, min(t.standing, atMost), false
}

// add has a leader append an entry.
func (m *model) add(s *state, c *campaign, e entry) {
	s.nEntries++
	e.term, e.parent, e.changed = c.term, c.last, s.nEntries
	if last := &s.entries[c.last]; e.kind != change {
		e.config, e.changed = last.config, last.changed
	}
	for h := range m.hosts {
		if !e.members.has(h) {
			c.peers[h] = peer{}
		}
	}
	s.entries[s.nEntries] = e
	c.last, s.stores[c.store].last = s.nEntries, s.nEntries
	m.count(s, c)
}

// compact has store i take a snapshot of what is committed.
func (m *model) compact(s *state, i uint8) {
	t := &s.stores[i]
	t.base = s.committed(t.last, t.term)
	switch {
	case m.firstRecords:
	case m.recordsOfTail:
		t.records = t.last
	default:
		t.records = t.base
	}
	for k := range s.nCampaigns {
		if c := &s.campaigns[k]; c.running && c.store == i && c.last == t.last {
			c.log = t.log
		}
	}
}

// removed reports whether a committed configuration leaves a replica's host out, and its own log does not add it again.
func (s *state) removed(t *store) bool {
	out := s.lastCommitted()
	for out != 0 && s.entries[out].members.has(t.host) {
		out = s.entries[out].parent
	}
	for e := t.last; e > out; e = s.entries[e].parent {
		if s.entries[e].members.has(t.host) && !s.entries[s.entries[e].parent].members.has(t.host) {
			return false
		}
	}
	return out != 0
}
