package disk

import "time"

// However little a sync carries, it costs the disk a page or two and several
// operations, so a light load can use up a disk that has a quota. A slow device
// makes batches grow by itself. A quota does not: it serves each sync at once until
// its allowance is spent, and then serves none until the next period. A host that
// waits a millisecond between syncs stays within the allowance, and is spared that.
const (
	// Spacing below minSpacing is not enforced, so a few stalls in a row change nothing.
	firstSpacing, minSpacing, maxSpacing = 250 * time.Microsecond, 500 * time.Microsecond, 8 * time.Millisecond
	// smallSyncBytes is the size from which fewer syncs would save little.
	smallSyncBytes = 16 << 10
)

// AwaitSync waits until the log should start its next sync, which is nearly always at once.
// It is for a program that paces a log of its own. A host spaces its syncs as it batches its writes, and does not call it.
func (b *Budget) AwaitSync() {
	b.mu.Lock()
	sleep, spacing, last := b.sleep, b.spacing, b.syncStarted
	b.mu.Unlock()
	if sleep == nil || spacing < minSpacing {
		return
	}
	if wait := last + spacing - b.now(); wait > 0 {
		sleep(wait)
	}
}

// respace sets the spacing from the window that has just ended. It widens only
// while more than a third of the windows have a stall, once bulk work has nothing
// left to give, and never to where it would cost writes much more than the stalls do.
func (b *Budget) respace(bulkAtFloor bool) {
	w := &b.window
	others := (w.seconds - w.longest) / float64(max(w.syncs-1, 1))
	stalled := w.syncs > 2 && w.longest > 8*others && w.logBytes < float64(w.syncs*smallSyncBytes)
	// A write meets the stall with a chance of its share of the window.
	cost := time.Duration(w.longest * w.longest / budgetWindow.Seconds() * float64(time.Second))
	if wider := max(b.spacing, firstSpacing) * 11 / 10; stalled && bulkAtFloor && 4*cost > wider {
		b.spacing = min(wider, maxSpacing)
	} else {
		b.spacing = b.spacing * 95 / 100
	}
}
