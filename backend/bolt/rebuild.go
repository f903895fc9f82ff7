package bolt

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/afloat-raft/afloat/backend"
)

// A corrupt page makes bbolt panic, and would make the next Open refuse every group. But the running instance has every
// state in memory and knows which entries exist, and each entry has its own checksum. This file builds a new database
// from those, without following the damaged tree.

// orRebuild runs a step whose only effect is to bring the tree up to date with what is in memory. If bbolt panics
// during the step, orRebuild rebuilds the file with every batch so far.
func (b *instance) orRebuild(step func() error) (err error) {
	committed := uint64(b.tx.ID() - 1)
	defer func() {
		if cause := recover(); cause != nil {
			if log := b.options.Logger; log != nil {
				log.Error("a page of the tree is damaged, so the file is made again; check the disk", "path", b.path, "cause", cause)
			}
			if err = b.rebuild(committed); err != nil {
				b.failure = fmt.Errorf("%w: bbolt panicked (%v), and its file could not be made again: %v", backend.ErrDamaged, cause, err)
				err = b.failure
			}
		}
	}()
	return step()
}

// rebuild replaces the database file. The old file is untouched until the new one is durable, and is kept under another
// name if any entry could not be found.
func (b *instance) rebuild(committed uint64) error {
	fsys, staged := b.options.FS, b.path+".tmp"
	if err := fsys.Remove(staged); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	next := &instance{path: staged, head: head{sequence: b.head.sequence}}
	err := next.openEngine()
	lost := false
	if err == nil {
		lost, err = b.copyTo(next, committed)
	}
	if err == nil && lost { // The old file is kept: the fault may be temporary, and it may have the last copies.
		if err = fsys.Link(b.path, fmt.Sprintf("%s.damaged-%d", b.path, b.head.commits)); err == nil {
			err = fsys.SyncDir(b.options.Dir)
		}
	}
	if next.closeEngine(); err != nil {
		_ = fsys.Remove(staged) // if this fails, the next rebuild removes the file
		return err
	}
	b.closeEngine()
	if err := fsys.Rename(staged, b.path); err != nil {
		return err
	}
	if err := fsys.SyncDir(b.options.Dir); err != nil {
		return err
	}
	b.head, b.held, b.heldBytes, b.recount, b.unrenewed = next.head, nil, 0, false, nil
	if err := b.folder.Raise(b.head.commits); err != nil {
		return err
	}
	return b.openEngine()
}

// copyTo copies all states and entries into next. An entry that cannot be found gets an empty body, which Open accepts
// and a read reports as damaged.
func (b *instance) copyTo(next *instance, committed uint64) (lost bool, err error) {
	put := func(key, body []byte) error {
		lost = lost || body == nil
		if err := next.put(key, body); err != nil || next.heldBytes < maxHeldBytes {
			return err
		}
		return next.commit()
	}
	// The old file still has the entries that were dropped since the last commit. Each of those is either outside its
	// group's log now, or has its replacement among the uncommitted entries in b.held.
	held := map[string][]byte{}
	for _, h := range b.held {
		held[string(h.key)] = h.body
	}
	err = b.salvage(committed, func(key, value []byte) error {
		group, index, isEntry := decodeEntryKey(key)
		body, err := unseal(key, bytes.Clone(value))
		if err != nil || !isEntry || b.groups.Holds(group, index, index) != nil || held[string(key)] != nil {
			return nil //nolint:nilerr // it is as if it had not been found
		} else if next.bucket.Get(key) != nil { // the key was found twice, and either value may be the outdated one
			body = nil
		}
		return put(bytes.Clone(key), body)
	})
	for _, r := range b.groups.Replicas() {
		if err == nil {
			err = put(stateKey(r.Group), backend.AppendState(nil, &r.State))
		}
		for index := r.Base.Index + 1; index <= r.Last && err == nil; index++ {
			if key := entryKey(r.Group, index); next.bucket.Get(key) == nil {
				err = put(key, held[string(key)])
			}
		}
	}
	if err != nil {
		return lost, err
	}
	next.head.commits = b.head.commits
	return lost, next.commit()
}

// salvage visits the keys of every readable leaf page that the given commit uses. It skips free pages, which may hold
// entries that have been replaced.
func (b *instance) salvage(committed uint64, visit visitor) error {
	f, err := b.options.FS.Open(b.path)
	if err != nil {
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
	} else if native.Uint64(m.bytes[48:]) != committed {
		return malformed(0, "or page 1 has lost the last commit")
	}
	w, err := newWalker(f, size, m)
	if err != nil {
		return err
	}
	// The list of free pages on disk has no checksum, so it is checked against bbolt's list in memory. The list in
	// memory cannot be used alone, because it lacks the pages that a commit had allocated before it panicked.
	_ = b.tx.Rollback()
	if b.tx, err = b.db.Begin(false); err != nil {
		return err
	}
	for page := range uint64(len(w.seen)) {
		if content, unreadable := w.read(page); unreadable == nil {
			if info, _ := b.tx.Page(int(page)); info == nil || info.Type == "free" {
				return malformed(page, "is missing from the list of free pages")
			}
			w.lastKey = nil
			_ = w.node(page, content, nil, maxDepth, 0, func(key, value []byte) error { // passing maxDepth makes node skip branch pages
				err = visit(key, value)
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
