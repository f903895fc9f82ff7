package main

// With folders, each store and each copy has a folder of its own, and the rule is that of internal/raft/folder.go.
// Without, all have one, as copies of a whole device do.

// toVolume is the x of a doCopy by which a host moves to the copy, with its mark, and leaves the original beneath it.
const toVolume = 2

// newFolder returns the folder of the store that is about to be added.
func (m *model) newFolder(s *state) uint8 { return bit(m.folders) * s.nStores }

// moveToVolume lets store i be the copy, since the two are alike.
func (m *model) moveToVolume(s *state, i uint8) {
	original := s.stores[i]
	original.asleep, original.beneath = true, true
	s.stores[i].folder = m.newFolder(s)
	s.stores[s.nStores] = original
	s.nStores++
	s.restart(i, proven)
}

// moveIsCommitted is the assumption about an original: it stays beneath its volume until the group has an accepted seat for the copy.
func (m *model) moveIsCommitted(s *state, original *store) bool {
	r := m.record(s, log{last: s.lastCommitted()}, original.host)
	return r.accepted && r.folder != original.folder && s.newer(r.proof, original.proof)
}

// wasLeft reports whether a host has gone on in another folder than that of a replica which has no mark.
func (m *model) wasLeft(s *state, r record, p *peer) bool {
	return p.standing == unproven && r.seat != noRecord && r.folder != p.folder && s.newer(r.proof, p.proof) && !m.leftKeepsSeat
}

// noteSupplanted takes a store's acceptance, if its log has an accepted store of its host in another folder.
func (m *model) noteSupplanted(s *state, t *store) {
	if !m.folders || m.leftStaysAccepted || t.acceptedAfresh {
		return
	}
	if r := m.record(s, t.log, t.host); r.accepted && r.folder != t.folder && m.ownStanding(s, t) == stale {
		t.accepted = false
	}
}

// mayNotKnowItIsSupplanted reports whether a stale peer's next record could hide the present one from it.
func (m *model) mayNotKnowItIsSupplanted(s *state, c *campaign, r record, p *peer) bool {
	known := c.last
	for known > c.base && s.entries[known].kind == write {
		known = s.entries[known].parent
	}
	return p.accepted && r.accepted && r.folder != p.folder && p.match < known && !m.seatsBeforeItKnows
}
