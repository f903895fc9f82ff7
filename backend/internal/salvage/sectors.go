package salvage

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const (
	sectorBytes = 512
	// maxBadSectors is how many sectors may be unreadable. Beyond that the whole disk has failed, or is temporarily
	// away, and a salvage would only guess.
	maxBadSectors = 1024
	// A sector counts as bad after sectorTries failed reads, or sooner if the reads have taken sectorPatience. It is
	// read at least once.
	sectorTries    = 64
	sectorPatience = time.Second
)

// Options returns the options with which a salvage reads a backend instance. Nothing is written, and a sector that
// keeps giving EIO reads as zeros, which fail their checksum.
func Options(o backend.Options) backend.Options {
	o.ReadOnly, o.Mend, o.Create = true, true, false
	o.FS = &forgivingFS{FS: o.FS, bad: map[sector]bool{}}
	o.Bulk = o.FS
	return o
}

type sector struct {
	path   string
	number int64
}

type forgivingFS struct {
	disk.FS
	mu  sync.Mutex
	bad map[sector]bool
}

func (fsys *forgivingFS) Open(path string) (disk.File, error) {
	f, err := fsys.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return forgivingFile{f, fsys, path}, nil
}

// forgive records a sector as unreadable, and reports whether it is within the limit of maxBadSectors.
func (fsys *forgivingFS) forgive(bad sector) bool {
	fsys.mu.Lock()
	defer fsys.mu.Unlock()
	if len(fsys.bad) < maxBadSectors {
		fsys.bad[bad] = true
	}
	return fsys.bad[bad]
}

func (fsys *forgivingFS) hasForgiven(bad sector) bool {
	fsys.mu.Lock()
	defer fsys.mu.Unlock()
	return fsys.bad[bad]
}

type forgivingFile struct {
	disk.File
	fs   *forgivingFS
	path string
}

// ReadAt halves a read that fails until it has found the sectors at fault.
func (f forgivingFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if !errors.Is(err, syscall.EIO) {
		return n, err
	}
	first, last := offset/sectorBytes, (offset+int64(len(b))-1)/sectorBytes
	if first < last {
		half := (first+last+1)/2*sectorBytes - offset
		if n, err = f.ReadAt(b[:half], offset); err != nil {
			return n, err
		}
		n, err = f.ReadAt(b[half:], offset+half)
		return int(half) + n, err
	}
	for try, end := 1, time.Now().Add(sectorPatience); try < sectorTries && time.Now().Before(end) && !f.fs.hasForgiven(sector{f.path, first}); try++ {
		if n, err = f.File.ReadAt(b, offset); !errors.Is(err, syscall.EIO) {
			return n, err
		}
	}
	size, sizeErr := f.Size()
	if sizeErr != nil || !f.fs.forgive(sector{f.path, first}) {
		return 0, err
	}
	if clear(b); offset+int64(len(b)) > size {
		return int(max(0, size-offset)), io.EOF
	}
	return len(b), nil
}
