package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const (
	// stepBytes is about how much one step copies or verifies.
	stepBytes = 1 << 20
	// turnCostBytes is what a step counts for each look at a group, so that it
	// is bounded however small the groups are.
	turnCostBytes = 2 << 10
	// The mirror is synced after this many bytes or this much time. Small syncs
	// keep the log's own from queueing behind them.
	lazySyncBytes = 256 << 10
	lazySyncTime  = time.Second
	// verifyInterval is how often new data is verified while no switch is
	// pending. What is compacted sooner than that never has to be read.
	verifyInterval = 5 * time.Second
	// idleTime without a write brings that forward, so that an idle store's mirror is known to be complete.
	idleTime = time.Second
)

// phase is the part of a pass that is under way. A pass gives each group one
// turn at being copied and then one at being verified. A turn covers what the
// group held when it began, so a pass ends however fast the groups are written.
type phase int

const (
	resting phase = iota
	copying
	reopening
	verifying
)

// session is what is known of a mirror while it is in use.
type session struct {
	pair    uint64 // see record.pair
	shadows map[backend.GroupID]*shadow
	// sequence is the authority's, as of the shadows' want. It last changed at changedAt.
	sequence  uint64
	changedAt time.Duration
	// retired are blobs that the mirror names no longer, once its batch is synced.
	retired []backend.BlobID

	// equalAt is the last sequence at which the file VERIFIED was told that both backends are equal.
	equalAt uint64
	// saveAt is when that file is next due. overstated means that it vouches for entries which the batch replaces.
	saveAt     time.Duration
	overstated bool

	batch             []backend.Update // not yet applied
	unsyncedBytes     int
	syncAt            time.Duration
	spent, passBytes  int // read in this step, and in this pass
	entries, entrySum int64

	phase phase
	todo  []backend.GroupID
	// goal is what the first group in todo held when its turn began.
	goal *extent
	// full is set until a pass has verified everything from nothing. requested
	// says that the operator asked for it, and mustReopen that the mirror is to be reopened first.
	full, requested, mustReopen bool
	// verifyAt is when a pass should next verify as well as copy.
	verifyAt time.Duration
	approach approach
	// diskBytes is the mirror's size, which is next asked for at measureAt.
	diskBytes int64
	measureAt time.Duration
}

// errMoved reports a read of the authority that a write overtook. The next step will know of that write.
var errMoved = errors.New("the authority has moved on")

// startOver forgets what was verified, and begins a full pass.
func (m *mirror) startOver(requested bool) {
	for _, c := range m.shadows {
		c.keepUpTo(0)
		c.blob = shadowBlob{id: c.blob.id, chunks: c.blob.chunks, linked: c.blob.linked}
	}
	m.full, m.mustReopen = true, true
	m.requested, m.approach.close = requested, false
	m.enter(copying)
}

// enter begins a phase, with the groups that have need of it. Before verifying, the mirror must be synced.
func (m *mirror) enter(p phase) {
	m.phase, m.todo, m.goal = p, m.todo[:0], nil
	for g, c := range m.shadows {
		if p == copying && c.dirty() || p == verifying && c.unchecked() {
			m.todo = append(m.todo, g)
			c.synced = c.have.last
		}
	}
	slices.Sort(m.todo)
}

// work is one step: pass on the new writes, then go on with the pass.
func (m *mirror) work(pending bool) (effort, error) {
	did := rested
	if changed, err := m.follow(); err != nil {
		return did, err
	} else if changed || m.phase != resting {
		did = followed
	}
	if err := m.apply(); err != nil {
		return did, err
	}
	m.intend(pending)
	m.spent = 0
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
	if m.unsyncedBytes >= lazySyncBytes || len(m.retired) > 0 || m.s.options.Now() >= m.syncAt {
		if err := m.sync(); err != nil {
			return did, err
		}
	}
	more, err := m.s.tidy(m.instance)
	if moved || more {
		did = laboured
	}
	// The last rounds before a switch read only what was just written. To slow
	// them would let more be written meanwhile, and save the disk nothing.
	if m.spent > 0 && !m.approach.close {
		m.s.budget.Spend(m.spent)
	}
	return did, spoiling(err)
}

// advance does a step's worth of the pass, and reports whether it got anywhere.
func (m *mirror) advance(pending bool) (bool, error) {
	switch m.phase {
	case copying:
		if err := m.takeTurns(m.copySome); err != nil || len(m.todo) > 0 {
			return true, err
		}
		if m.someAwaitCompaction() {
			m.enter(copying)
			return false, nil
		}
		return true, m.endCopying(pending)
	case reopening:
		return m.reopen()
	case verifying:
		m.verifyAbreast()
		switch err := m.takeTurns(m.verifySome); {
		case err == nil && len(m.todo) == 0:
			return m.endPass(pending)
		case err == nil && m.s.options.Now() >= m.saveAt:
			return true, m.saveVerified("")
		default:
			return true, err
		}
	case resting:
	}
	left := m.survey()
	due := left.unchecked > 0 && pending || (left.unchecked > 0 || m.equalAt != m.sequence) && m.verifyDue()
	if pending {
		m.closeGate(left)
	}
	if left.dirty == 0 && !due && !(pending && m.maySwitch()) {
		return false, nil
	}
	m.passBytes = 0
	m.enter(copying)
	return true, nil
}

