package main

import "slices"

// The kinds of action. Each one's comment says what the action's fields i, c and x mean.
const (
	doStand   = iota // store i campaigns for term x
	doVote           // store i votes for campaign c
	doAppend         // store i takes leader c's log up to x; with x = 0 it is a heartbeat
	doLearn          // the same, and it learns what is committed
	doInstall        // store i installs leader c's snapshot
	doDeliver        // held reply x arrives
	doDrop           // store i cuts what leader c has taken back

	doRead     // a read arrives at leader c
	doWrite    // leader c appends a write
	doRejoin   // leader c appends a Rejoin for host x
	doReseat   // leader c appends a Rejoin that gives the proven host x a new seat, as f331ca7 did in place of doRevoke
	doRevoke   // leader c appends an entry that takes the acceptance from the seat of host x
	doConfirm  // leader c appends an Accept for host x
	doAdd      // leader c adds host x as a learner
	doDismiss  // leader c removes the learner x
	doDemote   // leader c demotes the voter x
	doReplace  // leader c promotes the learners, and removes the voters, in the set x
	doLeave    // leader c leaves a joint configuration
	doTakeBack // leader c steps down, and cuts its log before its Rejoin x

	doEmpty   // host x starts on a new store
	doLower   // store i as it is now starts again, stale: restored under its mark, imported, or (x = 1) taken up and still accepted
	doReboot  // store i loses its mark
	doCrash   // store i restarts with its mark
	doCopy    // store i is copied byte for byte; with x = 1 the host moves to the copy, and leaves the original with its mark; see also toVolume
	doWake    // the copy i starts without a mark, or the original i with its own
	doRelease // the group is whole, so the original i may start again
	doRetire  // every other started copy of store i is destroyed
	doCompact // store i takes a snapshot
	doDelete  // store i hears that it was removed, and deletes its replica
	doVouch   // an operator vouches for store i, and the newest log that it knows of ends at entry x
	doAccept  // an operator accepts store i
)

// What becomes of a reply.
const (
	heard = iota
	lost
	held // and above: the place where it is held
)

type action struct{ kind, i, c, x, fate uint8 }

// try takes an action if it can be taken, and reports whether it could.
func (m *model) try(s *state, a action) bool {
	ok := m.enabled(s, a)
	if ok {
		m.apply(s, a)
	}
	return ok
}

func (m *model) enabled(s *state, a action) bool {
	if a.i >= s.nStores || a.c >= s.nCampaigns {
		return false
	}
	t, c := &s.stores[a.i], &s.campaigns[a.c]
	switch {
	case a.kind == doDeliver:
		return s.held[a.x].boot != 0
	case a.kind >= doEmpty:
		return m.mayBefall(s, t, a)
	case a.kind >= doRead:
		return c.running && c.won && m.leaderMay(s, c, a)
	case !t.runs():
		return false
	case a.kind == doStand:
		return a.x > t.term && s.nCampaigns < m.campaigns && m.mayCampaign(s, t)
	case a.kind == doVote:
		return t.standing != stale && !c.won && t.host != c.host && !s.newer(t.last, c.last) &&
			(c.term > t.term || (c.term == t.term && !t.voted))
	case a.kind == doDrop:
		inTerm := t.term == c.term || m.dropsInLaterTerms && t.term > c.term
		return c.tookBack > t.base && inTerm && s.has(t.last, c.tookBack)
	case a.kind == doInstall:
		return c.won && c.term >= t.term && t.host != c.host && !s.has(t.last, c.base)
	}
	return c.won && c.term >= t.term && s.has(c.last, a.x) && (t.host != c.host || (c.running && c.store == a.i))
}

func (m *model) leaderMay(s *state, c *campaign, a action) bool {
	switch {
	case a.kind == doRead:
		return !c.reading && s.used.reads < m.most.reads
	case a.kind == doTakeBack:
		e := &s.entries[a.x]
		return s.used.cuts < m.most.cuts && e.kind == rejoin && e.term == c.term && (a.x > c.commit || m.takesBackCommitted && a.x > c.base)
	case s.nEntries >= m.entries:
		return false
	case a.kind == doWrite:
		return true
	case a.kind == doRejoin:
		return m.mayRejoin(s, c, a.x)
	case a.kind == doReseat:
		return s.used.reseats < m.most.reseats && m.mayReseat(s, c, a.x)
	case a.kind == doRevoke:
		return s.used.revokes < m.most.revokes && m.mayRevoke(s, c, a.x)
	case a.kind == doConfirm:
		p, r := s.peer(c, a.x), m.record(s, c.log, a.x)
		return p.accepted && !r.accepted && m.keepsSeat(s, &p, r)
	}
	e := &s.entries[c.last]
	return (a.kind == doLeave) == (e.before != e.after) && m.mayChange(s, c, s.target(c, a))
}

