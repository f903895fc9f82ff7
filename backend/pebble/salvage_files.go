package pebble

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/internal/salvage"
	"github.com/afloat-raft/afloat/disk"
)

// tablesOnly is the folder as a salvage shows it to Pebble: without logs and options, and with an empty table for each that is lost.
type tablesOnly struct {
	disk.FS
	lost map[string]bool // by path
	// standIns has substitute contents for a manifest or a marker file, by path.
	standIns map[string]memoryFile
	// needed says that the manifest names a table that is lost.
	needed bool
	empty  memoryFile
}

// memoryFile is a file that can only be read.
type memoryFile []byte

func (f memoryFile) ReadAt(b []byte, offset int64) (int, error) {
	return bytes.NewReader(f).ReadAt(b, offset)
}
func (f memoryFile) Size() (int64, error)             { return int64(len(f)), nil }
func (memoryFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (memoryFile) Truncate(int64) error               { return errors.ErrUnsupported }
func (memoryFile) Allocate(int64) error               { return errors.ErrUnsupported }
func (memoryFile) Links() (int, error)                { return 1, nil }
func (memoryFile) Sync() error                        { return nil }
func (memoryFile) Evict() error                       { return nil }
func (memoryFile) Close() error                       { return nil }

func newTablesOnly(fsys disk.FS) (*tablesOnly, error) {
	var table objstorage.MemObj
	if err := sstable.NewWriter(&table, sstable.WriterOptions{TableFormat: pebble.FormatValueSeparation.MaxTableFormat()}).Close(); err != nil {
		return nil, err
	}
	return &tablesOnly{FS: fsys, lost: map[string]bool{}, standIns: map[string]memoryFile{}, empty: table.Data()}, nil
}

func (view *tablesOnly) Open(path string) (disk.File, error) {
	if view.lost[path] {
		return view.empty, nil
	} else if f, ok := view.standIns[path]; ok {
		return f, nil
	}
	return view.FS.Open(path)
}

func (view *tablesOnly) List(dir string) ([]disk.Info, error) {
	list, err := view.FS.List(dir)
	for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(view.lost)), maps.Keys(view.standIns)) {
		list = append(list, disk.Info{Name: filepath.Base(path)}) // files.List drops a name that it has twice
	}
	return slices.DeleteFunc(list, func(f disk.Info) bool { return filepath.Ext(f.Name) == ".log" || strings.HasPrefix(f.Name, "OPTIONS-") }), err
}

// commit is a batch that was found in a log.
type commit struct {
	number uint64
	batch  []byte
	end    int // in the log
	// parts has those updates of a damaged commit whose own checksum is intact (parts.go). batch is then nil.
	parts [][]byte
	// next is the intact prefix of the following record, if that record is damaged.
	next []byte
}

// appendCommits appends the commits of one write-ahead log to those of the earlier logs. Of a damaged commit it takes
// the updates whose own checksum is intact.
func (v *salvager) appendCommits(commits []commit, path string, number uint32) ([]commit, error) {
	log, err := disk.ReadFile(v.options.FS, path)
	if err == nil {
		_, err = v.mendLog(path, number, isConfirmed)
	}
	for _, m := range v.files.mended[path] {
		log[m.offset] = m.value
	}
	own, written := wholeCommits(log, number, v.options.Instance)
	// A reused log file may end with commits from its earlier use. Those have lower numbers than any commit of this
	// log.
	var damaged []commit
	if len(own) == 0 {
		damaged = soundParts(log[:written], v.options.Instance, func(uint64) bool { return true })
	} else {
		isDamaged := func(n uint64) bool {
			_, whole := slices.BinarySearchFunc(own, n, func(c commit, n uint64) int { return cmp.Compare(c.number, n) })
			return !whole && n > own[0].number
		}
		damaged = append(soundParts(log[:own[0].end], v.options.Instance, func(n uint64) bool { return n < own[0].number }),
			soundParts(log, v.options.Instance, isDamaged)...)
	}
	if own = append(own, damaged...); len(own) > 0 { // Open reuses the number of a torn commit, so a later log supersedes it.
		first := slices.MinFunc(own, byNumber).number
		commits = slices.DeleteFunc(commits, func(c commit) bool { return c.batch == nil && c.number >= first })
	}
	return append(commits, own...), err
}

func byNumber(a, b commit) int { return cmp.Compare(a.number, b.number) }

