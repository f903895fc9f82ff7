package bolt

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

func (b *instance) Sequence() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.head.sequence
}

func (b *instance) Replicas() (replicas []backend.Replica, err error) {
	err = b.use(func() error {
		replicas = b.groups.Replicas()
		return nil
	})
	return replicas, err
}

func (b *instance) Replica(group backend.GroupID) (r backend.Replica, err error) {
	err = b.use(func() (err error) {
		r, err = b.groups.Replica(group)
		return err
	})
	return r, err
}

func (b *instance) Entries(group backend.GroupID, first, last uint64, maxBytes int) (entries []backend.Entry, err error) {
	err = b.use(func() error {
		if err := b.groups.Holds(group, first, last); err != nil {
			return err
		}
		read := func() (err error) {
			entries, err = b.entries(group, first, last, maxBytes)
			return err
		}
		if !b.options.ReadOnly {
			if err := b.orRebuild(read); err != nil || entries != nil {
				return err
			}
		}
		return read()
	})
	return entries, err
}

func (b *instance) entries(group backend.GroupID, first, last uint64, maxBytes int) (entries []backend.Entry, err error) {
	cursor := b.bucket.Cursor()
	_, value := cursor.Seek(entryKey(group, first))
	for index := first; index <= last && (maxBytes > 0 || index == first); index++ {
		// The checksum is computed over the expected key, so the value of any other key fails it.
		body, err := unseal(entryKey(group, index), bytes.Clone(value))
		if err != nil {
			return nil, err
		}
		e, _, err := backend.DecodeEntry(body)
		if err != nil {
			return nil, fmt.Errorf("%w: group %d: %v", backend.ErrDamaged, group, err)
		}
		entries, maxBytes = append(entries, e), maxBytes-e.Size()
		_, value = cursor.Next()
	}
	return entries, nil
}

// withFile opens the database file as the next Open would, and calls do with it and with the meta page that bbolt would
// choose.
func (b *instance) withFile(do func(f disk.File, size int64, m meta) error) error {
	f, err := b.options.FS.Open(b.path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %v", backend.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return err
	}
	m, err := newestMeta(f, size)
	if err != nil {
		return err
	}
	return do(f, size, m)
}

// load verifies the whole file, and reads the head and every group's record into memory.
func (b *instance) load(f disk.File, size int64, m meta) error {
	b.meta = m
	w, err := newWalker(f, size, m)
	if err != nil {
		return err
	}
	var digest uint64
	err = w.walk(func(key, value []byte) error {
		body, err := unseal(key, value)
		if err != nil && b.options.Mend {
			value = b.passOver(key, value)
			body, err = unseal(key, value)
		}
		if err != nil {
			return err
		}
		if !bytes.Equal(key, headKey) {
			digest += sealOf(value)
		}
		if err := b.loadRecord(key, body); err != nil {
			return fmt.Errorf("%w: the key %x: %v", backend.ErrDamaged, key, err)
		}
		return nil
	})
	if err == nil && (digest != b.head.digest || b.head.commits == 0) {
		return errWrongDigest
	}
	b.groups.Pack()
	return err
}

// loadRecord is called in key order, so states come before entries.
func (b *instance) loadRecord(key, body []byte) (err error) {
	group, index, isEntry := decodeEntryKey(key)
	switch r := b.groups.Table[group]; {
	case bytes.Equal(key, headKey):
		b.head, err = decodeHead(body)
	case !isEntry:
		r = new(backend.Replica)
		r.State, err = backend.DecodeState(body)
		r.Last, b.groups.Table[r.Group] = r.Base.Index, r
	case r != nil && index <= r.Base.Index:
		b.garbage[group] = struct{}{}
	case r != nil && index == r.Last+1:
		r.Last++
	default:
		err = errors.New("the entry follows no other")
	}
	return err
}
