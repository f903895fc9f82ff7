package bolt

import (
	"bytes"
	"errors"
	"hash/fnv"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/grouptable"
	"github.com/afloat-raft/afloat/disk"
)

// The store has copies of its last two batches, but a page that one of them wrote also holds older entries. bbolt copies
// pages on write, so those entries are still in the tree from before that batch. The file therefore keeps the trees of
// the last three commits whole, and Open goes back to the newest that is undamaged. bbolt has meta pages for only two,
// so each commit also records where the tree before it begins.

// beginSparing begins a transaction that reuses no page of the last two commits' trees. bbolt by itself spares only the
// last. It decides that as the transaction begins, and spares one more if a reader is open then. The reader must not stay
// open, since bbolt waits for it before it maps a file that has grown.
func (b *instance) beginSparing() error {
	reader, err := b.db.Begin(false)
	if err != nil || b.options.ReadOnly {
		b.tx = reader
		return err
	}
	b.tx, err = b.db.Begin(true)
	return errors.Join(err, reader.Rollback()) // even after a failure
}

// noteEarlierRoot records the root page of the last commit in the open transaction. It uses the bucket's counter, which
// earlier releases leave alone.
func (b *instance) noteEarlierRoot() error {
	return b.bucket.SetSequence(uint64(b.tx.Cursor().Bucket().Root()))
}

// metaBefore makes up a meta page for the tree that preceded a commit, to take the place of that commit's. It has no
// list of free pages, which bbolt then makes anew.
func metaBefore(f disk.File, size int64, m meta) (_ meta, found bool) {
	var root uint64
	w := &walker{file: f, seen: make([]bool, size/pageBytes)}
	err := w.tree(native.Uint64(m.bytes[16:]), nil, 0, 1, func(_, bucket []byte) error {
		if len(bucket) >= 16 {
			root = native.Uint64(bucket[8:])
		}
		return nil
	})
	b, sum := bytes.Clone(m.bytes), fnv.New64a()
	native.PutUint64(b[16:], root)
	native.PutUint64(b[32:], noFreelist)
	sum.Write(b[:56])
	native.PutUint64(b[56:], sum.Sum64())
	return meta{m.offset, b}, err == nil && root != 0
}

// commitBeforeCopies returns a meta page for one of the two commits before the newest, if that commit is whole and the
// store has a copy of every later batch. A tree whose pages have been reused fails its digest.
func commitBeforeCopies(o backend.Options, f disk.File, size int64) (_ meta, found bool) {
	metas, err := readMetas(f, size)
	if err != nil || len(metas) < 2 || len(o.Copies) == 0 {
		return meta{}, false
	}
	suffices := func(m meta) bool {
		trial := newInstance(o)
		return trial.load(f, size, m) == nil && o.CheckSequence(trial.head.sequence) == nil
	}
	if suffices(metas[1]) {
		return metas[1], true
	}
	m, found := metaBefore(f, size, metas[1])
	return m, found && suffices(m)
}

// loadOrGoBack is load. If the newest commit is damaged, it loads an earlier one where it may. rewriteMeta then
// erases the newer meta page.
func (b *instance) loadOrGoBack(f disk.File, size int64, newest meta) error {
	err := b.load(f, size, newest)
	if !errors.Is(err, backend.ErrDamaged) || b.options.ReadOnly { // bbolt itself always opens the newest commit
		return err
	}
	earlier, found := commitBeforeCopies(b.options, f, size)
	if !found {
		return err
	}
	b.groups, b.garbage = grouptable.NewPacked(), map[backend.GroupID]struct{}{}
	b.dropped = newest
	return b.load(f, size, earlier)
}
