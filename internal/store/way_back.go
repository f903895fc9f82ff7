package store

import (
	"cmp"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// The old release cannot read a write that only the new backend has. So after a switch the old backend is kept for a
// rollback (the identifiers call it the way back). While it has every acknowledged write, the writer keeps it that way:
// it waits for the old backend to take each batch (dual.go), gives it any snapshot that it lacks, and begins no batch
// while it is being opened. The host then runs at the pace of the slower backend.
//
// Only a fault or the operator ends that: the old backend fails, differs, runs out of space, hangs or is paused. None
// of those may stop the new backend, since one cause can strike the old backends of all hosts at once.

const (
	// hangPatience is how long the writer waits for the backend that is kept for a rollback, if that makes no progress,
	// before it treats the backend as hung. The wait must cost less than an election, since the host's groups may have
	// no replica to spare.
	hangPatience = 500 * time.Millisecond
	// Load slows both backends. So for each batch, the timeout of the backend that is kept for a rollback is extended
	// by loadSyncs times as long as the primary took.
	loadSyncs = 6
	// oldestBackend is the backend that all releases have, so a store on it needs no second backend for a rollback.
	oldestBackend = "flat"
)

func (s *Store) hangPatience() time.Duration { return cmp.Or(s.options.hangPatience, hangPatience) }

// needsWayBack reports whether a rollback needs the second backend: an earlier release may be able to read it, and not
// the primary.
func needsWayBack(r *record.Record) bool {
	return r.WayBack && r.Mirror.Exists() && r.Authority.Backend != oldestBackend
}

// keepsWayBack reports whether the next batch must reach the backend that is kept for a rollback before it is
// acknowledged. It is false without Run, since nothing else could make progress while the writer waited. It needs mu.
func (s *Store) keepsWayBack() bool {
	r := s.current()
	return s.running && s.err == nil && s.completePair == r.Pair() && needsWayBack(r) && !r.Paused && r.Mismatch == ""
}

// wayBackIsAway reports whether the next batch must reach the backend that is kept for a rollback, and that backend
// cannot take it yet. It needs mu.
func (s *Store) wayBackIsAway() bool {
	a := s.attached
	return s.keepsWayBack() && !s.closing && (a == nil || a.leaving || !a.witnessTried && s.lacksWitness())
}

// awaitMirror makes the writer wait, before a batch, until the backend that is kept for a rollback is ready and any
// pause of writes has ended. It needs mu.
func (s *Store) awaitMirror() {
	for again := true; again; again = s.wayBackIsAway() {
		s.awaitWayBack()
		s.awaitSwitch()
	}
}

// awaitWayBack waits until the backend that is kept for a rollback can take a batch. After hangPatience it gives up,
// and that backend no longer counts as complete. It needs mu, and releases it meanwhile.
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

// awaitWayBack returns the outcome of writing a batch to the backend that is kept for a rollback, or errSlow if that
// backend hangs or has no space.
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

// awaitCatchingUp extends the writer's pause h for as long as the second backend makes progress in catching up. It
// needs mu, and releases it meanwhile.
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

// supplyWayBack gives the backend that is kept for a rollback the snapshots that a batch refers to, if it missed them
// when they were finished. It does nothing for a backend on another disk, since that copy would take too long. It needs
// mu, and releases it meanwhile.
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

// detachToReopen stops the writes to the second backend so that it can be reopened. If a rollback needs that backend,
// it first gets the batch in flight, and the next batch waits until it takes writes again.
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

// isAwaited reports whether the writer will begin no further batch until the second backend can take it too.
func (m *mirror) isAwaited() bool {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	return m.s.wayBackIsAway()
}
