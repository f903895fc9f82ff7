package store

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// readTries is how often a read that gives EIO is tried within lastingTime.
const readTries = 64

// errLasting marks an EIO that one read gave at every try. Only that tells a lost sector from a disk that fails reads at random.
var errLasting = errors.New("at every try")

// retryingFS repeats each read that gives EIO.
type retryingFS struct {
	disk.FS
	store *Store
}

func (p retryingFS) Open(path string) (disk.File, error) {
	f, err := p.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return retryingFile{f, p.store}, nil
}

type retryingFile struct {
	disk.File
	store *Store
}

// ReadAt gives up after fewer tries on a disk that is slow to fail, but never after one.
func (f retryingFile) ReadAt(b []byte, offset int64) (int, error) {
	now := f.store.options.Now
	for try, end := 1, now()+lastingTime; ; try++ {
		n, err := f.File.ReadAt(b, offset)
		if !errors.Is(err, syscall.EIO) {
			return n, err
		} else if try == readTries || try > 1 && now() >= end {
			return n, fmt.Errorf("%w %w", err, errLasting)
		}
		if f.store.realTime {
			time.Sleep(lastingTime / readTries)
		}
	}
}
