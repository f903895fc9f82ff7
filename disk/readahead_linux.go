package disk

import (
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// readAheadBytes is how far this package reads ahead. By default, Linux answers a cache miss by fetching as much as
// read_ahead_kb, which on many machines is 8 MiB. That defeats any pacing, and the log's next sync waits behind all of
// it. So the kernel's read-ahead is turned off, and this smaller amount is requested explicitly.
const readAheadBytes = 256 << 10

// missCounts decides which reads that miss the cache are worth reading ahead of. One group's entries
// lie far apart in a log that all groups share, and to read ahead of each would read the whole log.
type missCounts struct {
	// lastEnd is where the last read ended.
	lastEnd atomic.Int64
	// pages counts the cache misses in each region of readAheadBytes since that region was last read ahead. In a file
	// of over 32 MiB, regions share counters.
	pages [128]atomic.Int32
}

// worthReadingAhead counts a cache miss. It reports true for a sequential read, and in a region of which a quarter has
// been fetched by small reads. So scattered reads fetch at most five times the pages that they need.
func (m *missCounts) worthReadingAhead(offset int64, bytes int) bool {
	pages := &m.pages[offset/readAheadBytes%int64(len(m.pages))]
	if pages.Add(int32(1+bytes/PageBytes)) < readAheadBytes/PageBytes/4 && (offset == 0 || offset != m.lastEnd.Load()) {
		return false
	}
	pages.Store(0)
	return true
}

func limitReadAhead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) } // only advice

// Prefetch starts reading a part of a file into the page cache. It is only a hint, and has an effect only for real
// files on Linux.
func Prefetch(fsys FS, path string, offset, bytes int64) {
	_ = withFile(fsys, path, func(f File) error { // any error is reported by the later read
		if own, ok := f.(*osFile); ok {
			return unix.Fadvise(int(own.Fd()), offset, bytes, unix.FADV_WILLNEED)
		}
		return nil
	})
}

func (f *osFile) Evict() error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// ReadAt gives the disk one piece at a time, so that the log can get in between.
func (f *osFile) ReadAt(p []byte, offset int64) (int, error) {
	done := f.readDirect(p, offset)
	n, err := inPieces(p[done:], offset+int64(done), readAheadBytes, f.readPiece)
	return done + n, err
}

// readDirect reads as much as it can into a buffer from [ForOneReading] or [Aligned] with direct I/O, unless the bytes are already
// cached. It ignores errors, which the ordinary read that follows will report.
func (f *osFile) readDirect(p []byte, offset int64) (done int) {
	from, to := directPart(p, offset)
	if from == 0 || f.writable { // At the start of a page any large buffer is aligned, not only one from ForOneReading.
		return 0
	}
	// Asking the cache for a page that it lacks has that page fetched. So ask for the last, which must be read through the
	// cache in any case, unless it is whole.
	if done, _ = f.File.ReadAt(p[:from], offset); done < from || f.readCached(p[len(p)-1:], offset+int64(len(p)-1)) > 0 {
		return done
	}
	direct := openDirect(f.File, os.O_RDONLY)
	if direct == nil {
		return done
	}
	defer direct.Close()
	n, _ := inPieces(p[from:to], offset+int64(from), readAheadBytes, direct.ReadAt)
	return from + n
}

// readCached reads what the page cache has at an offset.
func (f *osFile) readCached(p []byte, offset int64) (n int) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT) })
	}
	return max(n, 0)
}

// readPiece costs one system call if the bytes are cached. If they are not, a small read may trigger read-ahead.
func (f *osFile) readPiece(p []byte, offset int64) (cached int, err error) {
	if raw, err := f.SyscallConn(); err == nil && offset >= 0 && len(p) < readAheadBytes {
		_ = raw.Control(func(fd uintptr) { // whatever fails here is left to the plain read
			n, _ := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
			if cached = max(n, 0); cached < len(p) && f.misses.worthReadingAhead(offset, len(p)) {
				_ = unix.Fadvise(int(fd), offset, readAheadBytes, unix.FADV_WILLNEED)
			}
		})
	}
	f.misses.lastEnd.Store(offset + int64(len(p)))
	n, err := f.File.ReadAt(p[cached:], offset+int64(cached))
	return cached + n, err
}
