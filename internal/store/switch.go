package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

const (
	// A hold gives up after firstPatience, and in later tries after up to
	// lastPatience. Both are in addition to a few of this disk's ordinary syncs.
	firstPatience = 25 * time.Millisecond
	lastPatience  = 200 * time.Millisecond
	// A switch that gave up is tried again after a wait between these.
	firstSwitchRetry = 250 * time.Millisecond
	lastSwitchRetry  = 8 * time.Second

	// A switch is tried after a pass that read no more than nearBytes, or else
	// after nearRounds of passes: under a heavy load they may get no smaller.
	nearBytes  = 256 << 10
	nearRounds = 8

	// New snapshots are refused once the old ones have less than gateBytes to go,
	// or after gateRounds of passes. Logs cannot be compacted meanwhile, so the gate
	// opens by itself, at first after firstGate, and then stays open for as long.
	gateBytes  = 64 << 20
	gateRounds = 3
	firstGate  = 5 * time.Second
	lastGate   = 160 * time.Second

	// rereadBytes is the most that is verified afresh, rather than trusted from
	// earlier passes, when a switch is asked for. That much takes a few seconds.
	rereadBytes = 256 << 20
)

// approach is the state of one pending switch.
type approach struct {
	pending bool
	// rounds counts the passes since the mirror was first verified in full.
	rounds int
	// close says that only recent writes are left.
	close                 bool
	tries, gates          int
	tryAt, gateAgainAfter time.Duration
}

// hold keeps the writer from starting a batch. It is under Store.mu.
//
// It is the writer that ends a hold which lasts too long, by setting Store.hold
// to nil. So the bound does not depend on the mirror ever returning from a call.
type hold struct {
	patience time.Duration
	// replacing is the old record, from the moment that the switch is decided.
	// After that there is no giving up.
	replacing *record
	ended     chan struct{}
}

var errGaveUp = errors.New("the writer would wait no longer")

// awaitSwitch is the writer's side of a hold. It needs mu.
func (s *Store) awaitSwitch() {
	h := s.hold
	if h == nil {
		return
	}
	s.mu.Unlock()
	select {
	case <-h.ended:
	case <-time.After(h.patience):
	}
	s.mu.Lock()
	for s.hold != nil && s.hold.replacing != nil {
		s.settled.Wait()
	}
	s.hold, s.gateUntil = nil, 0
}

// intend notes whether a switch is pending.
func (m *mirror) intend(pending bool) {
	if pending == m.approach.pending {
		return
	}
	m.approach = approach{pending: pending}
	if pending && !m.full && m.isSmall() {
		m.startOver(false)
	}
}

// isSmall reports whether the store is quick to read, so that no earlier verification need be trusted.
func (m *mirror) isSmall() bool { return m.survey().totalBytes/2 <= m.s.rereadBytes }

// closeGate refuses new snapshots for a while, if that would let the switch come.
func (m *mirror) closeGate(left backlog) {
	a, now := &m.approach, m.s.options.Now()
	if now < a.gateAgainAfter || now < a.tryAt || left.blobBytes > gateBytes && a.rounds < gateRounds {
		return
	}
	length := doubled(firstGate, lastGate, a.gates)
	a.gates++
	a.gateAgainAfter = now + 2*length
	m.s.setGate(now + length)
}

func (s *Store) setGate(until time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gateUntil = until
}

func doubled(first, last time.Duration, times int) time.Duration {
	return min(first<<min(times, 16), last)
}

func (m *mirror) maySwitch() bool {
	s := m.s
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.blobs.writers == 0 && s.asked.verifies == m.asked.verifies && s.options.Now() >= m.approach.tryAt
}

// nearSwitch ends a pass while a switch is pending: it switches if little is
// left. It reports whether the next pass should follow at once.
func (m *mirror) nearSwitch() (bool, error) {
	a, left := &m.approach, m.survey()
	a.rounds++
	a.close = left.blobBytes == 0 && left.leftBytes <= maxTailBytes
	m.closeGate(left)
	if !m.maySwitch() {
		return false, nil
	}
	if left.blobBytes > 0 || max(int64(m.passBytes), left.leftBytes) > nearBytes && a.rounds < nearRounds {
		return true, nil
	}
	switches := m.tally.switches
	err := m.trySwitch()
	if m.tally.switches > switches { // not under the hold, since a log can block
		r := m.s.current()
		m.s.log.Info("switched backends", "authority", r.authority.backend, "checksum", r.checksum, "held", m.tally.hold)
	}
	if errors.Is(err, errGaveUp) {
		m.s.log.Info("the switch gave way to writes, and will be tried again", "tries", a.tries+1)
		a.tryAt = m.s.options.Now() + doubled(firstSwitchRetry, lastSwitchRetry, a.tries)
		a.tries++
		a.rounds, a.gateAgainAfter = 0, 0
		m.s.setGate(0)
		return false, nil
	}
	return true, err
}

