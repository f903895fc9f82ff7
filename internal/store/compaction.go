package store

import (
	"maps"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A log that has been compacted need not be copied. So before a group is copied to a new backend, its replica is asked
// to drop the log that its snapshot covers, and to take a new snapshot if much log is left after it. The copy then
// starts at that snapshot. Both backends still hold the same logical content, so no other code needs to know of this. A
// replica that never answers only makes its group's copy take longer.

const (
	// The log after a snapshot is copied, and not replaced by a new snapshot, if the snapshot is at least roomyParts
	// times as large. A byte of log is read, written twice by Pebble and read back, so it costs about four bytes of
	// snapshot. It is also stored in both backends, so a disk that is short of room asks for tightParts.
	// journal/design/fewer-readings.md has the figures.
	roomyParts, tightParts = 4, 16
	// compactionPatience is how long the copy to a new backend waits for the replicas to compact their logs, while none
	// answers or writes a snapshot.
	compactionPatience = 30 * time.Second
	// shortcutRest is the pause between two requests that replicas compact their logs, so that a backend which is kept
	// for a rollback, and has fallen behind, has less to copy.
	shortcutRest = 5 * time.Second
)

// compaction is the current request that groups compact their logs before those are copied to the second backend. It is
// under Store.mu.
type compaction struct {
	wanted   map[backend.GroupID]bool
	giveUpAt time.Duration
	// latest, unless 0, is when the request is abandoned even if replicas are still answering or writing snapshots.
	latest time.Duration
}

// LogWorthCopying returns how many times as large as the log after it a snapshot must be, for that log to be copied to
// a new backend. A longer log is first replaced by a new snapshot.
func (s *Store) LogWorthCopying() (parts int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Such logs are at most a fifth of the store, and their copy may be a quarter larger (mirrorBytes).
	used := s.space.usedBytes
	if s.Space().Pressure == 0 && s.space.freeBytes >= used/roomyParts+reserveBytes(used)+s.space.largestSnapshot() {
		return roomyParts
	}
	return tightParts
}

// askForCompaction asks the groups to compact whose logs the second backend would have to copy from the beginning.
func (m *mirror) askForCompaction() {
	s := m.s
	if !s.options.Compacts {
		return
	}
	wanted := map[backend.GroupID]bool{}
	for g, c := range m.shadows {
		if state := c.want.state; state != nil && c.want.last > state.Base.Index && (c.have.state == nil || c.have.last < state.Base.Index) {
			wanted[g] = true
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.compaction = compaction{wanted: wanted, giveUpAt: s.options.Now() + compactionPatience}
}

// considerShortcut runs after each step of catching up the backend that is kept for a rollback. When the processors are
// saturated, the copy is slower than the log grows, and would never be complete again. So once it is far behind, the
// groups whose uncopied logs are larger than their snapshots are asked to compact. The store tries to resume writing
// each batch to that backend right after that, when it lacks least. It needs mu.
func (m *mirror) considerShortcut(now time.Duration, left backlog) {
	s := m.s
	if !s.options.Compacts || left.lagBytes <= closeBytes || now < m.shortcutAt || len(s.compaction.wanted) > 0 {
		return
	}
	wanted := map[backend.GroupID]bool{}
	for g, c := range m.shadows {
		if state := c.want.state; state != nil && c.want.last > c.have.last && state.Snapshot.Index >= c.askFrom &&
			m.bytesPerEntry()*int64(c.want.last-max(c.have.last, state.Base.Index)) > state.Snapshot.Size {
			wanted[g] = true
		}
	}
	if m.shortcutAt = now + shortcutRest; len(wanted) > 0 {
		s.compaction = compaction{wanted: wanted, giveUpAt: now + compactionPatience, latest: now + compactionPatience}
		m.catchUps, m.attachAt, m.attachTries = nearRounds, 0, max(m.attachTries, patientTries)
	}
}

// WantsCompacted returns the groups that should compact their logs because those are about to be copied to a second
// backend, in order. Each is copied once [Store.Compacted] has been called for it.
func (s *Store) WantsCompacted() []backend.GroupID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.compaction.wanted))
}

// Compacted tells the store that a group has compacted its log as far as it will, and that the compaction is durable.
func (s *Store) Compacted(g backend.GroupID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.compaction.wanted, g)
	s.compaction.giveUpAt = s.options.Now() + compactionPatience
	signal(s.mirrorWake)
}

func (s *Store) awaitsCompaction(g backend.GroupID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.compaction.wanted[g]
}

// someAwaitCompaction reports whether the copy should wait for more groups to compact. It abandons the request once its
// time is up.
func (m *mirror) someAwaitCompaction() bool {
	s, now := m.s, m.s.options.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.blobs.writers > 0 {
		s.compaction.giveUpAt = now + compactionPatience
	}
	waiting := len(s.compaction.wanted) > 0
	if waiting {
		m.shortcutAt = now + shortcutRest
	}
	maps.DeleteFunc(s.compaction.wanted, func(g backend.GroupID, _ bool) bool { // a replica that is gone will never answer
		a := s.ledger.groups[g]
		return a == nil || a.state == nil || a.state.Removed != 0
	})
	if now >= s.compaction.giveUpAt || s.compaction.latest != 0 && now >= s.compaction.latest {
		for g := range s.compaction.wanted {
			if c := m.shadows[g]; c != nil && c.want.state != nil {
				c.askFrom = c.want.state.Snapshot.Index + 1
			}
		}
		s.compaction.wanted = nil
	}
	return waiting
}
