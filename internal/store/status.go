package store

import (
	"cmp"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/internal/store/record"
	"github.com/afloat-raft/afloat/status"
)

// Status and Stage are documented in package status.
type (
	Status = status.Storage
	Stage  = status.Stage
)

// These are the stages of a migration between backends, as package status documents them.
const (
	Idle      = status.StageIdle
	Copying   = status.StageCopying
	Verifying = status.StageVerifying
	Switching = status.StageSwitching
	Following = status.StageFollowing
	Paused    = status.StagePaused
	Dropping  = status.StageDropping
	Failed    = status.StageFailed
)

// bulkBytes is how much must be left to copy and verify in a migration for the host to give its leaderships away (see
// [Store.Copying]).
const bulkBytes = 16 << 20

// tally counts what has been copied to and verified in the second backend since the store was opened.
type tally struct {
	copiedBytes, verifiedBytes int64
	linkedBytes                int64
	passes, switches           uint64
	hold                       time.Duration
}

// progress is the state of the copy to the second backend, as published after each step of it. It is under Store.mu.
type progress struct {
	tally
	// pair identifies the two backends that the report is about. Swapping their roles does not change it.
	pair        uint64
	asked       requests
	stage       Stage
	left        backlog
	mirrorBytes int64
	trouble     error
	heldUp      string

	// rate is measured since ratedAt, when ratedBytes had been done.
	rate, ratedBytes int64
	ratedAt          time.Duration
}

