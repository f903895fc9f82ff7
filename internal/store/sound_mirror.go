package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// A damaged new backend is what the way back is for. So where the authority cannot read something that the way back has,
// the mirror goes on without that reading. The damage stays listed, for its replica to repair (damage.go).

// passesOver reports whether err is of damage in the authority, and the mirror is a way back.
func (m *mirror) passesOver(err error) bool {
	_, damage := errors.AsType[suspected](err)
	if damage = damage && m.s.current().WayBack; damage {
		m.passedOver = true
	}
	return damage
}

// standsInUpTo returns how far the mirror's entries from an index on may be believed without the authority's. A pass has read some from
// the device. The rest are a last resort, for damage that has lasted, and need a sum (given.go) or a read-back that came from the mirror's files.
// Any group's damage will do, or a failing disk would hold the host up for lastingTime in each group.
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

// readStandIn reads entries that the mirror stands in for, and holds them to their sums.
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

// wasReadBack reports whether all that a mirror was found with has been compared, though it may lack later writes. Only an attached mirror has
// a sync number. All that it had was compared before it was attached, and so was each batch before it was given the next. The note shows it of the last,
// which needs none if it was previewed.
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

// awaitsCheck reports whether a verification that was asked for has yet to learn that the authority is complete, or is damaged.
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

// awaitsMending reports whether a verification should wait before it ends. It has passed over damage, and
// whoever asked for it is to learn whether that lasts.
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