func (m *model) mayBefall(s *state, t *store, a action) bool {
	used, most, room := &s.used, &m.most, s.nStores < maxStores
	switch {
	case a.kind == doEmpty:
		return used.empties < most.empties && room
	case a.kind == doWake:
		return t.asleep && m.mayFork(s, t) && (!t.barred || m.earlyOriginal) && (!t.beneath || m.moveIsCommitted(s, t))
	case a.kind == doRelease: // nothing can keep a sole voter from electing itself
		return t.barred && s.isWhole() && !s.entries[t.last].majority(only(t.host))
	case !t.runs():
		return false
	}
	switch a.kind {
	case doLower:
		return used.lowered < most.lowered && room && t.standing != stale
	case doReboot:
		return used.reboots < most.reboots
	case doCrash:
		return used.crashes < most.crashes
	case doCopy:
		return used.copies < most.copies && room && (m.folders || a.x != toVolume)
	case doRetire: // a fork ends when one copy has rejoined since, and the others never run again
		return s.forkedAt[t.id] != 0 && t.proof >= s.forkedAt[t.id] && !s.anyCopy(t, func(o *store) bool { return o.proof > t.proof })
	case doCompact:
		return used.snapshots < most.snapshots && s.committed(t.last, t.term) > t.base
	case doDelete:
		return t.standing != stale && s.removed(t)
	case doVouch: // the operator's word must be true: no copy of the store has gone on without it
		return used.vouches < most.vouches && t.standing != stale && s.forkedAt[t.id] == 0 && m.mayGoBy(s, t, a.x)
	}
	return used.accepts < most.accepts && !t.accepted
}

// mayFork is the assumption about byte copies: those of only a minority of the voters have diverged at a time.
// Where the voters change, and so may be few, that is one.
func (m *model) mayFork(s *state, t *store) bool {
	others := uint8(0)
	for id, at := range s.forkedAt {
		others += bit(at != 0 && uint8(id) != t.id)
	}
	return m.manyForks || others == 0 || (m.most.changes == 0 && others < (m.voters-1)/2)
}

// mayGoBy reports whether a replica that is vouched for may take its proof from the log that ends at an entry. For
// safety any log that ever existed will do. Healing relies on the engine's choice: the log is not older than the
// replica's own, and under a leader the proof does not move back.
func (m *model) mayGoBy(s *state, t *store, last uint8) bool {
	if last > s.nEntries || !m.heal {
		return last <= s.nEntries
	}
	return !s.newer(t.last, last) && (m.movesBackWhenLed || !s.isLed(t) || !s.newer(t.proof, m.vouchedProof(s, t, last)))
}

// isWhole reports whether every store that may vote, even one that was replaced, has all that is committed, and is proven without a vouching.
func (s *state) isWhole() bool {
	return !slices.ContainsFunc(s.stores[:s.nStores], func(t store) bool {
		return t.runs() && t.standing != stale && (t.standing != proven || t.vouched || !s.has(t.last, s.lastCommitted()))
	})
}

// isLed reports whether a replica surely follows a leader: there is one that would have stepped down without it.
func (s *state) isLed(t *store) bool {
	return slices.ContainsFunc(s.campaigns[:s.nCampaigns], func(c campaign) bool {
		return c.running && c.won && c.term == t.term && !s.entries[c.last].spares(t.host)
	})
}

func (s *state) anyCopy(t *store, is func(*store) bool) bool {
	for i := range s.nStores {
		if o := &s.stores[i]; o.id == t.id && is(o) {
			return true
		}
	}
	return false
}

// apply takes an action that is enabled.
func (m *model) apply(s *state, a action) {
	t, c := &s.stores[a.i], &s.campaigns[a.c]
	switch {
	case a.kind >= doEmpty:
		m.befall(s, t, a)
	case a.kind >= doRead:
		m.act(s, c, a)
	case a.kind == doDeliver:
		m.hear(s, s.held[a.x])
	case a.kind == doDrop:
		t.last = s.entries[c.tookBack].parent
		s.resign(a.i)
	case a.kind == doStand:
		s.enterTerm(a.i, a.x)
		t.voted = true
		c = &s.campaigns[s.nCampaigns]
		*c = campaign{store: a.i, host: t.host, term: a.x, log: t.log, commit: t.commit, boots: s.boots, running: true}
		s.nCampaigns++
		m.count(s, c)
	default:
		m.answer(s, t, c, a)
	}
}

// answer has a store act on a request, and reply.
func (m *model) answer(s *state, t *store, c *campaign, a action) {
	s.enterTerm(a.i, c.term)
	switch {
	case a.kind == doVote:
		t.voted = true
	case a.kind == doInstall:
		t.log, a.x = log{c.base, c.base, c.records}, c.base
	case !s.has(t.last, a.x):
		t.last = a.x
	}
	m.noteSupplanted(s, t, c)
	if a.kind >= doLearn {
		m.learn(s, t, a.x, c.term)
	}
	r := reply{campaign: a.c, host: t.host, peer: t.says()}
	r.voted, r.match, r.round = a.kind == doVote, a.x, c.round
	if m.mustReach {
		r.last = t.last
	}
	switch {
	case t.host == c.host:
		m.count(s, c)
	case a.fate == heard:
		m.hear(s, r)
	case a.fate >= held:
		s.held[a.fate-held] = r
	}
}