// wholeCommits returns the intact commits of the write-ahead log with the given number, even those after damage, and
// how far the log is known to have been written.
//
// After damage it must search for the next chunk, and an entry's data may hold bytes that look like one. So the records
// that it finds there count only once an unbroken series of chunks has led from them to a record that has the backend's
// id. Every sync writes such a record (recover.go).
func wholeCommits(log []byte, number uint32, instance uint64) (commits []commit, written int) {
	var record []byte // nil unless its first chunk was read
	believed, searched, afterCommit := 0, false, false
	for at := 0; at < len(log); {
		nextBlock := at - at%logBlockBytes + logBlockBytes
		rest := log[at:min(nextBlock, len(log))]
		headed := hasHeaderOf(rest, number)
		sound := headed && isChunk(rest)
		if sound || headed && !searched {
			written = max(written, at+chunkBytes(rest))
		}
		if !sound && len(rest) < longHeaderBytes { // padding
			at = nextBlock
			continue
		} else if !sound {
			if afterCommit && !searched && record != nil {
				commits[len(commits)-1].next = withRoomToRead(record)
			}
			commits, record, searched, afterCommit = commits[:believed], nil, true, false
			at++
			continue
		}
		part := rest[chunkKindAt] % 4
		if begins := part == 1 || part == 2; begins {
			record = []byte{}
		}
		if at += chunkBytes(rest); record != nil {
			record = append(record, rest[headerBytes(rest):chunkBytes(rest)]...)
		}
		if goesOn := part > 1; goesOn || record == nil {
			continue
		}
		if n := commitNumber(record); n != 0 {
			commits, afterCommit = append(commits, commit{number: n, batch: record, end: at}), true
		} else if stamped, _, ok := decodeWitness(record[max(0, len(record)-witnessBytes):]); ok && stamped == instance {
			searched = false
		}
		if record = nil; !searched {
			believed = len(commits)
		}
	}
	return commits[:believed], written
}

// hasHeaderOf reports whether b begins with what may be the header of a chunk of the log with that number.
func hasHeaderOf(b []byte, number uint32) bool {
	return len(b) >= shortHeaderBytes && binary.LittleEndian.Uint32(b[chunkKindAt+1:]) == number && b[chunkKindAt] >= firstShortKind && chunkBytes(b) <= len(b)
}

// commitNumber returns the number of the commit in a record, or 0 if the record is not a commit that decodes
// completely.
func commitNumber(record []byte) (number uint64) {
	defer func() {
		if recover() != nil { // Pebble's reader panics on a record that ends too early.
			number = 0
		}
	}()
	for r := batchrepr.Read(record); ; {
		kind, k, _, ok, err := r.Next()
		switch {
		case err != nil:
			return 0
		case !ok:
			return number
		case kind == pebble.InternalKeyKindSet && len(k) == len(commitKey(0)) && k[0] == commitPrefix:
			number = binary.BigEndian.Uint64(k[1:])
		}
	}
}

// upToLastEntry truncates the prefix of a damaged record after its last complete entry, so that replaying it cannot
// erase a group without also setting the group's new state.
func upToLastEntry(front []byte) (whole []byte) {
	defer func() { _ = recover() }() // see commitNumber
	for r := batchrepr.Read(front); ; {
		kind, k, _, ok, err := r.Next()
		if err != nil || !ok {
			return whole
		} else if kind == pebble.InternalKeyKindSet && len(k) > 0 && k[0] == entryPrefix {
			whole = front[:len(front)-len(r)]
		}
	}
}

func (c commit) replay(found *salvage.Index[*loggedRun]) {
	replayRecord(c.batch, found)
	for _, part := range c.parts {
		found.Gap()
		replayRecord(part, found)
		found.Gap()
	}
	replayRecord(upToLastEntry(c.next), found)
}

// replayRecord decodes a batch that stage has written, and reports its changes to found.
func replayRecord(record []byte, found *salvage.Index[*loggedRun]) {
	for r := batchrepr.Read(record); ; {
		kind, k, value, ok, _ := r.Next() // the record was decoded once before, without an error
		if !ok {
			return
		} else if kind == pebble.InternalKeyKindLogData || len(k) < len(stateKey(0)) {
			continue
		}
		group, isEntry := backend.GroupID(binary.BigEndian.Uint64(k[1:])), k[0] == entryPrefix && len(k) == len(entryKey(0, 0))
		switch set := kind == pebble.InternalKeyKindSet; {
		case k[0] == statePrefix && !set:
			found.Erase(group)
		case k[0] == statePrefix:
			if state := decodeState(k, value); state != nil {
				found.SetState(state)
			}
		case isEntry && set:
			p, isSpilled := decodePointer(value)
			if !isSpilled {
				entries, _ := appendRun(nil, k, value, group) // one that is malformed leaves a hole
				p.entries = uint64(len(entries))
			}
			for run, left := (&loggedRun{k, value}), p.entries; left > 0; left-- {
				found.Add(group, indexOf(k)+1-left, run)
			}
		case isEntry && bytes.Equal(value, entryKey(group, math.MaxUint64)): // any other range is what a new base has dropped
			found.Cut(group, indexOf(k))
		}
	}
}
