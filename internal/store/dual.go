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

// During a migration, a second backend (the mirror) is brought up to date with the primary one. Once it has caught up
// it is attached: the writer gives each batch to both backends, and syncs only the primary. Meanwhile the batch is read
// back from the mirror and compared (readback.go). The watermark, a file that outlives the process, records the result
// before anything is acknowledged. So after a crash of the process, the watermark and the mirror's last batch number
// show whether the mirror is complete.
//
// A mirror that fails, keeps the writer waiting or lacks a snapshot is detached. It catches up as a new mirror does
// (reconcile.go), and is attached again. The writer does more to keep a mirror attached that a rollback needs: see
// way_back.go.

const (
	// mirrorPatience is the longest that the writer waits at a stretch for a write to the second backend, if no earlier
	// release needs that backend. For a new backend that is about to become the primary, the limit is the shorter
	// firstPatience. In the long run the writer spends at most half of its time waiting for either.
	mirrorPatience = 250 * time.Millisecond
	// unfeltWait is the part of each wait for the second backend that is too short to count towards the limit on such
	// waits.
	unfeltWait = time.Millisecond
)

var (
	errSlow          = errors.New("it keeps writes waiting")
	errLacksSnapshot = errors.New("it lacks a snapshot")
)

// attachment is one period during which the writer gives each batch to the second backend as well as the primary.
type attachment struct {
	mirror         *instance
	pair           uint64 // see record.Record.Pair
	mayHaveWitness bool

	// credit is how much longer the writer was willing to wait for the second backend, as of waitedUntil. It refills
	// over time, up to the maximum in patience. Only the writer uses these fields.
	patience, credit time.Duration
	waitedUntil      time.Time

	// unsettled counts the unfinished parts of the last batch: its write to the second backend, and the update of the
	// in-memory index (ledger.go). ended says why the writer has stopped writing to that backend. Both are under
	// Store.mu.
	unsettled int
	ended     error
	// leaving says that the second backend is about to be reopened. witnessTried says that the store has tried to
	// record durably that this backend has every acknowledged write (bearWitness). Both are under Store.mu.
	leaving, witnessTried bool
}

// delivery is one batch that is being written to the second backend, alongside its write to the primary.
type delivery struct {
	to      *attachment
	batch   backend.Batch
	records map[backend.GroupID]extent // as recordsAfter gives them
	done    chan error
	// inCopy says that the batch's backup file (copies.go) names the second backend, which therefore need not record by
	// itself that it has synced the batch.
	inCopy bool
}

// wayBack returns the id of the second backend if the batch's backup file (copies.go) should name it, and otherwise 0.
// d may be nil.
func (d *delivery) wayBack() uint64 {
	if d == nil || !d.inCopy {
		return 0
	}
	return d.to.mirror.id
}

// planDelivery prepares to write a batch to the second backend, and the caller must then call deliver. It returns nil
// unless that backend is receiving each batch, and can take this one. beforeCopy says that the batch's backup file
// (copies.go) has yet to be written.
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

// deliver writes the batch to the second backend: on another goroutine if overlap is set, and otherwise before it
// returns. d may be nil.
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

// carry writes d's batch to the second backend, and then waits for further batches to write. A new goroutine for each
// batch would have to grow its stack each time.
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

// prepareDelivery prepares the write of a batch to the second backend. If that backend is paused, was replaced or lacks
// a snapshot that the batch refers to, it stops the writes to it and returns nil. It needs mu.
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
		err = mirror.confirm(d.batch.Sequence)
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

// await waits for the second backend to take the batch. It returns the id of the pair of backends that both have the
// batch, for the caller to record. An error says why writes to the second backend must stop. d may be nil.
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

// settleDelivery ends the write of a batch to the second backend, and stops further writes to it if err is set. It
// reports whether the batch counts as given to that backend, which then has it, will have it, or has failed. It needs
// mu.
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

// syncLazily syncs a second backend if it has unsynced writes. The caller holds i.writing.
func (i *instance) syncLazily() error {
	if i.unsyncedBytes > 0 {
		if err := i.Sync(); err != nil {
			return spoiling(err)
		}
	}
	i.unsyncedBytes = 0
	return nil
}

// shouldAttach reports whether the writer should start giving each batch to the second backend, which would be complete
// once it is given what it lacks. The entries that it had when it was opened must have been verified by then, and so
// must every snapshot that was copied.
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

// tryAttach pauses the writer while the second backend is given the little that it still lacks, and then has the writer
// give it every batch. If a backend that is needed for a rollback keeps falling behind, the writes wait until it has
// caught up.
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

// attach copies what is left, and makes the writer write to the second backend from its next batch on. h is the current
// pause of the writer. It is nil during a start, when there is no writer yet.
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
	// Before the status shows the second backend as complete, record that in the watermark file, which survives a crash
	// of the process. If the writer's pause has already ended, its next batch withdraws that record.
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

// pair returns an id for the primary backend together with the open second backend, which the STORE file may no longer
// name.
func (m *mirror) pair() uint64 {
	return (&record.Record{Authority: m.s.current().Authority, Mirror: m.place}).Pair()
}

// beginDualWriting makes the writer give each batch to the second backend too. It needs mu.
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

// detach makes the writer stop writing to the second backend, from its next batch on.
func (m *mirror) detach() {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	m.s.attached, m.s.completePair = nil, 0
}

// noteDetached updates m after the writer has stopped writing to the second backend, and the last such write has
// finished.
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

// resume makes the writer write to the second backend (the mirror) from the store's start on, if the mirror held every
// acknowledged write up to the given batch number. Otherwise a release that crashes soon after each start would leave
// the mirror incomplete.
//
// A start must not hang on a backend or a disk that the operator may have switched away from for that reason. So this
// applies only to a backend that the release lists first, or before the primary's, and only on a disk that the host
// needs anyway.
//
// It fails only if a mirror that is kept for a rollback lacks the last batch, and the primary cannot read that batch.
// The batch was not acknowledged, but would be once the host served, and the mirror could then never get it.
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
