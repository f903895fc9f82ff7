package bolt

import (
	"bytes"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/onebit"
)

// passOver lets Open get past an entry whose value has one flipped bit. It returns the corrected value, or nil if one
// bit does not explain the failed checksum. Open needs only an entry's key, and the correction shows that the key is
// right. No second checksum confirms the corrected value, so it is not written back: reads of the entry keep failing as
// damaged, and its replica replaces it.
//
// An entry of which the store has a copy may have any damage. The sum of all values' checksums then confirms the copy.
func (b *instance) passOver(key, value []byte) []byte {
	n := len(value) - 4
	group, index, isEntry := decodeEntryKey(key)
	if !isEntry || n < 0 {
		return nil
	} else if e := b.copyOf(group, index); e != nil {
		return seal(key, backend.AppendEntry(nil, e))
	}
	body := bytes.Clone(value[:n])
	if _, ok := onebit.Mend(body, checksum(key, body)^uint32(sealOf(value))); !ok {
		return nil
	}
	if log := b.options.Logger; log != nil {
		log.Error("one bit of an entry is wrong, and the entry is passed over; check the disk", "path", b.path, "key", key)
	}
	return seal(key, body)
}

// copyOf returns the newest entry at an index of a group's log in the store's copies of the last batches, or nil.
func (b *instance) copyOf(group backend.GroupID, index uint64) (found *backend.Entry) {
	for _, batch := range b.options.Copies {
		for _, u := range batch.Updates {
			if n := slices.IndexFunc(u.Entries, func(e backend.Entry) bool { return e.Index == index }); n >= 0 && u.Group == group {
				found = &u.Entries[n]
			}
		}
	}
	return found
}
