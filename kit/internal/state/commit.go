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

// series tracks one group's commits to the database. Each commit adds a record to a per-group sequence (chain), in
// which a lost commit shows as a gap. Each group has its own sequence and its own lock, so groups commit concurrently.
// The sequence continues when its group's state is deleted, so that a lost deletion shows too.
type series struct {
	chain pebbledb.Chain
	// machine is the group's most recently opened Machine, or nil.
	machine atomic.Pointer[Machine]
	// mu is held across a commit, but not across a sync. Readers that run concurrently with the group's machine take
	// their Pebble snapshot while they hold it: see package pebbledb.
	mu      sync.RWMutex
	commits uint64
	// shelving lists the group's sorted files as of the last commit. merging has the files that are inputs of a
	// compaction in progress.
	shelving *shelving
	merging  map[*sorted.Run]bool
	// clears counts how often the group's state has been deleted. isWrong means that a scrub has found the rows corrupt
	// since the last deletion, and can be read without mu.
	clears  uint64
	isWrong atomic.Bool
	// runBytes and pebbleBytes are the sizes of the group's sorted files, and of its part of Pebble's tables.
	runBytes, pebbleBytes atomic.Int64
}

func (s *series) damaged() error {
	if s.isWrong.Load() {
		return fmt.Errorf("%w: %w", errWrongSum, afloat.ErrStateDamaged)
	}
	return nil
}

// chainOf returns the key prefix of a group's chain, the records by which a lost commit is detected. All chains are
// stored under group id 0, which no group has.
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

// loadSeries reads, for every group, the records that detect a lost commit (its chain) and the list of its sorted
// files. It fails if a commit or a file is missing.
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
	s.series.setShelves(shelves)
	return pebbledb.Classify(err)
}

// commit writes a group's batch without a sync, and closes it. Pebble's log keeps batches in order, so a crash loses
// only the latest ones. edit is given the descriptions of the group's LSM trees (shelves), which it must not modify. It
// returns the new descriptions, or nil for a group without state, and false to abandon the commit.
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
		series.commits++
		series.setShelves(shelves)
		db.retire(old, shelves)
		s.beginMerges()
		return b.Close()
	})
}

// retire releases the list of sorted files that a commit has replaced. If the commit has dropped a file, retire first
// syncs in the background, so that the file is deleted only once the commit is durable.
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

// clear durably deletes all of a group's stored state, in one step.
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
