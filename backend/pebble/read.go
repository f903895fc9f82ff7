package pebble

import (
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

func (b *instance) Sequence() uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.sequence
}

func (b *instance) commitCount() uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.commits
}

func (b *instance) Replicas() ([]backend.Replica, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if err := b.fuse.Cause(); err != nil {
		return nil, err
	}
	return b.groups.Replicas(), nil
}

func (b *instance) Replica(group backend.GroupID) (backend.Replica, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if err := b.fuse.Cause(); err != nil {
		return backend.Replica{}, err
	}
	return b.groups.Replica(group)
}

func (b *instance) Entries(group backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	for {
		removals := b.spills.removals.Load()
		entries, err := b.entries(group, first, last, maxBytes)
		if !errors.Is(err, backend.ErrDamaged) || b.spills.removals.Load() == removals { // Otherwise the read may have followed a pointer into a spill file that was just removed.
			return entries, err
		}
	}
}

func (b *instance) entries(group backend.GroupID, first, last uint64, maxBytes int) (entries []backend.Entry, err error) {
	reader := b.newSpillReader()
	defer reader.close()
	err = b.use(func() error {
		if entries = b.lookUpNewest(reader, group, first, last); entries != nil {
			entries, _ = upTo(entries, maxBytes)
			return nil
		}
		it, err := b.iterate(group, first, last)
		if err != nil {
			return err
		}
		entries, err = reader.readEntries(it, group, first, last, maxBytes)
		if closeErr := it.Close(); closeErr != nil {
			err = pebbledb.Classify(closeErr)
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", group, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// ShortLogs implements [backend.LogScanner]. It uses one forward iterator for all groups. No block is cached, so
// separate iterators would read the same blocks again and again.
func (b *instance) ShortLogs(maxBytes int) iter.Seq2[backend.GroupID, []backend.Entry] {
	return func(yield func(backend.GroupID, []backend.Entry) bool) {
		reader := b.newSpillReader()
		defer reader.close()
		_ = b.use(func() error { // After a failure the caller uses Entries, which reports it.
			b.mu.RLock()
			replicas := b.groups.Replicas()
			it, err := b.db.NewIter(nil)
			b.mu.RUnlock()
			if err != nil {
				return err
			}
			defer it.Close()
			for i := range replicas {
				r := &replicas[i]
				first := r.Snapshot.Index + 1
				if first > r.Last || r.Last-first >= mostShortEntries {
					continue
				}
				bounds := runsOf(r.Group, first, r.Last)
				it.SetBounds(bounds.LowerBound, bounds.UpperBound)
				entries, err := reader.readEntries(it, r.Group, first, r.Last, maxBytes)
				if err != nil || entries[len(entries)-1].Index == r.Last && !yield(r.Group, entries) {
					return err
				}
			}
			return nil
		})
	}
}

// mostShortEntries is the most entries that ShortLogs reads of one log, so that little is wasted on a log that turns
// out to exceed maxBytes.
const mostShortEntries = 64

// iterate returns an iterator over a snapshot of the entries from first to last, or ErrNotFound unless all of them are
// stored.
func (b *instance) iterate(group backend.GroupID, first, last uint64) (*pebble.Iterator, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if err := b.groups.Holds(group, first, last); err != nil {
		return nil, err
	}
	return b.db.NewIter(runsOf(group, first, last))
}

func (r *spillReader) readEntries(it *pebble.Iterator, group backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	entries := make([]backend.Entry, 0, min(last-first+1, 256))
	next := first
	for valid := it.First(); valid; valid = it.Next() {
		read, err := r.appendRunAt(entries, it, group)
		if err != nil {
			return nil, err
		}
		run := read[len(entries):]
		if next-run[0].Index >= uint64(len(run)) {
			break
		}
		run = run[next-run[0].Index:]
		run, maxBytes = upTo(run[:min(uint64(len(run)), last-next+1)], maxBytes)
		if entries, next = append(read[:len(entries)], run...), next+uint64(len(run)); maxBytes == 0 || next > last {
			return entries, nil
		}
	}
	return nil, fmt.Errorf("%w: entry %d is missing", backend.ErrDamaged, next)
}

// upTo returns the first entries whose sizes add up to maxBytes, or else all, and what is left of maxBytes.
func upTo(entries []backend.Entry, maxBytes int) (_ []backend.Entry, left int) {
	for i := range entries {
		if maxBytes -= entries[i].Size(); maxBytes <= 0 {
			return entries[:i+1], 0
		}
	}
	return entries, maxBytes
}

// appendRunAt appends copies of the entries that are stored under the iterator's current key.
func (r *spillReader) appendRunAt(entries []backend.Entry, it *pebble.Iterator, group backend.GroupID) ([]backend.Entry, error) {
	value, err := valueOf(it)
	if err != nil {
		return nil, pebbledb.Classify(err)
	}
	return r.appendRun(entries, it.Key(), value, group)
}
