package folder

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// LastingTime is how long a read must keep failing with EIO before that counts as damage.
const LastingTime = time.Second

// readTries is how often a read that fails with EIO is tried within LastingTime.
const readTries = 64

// RetryingFS is a view of the disk whose read-only files repeat each read that fails with EIO.
type RetryingFS struct {
	disk.FS
	// Now is the store's clock. RealTime says that it is the real one, so that it is worth sleeping between tries.
	Now      func() time.Duration
	RealTime bool
	// OnLasting, unless nil, is told of each file with a read that has failed at every try.
	OnLasting func(path string)
	// Blanks, unless nil, makes the pages that fail at every try read as zeros, until it is ended.
	Blanks *Blanks
}

func (p RetryingFS) Open(path string) (disk.File, error) {
	f, err := p.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return retryingFile{f, p, path}, nil
}

type retryingFile struct {
	disk.File
	fs   RetryingFS
	path string
}

func (f retryingFile) ReadAt(b []byte, offset int64) (int, error) {
	if blanks := f.fs.Blanks; blanks != nil && !blanks.ended.Load() {
		return blanks.read(f, b, offset)
	}
	return f.retry(b, offset)
}

// retry tries readTries times, or until LastingTime has passed if the disk is slow to fail, but at least twice.
func (f retryingFile) retry(b []byte, offset int64) (int, error) {
	now := f.fs.Now
	for try, end := 1, now()+LastingTime; ; try++ {
		n, err := f.File.ReadAt(b, offset)
		if !errors.Is(err, syscall.EIO) {
			return n, err
		} else if try == readTries || try > 1 && now() >= end {
			if f.fs.OnLasting != nil {
				f.fs.OnLasting(f.path)
			}
			return n, fmt.Errorf("%w %w", err, disk.ErrLasting)
		}
		if f.fs.RealTime {
			time.Sleep(LastingTime / readTries)
		}
	}
}
