package pebble

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/syncguard"
	"github.com/afloat-raft/afloat/disk"
)

// Pebble often takes damage in its log or its manifest for a torn tail, and
// opens without what follows. So commits are counted, and three things must agree
// with the count that it recovers: the file SYNCED, the witnesses in the log,
// and the tally in the head.

// prepare learns how much Pebble must recover, and makes the newest log durable.
// Pebble itself copies the keys that it recovers into new tables, and syncs those.
func (b *instance) prepare() error {
	o, dir := b.options, b.files.dir
	if o.Create {
		return o.FS.MkdirAll(dir)
	}
	sizes, err := b.files.values.sizes()
	if errors.Is(err, fs.ErrNotExist) {
		return classify(err)
	} else if err != nil {
		return err
	}
	var newest fileID
	for id := range sizes {
		if id.moved() {
			b.sweeper.lastMoved = max(b.sweeper.lastMoved, id)
			b.files.values.finish(id)
		} else {
			newest = max(newest, id)
		}
	}
	if newest == 0 {
		return nil
	}
	content, err := disk.ReadFile(o.FS, b.files.values.path(newest))
	if err != nil {
		return err
	}
	// Pebble itself insists that older logs are whole. It is about to move on from
	// this one, so what it proves is recorded first.
	if err := b.folder.Raise(lastWitness(content, o.Instance)); err != nil || o.ReadOnly {
		return err
	}
	_, end := walkFrames(newest, content)
	return writeAgain(o.FS, b.files.values.path(newest), content[:end])
}

// writeAgain makes the start of a file durable. If the last process ended on a failed sync, the kernel
// may still show bytes that it has given up writing, and only writing them again makes a sync mean anything.
func writeAgain(fsys disk.FS, path string, content []byte) error {
	f, err := fsys.Edit(path)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(content, 0); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(path))
}

// lastWitness returns the most commits that any stamp in a log says were synced.
// It searches the raw bytes, so that no damage can hide what comes after it. A
// stamp is written only once it is true, so one left in a recycled log is true too.
func lastWitness(log []byte, instance uint64) (commits uint64) {
	for ; ; log = log[1:] {
		at := bytes.Index(log, []byte(syncguard.StampMagic))
		if at < 0 {
			return commits
		}
		log = log[at:]
		if owner, count, ok := syncguard.DecodeStamp(log); ok && owner == instance {
			commits = max(commits, count)
		}
	}
}

// checkFiles makes sure that every file which holds runs is there.
func (b *instance) checkFiles(it *pebble.Iterator) error {
	sizes, err := b.files.values.sizes()
	it.SetBounds([]byte{filePrefix}, []byte{filePrefix + 1})
	for valid := it.First(); valid && err == nil; valid = it.Next() {
		if len(it.Key()) != len(fileKey(0)) {
			return fmt.Errorf("%w: the key %x does not name a file", backend.ErrDamaged, it.Key())
		}
		if id := fileID(binary.BigEndian.Uint64(it.Key()[1:])); sizes[id] == 0 {
			return missingFile(id)
		}
	}
	return cmp.Or(err, classify(it.Error()))
}

// load reads the head and every group's record. It reads no entries.
func (b *instance) load() error {
	it, err := b.db.NewIter(nil)
	if err != nil {
		return err
	}
	if err = b.loadRecords(it); err == nil {
		err = b.checkFiles(it)
	}
	if closeErr := it.Close(); closeErr != nil {
		return classify(closeErr)
	}
	if err == nil && b.head.tally != b.head.commits {
		return fmt.Errorf("%w: only %d of %d commits are left", backend.ErrDamaged, b.head.tally, b.head.commits)
	}
	return err
}

func (b *instance) loadRecords(it *pebble.Iterator) error {
	var replicas []*backend.Replica
	it.SetBounds(headKey, []byte{runPrefix})
	for valid := it.First(); valid; valid = it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return classify(err)
		}
		if bytes.Equal(it.Key(), headKey) {
			if b.head, err = decodeHead(value); err != nil {
				return err
			}
			continue
		}
		state, err := backend.DecodeState(value)
		if err != nil || !bytes.Equal(it.Key(), stateKey(state.Group)) {
			return fmt.Errorf("%w: the state under the key %x is malformed", backend.ErrDamaged, it.Key())
		}
		replicas = append(replicas, &backend.Replica{State: state, Last: state.Base.Index})
	}
	for _, r := range replicas {
		if it.Error() != nil { // moving it again would clear the error
			break
		}
		if it.SetBounds(run{group: r.Group}.key(), endOfRuns(r.Group).key()); it.Last() {
			last, err := decodeRun(it.Key())
			if err != nil {
				return err
			}
			r.Last = max(r.Last, last.end()-1)
		}
		b.activity.liveEntries += r.Last - r.Base.Index
		if b.groups[r.Group] = r; r.Base.Index > 0 {
			b.garbage[r.Group] = struct{}{}
		}
	}
	return classify(it.Error())
}
