package pebble

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble weighs a deletion by the keys that it covers, and not by their values.
// It therefore sees no reason to push one down the tree, and the space stays
// taken. So now and then a sweep compacts the whole tree, which moves only keys.

// sweepPause is the least time between sweeps that growth does not call for.
const sweepPause = 10 * time.Second

type sweeper struct {
	// slackBytes are not worth a sweep.
	slackBytes uint64
	wanted     chan struct{}
	busy       atomic.Bool
	// treeBytes is the size of the tables and the values that they point to, dead
	// or alive. sweptBytes is what it was after the last sweep, or at the start.
	treeBytes, sweptBytes atomic.Uint64
	// copying makes compactions copy values instead of pointing at them.
	copying atomic.Bool

	// The instance's lock guards the rest. dropped counts since the last sweep.
	liveEntries, droppedEntries uint64
	began                       time.Time
}

func treeBytes(m *pebble.Metrics) uint64 {
	return uint64(m.Total().TablesSize) + m.BlobFiles.ReferencedValueSize
}

// consider starts a sweep if entries have been dropped, and either the tree has
// grown by half or they are a third of all. Both keep its cost in proportion to
// what was written.
func (s *sweeper) consider() {
	size, swept := s.treeBytes.Load(), s.sweptBytes.Load()
	grown := size > swept+swept/2+s.slackBytes
	emptied := size > s.slackBytes && s.droppedEntries > s.liveEntries/2 && time.Since(s.began) > sweepPause
	if s.droppedEntries > 0 && (grown || emptied) && s.busy.CompareAndSwap(false, true) {
		s.droppedEntries, s.began = 0, time.Now()
		signal(s.wanted)
	}
}

// runSweeps sweeps when asked to, until the fuse blows.
func (b *instance) runSweeps() {
	for {
		select {
		case <-b.sweeper.wanted:
			_ = b.write(func() error { return b.sweep(b.fuse) })
			b.sweeper.busy.Store(false)
		case <-b.fuse.Done():
			return
		}
	}
}

func (b *instance) sweep(ctx context.Context) error {
	s := &b.sweeper
	compact := func() error { return classify(b.db.Compact(ctx, []byte{runPrefix}, []byte{runPrefix + 1}, true)) }
	if err := compact(); err != nil {
		return err
	}
	m := b.db.Metrics()
	s.sweptBytes.Store(treeBytes(m))
	// Slow groups pin value files that busy ones have left. Once most values are
	// dead, copying the live ones frees more than it writes.
	if m.BlobFiles.ValueSize <= 2*m.BlobFiles.ReferencedValueSize+s.slackBytes {
		return nil
	}
	if err := b.touchGroups(); err != nil {
		return err
	}
	s.copying.Store(true)
	defer s.copying.Store(false)
	return compact()
}

// touchGroups deletes entry 0, which never exists, from every group. A
// compaction passes over a table at the bottom unless something falls on it.
func (b *instance) touchGroups() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for group := range b.roster {
		b.dropRuns(run{group: group}, run{group: group, first: 1})
	}
	return b.commit(b.head.sequence)
}
