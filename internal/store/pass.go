package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/background"
)

const (
	// stepBytes is about how much one step copies or verifies.
	stepBytes = 1 << 20
	// pieceBytes is about how much a step reads between two chances to yield the processor.
	pieceBytes = 128 << 10
	// turnCostBytes is what a step is charged for each group that it looks at, so that a step is bounded however small
	// the groups are.
	turnCostBytes = 2 << 10
	// The second backend is synced after this many bytes or this much time. Its syncs are kept small so that the Raft
	// log's syncs do not queue behind them.
	lazySyncBytes = 256 << 10
	lazySyncTime  = time.Second
	// verifyInterval is how often new data in the second backend is verified while no switch to it is pending. Entries
	// that are compacted sooner than that never have to be read.
	verifyInterval = 5 * time.Second
	// The routine verification of the second backend goes in steps that are too small to delay a write, trickleInterval
	// apart. Each step reads trickleBytes, plus trickleFactor times what has been written since the last step.
	trickleInterval = 10 * time.Millisecond
	trickleBytes    = 8 << 10
	trickleFactor   = 4
	// startRestFactor scales the delay before the second backend is verified after a start. It multiplies surveyGap,
	// which grows with the number of groups, and gives 20 s for 100,000 groups. Their elections need the processors
	// more.
	startRestFactor = 20
	// mostTrickleBytes caps what a routine step reads for new writes. Under a heavier load, verification falls behind
	// instead of competing with the writer for the disk.
	mostTrickleBytes = 256 << 10
)

// phase says whether a pass over all groups is copying them to the second backend or verifying them there. A pass gives
// each group one turn at being copied and then one at being verified. A turn covers what the group held when it began,
// so a pass ends however fast the groups are written.
type phase int

const (
	resting phase = iota
	copying
	reopening
	verifying
)

// session is what is known of the second backend, which holds a copy of the primary, while it is open and in use.
type session struct {
	shadows map[backend.GroupID]*shadow
	// sequence is the number of the primary backend's last batch, as of when the want fields in shadows were last
	// updated.
	sequence uint64
	// retired lists the snapshots that the second backend will no longer refer to once its current batch is synced.
	retired []backend.BlobID
	// complete means that the second backend was known to hold every acknowledged write when it was opened.
	complete bool
	// readBack means that everything the second backend held when it was opened is known to have been compared as it
	// was written.
	readBack bool

	// attachment is set from when the writer begins to write to the second backend until the last such write has
	// finished.
	attachment                                  *attachment
	attachedAt, attachAt, witnessAt, shortcutAt time.Duration
	// attachTries counts the recent failures to start or to keep writing each batch to the second backend. catchUps
	// counts the catch-up passes since the last try.
	attachTries, catchUps int

	// overstated means that the file VERIFIED may list log entries which have since been truncated.
	overstated bool

	batch             []backend.Update // not yet applied
	syncAt, saveAt    time.Duration    // when the mirror is next synced, and VERIFIED next saved
	stride            int              // how much this step may read
	spent, passBytes  int              // read in this step, and in this pass
	entries, entrySum int64
	chunkBuffer       []byte // which verifyChunk reads into

	phase phase
	todo  []backend.GroupID
	// goal is what the first group in todo held when its turn began.
	goal *extent
	// full is set until a pass has verified everything from scratch. requested says that the operator asked for that
	// pass, and mustReopen that the second backend is to be reopened first.
	full, requested, mustReopen bool
	// passedOver says that the current full verification has skipped data that is damaged in the primary backend.
	passedOver bool
	// rereading is set from a switch of backends, or the beginning of an early reading, until the second backend has
	// been read again from the device. cached says that its files may still be in the page cache.
	rereading, cached bool
	early             earlyReading
	// verifyAt is when the next round of copying to the second backend should also read the entries back and compare
	// them.
	verifyAt time.Duration
	// restUntil delays the first verification of a second backend that already gets every batch. It is set after a
	// switch back to the old backend, and after the start of a host with very many groups.
	restUntil  time.Duration
	approach   approach
	lastSurvey lastSurvey
	// rereadBegun is set while routineReread, the periodic check of the files that only a start reads, is under way:
	// see rereadIfDue.
	rereadBegun   bool
	routineReread rereading
	// diskBytes is the second backend's size, which is next measured at measureAt.
	diskBytes int64
	measureAt time.Duration
}

