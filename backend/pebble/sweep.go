package pebble

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// Apply drops entries with range deletions. A value file is deleted once compactions have removed every key that points
// into it. But Pebble weighs a deletion by the keys that it covers and not by their values, and compacts nothing once
// writes have ended. So the backend now and then runs a sweep: a compaction of the whole tree, which moves only keys.

const (
	// sweepTables is how many bottom-level tables have their values copied in one compaction. It is limited because a
	// compaction needs space for its output, and blocks other compactions in its range, which eventually stalls writes.
	sweepTables = 8
	bottomLevel = 6

	// A sweep, which compacts the whole tree, writes about 16 bytes for each live entry. To keep that cost in
	// proportion, it waits until eight times as much credit has built up. Credit comes from appended bytes, from
	// dropped entries, and from time, so that an idle backend is swept too. On a nearly full disk a sweep needs no
	// credit.
	creditPerLiveEntry    = 8 * 16
	creditPerDroppedEntry = 4 * creditPerLiveEntry
	creditPerSecond       = 1 << 20
)

type sweeper struct {
	// slackBytes is an amount of wasted space that is too small to be worth compacting the whole tree.
	slackBytes uint64
	// stepBytes is how many bytes of keys one step of a full compaction covers.
	stepBytes uint64
	wanted    chan struct{}
	// credit counts the appended bytes, dropped entries and time since the last full compaction began, and decides when
	// the next is due. dropped says that entries may have been dropped since then.
	credit  atomic.Uint64
	dropped atomic.Bool
	// copying makes compactions copy values instead of pointing at them. toBottom
	// says that the latest compaction to begin writes the bottom level.
	copying, toBottom atomic.Bool
	// excused is how many more background failures may be blamed on compactions that copy values, and so do not stop
	// the backend instance. copyFailed says that such a failure has happened.
	excused    atomic.Int64
	copyFailed atomic.Bool
	// manyFiles says that there are more value files than valuesDepth. shunCopies stops ordinary compactions from
	// copying values, so that they do not fail again and again on a damaged one.
	manyFiles, shunCopies atomic.Bool
	// culprit is the unreadable entry that made a copy fail, until Reclaim has reported it.
	culprit atomic.Pointer[backend.EntryError]
}

// Reclaim only wakes the goroutine that compacts the tree. A compaction may have to wait for room, which the caller may
// be about to make by deleting snapshots.
func (b *instance) Reclaim() (more bool, err error) {
	if b.options.ReadOnly {
		return false, nil
	}
	b.scheduler.Start()
	signal(b.sweeper.wanted)
	// A copy can fail long after it began, so the entry is read again. If it has been dropped meanwhile, there is no
	// damage to report.
	if e := b.sweeper.culprit.Swap(nil); e != nil {
		if _, e.Err = b.Entries(e.Group, e.Index, e.Index, 1); e.Err != nil && !errors.Is(e.Err, backend.ErrNotFound) {
			return false, e
		}
	}
	return false, b.fuse.Cause()
}

// runSweeps compacts the whole tree whenever it is woken and that is due, until ctx ends.
func (b *instance) runSweeps(ctx context.Context) {
	s := &b.sweeper
	s.dropped.Store(true) // an earlier process may have dropped entries
	for last := time.Now(); ; {
		select {
		case <-s.wanted:
		case <-ctx.Done():
			return
		}
		if s.copyFailed.Swap(false) {
			s.culprit.Store(b.findUnreadable())
		}
		since, scarce := time.Since(last), b.options.Scarce()
		credit := s.credit.Load() + uint64(since.Seconds()*creditPerSecond)
		if due := credit > creditPerLiveEntry*b.liveEntries.Load()+s.slackBytes; s.dropped.Load() && (due || scarce) {
			s.dropped.Store(false)
			s.credit.Store(0)
			_ = b.write(func() error {
				err := b.sweep(ctx, scarce)
				if idle := s.credit.Load() == 0; err == nil && (idle || scarce) {
					err = b.emptySpareLogs()
				}
				return pebbledb.Classify(err)
			})
			if err := b.sweepSpills(scarce); err != nil && b.fuse.Cause() == nil {
				b.options.Logger.Warn("could not give back the space of spill files; the next sweep tries again", "err", err)
				s.dropped.Store(true)
			}
			last = time.Now()
		}
		if scarce {
			b.dropDuplicates(ctx)
		}
	}
}

