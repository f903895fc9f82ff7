package pebbledb

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// These are thresholds for the depth of level 0, which is how many of its tables overlap at one key.
const (
	// compactDepth is the number of overlapping tables in level 0 at which Pebble compacts that level.
	compactDepth = 4
	// urgentDepth is the number of overlapping tables in level 0 at which compactions are no longer rate-limited.
	urgentDepth = 10
	// StopDepth is the number of overlapping tables in level 0 at which writes wait for compactions.
	StopDepth = 24
)

// Scheduler is a [pebble.CompactionScheduler]. It decides when compactions start, whether they are paced, and when they
// are so far behind that writes must wait.
//
// Pebble's own scheduler starts compactions during Open, which then needs time and space for them, and it retries
// failed compactions forever. Also, a writer that waits at Pebble's own limit on level 0 cannot be woken if compactions
// fail.
type Scheduler struct {
	db pebble.DBForCompaction
	// started is set by Start. No compaction begins before
	// that, since a host that is still starting cannot wait for room on a full disk.
	started  atomic.Bool
	running  atomic.Int64  // compactions
	paced    atomic.Int64  // their calls to Files.Bulk that have not returned
	depth    atomic.Int64  // of level 0
	stale    chan struct{} // the tree has changed, or wants a compaction
	measured chan struct{} // depth was set
}

func newScheduler() *Scheduler {
	return &Scheduler{stale: make(chan struct{}, 1), measured: make(chan struct{}, 1)}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// HasStarted reports whether Start has been called.
func (s *Scheduler) HasStarted() bool { return s.started.Load() }

// Start lets compactions begin. Call it before each write.
func (s *Scheduler) Start() {
	if !s.started.Swap(true) {
		signal(s.stale)
	}
}

// step records the depth of level 0, and starts the compactions that are due. Only Engine.Watch calls it, so no
// compaction starts once Pebble has been cut off from the disk.
func (s *Scheduler) step(m *pebble.Metrics) {
	// This is the measure by which Pebble picks compactions, so a write never waits for one that will not come.
	s.depth.Store(int64(m.Levels[0].FillFactor * compactDepth))
	signal(s.measured)
	for s.started.Load() && s.running.Load() < int64(s.db.GetAllowedWithoutPermission()) && s.db.Schedule(s) {
		s.running.Add(1)
	}
}

// urgent reports whether compactions must go unpaced. It covers them all, since
// a deeper one may hold the very tables that level 0 is waiting for.
func (s *Scheduler) urgent() bool { return s.depth.Load() >= urgentDepth }

// HoldsWrites reports whether level 0 is so deep that writes must wait, and a writer has seen that.
func (s *Scheduler) HoldsWrites() bool { return s.depth.Load() >= StopDepth && len(s.measured) == 0 }

// AwaitRoom returns once another write may be made, or stop is closed. It does not
// wait for a compaction that is still in a paced call, since such a call may take any time.
func (s *Scheduler) AwaitRoom(stop <-chan struct{}) {
	waited := false
	for s.depth.Load() >= StopDepth && s.paced.Load() == 0 {
		select {
		case <-s.measured:
			waited = true
		case <-stop:
			return
		}
	}
	if waited {
		signal(s.measured) // Other writers may be waiting too.
	}
}

// Pebble calls the methods below, often with its own lock held.

// TrySchedule always declines, so that the compaction waits until [Scheduler.step] starts it.
func (s *Scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	signal(s.stale)
	return false, nil
}

// Done ends a compaction that step began.
func (s *Scheduler) Done() {
	s.running.Add(-1)
	signal(s.stale)
}

// UpdateGetAllowedWithoutPermission is called by Pebble after every flush, and makes the scheduler look at the tree
// again.
func (s *Scheduler) UpdateGetAllowedWithoutPermission() { signal(s.stale) }

// Register tells the scheduler of its database.
func (s *Scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (*Scheduler) Unregister()                                       {}
func (*Scheduler) Started()                                          {}
func (*Scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*Scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