// errMoved reports that a write changed the primary backend while it was being read. The next step sees that write, and
// reads again.
var errMoved = errors.New("the authority has moved on")

// startOver forgets what was verified, and begins a full pass.
func (m *mirror) startOver(requested bool) {
	for _, c := range m.shadows {
		if c.forgetVerified(); requested || m.approach.pending {
			c.blob.checked = 0
		}
	}
	m.full, m.mustReopen, m.passedOver = true, true, false
	m.early = earlyReading{}
	m.requested, m.approach.close = requested, false
	m.enter(copying)
}

// enter begins the copying or the verifying phase of a pass, and lists the groups that need it. The second backend must
// be synced before the verifying phase begins.
func (m *mirror) enter(p phase) {
	m.phase, m.todo, m.goal = p, m.todo[:0], nil
	m.synced.Ahead.Store(nil)
	if p == resting {
		return
	}
	m.lastSurvey.resting = false
	for g, c := range m.shadows {
		if p == copying && c.dirty() || p == verifying && c.unchecked() {
			m.todo = append(m.todo, g)
			c.synced = c.have.last
		}
	}
	slices.Sort(m.todo)
}

// work runs one step of keeping the second backend up to date: it collects the writer's changes, and then goes on
// copying or verifying.
func (m *mirror) work(pending bool) (effort, error) {
	did, before := rested, m.sequence
	written, err := m.follow()
	if errors.Is(err, errMoved) {
		return rested, nil
	} else if err != nil {
		return did, err
	}
	if m.sequence != before || m.phase != resting {
		did = followed
	}
	if err := m.apply(); err != nil {
		return did, err
	}
	if found, err := m.watchNames(); found {
		return laboured, err
	}
	if m.overstated { // the writer has cut what was verified
		if err := m.saveVerified(); err != nil {
			return did, err
		}
	}
	if m.attachment != nil || m.s.options.Now() >= m.attachAt {
		m.s.mu.Lock()
		m.slow = m.slow && m.attachment != m.s.attached
		m.s.mu.Unlock()
	}
	if m.needsWitness() && m.s.isServing() {
		if err := m.bearWitness(0); err != nil {
			return did, err
		}
	}
	m.attendToEarlyReading(pending)
	m.intend(pending)
	progress := laboured
	if m.spent, m.stride = 0, m.stepBytes(); m.attachment != nil && !pending && !m.full && !m.rereading {
		if m.s.makingRoom() { // snapshots need the I/O budget more, and will drop the new entries anyway
			written = 0
		}
		progress, m.stride = trickled, min(trickleBytes, m.stride)+min(trickleFactor*written, mostTrickleBytes)
	}
	moved, err := m.advance(pending)
	if errors.Is(err, errMoved) || m.s.awaitsRepair(err) {
		did, moved, err = followed, false, nil
	}
	if err != nil {
		return did, err
	}
	if err := m.apply(); err != nil {
		return did, err
	}
	if moved && m.isAwaited() { // the writer is waiting for the mirror, so all other work is put off
		return laboured, nil
	}
	if len(m.retired) > 0 || m.s.options.Now() >= m.syncAt {
		if err := m.sync(); err != nil {
			return did, err
		}
	}
	reread, err := m.rereadIfDue(written)
	if err != nil {
		return did, err
	}
	more, err := m.tidy()
	if more || reread {
		did = laboured
	} else if moved {
		did = progress
	}
	// The last catch-up passes before a switch of backends are not rate-limited. They read only what was just written,
	// so slowing them would let more be written meanwhile, and save the disk nothing.
	if unpaid := m.synced.Ahead.Load().Unpaid(m.spent); unpaid > 0 && !m.approach.close {
		m.s.payForReading(unpaid)
	}
	return did, spoiling(err)
}

