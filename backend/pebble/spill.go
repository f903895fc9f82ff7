package pebble

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// Pebble writes each byte twice, to its log and in a flush, and under a heavy load the disk is the limit. So the
// entries of a large batch are written only once, to a spill file outside Pebble, and their keys hold pointers into
// that file. The file is synced before the commit begins, so no crash can leave a pointer without its entries. For a
// small batch the extra sync would cost more than it saves, so such a batch goes to Pebble whole. spill_sweep.go
// reclaims the space.

const (
	spillDir, spillSuffix = "spill", ".runs"
	// spilledRunBytes bounds the size of several entries that one key points to in a spill file. Each key's entries
	// take a separate read from the device.
	spilledRunBytes = 64 << 10
	// spillWriteBytes is about the most that is written at once.
	spillWriteBytes = 4 << 20
	// mostPointerBytes exceeds the size of any pointer, and is no more than the smallest value that Pebble puts in a
	// value file. So pointers always stay in tables.
	mostPointerBytes = 32
)

// pointer is stored under a key in place of its entries, and says where those are in a file outside Pebble. Its
// encoding begins with a 0 byte, which distinguishes it from encoded entries, since no entry has index 0.
type pointer struct {
	file, offset, bytes, entries uint64
	// sum is the CRC-32C of the entries' key, and then their bytes.
	sum uint32
}

func (p pointer) append(b []byte) []byte {
	b = append(b, 0)
	for _, n := range [...]uint64{p.file, p.offset, p.bytes, p.entries, uint64(p.sum)} {
		b = field.AppendUint(b, n)
	}
	return b
}

// decodePointer decodes a value that points into a spill file. It reports false for any other value, which holds the
// entries themselves.
func decodePointer(value []byte) (p pointer, ok bool) {
	if len(value) == 0 || value[0] != 0 {
		return p, false
	}
	in := field.NewReader(value[1:])
	p = pointer{in.Uint(), in.UpTo(1 << 62), in.UpTo(1 << 31), in.UpTo(maxRunEntries), uint32(in.Uint())}
	return p, in.End() == nil
}

func runSum(key, run []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, run)
}

// spills manages the files outside Pebble (spill files) to which the entries of large batches are written.
type spills struct {
	dir string
	// leastBytes is the size from which a batch's entries go to a spill file. A file takes batches until it has
	// fileBytes.
	leastBytes int
	fileBytes  int64
	// removals is incremented just before spill files are removed, so that a read which then fails knows to retry.
	removals atomic.Uint64

	// mu is held from a batch's first spill until its commit. So any other holder knows that every file but the open
	// one is finished.
	mu   sync.Mutex
	open *spillFile
	last uint64 // the highest number so far, once the folder has been listed
}

func (s *spills) path(number uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf("%08d%s", number, spillSuffix))
}

// list returns the size of each file, by its number.
func (s *spills) list(fsys disk.FS) (map[uint64]int64, error) {
	list, err := fsys.List(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	sizes := map[uint64]int64{}
	for _, info := range list {
		if number, err := strconv.ParseUint(strings.TrimSuffix(info.Name, spillSuffix), 10, 64); err == nil {
			sizes[number] = info.Size
		}
	}
	return sizes, err
}

// nextNumber returns an unused file number. The caller holds mu.
func (s *spills) nextNumber(fsys disk.FS) (uint64, error) {
	if s.last == 0 {
		sizes, err := s.list(fsys)
		if err != nil {
			return 0, err
		} else if err := fsys.MkdirAll(s.dir); err != nil {
			return 0, err
		}
		for number := range sizes {
			s.last = max(s.last, number)
		}
	}
	s.last++
	return s.last, nil
}

// finishOpen closes the open spill file, so that the next batch begins another. The caller holds mu.
func (s *spills) finishOpen() {
	if s.open != nil {
		_ = s.open.Close() // every run that a pointer refers to was synced
		s.open = nil
	}
}

// spillFile is a spill file that is being written. Each write fills whole pages, so that it can bypass the page cache,
// and never touches a synced byte.
type spillFile struct {
	disk.File
	number  uint64
	written int64
	pending []byte
	memory  *[]byte // nil while nothing is pending
	err     error
}

var spillBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *spills) create(fsys disk.FS, number uint64) (*spillFile, error) {
	f, err := fsys.Create(s.path(number))
	if err != nil {
		return nil, err
	} else if err := fsys.SyncDir(s.dir); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &spillFile{File: f, number: number}, nil
}

