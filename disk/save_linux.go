//go:build amd64 || arm64

package disk

import (
	"io/fs"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Other processors pass a file's offset in two registers, or have another form of sync_file_range.
const canSaveAtOnce = true

//go:linkname nanotime runtime.nanotime
func nanotime() int64

// rawWrite is a Write as the kernel takes it, and what has come of it.
type rawWrite struct {
	fd     uintptr
	bytes  []byte
	offset int64

	// written is false if the write has failed, or was short.
	written  bool
	failure  syscall.Errno
	syncedAt int64
}

// saveAtOnce saves one or two writes without a processor. Unless it has made them, it has synced nothing, and the caller must make them again by ordinary calls.
func saveAtOnce(writes ...Write) (made bool, longer time.Duration, err error) {
	var room [2]rawWrite
	var files [2]*osFile
	raw := room[:len(writes)]
	for i, w := range writes {
		if files[i] = innermost(w.File); files[i] == nil || len(w.Bytes) >= directBytes {
			return false, 0, nil
		}
		files[i].closing.RLock()
		defer files[i].closing.RUnlock()
		raw[i] = rawWrite{fd: files[i].Fd(), bytes: w.Bytes, offset: w.Offset} // a closed file has no valid descriptor
	}
	saveWithoutProcessor(raw)
	runtime.KeepAlive(files)
	for i, w := range raw {
		if !w.written && (w.failure == 0 || w.failure == syscall.EINTR || w.failure == syscall.EBADF || OutOfSpace(w.failure)) {
			return false, 0, nil
		} else if !w.written {
			return true, 0, &fs.PathError{Op: "write", Path: files[i].Name(), Err: w.failure}
		}
	}
	for i, w := range raw {
		if w.failure != 0 {
			return true, 0, &fs.PathError{Op: "fdatasync", Path: files[i].Name(), Err: w.failure}
		}
	}
	return true, time.Duration(raw[len(raw)-1].syncedAt - raw[0].syncedAt), nil
}

// saveWithoutProcessor is bound as callWithoutProcessor is, and must store no pointer either.
//
//go:nosplit
//go:norace
func saveWithoutProcessor(writes []rawWrite) {
	entersyscallblock()
	if writeAll(writes) {
		syncAll(writes)
	}
	exitsyscall()
}

//go:nosplit
//go:norace
//go:nocheckptr
func writeAll(writes []rawWrite) bool {
	for i := range writes {
		w, n := &writes[i], uintptr(0)
		if len(w.bytes) > 0 {
			n, _, w.failure = syscall.RawSyscall6(unix.SYS_PWRITE64, w.fd, uintptr(unsafe.Pointer(&w.bytes[0])), uintptr(len(w.bytes)), uintptr(w.offset), 0, 0) //nolint:gosec // a system call takes a pointer
		}
		if w.written = w.failure == 0 && n == uintptr(len(w.bytes)); !w.written {
			return false
		}
	}
	return true
}

// syncAll gives each file its own fdatasync, which alone makes it durable. Before that it starts the second file's
// write-back, as the kernel itself may at any time. If that fails, the sync reports it, so nothing rests on that call.
//
//go:nosplit
//go:norace
func syncAll(writes []rawWrite) {
	if len(writes) > 1 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SYNC_FILE_RANGE, writes[1].fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE, 0, 0)
	}
	for i := range writes {
		w := &writes[i]
		for w.failure = syscall.EINTR; w.failure == syscall.EINTR; {
			_, _, w.failure = syscall.RawSyscall6(unix.SYS_FDATASYNC, w.fd, 0, 0, 0, 0, 0)
		}
		w.syncedAt = nanotime()
	}
}
