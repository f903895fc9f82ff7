package pebble

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Entries die in about the order of their birth, so the files that hold them mostly
// empty by themselves. A sweep reads all the pointers to learn which have, and those
// are removed. Where slow groups pin files that busy ones have left, their runs are moved.

const (
	// A sweep is due when one in sweepShare entries has been dropped, or as many files are new.
	// That keeps its cost in proportion to what is written.
	sweepShare = 16
	// Runs are moved once the files take this many times what is live in them. Groups that
	// compact in turn keep that at about two, and to move their runs would be work in vain.
	maxSpaceFactor, scarceSpaceFactor = 3, 1.25
	// A file of which no more than one part in trifle is live is emptied in any case.
	trifle = 64
	// idleTime without a write shows that waiting will not free the files.
	idleTime = 2 * time.Second
)

// sweeper is the state of giving space back. Only Reclaim uses it.
type sweeper struct {
	// slackBytes are not worth moving runs for.
	slackBytes int64
	// stale means that runs have been moved since the last sweep.
	stale   bool
	sweptAt time.Time
	// usage is what the last sweep found of each finished file that is still needed.
	usage []usage
	// doomed are the files that are no longer needed, and not yet removed.
	doomed []usage
	// wastefulSince is how many bytes had been written when the files were first found to be wasteful, or -1.
	wastefulSince int64
	lastMoved     fileID
}

type usage struct {
	file             fileID
	bytes, liveBytes int64
}

// activity is what the writer has done. It is under the instance's lock.
type activity struct {
	// droppedEntries counts since the last sweep.
	liveEntries, droppedEntries uint64
	writtenBytes                int64
	writtenAt                   time.Time
	// rewritten has the groups that were cut or erased since a move began. It is nil at other times.
	rewritten map[backend.GroupID]bool
}

// giveSpaceBack takes the most urgent step, and reports whether there was one.
func (b *instance) giveSpaceBack() (bool, error) {
	s, scarce := &b.sweeper, b.options.Scarce != nil && b.options.Scarce()
	if scarce {
		if id, ok := b.files.values.takeSpare(); ok {
			s.doomed = append(s.doomed, usage{file: id})
		}
	}
	if len(s.doomed) > 0 {
		return true, b.removeDoomed(scarce)
	}
	if b.sweepIsDue(scarce) {
		return true, b.use(b.sweep)
	}
	if sparse := b.sparseFiles(scarce); len(sparse) > 0 {
		return true, b.use(func() error { return b.moveOutOf(sparse) })
	}
	return false, nil
}

