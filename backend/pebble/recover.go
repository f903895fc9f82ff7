package pebble

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/syncguard"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// Pebble often mistakes damage in its log or its manifest for a torn write, and opens without what follows. So the
// backend numbers its commits, and checks the recovered count against three things: the file SYNCED, the witnesses in
// the log (records of how many commits were synced), and the key that each commit leaves.

// prepare runs before Pebble is opened, and works out how many commits Pebble must recover. Nothing need be synced
// here: Pebble copies what it recovers into new tables and a new manifest, and syncs those.
func (b *instance) prepare() error {
	o, dir := b.options, b.files.Dir
	if o.Create {
		return o.FS.MkdirAll(dir)
	}
	list, err := o.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return pebbledb.Classify(err)
	} else if err != nil {
		return err
	}
	if err := b.prepareDuplicates(list); err != nil {
		return err
	}
	var newestLog string
	var newest wal.NumWAL
	for _, info := range list {
		b.files.copies.addMarker(filepath.Join(dir, info.Name))
		number, _, isLog := wal.ParseLogFilename(info.Name)
		if isLog && number >= newest {
			newest, newestLog = number, info.Name
		}
		if o.Mend && isLog {
			path := filepath.Join(dir, info.Name)
			end, err := b.mendLog(path, uint32(number), isConfirmed)
			if err != nil {
				return err
			} else if len(o.Copies) > 0 { // Pebble would refuse damage that a later record shows to have been synced.
				b.files.ends[path] = int64(end)
			}
		}
	}
	if newestLog == "" {
		return nil
	}
	// Only the newest write-ahead log is searched for records of how many commits were synced, since Pebble itself
	// refuses damage in older logs. Pebble is about to replace this log, so the count that it proves is first recorded
	// in the file SYNCED.
	commits, err := lastWitness(o.FS, filepath.Join(dir, newestLog), o.Instance)
	if err != nil {
		return err
	}
	return b.folder.Raise(commits)
}

const witnessBytes = 2 * syncguard.StampBytes

// witness returns the record that goes into the write-ahead log with each sync, and says how many commits the previous
// sync made durable. It holds the same checksummed count twice. That distinguishes it from the trailer of an sstable's
// spare copy, which has the same layout once, with a checksum in place of the count.
func (b *instance) witness() []byte {
	once := syncguard.AppendStamp(make([]byte, 0, witnessBytes), b.options.Instance, b.folder.Synced())
	return append(once, once...)
}

// decodeWitness reads the witness at the front of b: a log record that says how many commits had been synced.
func decodeWitness(b []byte) (instance, commits uint64, ok bool) {
	instance, commits, ok = syncguard.DecodeStamp(b)
	return instance, commits, ok && bytes.HasPrefix(b[syncguard.StampBytes:], b[:syncguard.StampBytes])
}

// lastWitness returns the highest count of synced commits that any record in a write-ahead log reports. It searches the
// raw bytes, so that damage cannot hide a later record. After a power loss those bytes may include old blocks of other
// files, such as the last block of an sstable's spare copy. A count is written only once it is true, so one that is
// left from an earlier log is true too.
func lastWitness(fsys disk.FS, path string, instance uint64) (commits uint64, err error) {
	f, err := fsys.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	var window []byte
	blocks := make([]byte, 8*logBlockBytes)
	for offset := int64(0); ; offset += int64(len(blocks)) {
		n, err := f.ReadAt(blocks, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		window = append(window[:0], window[max(0, len(window)-witnessBytes):]...)
		for block := range slices.Chunk(blocks[:n], logBlockBytes) {
			if len(block) > chunkKindAt { // Each block begins with a chunk's header, which may be in the middle of a witness.
				window = append(window, block[min(headerBytes(block), len(block)):]...)
			}
		}
		for rest := window; ; rest = rest[1:] {
			at := bytes.Index(rest, []byte(syncguard.StampMagic))
			if at < 0 {
				break
			}
			rest = rest[at:]
			if owner, count, ok := decodeWitness(rest); ok && owner == instance {
				commits = max(commits, count)
			}
		}
		if n < len(blocks) {
			return commits, nil
		}
	}
}

// load reads the number of commits and every group's record.
func (b *instance) load() error {
	if err := b.checkValueFiles(); err != nil {
		return err
	}
	if b.options.ReadOnly { // An Open for writing has already passed this check in its read-only trial.
		if err := b.refuseLostKeys(); err != nil {
			return err
		}
	}
	it, err := b.db.NewIter(nil)
	if err != nil {
		return err
	}
	for _, step := range []func(*pebble.Iterator) error{b.loadCommits, b.loadStates, b.loadLastIndexes} {
		if err == nil && it.Error() == nil { // moving it again would clear the error
			err = step(it)
		}
	}
	if closeErr := it.Close(); closeErr != nil {
		return pebbledb.Classify(closeErr)
	}
	return err
}

// refuseLostKeys fails if an sstable is damaged and has no intact spare copy. Every compaction of that sstable would
// stop the backend, so Open refuses, and the store salvages what is readable instead. Reading every sstable is cheap,
// since they hold little more than keys.
func (b *instance) refuseLostKeys() error {
	paths, err := b.tables()
	for _, path := range paths {
		if _, err := b.readTable(path); err != nil && b.files.readDuplicate(b.options.FS, path) == nil {
			return fmt.Errorf("%s has no sound duplicate: %w", filepath.Base(path), err)
		}
	}
	return err
}

// loadCommits checks that no commit is missing from the middle of the history.
func (b *instance) loadCommits(it *pebble.Iterator) error {
	commits, sequence, err := commitChain.Read(it, 8)
	if commits > 0 {
		b.commits, b.sequence = commits, binary.BigEndian.Uint64(sequence)
	}
	return err
}

func (b *instance) loadStates(it *pebble.Iterator) error {
	it.SetBounds(key(statePrefix), key(statePrefix+1))
	for valid := it.First(); valid; valid = it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return pebbledb.Classify(err)
		}
		state := decodeState(it.Key(), value)
		if state == nil {
			return pebbledb.Malformed(it.Key())
		}
		b.groups.Table[state.Group] = &backend.Replica{State: *state, Last: state.Base.Index}
	}
	return nil
}

// loadLastIndexes finds each group's last index from its last key. Storing that index separately would cost a second
// key for each append.
func (b *instance) loadLastIndexes(it *pebble.Iterator) error {
	defer b.groups.Pack()
	for _, group := range slices.Sorted(maps.Keys(b.groups.Table)) { // No block is cached, so only in key order can several groups share one read of a block.
		r := b.groups.Table[group]
		if it.SetBounds(entryKey(group, r.Base.Index), endOfEntries(group)); it.Last() {
			if len(it.Key()) != len(entryKey(group, 0)) {
				return pebbledb.Malformed(it.Key())
			}
			r.Last = binary.BigEndian.Uint64(it.Key()[1+8:])
			b.liveEntries.Add(r.Last - r.Base.Index)
		} else if it.Error() != nil {
			break
		}
	}
	return nil
}
