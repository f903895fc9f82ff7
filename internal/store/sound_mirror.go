package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// A rollback mirror exists for cases such as a damaged new backend. So where the authority cannot read something that
// the rollback mirror has, verification goes on without the authority's copy. The damage stays listed, for its replica
// to repair (damage.go).

// passesOver reports whether err may be skipped, because it is damage in the authoritative backend and the mirror
// backend is a rollback mirror. If so, it sets m.passedOver.
func (m *mirror) passesOver(err error) bool {
	_, damage := errors.AsType[suspected](err)
	if damage = damage && m.s.current().WayBack; damage {
		m.passedOver = true
	}
	return damage
}

// standsInUpTo returns the index up to which the mirror backend's entries from first on may be trusted without the
// authoritative backend's. Those that an earlier pass has verified from the device always may. The others are a last
// resort, for when the authority has confirmed damage, and need a hash (given.go) or a read-back that came from the
// mirror's files. Confirmed damage in any group is enough, or a failing disk would hold the host up for lastingTime in
// each group.
func (m *mirror) standsInUpTo(c *shadow, first uint64) uint64 {
	if slices.ContainsFunc(m.s.Damage(), func(d Damage) bool { return d.Blob == 0 }) {
		m.writing.Lock()
		defer m.writing.Unlock()
		if first >= m.given.firstSummed(c.group) || m.readsBackFromFiles && (first > c.inherited || m.readBack) {
			return everything
		}
	}
	return max(c.checked, c.onceChecked)
}

// readStandIn reads entries from the mirror backend in place of the authoritative backend's damaged ones, and checks
// them against their hashes.
func (m *mirror) readStandIn(g backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	entries, err := readMirror(m, g, first, last, maxBytes)
	if err == nil {
		m.writing.Lock()
		err = m.given.check(g, entries)
		m.writing.Unlock()
	}
	if m.moved(g, first, last) {
		return nil, errMoved
	}
	return entries, err
}

// wasReadBack reports whether everything in a newly opened rollback mirror backend has been compared, though it may
// lack later writes. Only an attached mirror has a sync number. All that it had was compared before it was attached,
// and so was each batch before it was given the next. That leaves the last batch, which must match its note, or needs
// no note if it was previewed.
func (s *Store) wasReadBack(mirror *instance) bool {
	noted, same := s.compareWithNoteBeside(s.current().Authority, mirror)
	return s.current().WayBack && mirror.Sequence() != 0 && (same || !noted && mirror.previews())
}

// termAt returns the term that a state gives to an entry of its log.
func termAt(state *backend.State, index uint64) uint64 {
	term := state.Base.Term
	for _, p := range state.Terms {
		if p.Index <= index {
			term = p.Term
		}
	}
	return term
}

// awaitsCheck reports whether a requested verification is still waiting for the check of the authoritative backend to
// end.
func (m *mirror) awaitsCheck() (bool, error) {
	switch c := m.check; {
	case !m.requested || c == nil:
	case !c.ended():
		return true, nil
	case errors.Is(c.err, backend.ErrDamaged):
		m.passedOver = true
	case c.err != nil:
		return true, fmt.Errorf("check the authority: %w", c.err)
	}
	return false, nil
}

// awaitsMending reports whether a requested verification should wait before it ends. It has skipped damage in the
// authoritative backend, and waits up to repairPatience so that the operator learns whether the damage was repaired.
func (m *mirror) awaitsMending() bool {
	if !m.requested || !m.passedOver {
		return false
	}
	s := m.s
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.liveSuspects() {
		if s.options.Now()-c.failedAt <= repairPatience {
			return true
		}
	}
	return false
}
