package bolt

import (
	"bytes"
	"fmt"
	"syscall"

	"github.com/afloat-raft/afloat/backend"
)

// renewRoomBytes must be free for a step of Renew. It may grow the file, and no reserve covers bbolt's own writes.
const renewRoomBytes = 8 * maxHeldBytes

// span is the entries of a group from first to last.
type span struct {
	group       backend.GroupID
	first, last uint64
}

// Renew implements [backend.Renewer]. A start reads every page, and bbolt never writes one in place. So to put each value
// again, a part at a time, moves the whole tree to fresh pages. What only the device has lost comes from the mapped file,
// and the states come from the table. It covers what was stored when it began, so that it ends under any load.
func (b *instance) Renew() (written int, done bool, err error) {
	if free, err := b.options.FS.Free(b.options.Dir); err != nil {
		return 0, false, err
	} else if free < renewRoomBytes {
		return 0, false, fmt.Errorf("bolt needs %d MiB free to renew its tree: %w", renewRoomBytes>>20, syscall.ENOSPC)
	}
	err = b.write(func() error {
		if b.heldBytes > 0 {
			if err := b.orRebuild(b.commit); err != nil {
				return err
			}
		}
		err := b.orRebuild(func() (err error) {
			written, err = b.renewSome()
			return err
		})
		done = len(b.unrenewed) == 0
		return err
	})
	if err == nil && done {
		err = b.folder.Renew()
	}
	return written, done, err
}

func (b *instance) renewSome() (written int, err error) {
	if len(b.unrenewed) == 0 {
		for _, r := range b.groups.Replicas() {
			if err := b.put(stateKey(r.Group), backend.AppendState(nil, &r.State)); err != nil {
				return 0, err
			}
			b.unrenewed = append(b.unrenewed, span{r.Group, r.Base.Index + 1, r.Last})
		}
	}
	for len(b.unrenewed) > 0 && b.heldBytes < maxHeldBytes {
		if err := b.renewNext(); err != nil {
			return 0, err
		}
	}
	written = b.heldBytes
	return written, b.commit()
}

// renewNext puts one entry again. No key is taken from a page, since one that has rotted may name a sound entry.
// An entry that is missing or fails its checksum stays as it is, for the scrub to find and its replica to replace.
func (b *instance) renewNext() error {
	s := &b.unrenewed[0]
	if r := b.groups.Table[s.group]; r == nil {
		s.last = 0
	} else {
		s.first, s.last = max(s.first, r.Base.Index+1), min(s.last, r.Last)
	}
	if s.first > s.last {
		b.unrenewed = b.unrenewed[1:]
		return nil
	}
	key := entryKey(s.group, s.first)
	value := bytes.Clone(b.bucket.Get(key))
	s.first, b.heldBytes = s.first+1, b.heldBytes+keyBytes+len(value)
	if _, err := unseal(key, value); err == nil {
		return b.bucket.Put(key, value)
	}
	return nil
}