func (b *instance) sweep(ctx context.Context, scarce bool) error {
	// The first pass copies no values, because a failure here stops the backend instance. The dropped entries may
	// include one on which a copy had failed.
	b.sweeper.shunCopies.Store(true)
	err := b.compactEntries(ctx, math.MaxInt)
	if b.sweeper.shunCopies.Store(false); err != nil || !b.worthCopying(scarce) {
		return err
	}
	// A compaction skips a bottom-level table unless a newer key overlaps it. To force the rewrite, a key that never
	// exists is deleted in each table's range, just after its first key.
	levels, err := b.db.SSTables()
	if err != nil {
		return err
	}
	touches := b.db.NewBatch()
	for _, table := range levels[bottomLevel] {
		_ = touches.Delete(slices.Concat(table.Smallest.UserKey, []byte{0}), nil)
	}
	if err := touches.Commit(pebble.NoSync); err != nil {
		return err
	}
	b.sweeper.copying.Store(true)
	if b.compactEntries(ctx, sweepTables) == nil { // a failure is left to backgroundFailed
		b.sweeper.copying.Store(false)
	}
	return nil
}

// emptySpareLogs gives back the space of the old logs that Pebble keeps for reuse. Each flush reuses the oldest.
func (b *instance) emptySpareLogs() (err error) {
	b.files.emptyLogs.Store(true)
	defer b.files.emptyLogs.Store(false)
	for i := 0; i <= memtables && err == nil && b.db.Metrics().WAL.ObsoletePhysicalSize > b.sweeper.slackBytes/2; i++ {
		err = b.db.Flush()
	}
	return err
}

// backgroundFailed handles the failure of a flush or a compaction by stopping the backend instance, since Pebble would
// retry forever. The exception is a compaction that copies values, which may have met an unreadable one. It is only
// abandoned: the entry will be reported as damaged, and replaced by a snapshot. If the failure had another cause, it
// will recur.
func (b *instance) backgroundFailed(err error) {
	if b.sweeper.copying.Store(false); b.sweeper.excused.Add(-1) >= 0 {
		b.sweeper.shunCopies.Store(true)
		b.sweeper.copyFailed.Store(true)
	} else {
		b.mendTables() // now, since the parity is only in memory, and every later Open would meet the same damage
		b.fuse.Blow(pebbledb.Classify(err))
	}
}

// findUnreadable returns the first live entry that cannot be read, or nil.
func (b *instance) findUnreadable() *backend.EntryError {
	replicas, _ := b.Replicas() // there are none once the fuse has blown
	for _, r := range replicas {
		for index, maxBytes := r.Base.Index+1, 1<<20; index <= r.Last; {
			switch entries, err := b.Entries(r.Group, index, r.Last, maxBytes); {
			case err == nil:
				index += uint64(len(entries))
			case errors.Is(err, backend.ErrNotFound): // the log has changed, and the next copy will tell
				index = r.Last + 1
			case maxBytes > 1:
				maxBytes = 1
			default:
				return &backend.EntryError{Group: r.Group, Index: index, Err: err}
			}
		}
	}
	return nil
}

// worthCopying reports whether to copy the live values, so that the value files which slowly compacting groups keep
// alive can be deleted. A third of the bytes in those files must be dead. The copies must also fit on the disk, since
// Pebble cannot survive a failed write.
func (b *instance) worthCopying(scarce bool) bool {
	values := b.db.Metrics().BlobFiles
	live := values.ReferencedValueSize
	limit := live + live/2
	if !scarce {
		limit += b.sweeper.slackBytes
	}
	if values.ValueSize <= limit {
		return false
	}
	free, err := b.options.FS.Free(b.options.Dir)
	return err == nil && live <= max(uint64(free)/2, b.sweeper.slackBytes/4)
}

// compactEntries compacts every entry's key and every deletion into the bottom level. Each step covers at most
// mostTables bottom-level tables, and about stepBytes of keys. A step begins by waiting for a flush, so a sweep of many
// steps falls behind the writes.
func (b *instance) compactEntries(ctx context.Context, mostTables int) error {
	levels, err := b.db.SSTables()
	if err != nil {
		return err
	}
	start, tables, keyBytes := key(entryPrefix), 0, uint64(0)
	for _, table := range levels[bottomLevel] {
		full := tables >= mostTables || keyBytes >= b.sweeper.stepBytes
		if end := table.Smallest.UserKey; full && bytes.Compare(start, end) < 0 {
			if err := b.db.Compact(ctx, start, end, false); err != nil {
				return err
			}
			start, tables, keyBytes = end, 0, 0
		}
		tables, keyBytes = tables+1, keyBytes+table.Size
	}
	return b.db.Compact(ctx, start, key(entryPrefix+1), false)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
