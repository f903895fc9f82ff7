package pebble

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/syncguard"
	"github.com/afloat-raft/afloat/disk"
)

// Pebble often takes damage in its log or its manifest for a torn tail, and
// opens without what follows. So commits are counted, and three things must agree
// with the count that it recovers: the file SYNCED, the witnesses in the log,
// and the tally in the head.

// prepare learns how much Pebble must recover. Nothing need be synced here:
// Pebble copies what it recovers into new tables and a new manifest, and syncs those.
func (b *instance) prepare() error {
	o, dir := b.options, b.files.dir
	if o.Create {
		return o.FS.MkdirAll(dir)
	}
	list, err := o.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return classify(err)
	} else if err != nil {
		return err
	}
	var newestLog string
	var newest wal.NumWAL
	for _, info := range list {
		if number, _, isLog := wal.ParseLogFilename(info.Name); isLog && number >= newest {
			newest, newestLog = number, info.Name
		}
	}
	if newestLog == "" {
		return nil
	}
	// Pebble itself insists that older logs are whole. It is about to replace
	// this one, so what it proves is recorded first.
	commits, err := lastWitness(o.FS, filepath.Join(dir, newestLog), o.Instance)
	if err != nil {
		return err
	}
	return b.folder.Raise(commits)
}

// lastWitness returns the most commits that any stamp in a log says were synced.
// It searches the raw bytes, so that no damage can hide what comes after it. A
// stamp is written only once it is true, so one left in a recycled log is true too.
func lastWitness(fsys disk.FS, path string, instance uint64) (commits uint64, err error) {
	f, err := fsys.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	window := make([]byte, 256<<10)
	for offset := int64(0); ; offset += int64(len(window) - syncguard.StampBytes) {
		n, err := f.ReadAt(window, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		for rest := window[:n]; ; rest = rest[1:] {
			at := bytes.Index(rest, []byte(syncguard.StampMagic))
			if at < 0 {
				break
			}
			rest = rest[at:]
			if owner, count, ok := syncguard.DecodeStamp(rest); ok && owner == instance {
				commits = max(commits, count)
			}
		}
		if n < len(window) {
			return commits, nil
		}
	}
}

// load reads the head and every group's record. It reads no entries.
func (b *instance) load() error {
	if err := b.checkValueFiles(); err != nil {
		return err
	}
	b.sweeper.sweptBytes.Store(treeBytes(b.db.Metrics()))
	it, err := b.db.NewIter(nil)
	if err != nil {
		return err
	}
	err = b.loadRecords(it)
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
		b.sweeper.liveEntries += r.Last - r.Base.Index
		if b.groups[r.Group] = r; r.Base.Index > 0 {
			b.garbage[r.Group] = struct{}{}
		}
	}
	return classify(it.Error())
}