// tidy frees some of the second backend's space, and deletes all but a few of its obsolete snapshots. A backend that
// flushes slowly takes few steps, and many snapshots may become obsolete between two. If those piled up, it would be
// given no new snapshots (mirrorKeepsUp), and a switch to it would always find one missing.
func (m *mirror) tidy() (more bool, err error) {
	m.s.mu.Lock()
	surplus := len(m.garbage) - spareSnapshots/8
	m.s.mu.Unlock()
	more, err = m.s.tidy(m.instance)
	for ; surplus > 1 && more && err == nil && !m.isAwaited(); surplus-- {
		more, err = m.s.tidy(m.instance)
	}
	return more, err
}

// advance does one step's worth of the pass, and reports whether it made progress.
func (m *mirror) advance(pending bool) (bool, error) {
	if m.attachment != nil && !pending && !m.requested && m.s.options.Now() < m.restUntil {
		return false, nil
	}
	switch m.phase {
	case copying:
		if err := m.takeTurns(m.copySome); err != nil || len(m.todo) > 0 {
			return true, err
		}
		if m.someAwaitCompaction() {
			m.enter(copying)
			return false, nil
		}
		return m.endCopying(pending)
	case reopening:
		return m.reopen()
	case verifying:
		if m.shouldAttach() {
			break // attaching comes first, and loses no verification result
		}
		m.verifyAbreast()
		switch err := m.takeTurns(m.verifySome); {
		case err == nil && len(m.todo) == 0:
			if waits, err := m.awaitsCheck(); waits || m.awaitsMending() {
				return false, err
			}
			if done, err := m.rereadForSwitch(); !done {
				return true, err
			}
			return m.endPass(pending)
		case err == nil && m.s.options.Now() >= m.saveAt:
			return true, m.saveVerified()
		default:
			return true, err
		}
	case resting:
		due := pending || m.verifyDue()
		if !due && m.attachment != nil {
			return false, nil
		}
		if left := m.estimate(); left.dirty == 0 && !(due && left.unchecked > 0) && !(pending && m.maySwitch()) && !m.shouldAttach() {
			return false, nil
		}
	}
	m.passBytes = 0
	m.enter(copying)
	return true, nil
}

func (m *mirror) stepBytes() int { return cmp.Or(m.s.options.StepBytes, stepBytes) }

// verifyDue reports whether a pass should verify the second backend as well as copy to it. That may be needed before
// the writer can start giving it each batch.
func (m *mirror) verifyDue() bool {
	now := m.s.options.Now()
	return m.full || m.rereading || now >= m.verifyAt || m.attachment == nil && now >= m.attachAt
}

// takeTurns calls some for the first group in todo until it reports done, and then for the next groups, until the
// step's bytes are used up.
func (m *mirror) takeTurns(some func(c *shadow, goal extent) (done bool, err error)) error {
	for len(m.todo) > 0 && m.spent < m.stride {
		done := true
		if c := m.shadows[m.todo[0]]; c != nil {
			if m.goal == nil {
				m.goal = new(c.want)
			}
			var err error
			if done, err = some(c, *m.goal); err != nil {
				return err
			}
			m.yield()
		}
		if done {
			m.todo, m.goal = m.todo[1:], nil
			m.spent += turnCostBytes
		}
	}
	return nil
}

// yield lets requests have the processor, unless the writer is waiting for this work on the second backend. A whole
// step without yielding would delay requests by milliseconds.
func (m *mirror) yield() {
	m.s.mu.Lock()
	may := m.s.running && m.s.hold == nil && !m.s.wayBackIsAway()
	m.s.mu.Unlock()
	if may {
		background.Yield()
	}
}

// endCopying ends the copying phase of a pass. If there was little to copy, the writer starts to give each batch to the
// second backend. Verification follows if it is due.
func (m *mirror) endCopying(pending bool) (bool, error) {
	if err := m.apply(); err != nil {
		return true, err
	}
	if m.mustReopen {
		m.detachToReopen()
		m.enter(reopening)
		return true, nil
	}
	if m.shouldAttach() {
		if m.catchUps++; m.passBytes > nearBytes && m.catchUps < nearRounds {
			m.passBytes = 0
			m.enter(copying)
			return true, nil
		}
		m.catchUps = 0
		if err := m.tryAttach(); err != nil {
			return true, err
		}
	}
	if !pending && !m.verifyDue() {
		m.enter(resting)
		return false, nil
	}
	if err := m.leaveMemory(); err != nil {
		return true, err
	}
	m.enter(verifying)
	if m.beginReadingAhead(); m.attachment != nil { // an attached mirror's records were read back as they were written
		return true, nil
	}
	return true, m.verifyRecords()
}

