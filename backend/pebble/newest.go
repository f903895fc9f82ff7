package pebble

import (
	"cmp"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// While this backend mirrors another, the store reads each batch back as soon as it is applied. An iterator would first
// read a block from every level of the LSM tree, and no block is cached, whereas a lookup of one key ends in the
// memtable. So the backend remembers the keys of its newest commit, and looks those up.

// mostLookups is about how many lookups cost as much as placing an iterator does.
const mostLookups = 128

// runPlace identifies the run of entries that is stored under one key.
type runPlace struct {
	group       backend.GroupID
	first, last uint64
}

func (r runPlace) compare(s runPlace) int {
	return cmp.Or(cmp.Compare(r.group, s.group), cmp.Compare(r.last, s.last))
}

// lookUpNewest returns the entries from first to last if the newest commit has stored them under a few keys, and nil
// otherwise. It also returns nil after any failure. The caller then uses an iterator, which reports the error.
func (b *instance) lookUpNewest(reader *spillReader, group backend.GroupID, first, last uint64) (entries []backend.Entry) {
	runs, commits := b.newestRuns(group, first, last)
	for _, run := range runs {
		k := entryKey(group, run.last)
		value, held, err := b.db.Get(k)
		if err != nil {
			return nil
		}
		entries, err = reader.appendRun(entries, k, value, group)
		if held.Close() != nil || err != nil {
			return nil
		}
	}
	// The lookups share no snapshot, so the result is discarded if another commit may have come between them.
	if len(runs) == 0 || b.commitCount() != commits || uint64(len(entries)) != runs[len(runs)-1].last-runs[0].first+1 {
		return nil
	}
	return entries[first-runs[0].first:][:last-first+1]
}

func (b *instance) newestRuns(group backend.GroupID, first, last uint64) (runs []runPlace, commits uint64) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	from, _ := slices.BinarySearchFunc(b.newest, runPlace{group: group, last: first}, runPlace.compare)
	to, _ := slices.BinarySearchFunc(b.newest, runPlace{group: group, last: last}, runPlace.compare)
	if first > last || to == len(b.newest) || b.newest[to].group != group || b.newest[from].first > first || to-from >= mostLookups {
		return nil, 0
	}
	return slices.Clone(b.newest[from : to+1]), b.commits
}
