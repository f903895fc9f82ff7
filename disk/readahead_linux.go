package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// Left to itself, Linux answers a read that misses its cache by fetching as much as
// read_ahead_kb, which on many machines is 8 MiB. That undoes any pacing, and the
// log's next sync waits behind all of it. So we turn it off, and ask for less.
const readAheadBytes = 256 << 10

func limitReadAhead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) } // only advice

func (f *osFile) Evict() error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// ReadAt gives the disk one piece at a time, so that the log can get in between.
func (f *osFile) ReadAt(p []byte, offset int64) (int, error) {
	return inPieces(p, offset, readAheadBytes, f.readPiece)
}

// readPiece costs one system call if the bytes are cached. If not, a small read fetches some more.
func (f *osFile) readPiece(p []byte, offset int64) (cached int, err error) {
	if raw, err := f.SyscallConn(); err == nil && offset >= 0 && len(p) < readAheadBytes {
		_ = raw.Control(func(fd uintptr) { // whatever fails here is left to the plain read
			n, _ := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
			if cached = max(n, 0); cached < len(p) {
				_ = unix.Fadvise(int(fd), offset, readAheadBytes, unix.FADV_WILLNEED)
			}
		})
	}
	n, err := f.File.ReadAt(p[cached:], offset+int64(cached))
	return cached + n, err
}
