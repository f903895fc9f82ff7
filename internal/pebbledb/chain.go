package pebbledb

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
)

// Chain numbers a series of commits that do not overlap, so that a missing one can be detected. Its value is the prefix
// of the keys that it uses.
//
// Pebble mistakes a bad record in its manifest for the end of the file. It then forgets a flush, but still replays the
// later logs. A missing log leaves such a hole too. So the first commit writes the keys 0 and 1, and each later commit
// writes its own key and deletes that of the previous one. A complete history leaves only the key 0 and the last key. A
// hole at the start leaves no key 0, and any other hole leaves a third key.
type Chain []byte

// Key returns the key of a commit.
func (c Chain) Key(commit uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(c)+8), c...), commit)
}

// Extend adds to b the keys that make it commit number commits+1, with the given value. Adding to an unindexed batch
// cannot fail.
func (c Chain) Extend(b *pebble.Batch, commits uint64, value []byte) {
	if commits == 0 {
		_ = b.Set(c.Key(0), make([]byte, len(value)), nil)
	} else {
		_ = b.Delete(c.Key(commits), nil) // not SingleDelete, whose compaction panics on a failed read
	}
	_ = b.Set(c.Key(commits+1), value, nil)
}

// Read returns how many commits there are, and the last one's value. It fails if any before that is missing.
// It leaves the iterator's own error to the caller.
func (c Chain) Read(it *pebble.Iterator, valueBytes int) (commits uint64, value []byte, _ error) {
	var found []uint64
	end := slices.Clone(c)
	for end[len(end)-1]++; end[len(end)-1] == 0; end[len(end)-1]++ {
		end = end[:len(end)-1]
	}
	it.SetBounds(c, end)
	for valid := it.First(); valid; valid = it.Next() {
		stored, err := it.ValueAndErr()
		if err != nil {
			return 0, nil, Classify(err)
		}
		if len(it.Key()) != len(c)+8 || len(stored) != valueBytes {
			return 0, nil, Malformed(it.Key())
		}
		commits, value = binary.BigEndian.Uint64(it.Key()[len(c):]), slices.Clone(stored)
		found = append(found, commits)
	}
	if len(found) > 0 && (len(found) != 2 || found[0] != 0) {
		return 0, nil, fmt.Errorf("%w: some commits before number %d are missing", backend.ErrDamaged, commits)
	}
	return commits, value, nil
}

// Malformed is the error for a record that nothing can have written.
func Malformed(key []byte) error {
	return fmt.Errorf("%w: the record under the key %x is malformed", backend.ErrDamaged, key)
}
