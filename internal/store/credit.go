package store

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A switch needs a mirror that catches up with the writer. When the processors are saturated it cannot, since copying
// and verifying an entry costs more than logging it. So if a switch is pending, and the mirror works but does not gain,
// the host sprints: for a while it gives its leaders less and less flow-control credit, as it does when its disk is
// behind. A group that can spare this replica goes on without it, and one that cannot admits fewer writes. The writer
// itself never waits.

const (
	// A mirror's progress is judged over strainInterval.
	strainInterval = 3 * time.Second
	// During a sprint the credit is halved every creditHalfLife, from mostCredit to leastCredit. That gives a leader
	// time to admit fewer writes before they would time out.
	creditHalfLife          = 250 * time.Millisecond
	mostCredit, leastCredit = 64 << 10, 256
	// A group whose replica lags here cannot spare another, so a sprint lasts for sprintTime at most, and the next
	// waits for sprintRest more.
	sprintTime, sprintRest = 12 * time.Second, 20 * time.Second
	// A sprint ends sprintLapse after the mirror's last step, so that a mirror that hangs slows nothing.
	sprintLapse = 2 * time.Second
)

// sprint is the state of the throttling by which a pending switch catches up with the writes. It is under Store.mu.
type sprint struct {
	// left, done and reread are the mirror's backlog, finished work and reread bytes as of judgedAt. logged is what the
	// writer has saved since.
	left, done, reread, logged int64
	judgedAt, steppedAt        time.Duration
	// began is when the last sprint began, or 0.
	began time.Duration
}

// considerSprint starts a sprint if the mirror is not gaining on the writes. It runs after each step of a mirror that
// can work towards a pending switch. It needs mu.
func (m *mirror) considerSprint(now time.Duration, left, done int64) {
	s := &m.s.sprint
	judging := s.steppedAt != 0 && len(m.s.compaction.wanted) == 0
	if s.steppedAt = now; judging && now < s.judgedAt+strainInterval {
		return
	}
	// The mirror backend counts as gaining if its backlog has shrunk by a quarter of the work that it has done. Any
	// less could take forever. The rereading of the files that only a start reads is not in left. It counts as a gain,
	// except for the part that the new writes have caused.
	reread := m.approach.rereadBytes
	work, gain := done-s.done, s.left-left+max(reread-s.reread-2*s.logged, 0)
	// The backlog is only an estimate, and may grow by itself. Less credit helps only if the new writes are a real part
	// of the work.
	busy := work > 0 && s.logged >= work/16
	s.left, s.done, s.reread, s.logged, s.judgedAt = left, done, reread, 0, now
	if !judging || !busy || gain >= work/4 || s.began != 0 && now < s.began+sprintTime+sprintRest {
		return
	}
	s.began = now
	// The writes that a sprint holds back arrive afterwards, so one sprint must be enough. Long logs are therefore
	// compacted instead of copied.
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

// Credit returns how many bytes of entries each leader may have in flight to this host, so that a pending switch can
// finish. 0 means no limit.
func (s *Store) Credit() int {
	if !s.copying.Load() {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sprint.credit(s.options.Now())
}
