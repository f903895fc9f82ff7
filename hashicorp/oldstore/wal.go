package oldstore

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	wal "github.com/hashicorp/raft-wal"
	"github.com/hashicorp/raft-wal/fs"
	"github.com/hashicorp/raft-wal/metadb"
	"github.com/hashicorp/raft-wal/segment"
	"github.com/hashicorp/raft-wal/types"
	"go.etcd.io/bbolt"

	"github.com/afloat-raft/afloat/hashicorp"
)

// WAL reads the folder of raft-wal, with its default codec. snapshots is the folder that was given to raft.NewFileSnapshotStore.
func WAL(dir, snapshots string) func() (hashicorp.OldStore, error) {
	return func() (hashicorp.OldStore, error) {
		d, err := openDatabase(filepath.Join(dir, metadb.FileName))
		if err != nil {
			return nil, err
		}
		log, err := wal.Open(dir, wal.WithMetaStore(walMeta{d}), wal.WithSegmentFiler(filer{segment.NewFiler(dir, readOnlyFS{fs.New()})}))
		if err != nil {
			if !errors.Is(err, ErrDamaged) {
				err = damaged(dir, err)
			}
			return nil, errors.Join(err, d.Close())
		}
		return walStore{log, fileSnapshots(snapshots), d}, nil
	}
}

type walStore struct {
	*wal.WAL
	fileSnapshots
	meta database
}

// Close closes the metadata's database too, which raft-wal leaves open.
func (s walStore) Close() error { return errors.Join(s.WAL.Close(), s.meta.Close()) }

var errReadOnly = errors.New("raft-wal would have to repair it")

// walMeta is a types.MetaStore that writes nothing.
type walMeta struct{ database }

// Load reads the metadata, and also verifies every segment, since raft-wal itself checks only the last batch of the
// last segment.
func (m walMeta) Load(dir string) (state types.PersistentState, err error) {
	err = m.view(metadb.MetaBucket, func(b *bbolt.Bucket) error { return json.Unmarshal(b.Get([]byte(metadb.MetaKey)), &state) })
	if err != nil {
		return state, err
	}
	for _, info := range state.Segments {
		path := filepath.Join(dir, segment.FileName(info))
		data, err := os.ReadFile(path)
		if err == nil {
			err = checkSegment(data)
		}
		if err != nil {
			return state, damaged(path, err)
		}
	}
	return state, nil
}

func (walMeta) CommitState(types.PersistentState) error { return errReadOnly }
func (walMeta) SetStable(_, _ []byte) error             { return errReadOnly }
func (walMeta) GetStable([]byte) ([]byte, error)        { return nil, errors.ErrUnsupported }

// filer also reads the segments that raft-wal v0.4.0 seals without an index, when it cuts off the end of the log.
type filer struct{ *segment.Filer }

func (f filer) Open(info types.SegmentInfo) (types.SegmentReader, error) {
	if info.IndexStart == 0 {
		return f.RecoverTail(info)
	}
	return f.Filer.Open(info)
}

// readOnlyFS keeps raft-wal from creating, changing or deleting any file.
type readOnlyFS struct{ types.VFS }

func (readOnlyFS) Create(_, _ string, _ uint64) (types.WritableFile, error) { return nil, errReadOnly }
func (readOnlyFS) Delete(_, _ string) error                                 { return nil }

func (readOnlyFS) OpenWriter(dir, name string) (types.WritableFile, error) {
	return os.Open(filepath.Join(dir, name))
}

// A segment has a header, and then frames that are aligned to the size of their own headers.
// A commit frame ends each batch, and has the CRC of all bytes since the last one.
const (
	segmentHeaderBytes = 32
	frameHeaderBytes   = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checkSegment fails for a complete batch whose checksum is wrong, and for a valid batch that follows a broken one.
// Anything else after the last valid batch is the remainder of a write that a crash interrupted, and that was never
// acknowledged.
func checkSegment(data []byte) error {
	at := 0
	for {
		end, sound := readBatch(data, at)
		if end == 0 {
			break
		} else if !sound {
			return fmt.Errorf("the batch at byte %d has a wrong checksum", at)
		}
		at = end
	}
	for next := at + frameHeaderBytes; next < len(data); next += frameHeaderBytes {
		if data[next-frameHeaderBytes] != segment.FrameCommit || data[next] != segment.FrameEntry {
			continue
		}
		if _, sound := readBatch(data, next); sound {
			return fmt.Errorf("the batch at byte %d is broken, and another follows at byte %d", at, next)
		}
	}
	return nil
}

// readBatch returns where the batch that begins at start ends, or 0 if its frames lead to no commit frame.
func readBatch(data []byte, start int) (end int, sound bool) {
	for at := int64(max(start, segmentHeaderBytes)); at+frameHeaderBytes <= int64(len(data)); {
		switch value := binary.LittleEndian.Uint32(data[at+4:]); data[at] {
		case segment.FrameCommit:
			return int(at) + frameHeaderBytes, crc32.Checksum(data[start:at], castagnoli) == value
		case segment.FrameEntry, segment.FrameIndex:
			at += frameHeaderBytes + (int64(value)+frameHeaderBytes-1)&^(frameHeaderBytes-1)
		default:
			return 0, false
		}
	}
	return 0, false
}
