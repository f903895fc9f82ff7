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
	// Writes are paused while the store switches backends. The pause times out after firstPatience, and in later tries
	// after up to lastPatience. A few times this disk's ordinary sync time is added to both.
	firstPatience = 25 * time.Millisecond
	lastPatience  = 200 * time.Millisecond
	patientTries  = 3 // the number of tries after which the timeout has reached lastPatience
	// utmostPatience is the longest timeout of the pause in writes for a switch of backends. The timeout keeps growing
	// up to it because a switch must eventually succeed, even where its last step is always slow, as on a starved
	// processor. The host first gives up its leaderships, so that few writes wait.
	utmostPatience = 1600 * time.Millisecond
	// A switch of backends that timed out is tried again after a wait that doubles from firstSwitchRetry to
	// lastSwitchRetry.
	firstSwitchRetry = 250 * time.Millisecond
	lastSwitchRetry  = 8 * time.Second

	// The new backend catches up in repeated passes over all groups. The switch to it is tried after a pass that read
	// no more than nearBytes, or else after nearRounds passes, since under a heavy load the passes may get no smaller.
	nearBytes  = 256 << 10
	nearRounds = 8

	// closeBytes is the most that may be left to copy and verify for a switch of backends to count as imminent.
	closeBytes = 16 << 20

	// restAfterGoingBack delays the verification of the new backend after a switch back to the old one. Such a switch
	// is usually followed by moving the leaderships away, and by a restart on a release that lacks the new backend.
	// Flushing and verifying it meanwhile would only slow that down.
	restAfterGoingBack = 2 * time.Second
)

// approach is the progress towards one requested switch of backends.
type approach struct {
	pending bool
	// rounds counts the catch-up passes over all groups since the target backend was first verified in full.
	rounds int
	// close says that only recent writes are left to copy and verify.
	close bool
	tries int
	tryAt time.Duration
	// reread verifies the files that the target backend's next Open would read, and rereadBytes is how much it has
	// read.
	reread      rereading
	rereadBytes int64
}

// patience returns how long the next attempt to switch backends may pause the writes.
func (a *approach) patience() time.Duration { return doubled(firstPatience, utmostPatience, a.tries) }

// hold is a pause of the writer, which starts no batch while Store.hold is set. It is under Store.mu. The writer itself
// ends a pause that lasts too long, by setting Store.hold to nil. So the timeout does not depend on the second backend
// ever returning from a call.
type hold struct {
	patience, began time.Duration
	// replacing is the old content of the STORE file, from the moment that the switch of backends is decided. After
	// that the writer's pause cannot time out.
	replacing *record.Record
	ended     chan struct{}
	// steps counts the steps of work on the second backend during the pause, so that the waiting writer can see
	// progress.
	steps int
}

var errGaveUp = errors.New("the writer would wait no longer")

// awaitSwitch makes the writer wait until the current pause of writes (Store.hold) has ended or timed out. It needs mu.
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

// intend notes whether a switch to the second backend is pending. A newly requested switch must verify that backend
// afresh, so all of its data is marked to be read again (reread.go), unless that was done for it a little earlier
// (early_reading.go). A backend that may answer reads from its memory is reopened for that.
func (m *mirror) intend(pending bool) {
	if pending == m.approach.pending {
		return
	}
	if m.approach = (approach{pending: pending}); !pending {
		m.early = earlyReading{}
		return
	}
	if m.early.begun && m.stillShares() {
		m.doubtUnshared()
		return
	}
	m.early = earlyReading{}
	m.doubtAll()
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

// nearSwitch ends a catch-up pass over all groups while a switch of backends is pending, and tries the switch if little
// is left to copy. It reports whether the next pass should follow at once.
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

// trySwitch pauses the writer, verifies that the second backend equals the primary, and makes it the primary.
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

// stampForSwitch makes the backend that is about to become the primary record that its last batch is synced (Attest).
// The backup files that otherwise show this (copies.go) stay with the former primary.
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

// whileHeld pauses the store's writer, with patience as the approximate timeout. It calls do once m's record of each
// group reflects all that the writer has synced.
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

// goesOn reports whether the writer's pause h is still in force, and tells the writer that the second backend is making
// progress.
func (s *Store) goesOn(h *hold) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.steps++
	return s.hold == h
}

// finishPhase copies or verifies, as p says, all that is left of every group. It runs during the writer's pause h, or
// with a nil h during a start. It leaves its last batch unapplied.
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

// decide rewrites the STORE file so that the second backend becomes the primary, unless the writer's pause h has timed
// out or an operator's command has intervened. It reports whether it has.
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

// swap exchanges the roles of the primary and the second backend in memory. The two are equal, so the former primary,
// which is kept for a rollback, is complete from the start. But the comparison read it from its caches, so it is
// verified again from the device, against the known checksums.
func (m *mirror) swap(held time.Duration) {
	s := m.s
	m.approach, m.early, m.measureAt = approach{}, earlyReading{}, 0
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