// add appends consecutive entries that are to be stored under key, and returns where they are. They are durable once
// sync has returned nil.
func (f *spillFile) add(key []byte, run []backend.Entry) pointer {
	if f.memory == nil {
		f.memory = spillBuffers.Get().(*[]byte) //nolint:forcetypeassert // the pool has nothing else
		f.pending = disk.Aligned(f.memory, spillWriteBytes, 0)
	}
	start := len(f.pending)
	for i := range run {
		f.pending = backend.AppendEntry(f.pending, &run[i])
	}
	bytes := f.pending[start:]
	p := pointer{f.number, uint64(f.written) + uint64(start), uint64(len(bytes)), uint64(len(run)), runSum(key, bytes)}
	if len(f.pending) >= spillWriteBytes {
		f.write()
	}
	return p
}

func (f *spillFile) write() {
	if f.memory == nil {
		return
	}
	pages := append(f.pending, zeros[:-len(f.pending)&(disk.PageBytes-1)]...) //nolint:gocritic // pending ends here
	if f.err == nil {
		_, f.err = f.WriteAt(pages, f.written)
	}
	spillBuffers.Put(f.memory)
	f.written, f.pending, f.memory = f.written+int64(len(pages)), nil, nil
}

func (f *spillFile) sync() error {
	if f.write(); f.err != nil {
		return f.err
	}
	return f.Sync()
}

// spilledRun points to consecutive entries that are durable in a spill file, and end with the index last.
type spilledRun struct {
	last uint64
	pointer
}

// spill writes to a spill file, and syncs, the entries of the groups that a batch only appends to. It does nothing if
// they add up to less than leastBytes. The caller holds b.spills.mu.
func (b *instance) spill(updates []backend.Update) (spilled map[backend.GroupID][]spilledRun, err error) {
	s := &b.spills
	var groups [][]*backend.Update
	bytes := 0
	for own := range byGroup(updates) {
		if !slices.ContainsFunc(own, func(u *backend.Update) bool { return u.Erase || u.Cut != 0 || u.State != nil }) {
			groups = append(groups, own)
			for _, u := range own {
				bytes += updateBytes(u)
			}
		}
	}
	if bytes < s.leastBytes {
		return nil, nil
	}
	if s.open == nil || s.open.written >= s.fileBytes {
		s.finishOpen()
		number, err := s.nextNumber(b.options.FS)
		if err != nil {
			return nil, err
		} else if s.open, err = s.create(b.options.FS, number); err != nil {
			return nil, err
		}
	}
	spilled = make(map[backend.GroupID][]spilledRun, len(groups))
	for _, own := range groups {
		group, t := own[0].Group, make(tail, 0, len(own))
		for _, u := range own {
			t = append(t, u.Entries)
		}
		for run := range t.runs(0, maxRunEntries, spilledRunBytes, &b.run) {
			last := run[len(run)-1].Index
			spilled[group] = append(spilled[group], spilledRun{last, s.open.add(entryKey(group, last), run)})
		}
	}
	b.sweeper.credit.Add(uint64(bytes))
	return spilled, s.open.sync()
}

// spillReader reads the entries stored under a key, also where those are in a file outside Pebble. It keeps the last
// such file open for the next read.
type spillReader struct {
	fs     disk.FS
	spills *spills
	number uint64
	file   disk.File
}

func (b *instance) newSpillReader() *spillReader {
	return &spillReader{fs: b.options.FS, spills: &b.spills}
}

func (r *spillReader) close() {
	if r.file != nil {
		_ = r.file.Close() // nothing was written
		r.file = nil
	}
}

// appendRun appends copies of the entries that a key's value holds, or points to.
func (r *spillReader) appendRun(entries []backend.Entry, key, value []byte, group backend.GroupID) (_ []backend.Entry, err error) {
	if p, ok := decodePointer(value); !ok {
		value = slices.Clone(value)
	} else if value, err = r.read(key, p); err != nil {
		return nil, err
	}
	return appendRun(entries, key, value, group)
}

func (r *spillReader) read(key []byte, p pointer) (run []byte, err error) {
	if r.file == nil || r.number != p.file {
		r.close()
		if f, openErr := r.fs.Open(r.spills.path(p.file)); openErr == nil {
			r.file, r.number = f, p.file
		} else {
			err = openErr
		}
	}
	if err == nil {
		run = make([]byte, p.bytes)
		if n, readErr := r.file.ReadAt(run, int64(p.offset)); n < len(run) {
			err = readErr
		}
	}
	switch {
	case err == nil && runSum(key, run) == p.sum:
		return run, nil
	case err == nil, errors.Is(err, io.EOF), errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: the run at byte %d of %s is missing, or fails its checksum", backend.ErrDamaged, p.offset, r.spills.path(p.file))
	}
	return nil, pebbledb.ReadError{Err: err}
}
