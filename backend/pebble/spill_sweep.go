package pebble

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// The entries of large batches are in spill files outside Pebble, and their keys hold pointers into those (spill.go).
// The files have no reference counts. The backend's periodic full compaction (sweep.go) reads all keys anyway, so it
// reads the pointers too. It removes each finished file that no pointer refers to. If groups that compact slowly keep
// mostly dead files alive, it moves their entries to a new file.

// mostMovedRuns is how many pointers into spill files one commit replaces, after their entries were moved. Apply waits
// meanwhile.
const mostMovedRuns = 1024

// sweepSpills reclaims the space of spill files. A failure to read, copy or remove them does not stop the backend
// instance, and only leaves them for the next sweep.
func (b *instance) sweepSpills(scarce bool) error {
	s := &b.spills
	s.mu.Lock()
	s.finishOpen()
	sizes, err := s.list(b.options.FS)
	s.mu.Unlock()
	if err != nil || len(sizes) == 0 {
		return err
	}
	live, err := b.removeDeadSpills(sizes)
	if err != nil {
		return err
	}
	var allLive, allDead, moving int64
	for number, size := range sizes {
		if allLive, allDead = allLive+live[number], allDead+size-live[number]; 3*live[number] > 2*size {
			delete(sizes, number)
		} else {
			moving += live[number]
		}
	}
	slack := int64(b.sweeper.slackBytes)
	if !scarce {
		allLive += 2 * slack
	}
	if free, err := b.options.FS.Free(b.options.Dir); err != nil || allDead <= allLive/2 || moving > max(free/2, slack/4) {
		return err
	}
	if err := b.moveRuns(sizes); err != nil {
		return err
	}
	_, err = b.removeDeadSpills(sizes)
	return err
}

// eachPointer calls visit for each pointer from a key on, until visit returns false. It returns b.rewinds as of the
// snapshot that it iterates over.
func (b *instance) eachPointer(from []byte, visit func(key []byte, p pointer) bool) (rewinds uint64, err error) {
	err = b.use(func() error {
		b.mu.RLock()
		it, err := b.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: key(entryPrefix + 1)})
		rewinds = b.rewinds
		b.mu.RUnlock()
		if err != nil {
			return err
		}
		for more := it.First(); more; more = more && it.Next() {
			if lazy := it.LazyValue(); lazy.Len() >= mostPointerBytes {
				continue
			}
			value, err := it.ValueAndErr()
			if err != nil {
				return errors.Join(err, it.Close())
			} else if p, ok := decodePointer(value); ok {
				more = visit(it.Key(), p)
			}
		}
		return it.Close()
	})
	return rewinds, err
}

// removeDeadSpills removes the finished files in sizes that no pointer refers to, and deletes them from sizes. It
// returns the live bytes of each other file.
func (b *instance) removeDeadSpills(sizes map[uint64]int64) (map[uint64]int64, error) {
	live := map[uint64]int64{}
	_, err := b.eachPointer(key(entryPrefix), func(_ []byte, p pointer) bool {
		live[p.file] += int64(p.bytes)
		return true
	})
	dead := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(number uint64) bool { return live[number] > 0 })
	if err != nil || len(dead) == 0 {
		return live, err
	}
	if err := b.write(b.flush); err != nil { // After the flush, no crash can bring back a pointer that the scan did not see.
		return live, err
	}
	b.spills.removals.Add(1)
	for _, number := range dead {
		through, remove := b.options.Bulk, disk.RemoveInSteps
		if b.options.Scarce() {
			through, remove = b.options.FS, disk.FS.Remove
		}
		if err := b.fuse.Cause(); err != nil {
			return live, err
		} else if err := remove(through, b.spills.path(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return live, err
		}
		delete(sizes, number)
	}
	return live, nil
}

// movedRun is one key's entries, on their way from one spill file to another.
type movedRun struct {
	key []byte
	pointer
}

func (m *movedRun) group() backend.GroupID {
	return backend.GroupID(binary.BigEndian.Uint64(m.key[1:]))
}

// moveRuns copies the live entries of some spill files to new ones.
func (b *instance) moveRuns(from map[uint64]int64) error {
	for cursor := key(entryPrefix); ; {
		var runs []movedRun
		var size uint64
		rewinds, err := b.eachPointer(cursor, func(key []byte, p pointer) bool {
			if _, moves := from[p.file]; moves {
				runs, size = append(runs, movedRun{bytes.Clone(key), p}), size+p.bytes
			}
			return int64(size) < b.spills.fileBytes && len(runs) < 16*mostMovedRuns
		})
		if err != nil || len(runs) == 0 {
			return err
		}
		cursor = slices.Concat(runs[len(runs)-1].key, []byte{0})
		if runs, err = b.copyRuns(runs); err != nil {
			return err
		}
		for some := range slices.Chunk(runs, mostMovedRuns) {
			if err := b.repoint(some, rewinds); err != nil {
				return err
			}
		}
	}
}

// copyRuns writes the entries of some keys to a new spill file, reads them back from the device, and returns the keys
// with their new pointers. It leaves out the entries that it cannot read, and has Reclaim report one of those.
func (b *instance) copyRuns(runs []movedRun) (copies []movedRun, _ error) {
	s, reader := &b.spills, b.newSpillReader()
	defer reader.close()
	s.mu.Lock()
	number, err := s.nextNumber(b.options.FS)
	s.mu.Unlock()
	if err = cmp.Or(err, b.fuse.Cause()); err != nil {
		return nil, err
	}
	f, err := s.create(b.options.Bulk, number)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for i := 0; i < len(runs) && b.fuse.Cause() == nil; i++ {
		run := &runs[i]
		if entries, err := reader.appendRun(nil, run.key, run.append(nil), run.group()); err != nil {
			b.sweeper.culprit.Store(&backend.EntryError{Group: run.group(), Index: indexOf(run.key), Err: err})
		} else {
			copies = append(copies, movedRun{run.key, f.add(run.key, entries)})
		}
	}
	if err = b.fuse.Cause(); err == nil {
		err = cmp.Or(f.sync(), f.Evict())
	}
	for i := 0; i < len(copies) && err == nil; i++ {
		_, err = reader.read(copies[i].key, copies[i].pointer)
	}
	return copies, err
}

// repoint stores the new pointers of entries that were moved to another spill file. Only a log compaction, a truncation
// or an erasure can have changed a key since it was read. So repoint skips keys that were compacted, and does nothing
// after any truncation or erasure.
//
// Its batch changes no entry, so it is not counted as a commit. If a crash loses the batch, the old files are still
// there.
func (b *instance) repoint(runs []movedRun, rewinds uint64) error {
	return b.write(func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.rewinds != rewinds {
			b.sweeper.dropped.Store(true)
			return nil
		}
		changes := b.db.NewBatch()
		for i := range runs {
			if last := indexOf(runs[i].key); b.groups.Holds(runs[i].group(), last, last) == nil {
				_ = changes.Set(runs[i].key, runs[i].append(nil), nil)
			}
		}
		return cmp.Or(changes.Commit(pebble.NoSync), changes.Close())
	})
}