func (b *instance) removeDoomed(scarce bool) error {
	s, v := &b.sweeper, &b.files.values
	f := s.doomed[0]
	if scarce || f.bytes < b.logBytes/2 || f.bytes > 2*b.logBytes || !v.offerSpare(f.file) {
		if err := disk.RemoveInSteps(b.options.Bulk, v.path(f.file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s.doomed = s.doomed[1:]
	return nil
}

func (b *instance) sweepIsDue(scarce bool) bool {
	s, v := &b.sweeper, &b.files.values
	v.mu.Lock()
	finished, fresh := len(v.finished), v.newlyFinished
	v.mu.Unlock()
	b.mu.RLock()
	defer b.mu.RUnlock()
	dropped := b.activity.droppedEntries
	hurried := (scarce || time.Since(b.activity.writtenAt) > idleTime) && time.Since(s.sweptAt) > idleTime
	return finished > 0 && (s.stale || fresh > finished/sweepShare || dropped > b.activity.liveEntries/sweepShare ||
		hurried && (dropped > 0 || fresh > 0))
}

// liveRun is a run that holds an entry after its group's base.
type liveRun struct {
	run
	pointer
	// firstLive is the first such entry.
	firstLive uint64
}

// visitLiveRuns shows the runs as they are at one moment, until visit returns false.
func (b *instance) visitLiveRuns(visit func(liveRun) bool) error {
	b.mu.RLock()
	replicas := b.groups.Replicas()
	it, err := b.db.NewIter(nil)
	b.mu.RUnlock()
	if err != nil {
		return err
	}
	for i, more := 0, true; i < len(replicas) && more && err == nil && it.Error() == nil; i++ {
		g := &replicas[i]
		it.SetBounds(run{group: g.Group}.key(), endOfRuns(g.Group).key())
		for valid := it.First(); valid && more && err == nil; valid = it.Next() {
			var r liveRun
			if r.run, err = decodeRun(it.Key()); err != nil || r.count == 0 || r.end() <= g.Base.Index+1 {
				continue
			}
			if r.pointer, err = pointerAt(it); err == nil {
				r.firstLive = max(r.first, g.Base.Index+1)
				more = visit(r)
			}
		}
	}
	return cmp.Or(classify(it.Close()), err)
}

// sweep measures what is live in each finished file, and dooms those that have nothing.
func (b *instance) sweep() error {
	s, v := &b.sweeper, &b.files.values
	b.writing.Lock() // so that every run in these files has been committed
	finished := v.takeFinished()
	b.writing.Unlock()
	b.mu.Lock()
	b.activity.droppedEntries = 0
	b.mu.Unlock()
	s.stale, s.usage = true, nil // until it has succeeded

	sizes, err := v.sizes()
	if err != nil {
		return err
	}
	live := map[fileID]int64{}
	var lost error
	err = b.visitLiveRuns(func(r liveRun) bool {
		live[r.file] += int64(r.length)
		if _, isFinished := slices.BinarySearch(finished, r.file); isFinished && sizes[r.file] < int64(r.offset)+int64(r.length) {
			lost = &backend.EntryError{Group: r.group, Index: r.firstLive, Err: missingFile(r.file)}
		}
		return true
	})
	if err != nil {
		return err
	}
	var dead []usage
	for _, id := range finished {
		if f := (usage{id, sizes[id], live[id]}); f.liveBytes > 0 {
			s.usage = append(s.usage, f)
		} else {
			dead = append(dead, f)
		}
	}
	if err := b.doom(dead); err != nil {
		return err
	}
	s.stale, s.sweptAt = false, time.Now()
	return lost
}

// doom gives files up, once the commits that have emptied them are durable.
func (b *instance) doom(dead []usage) error {
	if len(dead) == 0 {
		return nil
	}
	var ids []fileID
	batch := b.db.NewBatch()
	for _, f := range dead {
		ids = append(ids, f.file)
		_ = batch.Delete(fileKey(f.file), nil)
	}
	b.mu.Lock()
	err := b.commit(batch, b.head.sequence, pebble.NoSync)
	b.mu.Unlock()
	if err == nil {
		err = b.db.LogData(nil, pebble.Sync)
	}
	if err := cmp.Or(err, b.fuse.err()); err != nil { // Pebble is not told of a sync that fails
		return err
	}
	b.files.values.retire(ids)
	b.sweeper.doomed = append(b.sweeper.doomed, dead...)
	return nil
}

// sparseFiles returns the files whose runs should be moved now.
func (b *instance) sparseFiles(scarce bool) map[fileID]bool {
	s, factor, slack := &b.sweeper, float64(maxSpaceFactor), b.sweeper.slackBytes
	if scarce {
		factor, slack = scarceSpaceFactor, 0
	}
	waste := func(f usage) int64 { return f.bytes - int64(factor*float64(f.liveBytes)) }
	var total, excess int64
	for _, f := range s.usage {
		total += f.bytes
		excess += waste(f)
	}
	b.mu.RLock()
	written, idle := b.activity.writtenBytes, time.Since(b.activity.writtenAt) > idleTime
	b.mu.RUnlock()
	if excess <= slack {
		s.wastefulSince = -1
	} else if s.wastefulSince < 0 {
		s.wastefulSince = written
	}
	// Groups often compact at about the same time, so the rest may be about to.
	due := s.wastefulSince >= 0 && (scarce || idle || written-s.wastefulSince >= total/4)

	slices.SortStableFunc(s.usage, func(a, b usage) int { return cmp.Compare(a.liveBytes*b.bytes, b.liveBytes*a.bytes) })
	chosen, bytes := map[fileID]bool{}, int64(0)
	for _, f := range s.usage {
		sparse := due && waste(f) > 0 || f.liveBytes*trifle <= f.bytes
		// Earlier moves are merged in while that at most doubles the work, so that small files do not pile up.
		if bytes < b.logBytes/2 && (sparse || f.file.moved() && f.liveBytes <= 2*bytes) {
			chosen[f.file] = true
			bytes += f.liveBytes
		}
	}
	return chosen
}

// moveOutOf copies the live runs of some files to a new one, through the disk's budget.
// It leaves a run that it cannot read where it is.
func (b *instance) moveOutOf(sparse map[fileID]bool) error {
	s, v := &b.sweeper, &b.files.values
	b.setRewritten(map[backend.GroupID]bool{})
	defer b.setRewritten(nil)
	var runs, moved []liveRun
	err := b.visitLiveRuns(func(r liveRun) bool {
		if sparse[r.file] {
			runs = append(runs, r)
		}
		return true
	})
	if err != nil {
		return err
	}
	// Whatever comes of this, these files are not tried again before the next sweep.
	s.usage = slices.DeleteFunc(s.usage, func(f usage) bool { return sparse[f.file] })
	s.lastMoved += 2
	var content []byte
	var unreadable error
	for _, r := range runs {
		value, err := v.read(r.pointer)
		if err != nil {
			unreadable = &backend.EntryError{Group: r.group, Index: r.firstLive, Err: err}
			continue
		}
		r.pointer = pointer{s.lastMoved, uint32(len(content)), r.length, crc32.Checksum(value, castagnoli)}
		content, moved = append(content, value...), append(moved, r)
	}
	if len(moved) == 0 {
		return unreadable
	}
	if err := b.writeMoved(s.lastMoved, content); err != nil {
		return err
	}
	s.stale = true
	defer v.finish(s.lastMoved)
	return cmp.Or(b.repoint(moved), unreadable)
}

func (b *instance) setRewritten(groups map[backend.GroupID]bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.activity.rewritten = groups
}

// writeMoved durably makes a file, or else leaves at most one that the next start finds empty of live runs.
func (b *instance) writeMoved(id fileID, content []byte) error {
	bulk, path := b.options.Bulk, b.files.values.path(id)
	f, err := bulk.Create(path)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(content, 0); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = bulk.SyncDir(b.files.dir)
	}
	if err != nil {
		_ = bulk.Remove(path)
	}
	return err
}

// repoint commits the new places of runs. It skips the groups in which a key may have come to mean other entries.
func (b *instance) repoint(moved []liveRun) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch := b.db.NewBatch()
	_ = batch.Set(fileKey(moved[0].file), nil, nil)
	for _, r := range moved {
		if !b.activity.rewritten[r.group] {
			_ = batch.Set(r.key(), r.pointer.append(nil), nil)
		}
	}
	return b.commit(batch, b.head.sequence, pebble.NoSync)
}
