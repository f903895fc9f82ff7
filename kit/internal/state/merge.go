package state

import (
	"slices"

	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// A shelf's newest runs are merged once they are together some times as large as the oldest of them. So a row is rewritten, and a shelf gains
// a few runs, each time that the shelf grows by that factor. Merges change no row, so replicas need not agree on them.

const (
	// Values are looked up and overwritten, so they get fewer runs than idempotency keys do.
	valueGrowth, idGrowth = 3, 7
	// A host makes smallMerges at a time, and beside those largeMerges, which have sorted.BulkBytes or more and are paced.
	smallMerges, largeMerges = 4, 2
	// A write-back to a shelf with tooManyRuns first waits for the small merges that are due.
	tooManyRuns = 32
)

// merging has a place for each merge that may be under way.
type merging struct{ small, large chan struct{} }

func newMerging() merging {
	return merging{make(chan struct{}, smallMerges), make(chan struct{}, largeMerges)}
}

// inTurn calls f once it has a place, unless the database stops first.
func (db *DB) inTurn(places chan struct{}, f func()) {
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
		f()
	case <-db.Failed():
	}
}

func (db *DB) awaitMerges(on shelf) {
	if len(on.runs) >= tooManyRuns {
		db.inTurn(db.merging.small, func() {})
	}
}

// dueToMerge returns how many of the newest runs to merge, or 0, and their size. It takes all if deletions hide about half of the rows.
func (s *shelf) dueToMerge(busy map[*sorted.Run]bool) (n int, size uint64) {
	growth := uint64(valueGrowth)
	if space(s.name[0]) == idSpace {
		growth = idGrowth
	}
	var bytes, rows, deletions uint64
	for i := 0; i < len(s.runs) && !busy[s.runs[i]]; i++ {
		r := s.runs[i]
		bytes, rows, deletions = bytes+r.Bytes, rows+r.Rows, deletions+r.Deletions
		if uint64(i) >= growth && bytes >= growth*r.Bytes || i == len(s.runs)-1 && 3*deletions >= rows {
			n, size = i+1, bytes
		}
	}
	return n, size
}

// beginMerges follows each commit, with the series still locked.
func (s stored) beginMerges() {
	for _, on := range s.series.shelving.shelves {
		n, size := on.dueToMerge(s.series.merging)
		if n == 0 {
			continue
		}
		inputs := newShelving([]shelf{{name: on.name, runs: on.runs[:n]}})
		for _, r := range on.runs[:n] {
			s.series.merging[r] = true
		}
		placing, places := sorted.Placing{Oldest: n == len(on.runs), Paced: size >= sorted.BulkBytes}, s.db.merging.small
		if placing.Paced {
			places = s.db.merging.large
		}
		s.db.watching.Go(func() {
			defer s.db.release(inputs)
			s.db.inTurn(places, func() { s.merge(inputs.shelves[0], placing) })
			s.series.mu.Lock()
			defer s.series.mu.Unlock()
			for _, r := range on.runs[:n] {
				delete(s.series.merging, r)
			}
		})
	}
}

// merge puts one run in the place of some of a shelf's, unless that has been dropped meanwhile. A failure has stopped the database, or the group.
func (s stored) merge(inputs shelf, placing sorted.Placing) {
	var sources []sorted.Rows
	for _, r := range inputs.runs {
		sources = append(sources, r.From(nil))
	}
	run, err := s.db.runs.Write(sorted.Merge(sources...), placing)
	if err != nil {
		return
	}
	var merged []*sorted.Run
	if run != nil {
		merged = append(merged, run)
		s.db.runs.Sync()
	}
	dropped := false
	_ = s.commit(s.db.engine.NewBatch(), func(shelves []shelf) ([]shelf, bool) {
		on := shelfIn(shelves, []byte(inputs.name))
		first := slices.Index(on.runs, inputs.runs[0])
		if dropped = first < 0; dropped {
			return nil, false
		}
		on.runs = slices.Concat(on.runs[:first], merged, on.runs[first+len(inputs.runs):])
		return withShelf(shelves, on), true
	})
	if dropped && run != nil {
		run.Delete()
	}
}
