package pebble

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble weighs a deletion by the keys that it covers, and not by their values.
// It therefore sees no reason to push one down the tree, and the space stays
// taken. So now and then a sweep compacts the whole tree, which moves only keys.

const (
	// sweepPause is the least time between sweeps that growth does not call for.
	sweepPause = 10 * time.Second
	// sweepTables is how many tables at the bottom are compacted at a time.
	// Other compactions of that range, and so in the end writes, wait for them.
	sweepTables = 8
	// growthPerTableByte is how much the tree must grow for each byte that a sweep writes.
	growthPerTableByte = 5
)

type sweeper struct {
	// slackBytes are not worth a sweep.
	slackBytes uint64
	wanted     chan struct{}
	busy       atomic.Bool
	// treeBytes is the size of the tables and value files. sweptBytes is what it
	// was after the last sweep, or at the start.
	treeBytes, sweptBytes atomic.Uint64
	// tableBytes is the size of the tables alone, which is what a sweep writes.
	tableBytes atomic.Uint64
	// copying makes compactions copy values instead of pointing at them.
	copying atomic.Bool

	// The instance's lock guards the rest. dropped counts since the last sweep.
	liveEntries, droppedEntries uint64
	began                       time.Time
}

func treeBytes(m *pebble.Metrics) uint64 {
	return uint64(m.Total().TablesSize) + m.BlobFiles.ValueSize
}

// consider starts a sweep if entries have been dropped, and either the tree has grown
// by several times what a sweep writes, or they are a third of all. Both keep its cost in
// proportion to what was written. On a disk that is running short, any are worth one.
func (s *sweeper) consider(scarce bool) {
	size, swept, since := s.treeBytes.Load(), s.sweptBytes.Load(), time.Since(s.began)
	grown := size > swept+min(swept/2, growthPerTableByte*s.tableBytes.Load())+s.slackBytes
	emptied := size > s.slackBytes && s.droppedEntries > s.liveEntries/2 && since > sweepPause
	if s.droppedEntries > 0 && (grown || emptied || scarce && since > sweepPause/10) && s.busy.CompareAndSwap(false, true) {
		s.droppedEntries, s.began = 0, time.Now()
		signal(s.wanted)
	}
}

func (b *instance) scarce() bool { return b.options.Scarce != nil && b.options.Scarce() }

// worthCopying reports whether to copy the live values, so that the files which slow groups
// pin can go. Groups that compact in turn leave half of the values dead at any time, and
// the rest about to die. The copies must fit, since Pebble cannot be refused a write.
func (b *instance) worthCopying() bool {
	values := b.db.Metrics().BlobFiles
	live, limit := values.ReferencedValueSize, 3*values.ReferencedValueSize+b.sweeper.slackBytes
	if b.scarce() {
		limit = live + live/2
	}
	if values.ValueSize <= limit {
		return false
	}
	free, err := b.options.FS.Free(b.options.Dir)
	return err == nil && int64(live) <= max(free/2, b.scheduler.memtableBytes/4)
}

// runSweeps sweeps when asked to, until ctx ends.
func (b *instance) runSweeps(ctx context.Context) {
	for {
		select {
		case <-b.sweeper.wanted:
			_ = b.write(func() error { return classify(b.sweep(ctx)) })
			b.sweeper.busy.Store(false)
		case <-ctx.Done():
			return
		}
	}
}

func (b *instance) sweep(ctx context.Context) error {
	s := &b.sweeper
	err := b.compactRuns(ctx)
	if err == nil && b.worthCopying() {
		if err = b.touchGroups(); err == nil {
			s.copying.Store(true)
			err = b.compactRuns(ctx)
			s.copying.Store(false)
		}
	}
	s.sweptBytes.Store(treeBytes(b.db.Metrics()))
	return err
}

// compactRuns pushes every run and deletion to the bottom of the tree.
func (b *instance) compactRuns(ctx context.Context) error {
	levels, err := b.db.SSTables()
	if err != nil {
		return err
	}
	start := []byte{runPrefix}
	for tables := levels[bottomLevel]; len(tables) > sweepTables; tables = tables[sweepTables:] {
		if end := tables[sweepTables].Smallest.UserKey; bytes.Compare(start, end) < 0 {
			if err := b.db.Compact(ctx, start, end, false); err != nil {
				return err
			}
			start = end
		}
	}
	return b.db.Compact(ctx, start, []byte{runPrefix + 1}, false)
}

// touchGroups deletes entry 0, which never exists, from every group. A
// compaction passes over a table at the bottom unless something falls on it.
func (b *instance) touchGroups() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch := b.db.NewBatch()
	for group := range b.groups {
		dropRuns(batch, run{group: group}, run{group: group, first: 1})
	}
	return b.commit(batch, b.head.sequence, pebble.NoSync)
}
