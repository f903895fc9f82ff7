package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Once a mirror has caught up, it is attached. The writer then gives each batch to both backends, and syncs only the
// authority. Meanwhile the batch is read back from the mirror and compared (readback.go), and the watermark records
// that before anything is acknowledged. So after a crash of the process, the watermark and the mirror's sync number
// show whether the mirror is complete.
//
// A mirror that fails, keeps the writer waiting or lacks a snapshot is detached. It catches up as a new mirror does
// (reconcile.go), and is attached again. The writer does more to keep a rollback mirror attached: see way_back.go.

const (
	// mirrorPatience is the longest that the writer waits at a stretch for a mirror backend that no earlier release
	// needs. For a new mirror that is about to be switched to, the limit is firstPatience. In the long run the writer
	// spends at most half of its time waiting for either.
	mirrorPatience = 250 * time.Millisecond
	// unfeltWait is the part of each wait that is too short to count towards those limits.
	unfeltWait = time.Millisecond
)

var (
	errSlow          = errors.New("it keeps writes waiting")
	errLacksSnapshot = errors.New("it lacks a snapshot")
)

// attachment is one period during which the writer writes to the mirror backend too.
type attachment struct {
	mirror         *instance
	pair           uint64 // see record.Record.Pair
	mayHaveWitness bool

	// credit is how much longer the writer was willing to wait for the mirror backend, as of waitedUntil. It refills
	// over time, up to patience. Only the writer uses these fields.
	patience, credit time.Duration
	waitedUntil      time.Time

	// unsettled counts the unfinished parts of the last batch: the mirror backend's write, and the update of the
	// ledger. ended says why the writer has detached the mirror. Both are under Store.mu.
	unsettled int
	ended     error
	// leaving says that the mirror backend is about to be reopened, and witnessTried that bearWitness has run. They are
	// under Store.mu.
	leaving, witnessTried bool
}

// delivery is a batch on its way to an attached mirror.
type delivery struct {
	to      *attachment
	batch   backend.Batch
	records map[backend.GroupID]extent // as recordsAfter gives them
	done    chan error
	// inCopy says that the batch's copy names the mirror backend, which so needs no stamp of its own.
	inCopy bool
}

// wayBack returns the mirror backend's id if the batch's copy should name the mirror, and otherwise 0. d may be nil.
func (d *delivery) wayBack() uint64 {
	if d == nil || !d.inCopy {
		return 0
	}
	return d.to.mirror.id
}

// planDelivery prepares to give a batch to the mirror, and the caller must then call deliver. It returns nil unless a
// mirror is attached and can take the batch. beforeCopy says that the batch's copy or stamp has yet to be written.
func (s *Store) planDelivery(batch backend.Batch, beforeCopy bool) *delivery {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.prepareDelivery(batch)
	if d != nil {
		d.records = recordsAfter(batch.Updates, s.ledger.extentOf)
		d.inCopy = beforeCopy && s.witness.syncing.Load() == d.to.mirror && batch.Sequence > 1 // see instance.recover
	}
	return d
}

// deliver gives the batch to the mirror: on another goroutine if overlap is set, and otherwise before it returns. d may
// be nil.
func (s *Store) deliver(d *delivery, overlap bool) {
	switch {
	case d == nil:
	case overlap:
		select {
		case s.deliveries <- d:
		default:
			go s.carry(d)
		}
	default:
		s.putDelivery(d)
	}
}

// carry makes a delivery, and then waits for further ones. A new goroutine for each batch would have to grow its stack
// each time.
func (s *Store) carry(d *delivery) {
	for {
		s.putDelivery(d)
		select {
		case d = <-s.deliveries:
		case <-s.quit:
			return
		}
	}
}

// prepareDelivery returns a delivery for the attached mirror. It detaches the mirror backend and returns nil if that is
// paused, replaced or lacks a snapshot that the batch refers to. It needs mu.
func (s *Store) prepareDelivery(batch backend.Batch) *delivery {
	a, r := s.attached, s.current()
	if a == nil || r.Paused || r.Pair() != a.pair { // the mirror's own goroutine may be slow to see a command
		s.attached = nil
		return nil
	}
	for i := range batch.Updates {
		u := &batch.Updates[i]
		if id := (extent{state: u.State}).blob(); id.Number != 0 && !s.ledger.names(id) && !a.mirror.hasWhole(id) {
			s.attached, a.ended = nil, errLacksSnapshot
			s.detaches++
			return nil
		}
	}
	a.unsettled += 2
	a.mirror.users++
	return &delivery{to: a, batch: batch, done: make(chan error, 1)}
}

