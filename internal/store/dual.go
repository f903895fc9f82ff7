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

// Once a mirror has caught up it is attached. The writer then gives each batch to both
// backends, and syncs only the authority. Meanwhile the batch is read back from the mirror and
// compared (readback.go), and the mark says so before anything is acknowledged. So after a crash of the
// process, the mark and the mirror's sync number show whether the mirror is complete.
//
// A mirror that fails, keeps the writer waiting or lacks a snapshot is detached. It catches up as a new one
// does (reconcile.go), and is attached again. The writer does more to keep the way back attached: see way_back.go.

const (
	// The writer waits for a mirror that no earlier release needs for at most mirrorPatience at a stretch, and for a new one
	// that is about to be switched to for at most firstPatience. In the long run it waits for those for half of its time at most.
	mirrorPatience = 250 * time.Millisecond
	// unfeltWait is the part of each wait that does not count.
	unfeltWait = time.Millisecond
)

var (
	errSlow          = errors.New("it keeps writes waiting")
	errLacksSnapshot = errors.New("it lacks a snapshot")
)

// attachment is one spell of dual-writing.
type attachment struct {
	mirror         *instance
	pair           uint64 // see record.pair
	mayHaveWitness bool

	// credit is how long the writer would have waited at waitedUntil. These are the writer's alone.
	patience, credit time.Duration
	waitedUntil      time.Time

	// unsettled counts what is under way for the last batch: the mirror's work, and
	// the ledger's. ended says why the writer has ended the spell. They are under Store.mu.
	unsettled int
	ended     error
	// leaving says that the mirror is about to be reopened, and witnessTried that bearWitness has run. They are under Store.mu.
	leaving, witnessTried bool
}

// delivery is a batch on its way to an attached mirror.
type delivery struct {
	to      *attachment
	batch   backend.Batch
	records map[backend.GroupID]extent // as recordsAfter gives them
	done    chan error
	// inCopy says that the batch's copy names the mirror, which so needs no stamp of its own.
	inCopy bool
	// flush, unless nil, is that of the authority's sync of the batch.
	flush *disk.SharedFlush
}

// wayBack returns what the batch's copy says of the mirror. d may be nil.
func (d *delivery) wayBack() uint64 {
	if d == nil || !d.inCopy {
		return 0
	}
	return d.to.mirror.id
}

// planDelivery returns nil unless a mirror is attached, and can take a batch. deliver must follow.
// It is told whether a copy or a stamp of the batch is yet to be written.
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

// deliver starts to give the batch to the mirror, or without overlap does so. d may be nil.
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

// carry makes a delivery, and stays for the next. A new goroutine for each batch would have to grow its stack each time.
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

// prepareDelivery needs mu.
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
	mirror.offer.joins.Store(d.flush)
	err := mirror.put(d.batch, d.records)
	mirror.offer.joins.Store(nil)
	d.flush.End()
	if err == nil && !d.inCopy && s.witness.syncing.Load() == mirror {
		err = spoiling(mirror.Attest())
	}
	if err != nil {
		_ = s.mark.vouchFor(0, everything) // at once, since the mirror may hold a wrong batch. The writer meets any error next
	}
	s.mu.Lock()
	d.to.unsettled--
	mirror.fault = cmp.Or(mirror.fault, err)
	s.mu.Unlock()
	if d.done <- err; err == nil && mirror.unsyncedBytes >= lazySyncBytes {
		_ = mirror.syncLazily() // the next call fails too
	}
}

// await returns what the mark should say once the mirror has the batch, or else why it must be detached.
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

// settleDelivery detaches a mirror that has not taken a batch in time. It reports whether the
// ledger should count the batch as given to the mirror, which then has it, will have it, or has failed. It needs mu.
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

// syncLazily syncs a mirror, if it has been written to. It needs the lock for writing.
func (i *instance) syncLazily() error {
	if i.unsyncedBytes > 0 {
		if err := i.Sync(); err != nil {
			return spoiling(err)
		}
	}
	i.unsyncedBytes = 0
	return nil
}

// shouldAttach reports whether the mirror is detached, and would be complete if it were given what it lacks.
// All that it was found with must have been compared by then, and so must every snapshot that was copied.
func (m *mirror) shouldAttach() bool {
	switch {
	case m.attachment != nil || m.mustReopen:
		return false
	case m.isAwaited(): // it has missed nothing, so that was done before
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

// tryAttach holds the writer while the mirror is given the little that it lacks.
// If the writes keep outrunning a way back, they wait until it has caught up.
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

// attach copies what is left, and has the writer write to the mirror from its next batch on.
// The hold is nil if there is no writer yet.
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
	if err == nil && found >= m.sequence { // the authority may give that number to another batch, and a power loss must not bring it back
		err = m.sync()
	}
	if err != nil {
		return err
	}
	// The mark says so before the status does. If the hold has ended, the writer's next batch takes that back.
	s := m.s
	if err := s.mark.vouchFor(m.pair(), m.sequence); err != nil {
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

// pair names the authority and the open mirror, which STORE may have replaced meanwhile.
func (m *mirror) pair() uint64 {
	return (&record.Record{Authority: m.s.current().Authority, Mirror: m.place}).Pair()
}

// beginDualWriting needs mu.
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

// detach has the writer leave the mirror alone from its next batch on.
func (m *mirror) detach() {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	m.s.attached, m.s.completePair = nil, 0
}

// noteDetached follows a spell of dual-writing, once nothing of it is under way.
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

// resume attaches the mirror before a start takes any write, if it held all that was acknowledged
// up to a sync number. Otherwise a release that crashes soon after each start would leave it incomplete.
// A start must not hang on what the host may have fled from, so this is only for a backend that the
// release lists first, or before the authority's, and only on a disk that the host cannot do without.
//
// It fails only if a way back lacks the last batch, and the authority cannot read that. It was
// not acknowledged, but would be once the host served, and the way back would then never have it.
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
