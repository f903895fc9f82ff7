package bolt

import (
	"bytes"
	"fmt"
	"syscall"

	"github.com/afloat-raft/afloat/backend"
)

// renewRoomBytes is the free space that a step of Renew needs. A step may grow the file, and the store's reserve of
// space does not cover bbolt's own writes.
const renewRoomBytes = 8 * maxHeldBytes

// span is the entries of a group from first to last.
type span struct {
	group       backend.GroupID
	first, last uint64
}

// Renew implements [backend.Renewer]. Open reads every page, and bbolt never overwrites a page in place. So Renew
// stores every value again, a part at each call, which moves the whole tree to fresh pages. Entries come from the
// mapped file, whose cached pages may be intact where the device's are not, and states come from memory. A pass covers
// only what was stored when it began, so it ends under any load.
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

// renewNext stores the next entry again. It computes the key instead of reading it from a page, since a corrupt key
// could overwrite an intact entry. An entry that is missing or fails its checksum is left for the store's background
// scan to find, and for its replica to replace.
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
