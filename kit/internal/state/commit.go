package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/pebbledb"
	"github.com/afloat-raft/afloat/kit/internal/sorted"
)

// series is one group's commits to the database. Each group has its own chain and its own lock, so groups commit side by side.
// A chain goes on when its group's state is deleted, so that the loss of a deletion shows too.
type series struct {
	chain pebbledb.Chain
	// machine is the last that was opened for the group, or nil.
	machine atomic.Pointer[Machine]
	// mu is held across a commit, but not across a sync. Whoever reads beside the group's machine takes a snapshot under it: see package pebbledb.
	mu      sync.RWMutex
	commits uint64
	// shelving is as of the last commit, and merging has the runs that a merge has taken.
	shelving *shelving
	merging  map[*sorted.Run]bool
	// clears counts the deletions of the state. isWrong means that a scrub has found the rows wrong since the last. It can be read without the lock.
	clears  uint64
	isWrong atomic.Bool
}

func (s *series) damaged() error {
	if s.isWrong.Load() {
		return fmt.Errorf("%w: %w", errWrongSum, afloat.ErrStateDamaged)
	}
	return nil
}

// chainOf puts the chains under the id 0, which no group has.
func chainOf(group afloat.GroupID) pebbledb.Chain {
	return binary.BigEndian.AppendUint64(make([]byte, numberBytes), uint64(group))
}

func (db *DB) seriesOf(group afloat.GroupID) *series {
	found, known := db.series.Load(group)
	if !known {
		found, _ = db.series.LoadOrStore(group, &series{chain: chainOf(group), shelving: newShelving(nil), merging: map[*sorted.Run]bool{}})
	}
	return found.(*series) //nolint:forcetypeassert // nothing else is put there
}

// loadSeries reads every chain and every list of shelves. It fails if a chain has a hole, or a run is missing.
func (db *DB) loadSeries() (err error) {
	db.series.Clear()
	it, err := db.engine.NewIter(nil)
	if err != nil {
		return pebbledb.Classify(err)
	}
	var runs []*sorted.Run
	end := stored{group: 1}.keyIn(headSpace, nil)
	for next := afloat.GroupID(1); err == nil && it.Error() == nil; next++ { // To move the iterator again would clear its error.
		if it.SetBounds(chainOf(next), end); !it.First() {
			break
		} else if len(it.Key()) != 3*numberBytes {
			err = pebbledb.Malformed(it.Key())
			break
		}
		next = afloat.GroupID(binary.BigEndian.Uint64(it.Key()[numberBytes:]))
		s := db.seriesOf(next)
		if s.commits, _, err = s.chain.Read(it, 0); err == nil {
			err = db.storedOf(next).loadShelves()
			runs = append(runs, runsOn(s.shelving.shelves)...)
		}
	}
	if err = cmp.Or(pebbledb.Classify(it.Close()), err); err != nil {
		return err
	}
	return db.runs.Sweep(runs)
}

func (s stored) loadShelves() error {
	row, err := s.getRow(shelvesKey())
	if row == nil && err == nil {
		if row, err = s.getRow(headSpace.key()); row != nil {
			return fmt.Errorf("group %d has no list of shelves, so it was stored by a build that was never released", s.group)
		}
	}
	if row == nil {
		return pebbledb.Classify(err)
	}
	shelves, err := readShelves(row, s.db.runs)
	s.series.shelving = newShelving(shelves)
	return pebbledb.Classify(err)
}

// commit writes a group's batch, and closes it. Pebble's log keeps batches in order, so a crash loses only the last ones.
// edit is given the present shelves, which it must not change. It returns the new ones, or nil for a group without state, and whether to go on.
func (s stored) commit(b *pebble.Batch, edit func([]shelf) ([]shelf, bool)) error {
	db, series := s.db, s.series
	files := db.guard.Files
	files.Scheduler.Start()
	files.Scheduler.AwaitRoom(files.Fuse.Done())
	return db.guard.Use(func() error {
		series.mu.Lock()
		defer series.mu.Unlock()
		if err := series.damaged(); err != nil {
			return err
		}
		old := series.shelving
		shelves, goOn := edit(old.shelves)
		if !goOn {
			return b.Close()
		} else if shelves != nil {
			s.addRow(b, shelvesKey(), appendShelves(nil, shelves))
		}
		series.chain.Extend(b, series.commits, nil)
		if err := b.Commit(pebble.NoSync); err != nil {
			return err
		}
		series.commits, series.shelving = series.commits+1, newShelving(shelves)
		db.retire(old, shelves)
		s.beginMerges()
		return b.Close()
	})
}

// retire releases the shelving that a commit has replaced. If that has dropped a run, it must be durable first.
func (db *DB) retire(old *shelving, present []shelf) {
	kept := runsOn(present)
	if !slices.ContainsFunc(runsOn(old.shelves), func(r *sorted.Run) bool { return !slices.Contains(kept, r) }) {
		db.release(old)
		return
	}
	db.watching.Go(func() {
		if db.sync() == nil {
			db.release(old)
		}
	})
}

// sync makes every commit durable. Pebble's log is one sequence, so it is enough to sync a record at its end.
func (db *DB) sync() error {
	return db.guard.Use(func() error { return db.engine.LogData(nil, pebble.Sync) })
}

// clear durably deletes a group's head and rows, in one step.
func (db *DB) clear(group afloat.GroupID) error {
	from, empty := db.storedOf(group), true
	err := from.scan(headSpace.key(), endSpace.key(), func(_, _ []byte) bool {
		empty = false
		return false
	})
	if err != nil || empty { // A deleted range slows every read down until it is compacted.
		return err
	}
	s := db.seriesOf(group)
	s.countClear()
	b := db.engine.NewBatch()
	for _, part := range [...]space{headSpace, idSpace} {
		_ = b.DeleteRange(from.keyIn(part, nil), from.keyIn(part, endSpace.key()), nil)
	}
	defer s.countClear() // A scrub may have begun in between.
	if err := from.commit(b, func([]shelf) ([]shelf, bool) { return nil, true }); err != nil {
		return err
	}
	return db.sync()
}

func (s *series) countClear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clears++
	s.isWrong.Store(false)
}
