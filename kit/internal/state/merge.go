package state

import (
	"slices"

	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// The sorted files of each LSM tree are compacted by size tiers. The newest files are merged once their total size is
// some factor times that of the oldest of them. So each time that a tree grows by that factor, a row is rewritten once
// more, and the tree gains a few files. Merges change no row, so replicas need not agree on them.

const (
	// These are the factors by which the newest sorted runs must outgrow an older one before they are merged, for
	// values and for idempotency keys. Values are looked up and overwritten often, so they get fewer runs.
	valueGrowth, idGrowth = 3, 7
	// A host runs up to smallMerges small merges at a time, and up to largeMerges large ones as well. A large merge has
	// at least sorted.BulkBytes, and is paced by the I/O budget.
	smallMerges, largeMerges = 4, 2
	// tooManyRuns is the number of sorted files in one LSM tree at which a write to that tree first waits for the small
	// merges that are queued.
	tooManyRuns = 32
)

// merging has the semaphores that limit the merges in progress.
type merging struct{ small, large chan struct{} }

func newMerging() merging {
	return merging{make(chan struct{}, smallMerges), make(chan struct{}, largeMerges)}
}

// inTurn calls f while it holds the semaphore places, unless the database stops first.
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

// dueToMerge returns how many of the LSM tree's newest sorted files should be merged, or 0, and their total size. It
// takes all files if deletions hide about half of the rows.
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

// beginMerges starts the merges that are due. It is called after each commit, with series.mu still held.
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
			s.db.inTurn(places, func() { s.db.ifMergeFits(int64(size), func() { s.merge(inputs.shelves[0], placing) }) })
			s.series.mu.Lock()
			defer s.series.mu.Unlock()
			for _, r := range on.runs[:n] {
				delete(s.series.merging, r)
			}
		})
	}
}

// merge merges some sorted files of an LSM tree into one, and commits the new file in their place, unless the tree has
// been dropped meanwhile. It returns no error, because a failure has already stopped the database or the group.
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
