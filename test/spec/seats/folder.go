package main

// With the option folders, each store and each copy has a folder of its own, and the rule is that of
// internal/raft/folder.go. Without it, all have the same folder, as copies of a whole device do.

// toVolume is the x of a doCopy by which a host moves to the copy, with its watermark, and leaves the original beneath
// the volume's mount point.
const toVolume = 2

// newFolder returns the folder of the store that is about to be added.
func (m *model) newFolder(s *state) uint8 { return bit(m.folders) * s.nStores }

// moveToVolume moves a host to a copy of store i. Since the two are alike, store i becomes the copy, and the original
// is added as a new store.
func (m *model) moveToVolume(s *state, i uint8) {
	original := s.stores[i]
	original.asleep, original.beneath = true, true
	s.stores[i].folder = m.newFolder(s)
	s.stores[s.nStores] = original
	s.nStores++
	s.restart(i, proven)
	s.stores[i].acceptedLast = false
}

// moveIsCommitted is the assumption about an original: it stays beneath its volume until the group has an accepted seat for the copy.
func (m *model) moveIsCommitted(s *state, original *store) bool {
	r := m.record(s, log{last: s.lastCommitted()}, original.host)
	return r.accepted && r.folder != original.folder && s.newer(r.proof, original.proof)
}

// wasLeft reports whether a replica without a watermark is an original that its host has left: the seat has a later
// proof, from another folder.
func (m *model) wasLeft(s *state, r record, p *peer) bool {
	return p.standing == unproven && r.seat != noRecord && r.folder != p.folder && s.newer(r.proof, p.proof) && !m.leftKeepsSeat
}

// noteSupplanted withdraws a store's acceptance, if its log has a later accepted store of its host in another folder. A
// store without a ticket decides that only once it has caught up with a leader, or has its own Rejoin.
func (m *model) noteSupplanted(s *state, t *store, c *campaign) {
	if !m.folders || m.leftStaysAccepted || t.acceptedAfresh || t.acceptedLast && t.seat == noSeat || m.ownStanding(s, t) != stale {
		return
	}
	l, r := t.log, m.record(s, t.log, t.host)
	caughtUp := c.won && s.has(t.last, c.commit) || r.boot == t.boot
	for !r.accepted && r.seat != noRecord && !(r.inSnapshot && m.snapshotHasOneRecord) && !m.onlyLastRecord {
		l.last = s.entries[max(r.proof, r.revokedAt)].parent
		r = m.record(s, l, t.host)
	}
	if r.accepted && r.folder != t.folder && (t.standing == stale && caughtUp || t.standing != stale && s.newer(r.proof, t.proof)) {
		t.accepted = false
	}
}

// inheritRecord is called after a start. If an accepted store finds an accepted record of its seat with a later proof,
// it was copied together with that record, so it takes that proof.
func (m *model) inheritRecord(s *state, t *store) {
	p := t.says()
	if r := m.record(s, t.log, t.host); m.wasLeft(s, r, &p) && r.seat == t.seat && r.accepted && (t.accepted || m.anyStoreInherits) {
		t.proof = r.proof
	}
}

// mayNotKnowItIsSupplanted reports whether a stale peer may not have seen that its seat is held by a store in another
// folder. A new seat for the peer could then hide that from it.
func (m *model) mayNotKnowItIsSupplanted(s *state, c *campaign, r record, p *peer) bool {
	known := c.last
	for known > c.base && s.entries[known].kind == write {
		known = s.entries[known].parent
	}
	return p.accepted && r.accepted && r.folder != p.folder && p.match < known && !m.seatsBeforeItKnows
}

// mayRevoke models hasLostAcceptance of internal/raft. It allows a revocation for any member with an accepted seat,
// whatever that member has said.
func (m *model) mayRevoke(s *state, c *campaign, host uint8) bool {
	return m.record(s, c.log, host).accepted && m.withinLimit(s, c, s.entries[c.last].config, only(host))
}

// mayReseat models the build f331ca7, which gave a member a new seat in place of revoking its acceptance. The model has
// no other group that could take a store's acceptance, so a leader may give any proven member a new seat, whatever that
// member has said, if the group can spare it.
func (m *model) mayReseat(s *state, c *campaign, host uint8) bool {
	p, in := s.peer(c, host), s.entries[c.last].config
	return in.members.has(host) && m.standing(s, c, host, &p) == proven &&
		(m.rejoinsAtOnce || m.servesWithout(s, c, host)) && m.withinLimit(s, c, in, only(host))
}
