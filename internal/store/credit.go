package store

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A switch of backends needs the new backend to catch up with the writer. When the processors are saturated it cannot,
// since copying and verifying an entry costs more than logging it. So if a switch is pending, and the copy works but
// does not gain, the host throttles incoming writes (a sprint): for a while it gives its leaders less and less
// flow-control credit, as it does when its disk is behind. A group that can spare this replica goes on without it, and
// one that cannot admits fewer writes. The writer itself never waits.

const (
	// strainInterval is the period over which the store judges whether the copy to a new backend is catching up with
	// the writes.
	strainInterval = 3 * time.Second
	// While writes are throttled so that a new backend can catch up, the leaders' flow-control credit is halved every
	// creditHalfLife, from mostCredit to leastCredit. That gives a leader time to admit fewer writes before they would
	// time out.
	creditHalfLife          = 250 * time.Millisecond
	mostCredit, leastCredit = 64 << 10, 256
	// Throttling makes this host's replicas lag, and their groups then cannot spare another. So it lasts for sprintTime
	// at most, and is followed by sprintRest without throttling.
	sprintTime, sprintRest = 12 * time.Second, 20 * time.Second
	// Throttling ends sprintLapse after the last step of copying to the new backend, so that a backend that hangs slows
	// nothing.
	sprintLapse = 2 * time.Second
)

// sprint is the state of the throttling by which a pending switch catches up with the writes. It is under Store.mu.
type sprint struct {
	// left, done and reread are the bytes that remained to be copied or verified, were finished, and were reread, as of
	// judgedAt. logged is what the writer has saved since.
	left, done, reread, logged int64
	judgedAt, steppedAt        time.Duration
	// began is when the last period of throttling began, or 0.
	began time.Duration
}

// considerSprint starts to throttle incoming writes if the copy to the new backend is not gaining on them. It runs
// after each step of a copy that can work towards a pending switch. It needs mu.
func (m *mirror) considerSprint(now time.Duration, left, done int64) {
	s := &m.s.sprint
	judging := s.steppedAt != 0 && len(m.s.compaction.wanted) == 0
	if s.steppedAt = now; judging && now < s.judgedAt+strainInterval {
		return
	}
	// The second backend counts as gaining if its backlog has shrunk by a quarter of the work that it has done. Any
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
	// The writes that throttling holds back arrive afterwards, so one period of throttling must be enough to catch up.
	// Long logs are therefore compacted instead of copied.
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

// Credit returns how many bytes of entries each leader may have in flight to this host, so that a pending switch of
// backends can finish. 0 means no limit.
func (s *Store) Credit() int {
	if !s.copying.Load() {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sprint.credit(s.options.Now())
}
