package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

const (
	// A hold of the writer times out after firstPatience, and in later tries after up to lastPatience. A few times this
	// disk's ordinary sync time is added to both.
	firstPatience = 25 * time.Millisecond
	lastPatience  = 200 * time.Millisecond
	patientTries  = 3 // the number of tries after which the timeout has reached lastPatience
	// But a switch must eventually succeed, even where its last step always takes longer, as on a starved processor. So
	// the timeout of a switch's holds goes on growing, up to utmostPatience. The host first gives up its leaderships,
	// so that few writes wait for it.
	utmostPatience = 1600 * time.Millisecond
	// A switch that timed out is tried again after a wait that doubles from firstSwitchRetry to lastSwitchRetry.
	firstSwitchRetry = 250 * time.Millisecond
	lastSwitchRetry  = 8 * time.Second

	// A switch is tried after a pass that read no more than nearBytes, or else after nearRounds passes, since under a
	// heavy load the passes may get no smaller.
	nearBytes  = 256 << 10
	nearRounds = 8

	// closeBytes is the largest backlog with which a switch counts as close (approach.close).
	closeBytes = 16 << 20

	// A switch back is usually followed by a drain, and by a restart on a release that lacks the other backend.
	// Flushing and verifying that backend meanwhile would only slow the drain, so the verification waits for
	// restAfterGoingBack.
	restAfterGoingBack = 2 * time.Second
)

// approach is the state of one pending switch.
type approach struct {
	pending bool
	// rounds counts the passes since the mirror backend was first verified in full.
	rounds int
	// close says that only recent writes are left to copy and verify.
	close bool
	tries int
	tryAt time.Duration
	// reread verifies the files that the mirror's next Open would read, and rereadBytes is how much it has read.
	reread      rereading
	rereadBytes int64
}

// patience returns the timeout of the switch's next hold.
func (a *approach) patience() time.Duration { return doubled(firstPatience, utmostPatience, a.tries) }

// hold pauses the writer: it starts no batch while Store.hold is set. A hold is under Store.mu.
//
// It is the writer that ends a hold which lasts too long, by setting Store.hold to nil. So the timeout does not depend
// on the mirror ever returning from a call.
type hold struct {
	patience, began time.Duration
	// replacing is the old record, from the moment that the switch is decided. After that the hold cannot time out.
	replacing *record.Record
	ended     chan struct{}
	// steps counts the mirror's steps during the hold, by which the writer sees progress.
	steps int
}

var errGaveUp = errors.New("the writer would wait no longer")

// awaitSwitch makes the writer wait until the current hold has ended or timed out. It needs mu.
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
	if s.mu.Lock(); s.wayBackOutrun {
		s.awaitCatchingUp(h)
	}
	for s.hold != nil && s.hold.replacing != nil {
		s.settled.Wait()
	}
	s.hold = nil
}

// intend notes whether a switch to the mirror backend is pending. A newly requested switch must verify the mirror
// afresh, so all of its data is marked to be read again (reread.go). A backend that may answer reads from its memory is
// reopened for that.
func (m *mirror) intend(pending bool) {
	if pending == m.approach.pending {
		return
	}
	if m.approach = (approach{pending: pending}); !pending {
		return
	}
	for _, c := range m.shadows {
		c.blob.linked = c.blob.linked && m.sharesFile(c.blob.id)
		c.doubt()
	}
	if m.cached = true; m.phase == verifying {
		m.enter(copying) // so that the cache is emptied first
	}
	if driver, _ := m.s.options.driver(m.place.Backend); !driver.ReadsFromFiles && !m.mustReopen {
		m.startOver(m.requested)
	}
}

func doubled(first, last time.Duration, times int) time.Duration {
	return min(first<<min(times, 16), last)
}

func (m *mirror) maySwitch() bool {
	s := m.s
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mirrorHasUnsavedSnapshots() && s.asked.verifies == m.asked.verifies && s.options.Now() >= m.approach.tryAt
}