// act takes a leader's action.
func (m *model) act(s *state, c *campaign, a action) {
	switch a.kind {
	case doRead:
		s.used.reads++
		c.reading, c.round, c.mustSee = true, c.round+1, s.lastCommitted()
		m.count(s, c)
	case doTakeBack:
		s.used.cuts++
		s.stores[c.store].last = s.entries[a.x].parent
		s.resign(c.store)
		c.tookBack = a.x
	case doWrite:
		m.add(s, c, entry{})
	case doRejoin, doReseat:
		s.used.reseats += bit(a.kind == doReseat)
		p, r := s.peer(c, a.x), m.record(s, c.log, a.x)
		e := entry{kind: rejoin, host: a.x, boot: p.boot, id: p.id, folder: p.folder, beneath: p.beneath, seat: r.seat, accepted: r.accepted}
		if a.kind == doReseat || !m.keepsSeat(s, &p, r) {
			e.seat, e.accepted = s.nEntries+1, m.acceptAtOnce && p.accepted
		}
		m.add(s, c, e)
	case doRevoke:
		s.used.revokes++
		m.add(s, c, entry{kind: revoke, host: a.x})
	case doConfirm:
		m.add(s, c, entry{kind: accept, host: a.x, beneath: s.peer(c, a.x).beneath})
	default:
		if a.kind != doLeave {
			s.used.changes++
		}
		m.add(s, c, entry{kind: change, config: s.target(c, a)})
	}
}

// befall applies the actions that need no message, such as faults and an operator's commands.
func (m *model) befall(s *state, t *store, a action) {
	defer func(boot uint8) {
		if t.boot != boot {
			m.inheritRecord(s, t)
		}
	}(t.boot)
	switch a.kind {
	case doEmpty:
		s.used.empties++
		s.addStale(store{host: a.x, folder: m.newFolder(s), ticket: ticket{seat: noSeat}})
	case doLower:
		s.used.lowered++
		n := store{host: t.host, folder: m.newFolder(s), term: t.term, log: t.log, ticket: ticket{seat: noSeat}, accepted: t.accepted && a.x == 1}
		if m.staleKeepsSeat {
			n.ticket = t.ticket
		}
		s.addStale(n)
	case doReboot:
		s.used.reboots++
		s.restart(a.i, unproven)
	case doCrash:
		s.used.crashes++
		afresh := t.acceptedAfresh && t.standing == stale
		s.restart(a.i, proven)
		t.acceptedAfresh = afresh
	case doCopy:
		if s.used.copies++; a.x == toVolume {
			m.moveToVolume(s, a.i)
			return
		}
		s.stores[s.nStores] = *t
		left := &s.stores[s.nStores]
		left.asleep, left.marked, left.barred = true, a.x == 1, a.x == 1
		if left.marked { // the two are alike, so i may as well be the copy
			t.folder = m.newFolder(s)
			s.restart(a.i, unproven)
		} else {
			left.folder = m.newFolder(s)
		}
		s.nStores++
	case doWake:
		t.asleep, s.forkedAt[t.id] = false, s.nEntries+1
		if t.marked {
			s.restart(a.i, proven)
		} else {
			s.restart(a.i, unproven)
		}
	case doRelease:
		t.barred = false
	case doRetire:
		for i := range s.nStores {
			if o := &s.stores[i]; i != a.i && o.id == t.id && !o.asleep {
				o.gone = true
				s.resign(i)
			}
		}
		s.forkedAt[t.id] = 0
	case doCompact:
		s.used.snapshots++
		m.compact(s, a.i)
	case doDelete:
		*t = store{host: t.host, id: t.id, folder: t.folder, beneath: t.beneath, accepted: t.accepted, ticket: ticket{seat: noSeat}}
		s.restart(a.i, stale)
	case doVouch:
		s.used.vouches++
		m.vouch(s, a.i, a.x)
	case doAccept:
		s.used.accepts++
		t.accepted, t.acceptedAfresh, t.beneath = true, m.folders, false
	}
}

func (s *state) addStale(t store) {
	s.boots++
	t.id, t.boot = s.nStores, s.boots
	s.stores[s.nStores] = t
	s.nStores++
}

// vouch makes store i proven. It enters the term of its new proof, so that every Rejoin that it can still be sent is later.
func (m *model) vouch(s *state, i, newest uint8) {
	t := &s.stores[i]
	t.vouched = (t.vouched || t.standing != proven || m.flagsTheProven || m.vouchingIsAFlag) && !m.noRejoinAfterVouching
	t.standing, t.proof = proven, m.vouchedProof(s, t, newest)
	s.enterTerm(i, s.entries[t.proof].term)
}
