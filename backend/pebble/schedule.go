package pebble

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// The depths of level 0, in sublevels, at which it is in the way of writes.
const (
	urgentDepth = 8
	stopDepth   = 24
)

// scheduler decides when compactions start, whether they are paced, and when
// they are so far behind that writes must wait.
//
// It replaces two things of Pebble's. Pebble's scheduler starts compactions
// while opening, which then waits for them, and retries failed ones for ever.
// And a writer that waits at Pebble's limit on level 0 cannot be woken.
type scheduler struct {
	db       pebble.DBForCompaction
	running  atomic.Int64  // compactions
	level0s  atomic.Int64  // those of them that read level 0
	depth    atomic.Int64  // of level 0
	stale    chan struct{} // the tree has changed, or wants a compaction
	measured chan struct{} // depth was set

	// applied counts the bytes written. It stood at flushFrom when the latest flush
	// began, and at level0From when the running compactions of level 0 did.
	applied, flushFrom, level0From atomic.Int64
	// graceBytes may be applied meanwhile before such work must hurry.
	graceBytes, memtableBytes int64
	opened                    atomic.Bool
	// inUse is set by the first flush or Reclaim after the opening. No compaction starts
	// before that, since a host that is still starting cannot wait for room on a full disk.
	inUse atomic.Bool
}

func newScheduler(memtableBytes int64) *scheduler {
	return &scheduler{
		graceBytes: memtableBytes / 4, memtableBytes: memtableBytes,
		stale: make(chan struct{}, 1), measured: make(chan struct{}, 1),
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// step takes in the tree's shape, and starts the compactions that are due. Only
// the instance's watcher calls it, so none starts once the fuse has blown.
func (s *scheduler) step(m *pebble.Metrics) {
	s.opened.Store(true)
	s.depth.Store(int64(m.Levels[0].Sublevels))
	signal(s.measured)
	if !s.inUse.Load() && s.depth.Load() < stopDepth {
		return
	}
	for s.running.Load() < int64(s.db.GetAllowedWithoutPermission()) && s.db.Schedule(s) {
		s.running.Add(1)
	}
}

func (s *scheduler) beginUse() {
	if !s.inUse.Swap(true) {
		signal(s.stale)
	}
}

// urgent reports whether compactions must go unpaced. It covers them all, since
// a deeper one may hold the very tables that level 0 is waiting for.
func (s *scheduler) urgent() bool { return s.level0s.Load() > 0 || s.depth.Load() >= urgentDepth }

// atLeisure reports whether a flush, or an urgent compaction, may take its time.
// Under a light load it may: the next memtable takes a minute to fill, whereas a
// whole one written at once stalls the log. Writes wait only when three more are full.
func (s *scheduler) atLeisure(flush bool) bool {
	from := &s.level0From
	if flush {
		from = &s.flushFrom
	}
	return s.opened.Load() && s.depth.Load() < urgentDepth && s.applied.Load()-from.Load() <= s.graceBytes
}

// flushIsBehind reports whether a whole memtable has been written since the
// latest flush that started on time.
func (s *scheduler) flushIsBehind() bool {
	return s.applied.Load()-s.flushFrom.Load() >= s.memtableBytes
}

// awaitRoom returns once another write may be made, or stop is closed.
func (s *scheduler) awaitRoom(stop <-chan struct{}) {
	for s.depth.Load() >= stopDepth {
		select {
		case <-s.measured:
		case <-stop:
			return
		}
	}
}

// The rest is called by Pebble, often with its own lock held.

func readsLevel0(c pebble.CompactionInfo) bool { return len(c.Input) > 0 && c.Input[0].Level == 0 }

func (s *scheduler) compactionBegan(c pebble.CompactionInfo) {
	if readsLevel0(c) && s.level0s.Add(1) == 1 {
		s.level0From.Store(s.applied.Load())
	}
}

// flushBegan gives no grace to a flush that starts late, with several memtables waiting.
func (s *scheduler) flushBegan(f pebble.FlushInfo) {
	if s.opened.Load() {
		s.beginUse()
	}
	if f.Input <= 1 {
		s.flushFrom.Store(s.applied.Load())
	}
}

func (s *scheduler) compactionEnded(c pebble.CompactionInfo) {
	if readsLevel0(c) {
		s.level0s.Add(-1)
	}
	signal(s.stale)
}

// TrySchedule always says "later", which leaves the compaction waiting for step.
func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	signal(s.stale)
	return false, nil
}

// Done ends a compaction that step began.
func (s *scheduler) Done() {
	s.running.Add(-1)
	signal(s.stale)
}

// UpdateGetAllowedWithoutPermission follows every flush.
func (s *scheduler) UpdateGetAllowedWithoutPermission() { signal(s.stale) }

func (s *scheduler) Register(_ int, db pebble.DBForCompaction)       { s.db = db }
func (*scheduler) Unregister()                                       {}
func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
