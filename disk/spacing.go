package disk

import "time"

// This file spaces the log's syncs out on a disk with an I/O quota. However little data a sync carries, it costs the
// disk a page or two and several operations, so even a light load can use up the quota. On a device that is merely
// slow, writes queue behind each sync and share the next. Under a quota they do not: each sync is served at once until
// the allowance is spent, and then none is served until the quota's next period. A host that waits a millisecond
// between syncs stays within the allowance, and avoids those stalls.
const (
	// These bound the least time between two syncs, which grows from firstSpacing while the disk stalls. A spacing
	// below minSpacing is not enforced, so a few stalls in a row delay no sync.
	firstSpacing, minSpacing, maxSpacing = 250 * time.Microsecond, 500 * time.Microsecond, 8 * time.Millisecond
	// smallSyncBytes is the average size of a sync above which spacing the syncs out would save little.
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

// respace adjusts the least time between two syncs, from the measurement window that has just ended. That time grows
// only while more than a third of the windows have a stall and bulk I/O is already at its minimum rate. It never grows
// to where it would delay writes much more than the stalls do.
func (b *Budget) respace(bulkAtFloor bool) {
	w := &b.window
	others := (w.seconds - w.longest) / float64(max(w.syncs-1, 1))
	stalled := w.syncs > 2 && w.longest > 8*others && w.logBytes < float64(w.syncs*smallSyncBytes)
	// cost is the expected delay of a write: the stall's length, times the share of the window that it fills.
	cost := time.Duration(w.longest * w.longest / budgetWindow.Seconds() * float64(time.Second))
	if wider := max(b.spacing, firstSpacing) * 11 / 10; stalled && bulkAtFloor && 4*cost > wider {
		b.spacing = min(wider, maxSpacing)
	} else {
		b.spacing = b.spacing * 95 / 100
	}
}