// nearSwitch ends a pass while a switch is pending, and tries the switch if little is left. It reports whether the next
// pass should follow at once.
func (m *mirror) nearSwitch() (bool, error) {
	a, left := &m.approach, m.survey()
	a.rounds++
	a.close = left.blobBytes == 0 && left.leftBytes <= closeBytes
	if !m.maySwitch() {
		return false, nil
	}
	if left.blobBytes > 0 || max(int64(m.passBytes), left.leftBytes) > nearBytes && a.rounds < nearRounds {
		return true, nil
	}
	if m.verifyIfLost(m.names.ForgetLost()) { // Under the hold there is time only for the open files.
		return true, nil
	}
	if err := m.s.admitPlace(m.place); err != nil { // The switch may have been ordered before the store was moved.
		return false, err
	}
	switches := m.tally.switches
	err := m.trySwitch()
	if m.tally.switches > switches { // logged after the hold, since logging can block
		r := m.s.current()
		m.s.log.Info("switched backends", "authority", r.Authority.Backend, "checksum", r.Checksum, "held", m.tally.hold)
	}
	if errors.Is(err, errGaveUp) {
		m.s.log.Info("the switch gave way to writes, and will be tried again", "tries", a.tries+1)
		a.tryAt = m.s.options.Now() + doubled(firstSwitchRetry, lastSwitchRetry, a.tries)
		a.tries++
		a.rounds = 0
		return false, nil
	}
	return true, err
}

// trySwitch pauses the writer, proves the mirror backend equal to the authoritative backend, and makes it the
// authority.
func (m *mirror) trySwitch() error {
	candidate := m.instance
	err := m.whileHeld(m.approach.patience(), func(h *hold) error {
		if m.survey().blobBytes > 0 { // a snapshot came just before the hold, and copying it is paced
			return nil
		}
		if err := m.proveEqual(h); err != nil {
			return err
		}
		if err := m.stampForSwitch(); err != nil {
			return err
		}
		if switched, err := m.decide(h); !switched {
			return err
		}
		m.swap(m.s.options.Now() - h.began)
		return nil
	})
	if m.instance != candidate && m.s.current().KeepsCopies() {
		return cmp.Or(m.copier.discard(), err)
	}
	return err
}

// stampForSwitch makes the next authority record that its last batch is synced (Attest), since the copy files stay with
// the former authority.
func (m *mirror) stampForSwitch() error {
	if !m.s.current().KeepsCopies() {
		return nil
	}
	m.writing.Lock()
	defer m.writing.Unlock()
	if err := m.syncLazily(); err != nil {
		return err
	}
	return spoiling(m.Attest())
}

// whileHeld pauses the store's writer for about patience at most, and calls do once m's record of each group (its
// shadow) reflects all that the writer has synced.
func (m *mirror) whileHeld(patience time.Duration, do func(*hold) error) error {
	s := m.s
	if err := m.sync(); err != nil { // so that little is left to sync under the hold
		return err
	}
	h := s.beginHold(patience + 4*s.budget.Resting())
	_, err := m.follow()
	if m.pace(disk.PaceNothing); err == nil {
		err = do(h)
	}
	s.endHold(h)
	err = cmp.Or(m.apply(), err) // applies the updates that a timed-out try has left
	if m.enter(resting); m.attachment == nil {
		m.pace(disk.PaceWrites)
	}
	if errors.Is(err, errMoved) {
		return errGaveUp
	}
	return err
}

// beginHold pauses the writer, and returns once the batch in flight is done.
func (s *Store) beginHold(patience time.Duration) *hold {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &hold{patience: patience, ended: make(chan struct{})}
	s.hold = h
	for s.applying && s.hold == h {
		s.settled.Wait()
	}
	h.began = s.options.Now()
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

// goesOn reports whether h is still in force, and tells the writer that the mirror backend is making progress.
func (s *Store) goesOn(h *hold) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.steps++
	return s.hold == h
}

