package store

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A switch needs a mirror that gains on the writer. Where the processors are full it does not, since to copy and verify an
// entry costs more than to log it. So if a switch is pending, and the mirror works but does not gain, the host
// sprints: for a while it gives its leaders less and less credit, as it does when its disk is behind. A group that can
// spare this replica goes on without it, and one that cannot admits fewer writes. The writer itself never waits.

const (
	// A mirror's progress is judged over strainInterval.
	strainInterval = 3 * time.Second
	// The credit is then halved every creditHalfLife, from mostCredit to leastCredit. That leaves a leader the time to admit less before its writes would time out.
	creditHalfLife          = 250 * time.Millisecond
	mostCredit, leastCredit = 64 << 10, 256
	// A replica that lags is no spare, so a sprint lasts for sprintTime at most, and the next waits for sprintRest more.
	sprintTime, sprintRest = 12 * time.Second, 20 * time.Second
	// It lapses this long after the mirror's last step, so one that hangs holds up nothing.
	sprintLapse = 2 * time.Second
)

// sprint is how a pending switch gets ahead of the writes. It is under Store.mu.
type sprint struct {
	// left, done and reread are the mirror's bytes at judgedAt. logged is what the writer has saved since.
	left, done, reread, logged int64
	judgedAt, steppedAt        time.Duration
	// began is when the last sprint did, or 0.
	began time.Duration
}

// considerSprint follows each step of a mirror that is free to work towards a switch. It needs mu.
func (m *mirror) considerSprint(now time.Duration, left, done int64) {
	s := &m.s.sprint
	judging := s.steppedAt != 0 && len(m.s.compaction.wanted) == 0
	if s.steppedAt = now; judging && now < s.judgedAt+strainInterval {
		return
	}
	// To gain is to keep a quarter of the work's worth. Any less could take for ever.
	// What a backend reads again for its next start is not in left. It counts, but for the part that these very writes have caused.
	reread := m.approach.rereadBytes
	work, gain := done-s.done, s.left-left+max(reread-s.reread-2*s.logged, 0)
	// What is left is only an estimate, and may grow by itself. Less credit helps only if the writes are a real part of the work.
	busy := work > 0 && s.logged >= work/16
	s.left, s.done, s.reread, s.logged, s.judgedAt = left, done, reread, 0, now
	if !judging || !busy || gain >= work/4 || s.began != 0 && now < s.began+sprintTime+sprintRest {
		return
	}
	s.began = now
	// What a sprint keeps away comes afterwards, so one sprint must be enough. A long log is therefore dropped, not copied.
	if m.s.options.Compacts && left > closeBytes {
		m.s.compaction = compaction{wanted: map[backend.GroupID]bool{}, giveUpAt: now + compactionPatience}
		for g := range m.shadows {
			m.s.compaction.wanted[g] = true
		}
	}
}

func (s *sprint) credit(now time.Duration) int {
	if s.began == 0 || now >= s.began+sprintTime || now >= s.steppedAt+sprintLapse {
		return 0
	}
	return max(mostCredit>>((now-s.began)/creditHalfLife), leastCredit)
}

// Credit returns how many bytes of entries each leader should have on their way here, for a switch to end. 0 sets no limit.
func (s *Store) Credit() int {
	if !s.copying.Load() {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sprint.credit(s.options.Now())
}