func (m *mirror) report() {
	s, r := m.s, m.s.current()
	p := progress{tally: m.tally, asked: m.asked, stage: Copying, trouble: m.trouble, heldUp: m.heldUp}
	s.budget.SetMirrored(m.session != nil && !r.Paused || s.Space().Pressure > 0) // more snapshots need the higher floor too
	bulk := false
	if m.session != nil && m.place.Instance == r.Mirror.Instance {
		if now := s.options.Now(); now >= m.measureAt {
			m.diskBytes, m.measureAt = m.ownBytes(r), now+max(spaceInterval, idleSurveyFactor*m.surveyGap())
		}
		p.pair, p.left, p.mirrorBytes = r.Pair(), m.estimate(), m.diskBytes
		switch {
		case !m.full:
			p.stage = Following
		case m.phase != copying:
			p.stage = Verifying
		}
		// Once set, bulk stays set until the switch of backends or the verification ends, so that leadership moves only
		// once.
		bulk = (r.Pending || m.requested) && !r.Paused && (s.copying.Load() || p.left.leftBytes > bulkBytes || m.approach.patience() > lastPatience)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	last, now, done := &s.progress, s.options.Now(), p.copiedBytes+p.verifiedBytes
	free := p.pair == r.Pair() && !r.Paused && len(s.knownDamage()) == 0
	if free && r.Pending {
		m.considerSprint(now, p.left.leftBytes, done)
	} else if s.sprint = (sprint{}); free && r.WayBack && m.attachment == nil && m.entries > 0 {
		m.considerShortcut(now, p.left)
	}
	s.copying.Store((bulk || s.sprint.credit(now) > 0) && s.err == nil) // credit does not slow the groups that this host leads, so a sprint also gives up leadership
	p.rate, p.ratedBytes, p.ratedAt = last.rate, last.ratedBytes, last.ratedAt
	if elapsed := now - last.ratedAt; elapsed >= time.Second {
		p.rate, p.ratedBytes, p.ratedAt = int64(float64(done-last.ratedBytes)/elapsed.Seconds()), done, now
	}
	if p.asked.verifies != s.asked.verifies { // a pass that began before Verify is not the one asked for
		p.passes, m.tally.passes = last.passes, last.passes
	}
	s.progress = p
}

// lastSurvey caches how much is left to copy and verify, with the time and the primary backend's batch number at which
// that was computed.
type lastSurvey struct {
	left     backlog
	at       time.Duration
	sequence uint64
	// resting means that no pass of copying or verifying was under way at the time at, and that none has begun since.
	resting bool
}

// idleSurveyFactor is how many times longer the cached estimate of the remaining work stays valid while nothing is
// written.
const idleSurveyFactor = 30

// surveyGap returns the least time between two computations of the remaining work over all groups. It is about fifty
// times as long as one takes, and 0 for up to a thousand groups.
func (m *mirror) surveyGap() time.Duration {
	return time.Duration(len(m.shadows)/1024) * 10 * time.Millisecond
}

// estimate returns a cached figure of how much is left to copy and verify, for reports and for deciding whether to
// begin a pass. It may be out of date, so no decision about safety may rest on it.
func (m *mirror) estimate() backlog {
	last, now, gap := &m.lastSurvey, m.s.options.Now(), m.surveyGap()
	if last.resting && last.sequence == m.sequence && !m.approach.pending {
		gap *= idleSurveyFactor
	}
	if last.at == 0 || now >= last.at+gap || m.phase == resting && !last.resting {
		*last = lastSurvey{m.survey(), now, m.sequence, m.phase == resting}
	}
	return last.left
}

// ownBytes estimates the space that deleting the second backend would free.
func (m *mirror) ownBytes(r *record.Record) int64 {
	bytes, shares := m.DiskBytes(), m.s.expectsToShare(r.Authority, r.Mirror)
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

// Status describes the backends, the migration and the disk. It never waits for I/O.
func (s *Store) Status() Status {
	rate, ordered := s.budget.Rate(), s.ordered.Load() // the order is loaded before the record, in which it ends up
	s.mu.Lock()
	defer s.mu.Unlock()
	r, p := s.current(), &s.progress
	if s.hold != nil && s.hold.replacing != nil {
		r = s.hold.replacing
	}
	status := Status{
		Authority: r.Authority.Backend, Mirror: r.Mirror.Backend, Target: r.Target(), Mismatch: r.Mismatch, Checksum: r.Checksum,
		BytesPerSecond: p.rate, CopiedBytes: p.copiedBytes, VerifiedBytes: p.verifiedBytes, LinkedBytes: p.linkedBytes,
		BudgetBytesPerSecond: rate,
		MirrorAttached:       s.attached != nil && s.attached.pair == s.newestPair, MirrorDetaches: s.detaches, VerifyPasses: p.passes, Switches: p.switches, SwitchHold: p.hold,
		Format: r.Format(), ProtocolFloor: r.Floor("").Protocol, Floors: r.Floors(),
		DiskBytes: s.space.usedBytes, FreeBytes: s.space.freeBytes,
		SpacePressure: s.Space().Pressure, DiskFull: s.Space().Full, Evicted: r.Evicted, Kept: s.keptStatus(r),
		DamageFound: s.damage.found, ScrubbedBytes: s.scrubbed.bytes, ScrubPasses: s.scrubbed.passes, CheckedBytes: s.checks.bytes,
	}
	status.MirrorUnsynced = status.MirrorAttached && s.lacksWitness()
	status.HeldUp = s.heldUp()
	if damage := s.knownDamage(); len(damage) > 0 {
		status.Damaged, status.Damage = len(damage), damage[0].Err.Error()
	}
	if fault := s.startFault(); fault != nil {
		status.Damaged, status.Damage = status.Damaged+1, fault.Error()
	}
	if s.authority != nil {
		status.ReserveBytes = s.authority.reserve.HeldBytes()
	}
	if p.pair == r.Pair() {
		status.TotalBytes, status.DoneBytes = p.left.totalBytes, p.left.totalBytes-p.left.leftBytes
		status.DirtyGroups, status.MirrorLagBytes, status.MirrorBytes = p.left.dirty, p.left.lagBytes, p.mirrorBytes
	}
	if status.Stage, status.Err = s.stageOf(r); status.Err != nil {
		status.Error = status.Err.Error()
	}
	if ordered != nil {
		status.Target, status.HeldUp = cmp.Or(status.Target, ordered.to), "the mirror is to be deleted, once all of the authority has been read"
		if status.Stage == Following {
			status.Stage = Verifying
		}
	}
	return status
}

// heldUp says what is delaying the work on the second backend, or returns "". It needs mu.
func (s *Store) heldUp() string {
	if f := s.follower; f != nil && f.closing {
		for _, h := range s.blobs.held {
			if h.home == f {
				return "a backup or a peer is still reading a snapshot that only the former authority has"
			}
		}
	}
	return s.progress.heldUp
}

// stageOf returns the migration's stage. It looks at the STORE record before the last progress report, so that a
// command's effect shows as soon as the command has returned.
func (s *Store) stageOf(r *record.Record) (Stage, error) {
	p := &s.progress
	_, linked := s.options.driver(r.Mirror.Backend)
	switch {
	case s.err != nil:
		return Failed, s.err
	case r.Abandoned:
		return Failed, fmt.Errorf("%w: the disk ran short, so the copy on %s was deleted; free some space and migrate again, or abort",
			ErrNoSpace, r.Evicted)
	case !linked && len(r.Dropping) > 0:
		return Dropping, nil
	case !linked:
		return Idle, nil
	case r.Mismatch != "":
		return Failed, mismatch(r.Mismatch)
	case r.Paused:
		return Paused, nil
	case p.trouble != nil && p.asked.retries == s.asked.retries:
		return Failed, p.trouble
	case p.pair != r.Pair(), s.follower != nil && s.follower.fault != nil: // the report is out of date
		return Copying, nil
	case p.asked.verifies != s.asked.verifies:
		return Verifying, nil
	case p.stage == Following && r.Pending:
		return Switching, nil
	}
	return p.stage, nil
}
