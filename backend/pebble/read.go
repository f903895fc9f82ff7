package pebble

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
)

func (b *instance) Sequence() uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.head.sequence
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
		defer b.cache.read.Store(true)
		b.files.values.reading.RLock()
		defer b.files.values.reading.RUnlock()
		it, err := b.iterate(group, first, last)
		if err != nil {
			return err
		}
		entries, err = readEntries(it, b.files.values.read, group, first, last, maxBytes)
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

// iterate returns a fixed view of a group's runs, in which the range is stored.
func (b *instance) iterate(group backend.GroupID, first, last uint64) (*pebble.Iterator, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if err := b.groups.Holds(group, first, last); err != nil {
		return nil, err
	}
	return b.db.NewIter(&pebble.IterOptions{
		LowerBound: run{group: group}.key(),
		UpperBound: run{group: group, first: last + 1}.key(),
	})
}

func pointerAt(it *pebble.Iterator) (pointer, error) {
	value, err := it.ValueAndErr()
	if err != nil {
		return pointer{}, classify(err)
	}
	return decodePointer(value)
}

func readEntries(
	it *pebble.Iterator, read func(pointer) ([]byte, error), group backend.GroupID, first, last uint64, maxBytes int,
) ([]backend.Entry, error) {
	entries := make([]backend.Entry, 0, min(last-first+1, 256))
	next := first
	for valid := it.SeekLT(run{group: group, first: first + 1}.key()); valid; {
		r, err := decodeRun(it.Key())
		if err != nil {
			return nil, err
		}
		var value []byte
		if r.count > 0 { // a cut has no pointer
			at, err := pointerAt(it)
			if err == nil {
				value, err = read(at)
			}
			if err != nil {
				return nil, err
			}
		}
		end := min(r.end(), last+1)
		if valid = it.Next(); valid {
			following, err := decodeRun(it.Key())
			if err != nil {
				return nil, err
			}
			end = min(end, following.first)
		}
		for index := r.first; index < end; index++ {
			var e backend.Entry
			if e, value, err = backend.DecodeEntry(value); err != nil || e.Index != index || index > next {
				return nil, fmt.Errorf("%w: entry %d is malformed or missing", backend.ErrDamaged, next)
			}
			if index < next {
				continue
			}
			entries, next = append(entries, e), next+1
			if maxBytes -= e.Size(); maxBytes <= 0 || next > last {
				return entries, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: entry %d is missing", backend.ErrDamaged, next)
}
