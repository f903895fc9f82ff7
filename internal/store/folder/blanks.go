package folder

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/afloat-raft/afloat/disk"
)

// mostBlanks is how many pages may read as zeros. That covers the two largest batches that have copies. A disk that has
// lost more is failing as a whole, and each page takes LastingTime to find.
const mostBlanks = 70

// Blanks turns bad sectors into zeros while a backend is opened, so that it treats them like any other wrong bytes: its
// checksums find them, and the store's copies replace them. The zero value is ready for use.
type Blanks struct {
	ended atomic.Bool
	lost  sync.Map // of lostPage
	count atomic.Int32
}

type lostPage struct {
	path   string
	number int64
}

// End makes bad sectors fail again, also in files that are open.
func (z *Blanks) End() { z.ended.Store(true) }

// read reads page by page if a plain read gives EIO.
func (z *Blanks) read(f retryingFile, b []byte, offset int64) (n int, err error) {
	if n, err = f.File.ReadAt(b, offset); !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n, err = 0, nil; n < len(b) && err == nil; {
		at := offset + int64(n)
		var read int
		read, err = z.readPage(f, b[n:min(len(b), n+int(disk.PageBytes-at%disk.PageBytes))], at)
		n += read
	}
	return n, err
}

func (z *Blanks) readPage(f retryingFile, b []byte, offset int64) (int, error) {
	page := lostPage{f.path, offset / disk.PageBytes}
	if _, known := z.lost.Load(page); !known {
		n, err := f.retry(b, offset)
		if !errors.Is(err, disk.ErrLasting) || z.count.Add(1) > mostBlanks {
			return n, err
		}
		z.lost.Store(page, true)
	}
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	n := int(max(0, min(int64(len(b)), size-offset)))
	if clear(b[:n]); n < len(b) {
		return n, io.EOF
	}
	return n, nil
}
