package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// The old backend is kept after a switch for cases such as a damaged new backend. So where the new one cannot read
// something that the old one has, verification goes on without the new one's copy. The damage stays listed, for its
// replica to repair (damage.go).

// passesOver reports whether verification may skip err, because it is damage in the primary backend and the backend
// being verified is the one kept for a rollback. If so, it sets m.passedOver.
func (m *mirror) passesOver(err error) bool {
	_, damage := errors.AsType[suspected](err)
	if damage = damage && m.s.current().WayBack; damage {
		m.passedOver = true
	}
	return damage
}

// standsInUpTo returns the index up to which the second backend's entries from first on may be trusted without
// comparing them with the primary's. Those that an earlier pass has verified from the device always may. The others are
// a last resort, for when the primary has confirmed damage, and need a hash (given.go) or an earlier comparison that
// read from the second backend's files. Confirmed damage in any group is enough, or a failing disk would hold the host
// up while each group's damage was confirmed (lastingTime).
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

// readStandIn reads entries from the second backend in place of the primary backend's damaged ones, and checks them
// against their hashes.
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

// wasReadBack reports whether everything in a newly opened backend that is kept for a rollback has been compared with
// the primary, though it may lack later writes. Such a backend has a batch number only if the writer was giving it
// every batch. All that it had was compared before that began, and so was each batch before it was given the next. That
// leaves the last batch, which must match its recorded hash, unless the backend compares each batch before writing it.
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

// awaitsCheck reports whether a requested verification is still waiting for the check of the primary backend to end.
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
// primary backend, and waits up to repairPatience so that the operator learns whether the damage was repaired.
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
