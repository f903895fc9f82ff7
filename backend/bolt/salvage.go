package bolt

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/blobdir"
	"github.com/afloat-raft/afloat/backend/internal/salvage"
	"github.com/afloat-raft/afloat/backend/syncguard"
	"github.com/afloat-raft/afloat/disk"
)

// salvager walks the newest commit's tree without bbolt, and skips damaged pages and values. It locates each entry by
// the number of its page.
type salvager struct {
	*walker
	found salvage.Index[uint64]
}

func salvageFolder(o backend.Options) (_ backend.Remains, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("salvage bolt in %s: %w", o.Dir, err)
		}
	}()
	o = salvage.Options(o)
	blobs, err := blobdir.Open(o) // If even the blob folder is missing, the volume is not mounted.
	if err = errors.Join(err, syncguard.RefuseOther(o)); err != nil {
		return nil, err
	}
	f, err := o.FS.Open(filepath.Join(o.Dir, fileName))
	if err != nil {
		return nil, err
	}
	var v salvager
	var remains backend.Remains
	if err = v.collect(o, f); err == nil {
		remains, err = v.found.Remains(o, blobs, v.readPage, f.Close)
	}
	if err != nil {
		_ = f.Close() // nothing was written
	}
	return remains, err
}

func (v *salvager) collect(o backend.Options, f disk.File) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	m, err := newestMeta(f, size)
	if err != nil {
		return err
	}
	if earlier, found := commitBeforeCopies(o, f, size); found && newInstance(o).load(f, size, m) != nil {
		m = earlier
	}
	v.walker = &walker{file: f, meta: m, seen: make([]bool, size/pageBytes)}
	var leaf uint64 // 0 for a bucket that is inlined in its parent page
	v.around = func(page uint64, _ []byte, check func() error) error {
		leaf, v.lastKey = page, nil // a damaged key must not put those of later pages out of order
		return unlessDamaged(check())
	}
	states := 0
	err = v.walk(func(key, value []byte) error {
		body, err := unseal(key, value)
		if err != nil {
			v.lastKey = nil
		} else if group, index, isEntry := decodeEntryKey(key); isEntry {
			v.found.Add(group, index, leaf)
		} else if state, err := backend.DecodeState(body); err == nil && key[0] == statePrefix {
			v.found.SetState(&state)
			states++
		}
		return nil
	})
	if err = unlessDamaged(err); err == nil && states == 0 {
		return fmt.Errorf("%w: no group's state can be read", backend.ErrDamaged)
	}
	return err
}

func unlessDamaged(err error) error {
	if errors.Is(err, backend.ErrDamaged) {
		return nil
	}
	return err
}

// readPage reads a group's consecutive entries from the pages in which they were found. It is a [salvage.Reader].
func (v *salvager) readPage(group backend.GroupID, first uint64, pages []uint64, _ int) (entries []backend.Entry, err error) {
	visit := func(_, value []byte) error {
		v.lastKey = nil
		// The checksum is computed over the expected key, so the value of any other key fails it.
		if body, err := unseal(entryKey(group, first+uint64(len(entries))), value); err == nil && len(entries) < len(pages) {
			if e, _, err := backend.DecodeEntry(body); err == nil {
				entries = append(entries, e)
			}
		}
		return nil
	}
	clear(v.seen)
	if v.lastKey = nil; pages[0] == 0 {
		err = v.walk(visit)
	} else {
		err = v.tree(pages[0], nil, 0, 0, visit)
	}
	if err = unlessDamaged(err); err == nil && len(entries) == 0 {
		err = fmt.Errorf("%w: entry %d of group %d cannot be read", backend.ErrDamaged, first, group)
	}
	return entries, err
}
