package store

import (
	"cmp"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// The old release cannot read a write that only the new backend has. So while the way back has all that was
// acknowledged, the writer keeps it so: it waits for the way back to take each batch (dual.go), gives it any snapshot
// that it lacks, and begins no batch while it is being opened. The host then runs at the pace of the slower backend.
//
// Only a fault or the operator ends that: the way back fails, differs, finds no room, hangs or is paused.
// None of those may stop the authority, since one cause can strike the mirrors of all hosts at once.

const (
	// hangPatience is how long a way back may do nothing for a writer that waits, before it is taken to hang.
	// That must cost less than an election, since the host's groups may have no replica to spare.
	hangPatience = 500 * time.Millisecond
	// Load slows both backends. So for a batch, the way back also gets loadSyncs times what the authority took.
	loadSyncs = 6
	// oldestBackend is the one that all releases have, so a store on it has no need of a way back.
	oldestBackend = "flat"
)

func (s *Store) hangPatience() time.Duration { return cmp.Or(s.options.hangPatience, hangPatience) }

// needsWayBack reports whether an earlier release may be able to read the mirror, and not the authority.
func needsWayBack(r *record.Record) bool {
	return r.WayBack && r.Mirror.Exists() && r.Authority.Backend != oldestBackend
}

// keepsWayBack reports whether the next batch must reach the way back before it is acknowledged.
// Without Run nothing could happen while the writer waited. It needs mu.
func (s *Store) keepsWayBack() bool {
	r := s.current()
	return s.running && s.err == nil && s.completePair == r.Pair() && needsWayBack(r) && !r.Paused && r.Mismatch == ""
}

// wayBackIsAway reports whether such a way back cannot take a batch just now. It needs mu.
func (s *Store) wayBackIsAway() bool {
	a := s.attached
	return s.keepsWayBack() && !s.closing && (a == nil || a.leaving || !a.witnessTried && s.lacksWitness())
}

// awaitMirror is what the writer waits for before a batch. It needs mu.
func (s *Store) awaitMirror() {
	for again := true; again; again = s.wayBackIsAway() {
		s.awaitWayBack()
		s.awaitSwitch()
	}
}

// awaitWayBack needs mu, and lets go of it meanwhile.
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

// watch measures a wait in ticks, so that the time for which the whole process stood still does not count.
type watch struct {
	ticks <-chan time.Time
	left  time.Duration
}

func newWatch(limit time.Duration) watch { return watch{time.Tick(tick), limit} }

// awaitWayBack returns the outcome of a delivery to the way back, or errSlow if that hangs or has no room.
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
		if roomless { // to make room takes writes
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

// awaitCatchingUp is the writer's side of a hold that lasts for as long as the mirror gets on. It needs mu, and lets go of it meanwhile.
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

// supplyWayBack gives the way back the snapshots that a batch names, if it was not there to take them as they were finished.
// A copy to another disk would take too long. It needs mu, and lets go of it meanwhile.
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

// detachToReopen detaches the mirror. The way back first gets the batch in flight, and the next one waits for its return.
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

// isAwaited reports whether the writer begins no batch until the mirror is attached.
func (m *mirror) isAwaited() bool {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	return m.s.wayBackIsAway()
}
