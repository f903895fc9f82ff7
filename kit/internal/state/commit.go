package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/pebbledb"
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
		found, _ = db.series.LoadOrStore(group, &series{chain: chainOf(group)})
	}
	return found.(*series) //nolint:forcetypeassert // nothing else is put there
}

// loadSeries reads every chain, and fails if one has a hole.
func (db *DB) loadSeries() (err error) {
	db.series.Clear()
	it, err := db.engine.NewIter(nil)
	if err != nil {
		return pebbledb.Classify(err)
	}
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
		s.commits, _, err = s.chain.Read(it, 0)
	}
	return cmp.Or(pebbledb.Classify(it.Close()), err)
}

// commit writes a group's batch, and closes it. Pebble's log keeps batches in order, so a crash loses only the last ones.
func (db *DB) commit(group afloat.GroupID, b *pebble.Batch) error {
	files, s := db.guard.Files, db.seriesOf(group)
	files.Scheduler.Start()
	files.Scheduler.AwaitRoom(files.Fuse.Done())
	return db.guard.Use(func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if err := s.damaged(); err != nil {
			return err
		}
		s.chain.Extend(b, s.commits, nil)
		if err := b.Commit(pebble.NoSync); err != nil {
			return err
		}
		s.commits++
		return b.Close()
	})
}

// sync makes every commit durable. Pebble's log is one sequence, so it is enough to sync a record at its end.
func (db *DB) sync() error {
	return db.guard.Use(func() error { return db.engine.LogData(nil, pebble.Sync) })
}

// snapshotOf returns a snapshot in which a group is as one of its commits has left it. It has all that had returned before the call.
func (db *DB) snapshotOf(group afloat.GroupID) (*pebble.Snapshot, error) {
	s := db.seriesOf(group)
	s.mu.RLock()
	defer s.mu.RUnlock()
	if err := errors.Join(db.Err(), s.damaged()); err != nil {
		return nil, err
	}
	return db.engine.NewSnapshot(), nil
}

// clear durably deletes a group's head and rows, in one step.
func (db *DB) clear(group afloat.GroupID) error {
	from, empty := stored{db.engine, group}, true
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
	if err := db.commit(group, b); err != nil {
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