// leaveMemory syncs and flushes the second backend and evicts it from the page cache, so that its next reads come from
// the device.
func (m *mirror) leaveMemory() error {
	err := m.sync()
	if flusher, ok := m.Backend.(backend.Flusher); ok && err == nil {
		err = spoiling(flusher.Flush())
	}
	if m.cached && err == nil {
		err = m.evict()
	}
	return cmp.Or(err, m.synced.Evict())
}

// readsShared reports whether to read a snapshot file that both backends share by a hard link. Such a file needs no
// comparison. But a requested verification and a switch of backends both claim that the second backend is complete, so
// they check that the file is readable.
func (m *mirror) readsShared() bool { return m.requested || m.approach.pending || m.early.begun }

// evict drops the second backend's files from the page cache. Shared snapshot files stay, unless they are to be read.
func (m *mirror) evict() error {
	dir := m.place.Dir(m.s.options.Dir)
	if m.cached = false; m.readsShared() {
		return disk.EvictAll(m.s.fs, dir)
	}
	return disk.EvictUnshared(m.s.fs, dir)
}

// reopen closes the second (mirror) backend, drops it from the page cache and opens it again. So verification sees what
// the mirror's recovery finds on the device, and not what it has in memory.
func (m *mirror) reopen() (bool, error) {
	before := m.instance
	if err := m.sync(); err != nil || !m.close() {
		return false, err
	}
	if err := m.evict(); err != nil {
		return true, err
	}
	_, blobs, err := m.open(asMirror)
	if err = cmp.Or(err, m.verifyBlobs(blobs)); err != nil {
		return true, err
	}
	m.inheritArrivals(before)
	m.mustReopen, m.passBytes, m.approach.reread, m.rereadBegun = false, 0, nil, false
	m.enter(copying)
	return true, m.verifyRecords()
}

func (m *mirror) endPass(pending bool) (bool, error) {
	if m.full || !pending || m.s.options.Now() >= m.saveAt { // the last passes before a switch follow each other closely
		if err := m.saveVerified(); err != nil {
			return true, err
		}
	}
	m.rereading = false
	if m.full {
		m.full, m.requested, m.backoff = false, false, 0
		m.tally.passes++
		m.measureAt = 0 // judgeSpace counts on its size
		m.s.log.Info("the mirror is verified", "backend", m.place.Backend)
	}
	m.verifyAt = m.s.options.Now() + verifyInterval
	m.enter(resting)
	if !pending {
		return true, nil
	}
	return m.nearSwitch()
}

// apply writes the pending updates to the second backend while it is catching up. The batch has sequence number 0,
// since that backend is not known to be complete up to any batch.
func (m *mirror) apply() error {
	if len(m.batch) == 0 {
		return nil
	}
	batch := backend.Batch{Updates: m.batch}
	m.batch = nil
	return m.write(batch)
}

func (m *mirror) write(batch backend.Batch) error {
	if m.overstated && len(batch.Updates) > 0 {
		if err := m.saveVerified(); err != nil {
			return err
		}
	}
	records := map[backend.GroupID]extent{}
	for i := range batch.Updates {
		if u := &batch.Updates[i]; changesRecord(u) {
			if records[u.Group] = (extent{}); m.shadows[u.Group] != nil {
				records[u.Group] = m.shadows[u.Group].have
			}
		}
	}
	m.writing.Lock()
	defer m.writing.Unlock()
	if err := m.put(batch, records); err != nil || m.unsyncedBytes < lazySyncBytes {
		return err
	}
	return m.syncLazily()
}

// sync makes the second backend durable, and then allows the deletion of the snapshots that it no longer refers to.
func (m *mirror) sync() error {
	if err := m.apply(); err != nil {
		return err
	}
	m.writing.Lock()
	err := m.syncLazily()
	m.writing.Unlock()
	if m.syncAt = m.s.options.Now() + lazySyncTime; err != nil {
		return err
	}
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	for _, id := range m.retired {
		delete(m.s.blobs.mirrored, id)
		m.s.review(id)
	}
	m.retired = m.retired[:0]
	return nil
}
