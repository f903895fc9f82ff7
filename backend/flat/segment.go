package flat

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/afloat-raft/afloat/disk"
)

// kind is the type of a segment, and the extension of its file name.
type kind string

const (
	logKind   kind = "log"   // frames, written by Apply
	movedKind kind = "moved" // entry records, which Reclaim moved out of other segments
)

// segment is a file that holds entries. A reused file is a new segment, with a new id.
type segment struct {
	id   uint32
	kind kind
	salt salt
	path string
	file disk.File
	size atomic.Int64
	// readers counts the reads under way, for which reuse of the file must wait.
	readers atomic.Int32
	// stuckAt, unless 0, is the id that the active segment had when Reclaim last failed to move an unreadable entry out
	// of this segment. Reclaim tries again once the log has moved on to another segment. Only Reclaim uses the field.
	stuckAt uint32
}

func byID(a, b *segment) int { return cmp.Compare(a.id, b.id) }

// position is a place in the log.
type position struct{ segment, offset uint32 }

func segmentName(id uint32, k kind) string { return fmt.Sprintf("%010d.%s", id, k) }

func parseSegmentName(name string) (id uint32, k kind, ok bool) {
	number, suffix, _ := strings.Cut(name, ".")
	n, _ := strconv.ParseUint(number, 10, 32)
	id, k = uint32(n), kind(suffix)
	return id, k, id != 0 && (k == logKind || k == movedKind) && name == segmentName(id, k)
}

func (in *instance) path(name string) string { return filepath.Join(in.options.Dir, name) }

// describe returns a segment whose file is not open.
func (in *instance) describe(id uint32, k kind) *segment {
	return &segment{id: id, kind: k, salt: saltOf(in.options.Instance, id), path: in.path(segmentName(id, k))}
}

// nextSegment describes a segment with a fresh id.
func (in *instance) nextSegment(k kind) *segment {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.lastID++
	return in.describe(in.lastID, k)
}

// createSegment durably creates a segment with the contents that fill writes. If it fails, it removes the file.
func (in *instance) createSegment(fsys disk.FS, k kind, fill func(*segment, disk.File) error) (*segment, error) {
	s := in.nextSegment(k)
	f, err := fsys.Create(s.path)
	if err != nil {
		return nil, err
	}
	if fill != nil {
		err = fill(s, f)
	}
	if err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = in.adopt(fsys, s)
	}
	if err != nil {
		_ = fsys.Remove(s.path) // if this fails, the file is garbage to the next Open
		in.resize(s, 0)
		return nil, err
	}
	return s, nil
}

// adopt makes a new segment's name durable, and opens the file. Nothing may refer to a segment before that, so recovery
// knows that a segment which is referred to but absent has been lost.
func (in *instance) adopt(fsys disk.FS, s *segment) (err error) {
	if err = fsys.SyncDir(in.options.Dir); err == nil {
		s.file, err = in.options.FS.Edit(s.path)
	}
	return err
}

// resize records a new size of a segment's file.
func (in *instance) resize(s *segment, size int64) { in.fileBytes.Add(size - s.size.Swap(size)) }

// readAt fills b from a handle of the segment's file.
func (s *segment) readAt(f disk.File, b []byte, offset uint32) error {
	n, err := f.ReadAt(b, int64(offset))
	switch {
	case n == len(b):
		return nil
	case errors.Is(err, io.EOF):
		return damaged("%s is cut short", s.path)
	}
	return err
}
