package store

import (
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Stage says what is being done to a store's mirror.
type Stage string

// The stages. A migration goes through copying, verifying and switching, and ends in following.
const (
	Idle      Stage = "idle"      // there is no mirror, or this release lacks its backend
	Copying   Stage = "copying"   // the mirror lacks data
	Verifying Stage = "verifying" // both backends are being read back
	Switching Stage = "switching" // the mirror is verified, and the switch waits for its moment
	Following Stage = "following" // the mirror is verified, and gets every write
	Paused    Stage = "paused"    // the operator has stopped work on the mirror
	Dropping  Stage = "dropping"  // a former mirror is being deleted
	Failed    Stage = "failed"    // the mirror has failed or differs; the authority serves on
)

// Status describes a store at one moment.
type Status struct {
	// Authority and Mirror name backends. Mirror is "" if there is none.
	Authority string `json:"authority"`
	Mirror    string `json:"mirror"`
	// Target is the backend that a switch is pending to, or "". A migration to
	// X is over when Authority is X and Target is "".
	Target string `json:"target"`
	Stage  Stage  `json:"stage"`

	// DoneBytes and TotalBytes measure the present copy and its verification
	// together, so each stored byte counts twice. TotalBytes is an estimate.
	DoneBytes      int64 `json:"done_bytes"`
	TotalBytes     int64 `json:"total_bytes"`
	BytesPerSecond int64 `json:"bytes_per_second"`
	// CopiedBytes and VerifiedBytes count since the store was opened.
	CopiedBytes   int64 `json:"copied_bytes"`
	VerifiedBytes int64 `json:"verified_bytes"`
	// LinkedBytes counts the snapshots that needed no copy, since both backends have the same file.
	LinkedBytes int64 `json:"linked_bytes"`
	// BudgetBytesPerSecond is what bulk work may now use of the disk, or 0 if it is not paced.
	BudgetBytesPerSecond int64 `json:"budget_bytes_per_second"`

	// MirrorLagBytes are queued for the mirror. DirtyGroups wait to be reconciled.
	MirrorLagBytes int64 `json:"mirror_lag_bytes"`
	DirtyGroups    int   `json:"dirty_groups"`
	// VerifyPasses counts the passes that were finished since the store was
	// opened. The pass that Verify asks for is over when it has gone up.
	VerifyPasses uint64 `json:"verify_passes"`
	// Switches counts those made since the store was opened, and SwitchHold is
	// how long the last one held writes.
	Switches   uint64        `json:"switches"`
	SwitchHold time.Duration `json:"switch_hold_ns"`

	// Checksum is the SHA-256 that both backends had at the last switch, in hex. It covers
	// every record and snapshot, and the entries after it. It is "" if the authority was never switched to.
	Checksum string `json:"checksum,omitempty"`

	// Mismatch names the group and range at which the mirror differs.
	Mismatch string `json:"mismatch,omitempty"`
	// Error says why Stage is Failed, or why the store has stopped.
	Error string `json:"error,omitempty"`
	// Err is the same, for errors.Is within the process.
	Err error `json:"-"`

	// Damaged counts the snapshots and entries that cannot be read and are not yet
	// replaced, and Damage describes one. DamageFound counts since the store was opened.
	Damaged     int    `json:"damaged"`
	Damage      string `json:"damage,omitempty"`
	DamageFound uint64 `json:"damage_found"`
	// ScrubbedBytes and ScrubPasses count the scrub's work since the store was opened.
	ScrubbedBytes int64  `json:"scrubbed_bytes"`
	ScrubPasses   uint64 `json:"scrub_passes"`

	// ProtocolFloor is the store's, and Floors has every kind that was ever pinned.
	ProtocolFloor uint16                   `json:"protocol_floor"`
	Floors        map[string]backend.Level `json:"floors,omitempty"`

	// DiskBytes is the authority's size, and MirrorBytes what the mirror takes besides.
	DiskBytes   int64 `json:"disk_bytes"`
	MirrorBytes int64 `json:"mirror_bytes"`
	FreeBytes   int64 `json:"free_bytes"`
	// ReserveBytes are held in a file, and given up when the disk has no other room.
	ReserveBytes int64 `json:"reserve_bytes"`
	// SpacePressure rises from 0 to 1 as the disk fills, and the replicas keep that much less log.
	SpacePressure float64 `json:"space_pressure"`
	// DiskFull means that the host takes no more data. Reads, elections and deletes go on.
	DiskFull bool `json:"disk_full"`
	// Evicted names the backend of a mirror that was deleted to make room, or is "". To
	// switch to that backend, forward or back, now needs a new copy.
	Evicted string `json:"evicted,omitempty"`
}

// bulkBytes is how much work on the mirror is worth giving leadership away for.
const bulkBytes = 16 << 20

// tally counts the mirror's work since the store was opened.
type tally struct {
	copiedBytes, verifiedBytes int64
	linkedBytes                int64
	passes, switches           uint64
	hold                       time.Duration
}

// progress is the mirror's report after each of its steps. It is under Store.mu.
type progress struct {
	tally
	// pair tells which two instances the report is of. A switch does not change it.
	pair        uint64
	asked       requests
	stage       Stage
	left        backlog
	mirrorBytes int64
	trouble     error

	// rate is measured since ratedAt, when ratedBytes had been done.
	rate, ratedBytes int64
	ratedAt          time.Duration
}

func (r *record) pair() uint64 { return r.authority.instance + r.mirror.instance }

func (m *mirror) report() {
	s, r := m.s, m.s.current()
	p := progress{tally: m.tally, asked: m.asked, stage: Copying, trouble: m.trouble}
	s.budget.SetMirrored(m.session != nil && !r.paused)
	bulk := false
	if m.session != nil && m.place.instance == r.mirror.instance {
		if now := s.options.Now(); now >= m.measureAt {
			m.diskBytes, m.measureAt = m.ownBytes(r), now+spaceInterval
		}
		p.pair, p.left, p.mirrorBytes = r.pair(), m.survey(), m.diskBytes
		switch {
		case !m.full:
			p.stage = Following
		case m.phase != copying:
			p.stage = Verifying
		}
		// Once begun it lasts to the end, so that leadership moves only once.
		bulk = (r.pending || m.requested) && !r.paused && (s.copying.Load() || p.left.leftBytes > bulkBytes)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.copying.Store(bulk && s.err == nil)
	last, now, done := &s.progress, s.options.Now(), p.copiedBytes+p.verifiedBytes
	p.rate, p.ratedBytes, p.ratedAt = last.rate, last.ratedBytes, last.ratedAt
	if elapsed := now - last.ratedAt; elapsed >= time.Second {
		p.rate, p.ratedBytes, p.ratedAt = int64(float64(done-last.ratedBytes)/elapsed.Seconds()), done, now
	}
	if p.asked.verifies != s.asked.verifies { // a pass that began before Verify is not the one asked for
		p.passes, m.tally.passes = last.passes, last.passes
	}
	s.progress = p
}

// ownBytes estimates the space that deleting the mirror would free.
func (m *mirror) ownBytes(r *record) int64 {
	bytes, shares := m.DiskBytes(), m.s.expectsToShare(r.authority, r.mirror)
	for _, c := range m.shadows {
		if c.current() && (shares || c.blob.linked) {
			bytes -= c.have.state.Snapshot.Size
		}
	}
	return max(bytes, 0)
}

// Copying reports whether a migration or a requested verification is moving a
// lot of data, so that the host would do better not to lead.
func (s *Store) Copying() bool { return s.copying.Load() }

// Status never waits for I/O.
func (s *Store) Status() Status {
	rate := s.budget.Rate()
	s.mu.Lock()
	defer s.mu.Unlock()
	r, p := s.current(), &s.progress
	if s.hold != nil && s.hold.replacing != nil {
		r = s.hold.replacing
	}
	status := Status{
		Authority: r.authority.backend, Mirror: r.mirror.backend, Target: r.target(), Mismatch: r.mismatch, Checksum: r.checksum,
		BytesPerSecond: p.rate, CopiedBytes: p.copiedBytes, VerifiedBytes: p.verifiedBytes, LinkedBytes: p.linkedBytes,
		BudgetBytesPerSecond: rate,
		MirrorLagBytes:       int64(s.ledger.tailBytes), VerifyPasses: p.passes, Switches: p.switches, SwitchHold: p.hold,
		ProtocolFloor: r.floor("").Protocol, Floors: r.floors(),
		DiskBytes: s.space.usedBytes, FreeBytes: s.space.freeBytes,
		SpacePressure: s.Space().Pressure, DiskFull: s.Space().Full, Evicted: r.evicted,
		DamageFound: s.damage.found, ScrubbedBytes: s.scrubbed.bytes, ScrubPasses: s.scrubbed.passes,
	}
	if damage := s.knownDamage(); len(damage) > 0 {
		status.Damaged, status.Damage = len(damage), damage[0].Err.Error()
	}
	if s.authority != nil {
		status.ReserveBytes = s.authority.reserve.heldBytes.Load()
	}
	if p.pair == r.pair() {
		status.TotalBytes, status.DoneBytes = p.left.totalBytes, p.left.totalBytes-p.left.leftBytes
		status.DirtyGroups, status.MirrorBytes = p.left.dirty, p.mirrorBytes
	}
	if status.Stage, status.Err = s.stageOf(r); status.Err != nil {
		status.Error = status.Err.Error()
	}
	return status
}

func (r *record) target() string {
	if r.pending {
		return r.mirror.backend
	}
	return ""
}

// stageOf goes by the record first, so that it shows a command as soon as that has returned.
func (s *Store) stageOf(r *record) (Stage, error) {
	p := &s.progress
	_, linked := s.options.driver(r.mirror.backend)
	switch {
	case s.err != nil:
		return Failed, s.err
	case r.abandoned:
		return Failed, fmt.Errorf("%w: the disk ran short, so the copy on %s was deleted; free some space and migrate again, or abort",
			ErrNoSpace, r.evicted)
	case !linked && len(r.dropping) > 0:
		return Dropping, nil
	case !linked:
		return Idle, nil
	case r.mismatch != "":
		return Failed, mismatch(r.mismatch)
	case r.paused:
		return Paused, nil
	case p.trouble != nil && p.asked.retries == s.asked.retries:
		return Failed, p.trouble
	case p.pair != r.pair():
		return Copying, nil
	case p.asked.verifies != s.asked.verifies:
		return Verifying, nil
	case p.stage == Following && r.pending:
		return Switching, nil
	}
	return p.stage, nil
}
