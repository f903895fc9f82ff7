package bolt

import (
	"fmt"
	"math"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/grouptable"
)

const (
	// maxHeldBytes bounds the open transaction, which is committed when it is full.
	maxHeldBytes = 4 << 20
	// keyBytes is how much each key that is put or deleted adds to the estimated size of the open transaction, besides
	// its value.
	keyBytes = 64
	// reclaimEntries is how many entries one step of Reclaim deletes.
	reclaimEntries = 1024
)

// heldValue is an uncommitted entry: its key, and its value without the checksum.
type heldValue struct{ key, body []byte }

// write runs a change under the lock, as use does. It commits when the transaction is full, and any error stops the
// backend instance permanently.
func (b *instance) write(f func() error) error {
	if b.options.ReadOnly {
		return errReadOnly
	}
	return b.use(func() error {
		err := f()
		if err == nil && b.heldBytes >= maxHeldBytes {
			err = b.orRebuild(b.commit)
		}
		if err != nil {
			b.failure = fmt.Errorf("bolt has stopped: %w", err)
		}
		return b.failure
	})
}

func (b *instance) Apply(batch backend.Batch) error {
	return b.write(func() (err error) {
		// The whole batch is recorded in memory before the tree is changed, so that a rebuild can complete it if bbolt
		// panics.
		effects, next := make([]grouptable.Effect, len(batch.Updates)), len(b.held)
		for i := range batch.Updates {
			u := &batch.Updates[i]
			if effects[i], err = b.groups.Apply(u); err != nil {
				return err
			}
			for j := range u.Entries {
				e := &u.Entries[j]
				b.held = append(b.held, heldValue{entryKey(u.Group, e.Index), backend.AppendEntry(make([]byte, 0, e.Size()+8), e)})
			}
		}
		b.head.sequence = batch.Sequence
		b.heldBytes += keyBytes
		return b.orRebuild(func() (err error) {
			for i := 0; err == nil && i < len(batch.Updates); i++ {
				u := &batch.Updates[i]
				err = b.update(u, effects[i], b.held[next:][:len(u.Entries)])
				next += len(u.Entries)
			}
			return err
		})
	})
}

func (b *instance) update(u *backend.Update, effect grouptable.Effect, entries []heldValue) (err error) {
	if effect.Erased {
		err = b.delete(stateKey(u.Group))
	}
	if err == nil && (effect.Erased || effect.Cut != 0) {
		from := effect.Cut
		if effect.Erased {
			from = 0
		}
		_, err = b.deleteEntries(u.Group, from, math.MaxUint64, math.MaxInt)
	}
	if effect.Compacted {
		b.garbage[u.Group] = struct{}{}
	}
	if err == nil && u.State != nil {
		err = b.put(stateKey(u.Group), backend.AppendState(nil, u.State))
	}
	for i := 0; err == nil && i < len(entries); i++ {
		err = b.put(entries[i].key, entries[i].body)
	}
	return err
}

// put stores body under key, and updates the sum of all values' checksums. bbolt refers to body until the commit.
func (b *instance) put(key, body []byte) error {
	value := seal(key, body)
	b.discount(key)
	b.head.digest += sealOf(value)
	b.heldBytes += keyBytes + len(value)
	return b.bucket.Put(key, value)
}

// discount subtracts the checksum of a key's current value from the sum of all values' checksums. A damaged value may
// no longer have the checksum that was added, so it forces the sum to be computed again.
func (b *instance) discount(key []byte) {
	if value := b.bucket.Get(key); value != nil {
		_, err := unseal(key, value)
		b.head.digest, b.recount = b.head.digest-sealOf(value), b.recount || err != nil
	}
}

func (b *instance) delete(key []byte) error {
	b.discount(key)
	b.heldBytes += keyBytes
	return b.bucket.Delete(key)
}

// deleteEntries deletes at most limit entries in a range, and returns how many.
func (b *instance) deleteEntries(group backend.GroupID, first, last uint64, limit int) (n int, err error) {
	for cursor := b.bucket.Cursor(); n < limit && err == nil; n++ {
		// A cursor's place is undefined after a deletion, so each step seeks.
		key, _ := cursor.Seek(entryKey(group, first))
		owner, index, ok := decodeEntryKey(key)
		if !ok || owner != group || index > last {
			break
		}
		first, err = index, b.delete(entryKey(group, index))
	}
	return n, err
}

func (b *instance) Sync() error {
	return b.write(func() error {
		if b.heldBytes == 0 {
			return nil
		}
		return b.orRebuild(b.commit)
	})
}

// Attest implements [backend.Attester].
func (b *instance) Attest() error { return b.write(b.folder.Attest) }

func (b *instance) commit() error {
	if b.recount {
		b.head.digest, b.recount = 0, false
		cursor := b.bucket.Cursor()
		for key, value := cursor.Seek([]byte{statePrefix}); key != nil; key, value = cursor.Next() {
			b.head.digest += sealOf(value)
		}
	}
	b.head.commits++
	if err := b.bucket.Put(headKey, seal(headKey, b.head.append(nil))); err != nil {
		return err
	}
	if err := b.noteEarlierRoot(); err != nil {
		return err
	}
	if err := b.tx.Commit(); err != nil {
		return err
	}
	b.writtenBytes += b.heldBytes
	b.held, b.heldBytes = nil, 0
	if b.folder != nil {
		if err := b.folder.Raise(b.head.commits); err != nil {
			return err
		}
	}
	b.forgetFreedPages()
	return b.begin()
}

// Reclaim deletes the entries that their groups have compacted. bbolt uses their pages again, but its file never
// shrinks.
func (b *instance) Reclaim() (more bool, err error) {
	if b.options.ReadOnly {
		return false, nil
	}
	reclaim := func() error {
		left := reclaimEntries
		for group := range b.garbage {
			if r := b.groups.Table[group]; r != nil {
				n, err := b.deleteEntries(group, 0, r.Base.Index, left)
				if left -= n; left == 0 || err != nil {
					more = err == nil
					return err
				}
			}
			delete(b.garbage, group)
		}
		return nil
	}
	err = b.write(func() error { return b.orRebuild(reclaim) })
	return more && err == nil, err
}
