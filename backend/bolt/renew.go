package bolt

import (
	"bytes"

	"github.com/afloat-raft/afloat/backend"
)

// Renew implements [backend.Renewer]. A start reads every page, and bbolt never writes one in place. So to put each value
// again, a part at a time, moves the whole tree to fresh pages. What only the device has lost comes from the mapped file,
// and the states come from the table. An entry that fails its checksum stays, for the scrub to find and its replica to replace.
func (b *instance) Renew() (written int, done bool, err error) {
	err = b.write(func() error {
		if b.renewFrom == nil {
			for group, r := range b.groups {
				if err := b.put(stateKey(group), backend.AppendState(nil, &r.State)); err != nil {
					return err
				}
			}
			b.renewFrom = entryKey(0, 0)
		}
		for cursor := b.bucket.Cursor(); b.renewFrom != nil && b.heldBytes < maxHeldBytes; {
			// A cursor's place is undefined after a change, so each step seeks.
			key, value := cursor.Seek(b.renewFrom)
			if b.renewFrom = nil; key == nil {
				break
			}
			key, value = bytes.Clone(key), bytes.Clone(value)
			if err := b.bucket.Put(key, value); err != nil {
				return err
			}
			b.renewFrom, b.heldBytes = append(key, 0), b.heldBytes+keyBytes+len(value)
		}
		written, done = b.heldBytes, b.renewFrom == nil
		return b.commit()
	})
	if err == nil && done {
		err = b.folder.Renew()
	}
	return written, done, err
}
