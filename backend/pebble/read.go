package pebble

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
)

func (b *instance) Sequence() uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.sequence
}

func (b *instance) Replicas() ([]backend.Replica, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if err := b.fuse.err(); err != nil {
		return nil, err
	}
	return b.groups.Replicas(), nil
}

func (b *instance) Replica(group backend.GroupID) (backend.Replica, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if err := b.fuse.err(); err != nil {
		return backend.Replica{}, err
	}
	return b.groups.Replica(group)
}

func (b *instance) Entries(group backend.GroupID, first, last uint64, maxBytes int) (entries []backend.Entry, err error) {
	err = b.use(func() error {
		it, err := b.iterate(group, first, last)
		if err != nil {
			return err
		}
		entries, err = readEntries(it, group, first, last, maxBytes)
		if closeErr := it.Close(); closeErr != nil {
			err = classify(closeErr)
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

// iterate returns a fixed view of a range of entries, all of which are stored.
func (b *instance) iterate(group backend.GroupID, first, last uint64) (*pebble.Iterator, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if err := b.groups.Holds(group, first, last); err != nil {
		return nil, err
	}
	return b.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(group, first), UpperBound: entryKey(group, last+1)})
}

func readEntries(it *pebble.Iterator, group backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	entries := make([]backend.Entry, 0, min(last-first+1, 256))
	next := first
	for valid := it.First(); valid; valid = it.Next() {
		value, err := valueOf(it)
		if err != nil {
			return nil, classify(err)
		}
		e, err := decodeEntry(it.Key(), bytes.Clone(value), group)
		if err != nil {
			return nil, err
		}
		if e.Index != next {
			break
		}
		entries, next = append(entries, e), next+1
		if maxBytes -= e.Size(); maxBytes <= 0 || next > last {
			return entries, nil
		}
	}
	return nil, fmt.Errorf("%w: entry %d is missing", backend.ErrDamaged, next)
}
