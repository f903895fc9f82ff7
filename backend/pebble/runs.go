package pebble

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// A run is some consecutive entries of one group, stored as one value under the key of the last entry. Most of Pebble's
// cost is per key, so runs save most of it when a batch has many entries of one group.
//
// A group's runs do not overlap, and the last run ends with the group's last entry. The first run may begin with
// entries that have been compacted, which reads skip, so compacting the log needs no read. A truncation inside a run
// rewrites the part of that run that remains.

const (
	// runsFormat is the store's on-disk format from which one key may hold several entries, or point to entries in a
	// separate file. Version 0.0.6 can read neither.
	runsFormat = 2
	// runBytes bounds the size of several entries that are stored under one key. It is the size of a block, since a
	// block is read, and lost to damage, as a whole anyway.
	runBytes = blockBytes
	// maxRunEntries is the most entries that are stored under one key, which is that of the last. It is part of the
	// on-disk format, since a read looks only this far beyond an entry for its key.
	maxRunEntries = 1024
)

// runsOf bounds an iterator to the keys under which the entries from first to last may be.
func runsOf(group backend.GroupID, first, last uint64) *pebble.IterOptions {
	end := min(last, math.MaxUint64-maxRunEntries) + maxRunEntries
	return &pebble.IterOptions{LowerBound: entryKey(group, first), UpperBound: entryKey(group, end)}
}

// indexOf returns the index in an entry's key.
func indexOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[1+8:]) }

// appendRun decodes the value of an entry's key, and appends its entries. They share the value's memory.
func appendRun(entries []backend.Entry, key, value []byte, group backend.GroupID) ([]backend.Entry, error) {
	for start := len(entries); ; {
		e, rest, err := backend.DecodeEntry(value)
		if err != nil || len(entries) > start && e.Index != entries[len(entries)-1].Index+1 {
			return nil, pebbledb.Malformed(key)
		}
		if entries, value = append(entries, e), rest; len(rest) > 0 {
			continue
		} else if !bytes.Equal(key, entryKey(group, e.Index)) {
			return nil, pebbledb.Malformed(key)
		}
		return entries, nil
	}
}

// tail is the entries that one batch appends to one group's log, in pieces. No piece is empty, and each continues the
// previous piece, unless a compaction in the same batch has dropped that one.
type tail [][]backend.Entry

// before returns the tail without the entries from an index on.
func (t tail) before(index uint64) tail {
	for len(t) > 0 && t[len(t)-1][0].Index >= index {
		t = t[:len(t)-1]
	}
	if len(t) > 0 {
		last := t[len(t)-1]
		t[len(t)-1] = last[:min(index-last[0].Index, uint64(len(last)))]
	}
	return t
}

// runs yields the entries after base, in slices of at most mostEntries entries and about mostBytes bytes, each to be
// stored under one key. Each slice is built in scratch, and is valid only until the next.
func (t tail) runs(base uint64, mostEntries, mostBytes int, scratch *[]backend.Entry) iter.Seq[[]backend.Entry] {
	return func(yield func([]backend.Entry) bool) {
		run, bytes := (*scratch)[:0], 0
		defer func() { clear(run); *scratch = run }()
		for _, piece := range t {
			for i := range piece {
				e := &piece[i]
				if len(run) == mostEntries || len(run) > 0 && bytes+e.Size() > mostBytes {
					if !yield(run) {
						return
					}
					clear(run)
					run, bytes = run[:0], 0
				}
				if e.Index > base {
					run, bytes = append(run, *e), bytes+e.Size()
				}
			}
		}
		if len(run) > 0 {
			yield(run)
		}
	}
}

// stageRuns adds the entries of t that follow base to a Pebble batch, with at most mostEntries entries under each key.
func (b *instance) stageRuns(changes *pebble.Batch, group backend.GroupID, t tail, base uint64, mostEntries int) {
	for run := range t.runs(base, mostEntries, runBytes, &b.run) {
		b.scratch = b.scratch[:0]
		for i := range run {
			b.scratch = backend.AppendEntry(b.scratch, &run[i])
		}
		b.stageRun(changes, runPlace{group, run[0].Index, run[len(run)-1].Index}, b.scratch)
	}
}

func (b *instance) stageRun(changes *pebble.Batch, at runPlace, value []byte) {
	_ = changes.Set(entryKey(at.group, at.last), value, nil)
	b.newest = append(b.newest, at)
}

// survivors is for a truncation of a log at index cut. It returns the earlier entries that are stored under the same
// key as the entry at cut, and so must be written again. The entry before cut must be stored.
//
// If the value is damaged, that entry's key gets an empty value, so the log keeps its length and those entries still
// read as damaged. An I/O error from the disk is returned, unless it is known to last.
func (b *instance) survivors(changes *pebble.Batch, group backend.GroupID, cut uint64) ([]backend.Entry, error) {
	it, err := b.db.NewIter(runsOf(group, cut-1, cut-1))
	if err != nil {
		return nil, err
	}
	defer it.Close()
	if !it.First() {
		return nil, cmp.Or(pebbledb.Classify(it.Error()), pebbledb.Malformed(entryKey(group, cut-1)))
	} else if bytes.Equal(it.Key(), entryKey(group, cut-1)) {
		return nil, nil
	}
	reader := b.newSpillReader()
	defer reader.close()
	run, err := reader.appendRunAt(nil, it, group)
	if errors.Is(err, backend.ErrDamaged) || errors.Is(err, disk.ErrLasting) || err == nil && run[0].Index >= cut {
		return nil, changes.Set(entryKey(group, cut-1), nil, nil)
	} else if err != nil {
		return nil, err
	}
	return run[:cut-run[0].Index], nil
}
