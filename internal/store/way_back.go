package store

import (
	"cmp"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// The old release cannot read a write that only the new backend has. So while the rollback mirror (the way back) has
// every acknowledged write, the writer keeps it that way: it waits for the mirror to take each batch (dual.go), gives
// it any snapshot that it lacks, and begins no batch while the mirror is being opened. The host then runs at the pace
// of the slower backend.
//
// Only a fault or the operator ends that: the mirror fails, differs, runs out of space, hangs or is paused. None of
// those may stop the authority, since one cause can strike the mirrors of all hosts at once.

const (
	// hangPatience is how long the writer waits for a rollback mirror backend that makes no progress, before it treats
	// the mirror as hung. The wait must cost less than an election, since the host's groups may have no replica to
	// spare.
	hangPatience = 500 * time.Millisecond
	// Load slows both backends. So for each batch the rollback mirror also gets loadSyncs times as long as the
	// authority took.
	loadSyncs = 6
	// oldestBackend is the backend that all releases have, so a store on it needs no rollback mirror.
	oldestBackend = "flat"
)

func (s *Store) hangPatience() time.Duration { return cmp.Or(s.options.hangPatience, hangPatience) }

// needsWayBack reports whether an earlier release may be able to read the mirror backend, and not the authoritative
// backend.
func needsWayBack(r *record.Record) bool {
	return r.WayBack && r.Mirror.Exists() && r.Authority.Backend != oldestBackend
}

// keepsWayBack reports whether the next batch must reach the rollback mirror backend before it is acknowledged. It is
// false without Run, since nothing else could make progress while the writer waited. It needs mu.
func (s *Store) keepsWayBack() bool {
	r := s.current()
	return s.running && s.err == nil && s.completePair == r.Pair() && needsWayBack(r) && !r.Paused && r.Mismatch == ""
}

// wayBackIsAway reports whether the next batch must reach the rollback mirror backend, and that mirror cannot take it
// yet. It needs mu.
func (s *Store) wayBackIsAway() bool {
	a := s.attached
	return s.keepsWayBack() && !s.closing && (a == nil || a.leaving || !a.witnessTried && s.lacksWitness())
}

// awaitMirror makes the writer wait, before a batch, for the rollback mirror backend to be ready and for any hold to
// end. It needs mu.
func (s *Store) awaitMirror() {
	for again := true; again; again = s.wayBackIsAway() {
		s.awaitWayBack()
		s.awaitSwitch()
	}
}

// awaitWayBack waits until the rollback mirror backend can take a batch. After hangPatience it gives up, and the mirror
// no longer counts as complete. It needs mu, and releases it meanwhile.
func (s *Store) awaitWayBack() {
	if !s.wayBackIsAway() {
		return
	}
	signal(s.mirrorWake)
	for wait := newWatch(s.hangPatience()); s.wayBackIsAway(); {
		s.mu.Unlock()
		select {
		case <-s.wayBackWake:
		case <-wait.ticks:
			wait.left -= tick
		}
		if s.mu.Lock(); wait.left <= 0 {
			s.completePair = 0
		}
	}
}

// watch measures a wait by counting ticks, so that time during which the whole process was frozen does not count.
type watch struct {
	ticks <-chan time.Time
	left  time.Duration
}

func newWatch(limit time.Duration) watch { return watch{time.Tick(tick), limit} }

// awaitWayBack returns the outcome of a delivery to the rollback mirror backend, or errSlow if that mirror hangs or has
// no space.
func (d *delivery) awaitWayBack(syncTime time.Duration) error {
	s := d.to.mirror.store
	for wait := newWatch(s.hangPatience() + loadSyncs*syncTime); wait.left > 0; wait.left -= tick {
		select {
		case err := <-d.done:
			return err
		case <-wait.ticks:
		}
		s.mu.Lock()
		roomless := s.mirrorLacksRoom()
		s.mu.Unlock()
		if roomless { // freeing space takes writes, so the writer must not wait for it
			break
		}
	}
	return errSlow
}

func (s *Store) setOutrun(outrun bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wayBackOutrun = outrun
}

// awaitCatchingUp keeps the writer paused in a hold for as long as the mirror backend makes progress. It needs mu, and
// releases it meanwhile.
func (s *Store) awaitCatchingUp(h *hold) {
	for wait, steps := newWatch(s.hangPatience()), h.steps; s.hold == h && wait.left > 0 && !s.closing && !s.mirrorLacksRoom() && !s.current().Paused; {
		s.mu.Unlock()
		select {
		case <-h.ended:
		case <-wait.ticks:
			wait.left -= tick
		}
		if s.mu.Lock(); h.steps != steps {
			wait.left, steps = s.hangPatience(), h.steps
		}
	}
}

// supplyWayBack gives the rollback mirror backend the snapshots that a batch refers to, if it missed them when they
// were finished. It does nothing for a mirror on another disk, since that copy would take too long. It needs mu, and
// releases it meanwhile.
func (s *Store) supplyWayBack(updates []backend.Update) {
	if s.current().LiesApart() {
		return
	}
	for i := range updates {
		state, a := updates[i].State, s.attached
		id := extent{state: state}.blob()
		if id.Number == 0 || a == nil || a.mirror.blobs[id] || a.mirror.stalled > 0 || s.ledger.names(id) || !s.authority.hasWhole(id) || !s.keepsWayBack() {
			continue
		}
		endHurry := s.budget.Hurry()
		s.sendSnapshot(backend.Blob{BlobID: id, Chunks: state.Snapshot.Chunks()}, s.authority, a.mirror)
		endHurry()
	}
}

// detachToReopen detaches the mirror backend so that it can be reopened. A rollback mirror first gets the batch in
// flight, and the next batch waits until it is attached again.
func (m *mirror) detachToReopen() {
	s := m.s
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.attached != nil && s.applying && s.keepsWayBack() {
		s.attached.leaving = true
		s.settled.Wait()
	}
	s.attached = nil
}

// isAwaited reports whether the writer is waiting for the mirror backend to be attached before it begins another batch.
func (m *mirror) isAwaited() bool {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	return m.s.wayBackIsAway()
}