func (s *Store) putDelivery(d *delivery) {
	mirror := d.to.mirror
	defer s.giveBack(mirror)
	mirror.writing.Lock()
	defer mirror.writing.Unlock()
	err := mirror.put(d.batch, d.records)
	if err == nil && !d.inCopy && s.witness.syncing.Load() == mirror {
		err = spoiling(mirror.Attest())
	}
	if err != nil {
		_ = s.mark.VouchFor(0, everything) // at once, since the mirror may hold a wrong batch; the writer's next write of the watermark reports any error
	}
	s.mu.Lock()
	d.to.unsettled--
	mirror.fault = cmp.Or(mirror.fault, err)
	s.mu.Unlock()
	if d.done <- err; err == nil && mirror.unsyncedBytes >= lazySyncBytes {
		_ = mirror.syncLazily() // if this fails, the next write fails too
	}
}

// await waits for the mirror backend to take the batch, and returns the pair that the sync watermark should record as
// mirrored. An error says why the mirror must be detached. d may be nil.
func (d *delivery) await(syncTime time.Duration) (mirrored uint64, err error) {
	if d != nil {
		if err = d.outcome(syncTime); err == nil {
			mirrored = d.to.pair
		}
	}
	return mirrored, err
}

func (d *delivery) outcome(syncTime time.Duration) error {
	select {
	case err := <-d.done:
		return err
	default:
	}
	if needsWayBack(d.to.mirror.store.current()) {
		return d.awaitWayBack(syncTime)
	}
	a, began, unfelt := d.to, time.Now(), unfeltWait+d.to.witnessSyncs()*syncTime
	a.credit = min(a.credit+min(began.Sub(a.waitedUntil), a.patience), a.patience)
	timer := time.NewTimer(a.credit + unfelt)
	defer timer.Stop()
	select {
	case err := <-d.done:
		a.waitedUntil = time.Now()
		a.credit -= max(a.waitedUntil.Sub(began)-unfelt, 0)
		return err
	case <-timer.C:
		return errSlow
	}
}

// settleDelivery ends a delivery, and detaches the mirror backend if err is set. It reports whether the ledger should
// count the batch as given to the mirror, which then has it, will have it, or has failed. It needs mu.
func (s *Store) settleDelivery(d *delivery, err error) (given bool) {
	if d == nil {
		return false
	}
	d.to.unsettled--
	if err != nil && s.attached == d.to {
		s.attached, d.to.ended, d.to.mirror.slow = nil, err, true
		s.detaches++
		signal(s.mirrorWake)
	}
	return s.ledger.attachment == d.to
}

// syncLazily syncs a mirror backend if it has unsynced writes. The caller holds i.writing.
func (i *instance) syncLazily() error {
	if i.unsyncedBytes > 0 {
		if err := i.Sync(); err != nil {
			return spoiling(err)
		}
	}
	i.unsyncedBytes = 0
	return nil
}

// shouldAttach reports whether the mirror backend is detached, and would be complete once it is given what it lacks.
// The entries that it had when it was opened must have been verified by then, and so must every snapshot that was
// copied.
func (m *mirror) shouldAttach() bool {
	switch {
	case m.attachment != nil || m.mustReopen:
		return false
	case m.isAwaited(): // the mirror has missed no batch, so it was verified before
		return true
	case m.s.options.Now() < m.attachAt:
		return false
	}
	for _, c := range m.shadows {
		if c.want.state != nil && (c.inherited > max(c.checked, c.want.state.Base.Index) || !c.blob.linked && c.blob.checked < c.wantChunks()) {
			return false
		}
	}
	return true
}

// tryAttach pauses the writer while the mirror backend is given the little that it still lacks, and then attaches it.
// If the writes keep outrunning a rollback mirror, they wait until it has caught up.
func (m *mirror) tryAttach() error {
	m.s.setOutrun(m.attachTries >= patientTries && needsWayBack(m.s.current()))
	defer m.s.setOutrun(false)
	err := m.whileHeld(doubled(firstPatience, lastPatience, m.attachTries), func(h *hold) error {
		if !m.shouldAttach() { // a snapshot came just before the hold
			return nil
		}
		return m.attach(h)
	})
	if errors.Is(err, errGaveUp) {
		m.putOffAttaching()
		return nil
	}
	return err
}

