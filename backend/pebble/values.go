package pebble

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const (
	logSuffix   = ".log"
	movedSuffix = ".moved"
	// spareLogs is how many emptied log files are kept for reuse. Overwriting is cheaper to sync than growing.
	spareLogs = 3
)

// fileID names a file that holds runs: twice its number, plus 1 if it is not a
// log, but has runs that were moved out of other files.
type fileID uint64

func (id fileID) moved() bool { return id%2 == 1 }

func (id fileID) name() string {
	return fmt.Sprintf("%06d%s", uint64(id/2), [...]string{logSuffix, movedSuffix}[id%2])
}

func parseFileName(path string) (id fileID, ok bool) {
	digits, _, _ := strings.Cut(filepath.Base(path), ".")
	number, _ := strconv.ParseUint(digits, 10, 63)
	if id = fileID(2 * number); filepath.Ext(path) == movedSuffix {
		id++
	}
	return id, id.name() == filepath.Base(path)
}

// pointer is the value of a run's key. It says where the run's bytes are, and what their checksum is.
type pointer struct {
	file                fileID
	offset, length, sum uint32
}

const pointerBytes = 8 + 3*4

func (p pointer) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(p.file))
	for _, n := range [...]uint32{p.offset, p.length, p.sum} {
		b = binary.BigEndian.AppendUint32(b, n)
	}
	return b
}

func decodePointer(b []byte) (pointer, error) {
	if len(b) != pointerBytes {
		return pointer{}, fmt.Errorf("%w: %x is not a pointer to a run", backend.ErrDamaged, b)
	}
	at := binary.BigEndian.Uint32
	return pointer{fileID(binary.BigEndian.Uint64(b)), at(b[8:]), at(b[12:]), at(b[16:])}, nil
}

// values are the files that hold runs.
type values struct {
	dir string
	fs  disk.FS
	// reading is held for reading from before a pointer is looked up until its run has been
	// read. Whoever is about to remove or reuse a file first waits for those who hold it.
	reading sync.RWMutex

	mu      sync.Mutex // guards what follows, and is never held across I/O
	handles map[fileID]disk.File
	// finished are the files that nothing more is written to, and that Pebble does not need
	// for a recovery. newlyFinished counts those that have come since the last sweep.
	finished      map[fileID]bool
	newlyFinished int
	// spares are log files with nothing of use in them.
	spares []fileID
	// unsound are the files that have failed a read. None is reused, since it may have a bad sector.
	unsound map[fileID]bool
	// mustFlush is set when a file that is not finished has become one of those.
	mustFlush atomic.Bool
}

func (v *values) path(id fileID) string { return filepath.Join(v.dir, id.name()) }

// read returns a run's bytes, after checking them.
func (v *values) read(p pointer) ([]byte, error) {
	b, err := v.readChecked(p)
	if err == nil {
		return b, nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.unsound[p.file] && !v.finished[p.file] {
		v.mustFlush.Store(true)
	}
	v.unsound[p.file] = true
	return nil, err
}

func (v *values) readChecked(p pointer) ([]byte, error) {
	b := make([]byte, p.length)
	f, err := v.handle(p.file)
	if err == nil {
		var n int
		if n, err = f.ReadAt(b, int64(p.offset)); n == len(b) {
			err = nil
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, io.EOF):
		return nil, missingFile(p.file)
	case err == nil && crc32.Checksum(b, castagnoli) != p.sum:
		return nil, fmt.Errorf("%w: the run at byte %d of %s fails its checksum", backend.ErrDamaged, p.offset, p.file.name())
	}
	return b, err
}

func missingFile(id fileID) error {
	return fmt.Errorf("%w: %s is missing or cut short", backend.ErrDamaged, id.name())
}

func (v *values) handle(id fileID) (disk.File, error) {
	v.mu.Lock()
	f := v.handles[id]
	v.mu.Unlock()
	if f != nil {
		return f, nil
	}
	f, err := v.fs.Open(v.path(id))
	if err != nil {
		return nil, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if other := v.handles[id]; other != nil {
		_ = f.Close() // it was only opened
		return other, nil
	}
	v.handles[id] = f
	return f, nil
}

func (v *values) finish(id fileID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.finished[id] = true
	v.newlyFinished++
}

// takeFinished returns the finished files in order, for a sweep.
func (v *values) takeFinished() []fileID {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.newlyFinished = 0
	return slices.Sorted(maps.Keys(v.finished))
}

// retire forgets files that no key points at any longer, once no reader can be using them.
func (v *values) retire(ids []fileID) {
	v.reading.Lock()
	defer v.reading.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, id := range ids {
		if f := v.handles[id]; f != nil {
			_ = f.Close() // it was only read
		}
		delete(v.handles, id)
		delete(v.finished, id)
	}
}

// offerSpare reports whether a retired file is kept for reuse.
func (v *values) offerSpare(id fileID) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if id.moved() || v.unsound[id] || len(v.spares) == spareLogs {
		return false
	}
	v.spares = append(v.spares, id)
	return true
}

func (v *values) takeSpare() (id fileID, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.spares) == 0 {
		return 0, false
	}
	id, v.spares = v.spares[0], v.spares[1:]
	return id, true
}

// sizes lists the files that are there.
func (v *values) sizes() (map[fileID]int64, error) {
	list, err := v.fs.List(v.dir)
	sizes := map[fileID]int64{}
	for _, info := range list {
		if id, ok := parseFileName(info.Name); ok {
			sizes[id] = info.Size
		}
	}
	return sizes, err
}
