package pebble

import (
	"bytes"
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
	// standIns has, by path, what is shown in the place of a manifest or a marker.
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
	// parts has what is sound of a damaged one, whose batch is nil.
	parts [][]byte
	// next is the sound front of the record that follows, if that is damaged.
	next []byte
}

// appendCommits appends the commits of one log, wherever in it they lie.
//
// After damage it must search for the next chunk, and an entry's data may hold bytes that pass for one. So the records that it finds
// there count only once an unbroken run of chunks has led from them to a sync's stamp, which names the instance. Every sync writes one.
func (v *salvager) appendCommits(commits []commit, path string, number uint32) ([]commit, error) {
	log, err := disk.ReadFile(v.options.FS, path)
	if err == nil {
		err = v.mendLog(path, number, isConfirmed)
	}
	for _, m := range v.files.mended[path] {
		log[m.offset] = m.value
	}
	var record []byte // nil unless its first chunk was read, or one that begins a block
	earlier, believed, searched, damaged := len(commits), len(commits), false, false
	for at := 0; at < len(log); {
		nextBlock := at - at%logBlockBytes + logBlockBytes
		rest := log[at:min(nextBlock, len(log))]
		sound := isChunkOf(rest, number)
		if !sound && len(rest) < longHeaderBytes { // padding
			at = nextBlock
			continue
		} else if !sound {
			if !searched && len(commits) > earlier && record != nil && !damaged {
				commits[len(commits)-1].next = withRoomToRead(slices.Clone(record))
			}
			commits, searched = commits[:believed], true
			earlier = believed // no later record comes right behind one of those
			if !hasSoundHeader(rest, number) {
				at, record = at+1, nil
				continue
			}
		}
		part := rest[chunkKindAt] % 4
		if begins := part == 1 || part == 2; begins || record == nil && at%logBlockBytes == 0 {
			record, damaged = []byte{}, !begins
		}
		if at += chunkBytes(rest); record != nil {
			record, damaged = append(record, rest[headerBytes(rest):chunkBytes(rest)]...), damaged || !sound
		}
		if goesOn := part > 1; goesOn || record == nil {
			continue
		}
		if damaged {
			if n, parts := soundParts(record, v.options.Instance); parts != nil {
				commits = append(commits, commit{number: n, parts: parts})
			}
		} else if n := commitNumber(record); n != 0 {
			commits = append(commits, commit{number: n, batch: record})
		} else if instance, _, ok := decodeWitness(record[max(0, len(record)-witnessBytes):]); ok && instance == v.options.Instance {
			searched = false
		}
		if record = nil; !searched {
			believed = len(commits)
		}
	}
	return commits[:believed], err
}

// hasHeaderOf reports whether b begins with what may be the header of a chunk of the log with that number.
func hasHeaderOf(b []byte, number uint32) bool {
	return len(b) >= shortHeaderBytes && binary.LittleEndian.Uint32(b[chunkKindAt+1:]) == number && b[chunkKindAt] >= firstShortKind && chunkBytes(b) <= len(b)
}

func isChunkOf(b []byte, number uint32) bool { return hasHeaderOf(b, number) && isChunk(b) }

// hasSoundHeader is given the rest of a block. It reports whether the damaged chunk at its front ends with the block, or where a sound one begins.
func hasSoundHeader(b []byte, number uint32) bool {
	return hasHeaderOf(b, number) && (len(b)-chunkBytes(b) < longHeaderBytes || isChunkOf(b[chunkBytes(b):], number))
}

// commitNumber returns 0 unless a record is a commit that decodes to its end.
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

// upToLastEntry returns the front of a record up to its last whole entry, so that no group is left between its erasure and its state.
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

func (c commit) replay(found *salvage.Index[[]byte]) {
	replayRecord(c.batch, found)
	for _, part := range c.parts {
		found.Gap()
		replayRecord(part, found)
		found.Gap()
	}
	replayRecord(upToLastEntry(c.next), found)
}

// replayRecord reads back what stage has written.
func replayRecord(record []byte, found *salvage.Index[[]byte]) {
	for r := batchrepr.Read(record); ; {
		kind, k, value, ok, _ := r.Next() // the first reading has met any error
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
			found.Add(group, binary.BigEndian.Uint64(k[1+8:]), value)
		case isEntry && bytes.Equal(value, entryKey(group, math.MaxUint64)): // any other range is what a new base has dropped
			found.Cut(group, binary.BigEndian.Uint64(k[1+8:]))
		}
	}
}