// attach copies what is left, and makes the writer write to the mirror backend from its next batch on. h is nil during
// a start, when there is no writer yet.
func (m *mirror) attach(h *hold) error {
	if m.attachment != nil {
		return nil
	}
	found := m.Sequence()
	if err := m.finishPhase(h, copying, m.copySome); err != nil {
		return err
	}
	if m.survey().dirty > 0 {
		return errGaveUp
	}
	last := backend.Batch{Sequence: m.sequence, Updates: m.batch}
	m.batch = nil
	err := m.write(last)
	if err == nil && found >= m.sequence { // the authority may reuse that sync number, so a power loss must not bring the mirror's old batch back
		err = m.sync()
	}
	if err != nil {
		return err
	}
	// Record that the mirror backend is complete in the sync watermark, which survives a crash of the process, before
	// the status shows it. If the writer's pause (the hold) has already ended, its next batch withdraws that record.
	s := m.s
	if err := s.mark.VouchFor(m.pair(), m.sequence); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hold != h {
		return errGaveUp
	}
	m.beginDualWriting()
	return nil
}

// pair identifies the authoritative backend together with the open mirror, which STORE may no longer name.
func (m *mirror) pair() uint64 {
	return (&record.Record{Authority: m.s.current().Authority, Mirror: m.place}).Pair()
}

// beginDualWriting attaches the mirror backend, so that the writer gives it each batch. It needs mu.
func (m *mirror) beginDualWriting() {
	s, r := m.s, m.s.current()
	a := &attachment{mirror: m.instance, pair: m.pair(), mayHaveWitness: m.mayHaveWitness(), patience: firstPatience}
	if r.WayBack || !r.Pending {
		a.patience = mirrorPatience
	}
	m.attachment, s.attached, s.ledger.attachment = a, a, a
	m.attachedAt, m.witnessAt, s.completePair = s.options.Now(), 0, a.pair
	m.pace(disk.PaceNothing)
}

// detach makes the writer stop writing to the mirror backend, from its next batch on.
func (m *mirror) detach() {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	m.s.attached, m.s.completePair = nil, 0
}

// noteDetached updates the mirror backend's own state after it was detached, once its last delivery has finished.
func (m *mirror) noteDetached(why error) {
	m.attachment = nil
	m.pace(disk.PaceWrites)
	if why == nil {
		return
	}
	m.s.log.Warn("the mirror is detached, and is incomplete until it has caught up", "backend", m.place.Backend, "because", why)
	if m.s.options.Now()-m.attachedAt > lastSwitchRetry {
		m.attachTries = 0
	}
	if errors.Is(why, errSlow) {
		m.putOffAttaching()
	}
}

func (m *mirror) putOffAttaching() {
	m.attachAt = m.s.options.Now() + doubled(firstSwitchRetry, lastSwitchRetry, m.attachTries)
	m.attachTries++
}

// resume attaches the mirror during a start, before any write, if the mirror held every acknowledged write up to the
// given sync number. Otherwise a release that crashes soon after each start would leave the mirror incomplete. A start
// must not hang on a backend or a disk that the operator may have switched away from for that reason. So this applies
// only to a backend that the release lists first, or before the authority's, and only on a disk that the host needs
// anyway.
//
// It fails only if a rollback mirror lacks the last batch, and the authority cannot read that batch. The batch was not
// acknowledged, but would be once the host served, and the rollback mirror could then never get it.
func (m *mirror) resume(sequence, boot uint64) error {
	s, r := m.s, m.s.current()
	if !s.isOlder(r.Mirror, r.Authority) || r.Paused || r.Mismatch != "" || r.Mirror.Parent != "" && r.Mirror.Parent != r.Authority.Parent {
		s.completePair, m.completeUpTo = r.Pair(), sequence // the writer waits for the mirror's own goroutine instead
		return nil
	}
	err := m.beginSession(r.Mirror, sequence)
	if err == nil && m.complete {
		if err = m.attach(nil); m.passesOver(err) {
			return fmt.Errorf("%w; the mirror has every write that was acknowledged, so go back to it: afloat store rollback --data %s --to %s",
				err, s.options.Dir, r.Mirror.Backend)
		}
	}
	if err == nil && m.needsWitness() {
		err = m.bearWitness(boot)
	}
	if err != nil && !errors.Is(err, errGaveUp) && !s.awaitsRepair(err) {
		m.fail(err)
	}
	return nil
}