func (m *mirror) stepBytes() int { return cmp.Or(m.s.options.StepBytes, stepBytes) }

func (m *mirror) verifyDue() bool { return m.s.options.Now() >= min(m.verifyAt, m.changedAt+idleTime) }

// takeTurns calls some for the first group in todo until that says it is done,
// then for the next, up to a step's worth.
func (m *mirror) takeTurns(some func(c *shadow, goal extent) (done bool, err error)) error {
	for len(m.todo) > 0 && m.spent < m.stepBytes() {
		done := true
		if c := m.shadows[m.todo[0]]; c != nil {
			if m.goal == nil {
				m.goal = new(c.want)
			}
			var err error
			if done, err = some(c, *m.goal); err != nil {
				return err
			}
		}
		if done {
			m.todo, m.goal = m.todo[1:], nil
			m.spent += turnCostBytes
		}
	}
	return nil
}

func (m *mirror) endCopying(pending bool) error {
	if err := m.apply(); err != nil {
		return err
	}
	switch {
	case m.mustReopen:
		m.enter(reopening)
	case m.full || pending || m.verifyDue():
		if err := m.sync(); err != nil {
			return err
		}
		m.enter(verifying)
		return m.verifyRecords()
	default:
		m.enter(resting)
	}
	return nil
}

// reopen closes the mirror, empties the page cache of it and opens it, so that what is
// verified is what its recovery finds on the device, not what it remembers having been given.
func (m *mirror) reopen() (bool, error) {
	if err := m.sync(); err != nil || !m.close() {
		return false, err
	}
	if err := disk.EvictAll(m.s.fs, m.place.dir(m.s.options.Dir)); err != nil {
		return true, err
	}
	if _, _, err := m.open(asMirror); err != nil {
		return true, err
	}
	m.mustReopen = false
	m.enter(verifying)
	return true, m.verifyRecords()
}

func (m *mirror) endPass(pending bool) (bool, error) {
	if m.full || !pending || m.s.options.Now() >= m.saveAt { // the last passes before a switch follow each other closely
		if err := m.noteProgress(); err != nil {
			return true, err
		}
	}
	if m.full {
		m.full, m.requested, m.backoff = false, false, 0
		m.tally.passes++
		m.s.log.Info("the mirror is verified", "backend", m.place.backend)
	}
	m.verifyAt = m.s.options.Now() + verifyInterval
	m.enter(resting)
	if !pending {
		return true, nil
	}
	return m.nearSwitch()
}

// apply hands the batch to the mirror.
func (m *mirror) apply() error {
	if len(m.batch) == 0 {
		return nil
	}
	if m.overstated {
		if err := m.saveVerified(""); err != nil {
			return err
		}
	}
	bytes := 0
	for i := range m.batch {
		bytes += entryBytes(m.batch[i].Entries) + 32
	}
	m.unsyncedBytes += bytes
	batch := backend.Batch{Sequence: m.sequence, Updates: m.batch}
	m.batch = nil
	return spoiling(m.Apply(batch))
}

// sync makes the batch durable, and lets go of the snapshots that the mirror has replaced.
func (m *mirror) sync() error {
	if err := m.apply(); err != nil {
		return err
	}
	if m.unsyncedBytes > 0 {
		m.unsyncedBytes, m.syncAt = 0, m.s.options.Now()+lazySyncTime
		if err := m.Sync(); err != nil {
			return spoiling(err)
		}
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

// settle makes the mirror durable at the authority's sync number.
func (m *mirror) settle() error {
	if err := m.apply(); err != nil {
		return err
	}
	if m.Sequence() != m.sequence {
		m.unsyncedBytes++
		if err := m.Apply(backend.Batch{Sequence: m.sequence}); err != nil {
			return spoiling(err)
		}
	}
	return m.sync()
}

// backlog is what is left to do. Its bytes are estimates.
type backlog struct {
	dirty, unchecked                 int // groups
	totalBytes, leftBytes, blobBytes int64
}

func (m *mirror) survey() backlog {
	var left backlog
	perEntry := max(m.entrySum, 256) / max(m.entries, 1)
	for _, c := range m.shadows {
		if c.dirty() {
			left.dirty++
		}
		if c.unchecked() {
			left.unchecked++
		}
		if c.want.state == nil {
			continue
		}
		base, size := c.want.state.Base.Index, c.want.state.Snapshot.Size
		after := func(index uint64) int64 { return perEntry * int64(c.want.last-min(max(index, base), c.want.last)) }
		blobBytes := max(0, size-int64(c.blob.chunks)*backend.ChunkBytes) + max(0, size-int64(c.blob.checked)*backend.ChunkBytes)
		left.totalBytes += 2 * (after(base) + size)
		left.leftBytes += after(c.have.last) + after(c.checked) + blobBytes
		left.blobBytes += blobBytes
	}
	return left
}