// finishPhase runs a whole phase during a hold, or with a nil h during a start. It leaves its last batch unapplied.
func (m *mirror) finishPhase(h *hold, p phase, some func(*shadow, extent) (bool, error)) error {
	for m.enter(p); len(m.todo) > 0; {
		if err := m.apply(); err != nil {
			return err
		}
		if m.spent, m.stride = 0, m.stepBytes(); h == nil {
			m.stride = math.MaxInt32 // a start has one batch to make up for, and does so in one
		} else if !m.s.goesOn(h) {
			return errGaveUp
		}
		if p == verifying {
			m.verifyAbreast()
		}
		if err := m.takeTurns(some); err != nil {
			return err
		}
	}
	return nil
}

// proveEqual copies, syncs and verifies what is left, and compares all records as both backends read them.
func (m *mirror) proveEqual(h *hold) error {
	if err := m.attach(h); err != nil {
		return err
	}
	endHurry := m.s.budget.Hurry() // a flush is normally paced, but the writer is waiting for this one
	err := m.leaveMemory()
	if endHurry(); err != nil {
		return err
	}
	if err := m.finishPhase(h, verifying, m.verifySome); err != nil {
		return err
	}
	for done := false; !done && m.s.holds(h); {
		if done, err = m.rereadForSwitch(); err != nil {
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

// decide replaces STORE with a record in which the roles are swapped, unless the hold has timed out or an operator's
// command has intervened. It reports whether it has.
func (m *mirror) decide(h *hold) (bool, error) {
	s, checksum := m.s, m.checksum()
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	next, err := s.stage(func(r *record.Record) error {
		if !r.Pending || r.Paused || r.Mirror != m.place {
			return errUnchanged
		}
		r.SwapRoles(checksum)
		r.InStep = (s.witnessFitsRecord(r) || needsWayBack(r)) && s.isServing() // the former authority has synced every batch
		return nil
	})
	if errors.Is(err, errUnchanged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	s.mu.Lock()
	held := s.hold == h && s.err == nil && m.fault == nil && s.asked.verifies == m.asked.verifies && s.mirrorHasUnsavedSnapshots()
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
	m.place = h.replacing.Authority
	return true, nil
}

// swap exchanges the roles in memory. The two backends are equal, so the rollback mirror is complete from the start.
// But the comparison read the former authority from its caches, so that backend is verified again from the device,
// against the known checksums.
func (m *mirror) swap(held time.Duration) {
	s := m.s
	m.approach, m.measureAt = approach{}, 0
	for _, c := range m.shadows {
		sums := c.sums
		c.forgetVerified()
		c.digests, c.sums, c.inherited = sums, nil, 0
	}
	m.rereading, m.cached = true, true
	m.rereadDue, m.rereadBegun = true, false
	if s.current().Authority.Backend == s.options.Drivers[0].Name {
		m.restUntil = s.options.Now() + restAfterGoingBack
	}
	m.tally.switches++
	m.tally.hold = held
	m.writing.Lock()
	m.given = nil // As the authority it is written without sums.
	m.writing.Unlock()
	if r := s.current(); r.InStep && s.witnessFitsRecord(r) {
		s.witness.syncing.Store(s.authority)
		s.witness.written.Store(true)
	}

	s.mu.Lock()
	s.authority, s.follower = s.follower, s.authority
	m.instance = s.follower
	s.authority.synced.IsMirror.Store(false)
	s.follower.synced.IsMirror.Store(true)
	for id, h := range s.blobs.held {
		if s.authority.blobs[id] && (h.unsaved || s.ledger.names(id)) {
			h.home = s.authority
		}
	}
	m.beginDualWriting()
	s.space.measureAt = 0
	s.progress.tally = m.tally
	s.mu.Unlock()
}