// trySwitch holds the writer, proves the mirror equal, and makes it the authority.
func (m *mirror) trySwitch() error {
	s := m.s
	if err := m.sync(); err != nil { // so that little is left to sync under the hold
		return err
	}
	m.pace(disk.PaceNothing)
	defer func() { m.pace(disk.PaceWrites) }() // by then it may be the old authority
	h := s.beginHold(doubled(firstPatience, lastPatience, m.approach.tries) + 4*s.budget.Resting())
	if h == nil {
		return nil
	}
	defer s.endHold(h)
	began := s.options.Now()
	if _, err := m.follow(); err != nil {
		return err
	}
	if m.survey().blobBytes > 0 { // a snapshot came just before the hold, and copying it is paced
		return nil
	}
	err := m.proveEqual(h)
	m.enter(resting)
	if errors.Is(err, errMoved) {
		err = errGaveUp
	}
	if err != nil {
		return err
	}
	if switched, err := m.decide(h); !switched {
		return err
	}
	m.swap(s.options.Now() - began)
	return nil
}

// beginHold returns once the batch in flight is done. It returns nil if a snapshot is being written.
func (s *Store) beginHold(patience time.Duration) *hold {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.blobs.writers > 0 {
		return nil
	}
	h := &hold{patience: patience, ended: make(chan struct{})}
	s.hold = h
	for s.applying && s.hold == h {
		s.settled.Wait()
	}
	return h
}

func (s *Store) endHold(h *hold) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hold = nil
	close(h.ended)
	s.settled.Broadcast()
}

func (s *Store) holds(h *hold) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hold == h
}

// proveEqual copies, syncs and verifies what is left, and compares all records as both backends read them.
func (m *mirror) proveEqual(h *hold) error {
	for _, p := range []struct {
		phase
		some func(*shadow, extent) (bool, error)
	}{{copying, m.copySome}, {verifying, m.verifySome}} {
		for m.enter(p.phase); len(m.todo) > 0; {
			if m.spent = 0; !m.s.holds(h) {
				return errGaveUp
			}
			if p.phase == verifying {
				m.verifyAbreast()
			}
			if err := errors.Join(m.takeTurns(p.some), m.apply()); err != nil {
				return err
			}
		}
		if err := m.settle(); err != nil {
			return err
		}
	}
	ours, err := m.s.authority.Replicas()
	if err != nil {
		return fmt.Errorf("read the authority's records: %w", err)
	}
	theirs, err := m.records()
	if err != nil {
		return err
	}
	if left := m.survey(); !m.s.holds(h) || left.dirty+left.unchecked > 0 {
		return errGaveUp // with writes flowing, the records may rightly differ
	}
	return compareRecords(ours, theirs)
}

// decide replaces STORE, unless the writer or the operator has got in first.
func (m *mirror) decide(h *hold) (bool, error) {
	s, checksum := m.s, m.checksum()
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	next, err := s.stage(func(r *record) error {
		if !r.pending || r.paused || r.mirror != m.place {
			return errUnchanged
		}
		r.swapRoles(checksum)
		return nil
	})
	if errors.Is(err, errUnchanged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	s.mu.Lock()
	held := s.hold == h && s.err == nil && s.asked.verifies == m.asked.verifies
	if held {
		h.replacing = s.current()
	}
	s.mu.Unlock()
	if !held {
		return false, errGaveUp
	}
	if err := s.install(next); err != nil {
		return false, err
	}
	m.place = h.replacing.authority
	return true, nil
}

// swap exchanges the roles. The two backends are equal, so every shadow is as
// true of the old authority as it was of the old mirror: the way back is verified.
func (m *mirror) swap(held time.Duration) {
	s := m.s
	m.approach, m.measureAt = approach{}, 0
	m.tally.switches++
	m.tally.hold = held

	s.mu.Lock()
	s.authority, s.follower = s.follower, s.authority
	m.instance = s.follower
	s.authority.isMirror.Store(false)
	s.follower.isMirror.Store(true)
	for id, h := range s.blobs.held {
		if s.authority.blobs[id] && s.ledger.names(id) {
			h.home = s.authority
		}
	}
	s.gateUntil, s.space.measureAt = 0, 0
	s.progress.tally = m.tally
	s.mu.Unlock()
}
