//go:build amd64 || arm64

package disk

import (
	"github.com/afloat-raft/afloat/internal/try"
	"io/fs"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file is only for amd64 and arm64. Other architectures pass a file offset in two registers, or have another form
// of sync_file_range.
const canSaveAtOnce = true

//go:linkname nanotime runtime.nanotime
func nanotime() int64

// rawWrite is a Write in the form of system call arguments, with its outcome.
type rawWrite struct {
	file    *osFile
	fd      uintptr
	bytes   []byte
	offset  int64
	partner *partner

	// written is false if the write has failed, or was short.
	written  bool
	failure  syscall.Errno
	syncedAt int64
}

// saveAtOnce writes and syncs one or two writes without holding a processor (P) of Go's scheduler: see
// blocking_linux.go. If made is false it has synced nothing, and the caller must repeat the writes with ordinary calls.
func saveAtOnce(writes ...Write) (made bool, longer time.Duration, err error) {
	raw := make([]rawWrite, len(writes))
	for i, w := range writes {
		raw[i] = rawWrite{file: innermost(w.File), bytes: w.Bytes, offset: w.Offset}
		if raw[i].file == nil || len(w.Bytes) >= directBytes {
			return false, 0, nil
		}
	}
	if len(raw) == 2 && try.Now().Partner {
		thePartner.claim()
		defer thePartner.mu.Unlock()
		raw[1].partner = &thePartner
	}
	holdAndSave(raw, 0)
	for _, w := range raw {
		switch {
		case w.written:
		case w.failure == 0 || w.failure == syscall.EINTR || OutOfSpace(w.failure):
			return false, 0, nil
		default:
			return true, 0, &fs.PathError{Op: "write", Path: w.file.Name(), Err: w.failure}
		}
	}
	for _, w := range raw {
		if w.failure != 0 {
			return true, 0, &fs.PathError{Op: "fdatasync", Path: w.file.Name(), Err: w.failure}
		}
	}
	return true, time.Duration(raw[len(raw)-1].syncedAt - raw[0].syncedAt), nil
}

// holdAndSave pins the descriptors of writes[held:] so that they cannot be closed, and then saves all the writes. If a
// file is already closed, it writes nothing.
func holdAndSave(writes []rawWrite, held int) {
	if held == len(writes) {
		saveWithoutProcessor(writes)
	} else if conn, err := writes[held].file.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) {
			writes[held].fd = fd
			holdAndSave(writes, held+1)
		})
	}
}

// saveWithoutProcessor writes and syncs with the P released. It has the restrictions of callWithoutProcessor, and must
// not store any pointer either.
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

// syncAll syncs the files. With two files, it first starts the write-back of the one that it will wait for second, as
// the kernel itself may do at any time. If that fails, the later wait reports the failure, so nothing depends on that
// call.
//
//go:nosplit
//go:norace
func syncAll(writes []rawWrite) {
	if p := writes[len(writes)-1].partner; p != nil {
		pass(unix.SYS_WRITE, p.requests, writes[1].fd)
		_, _, writes[0].failure = syscall.RawSyscall6(unix.SYS_FDATASYNC, writes[0].fd, 0, 0, 0, 0, 0)
		writes[1].failure = syscall.Errno(pass(unix.SYS_READ, p.results, 0))
		return
	}
	if len(writes) > 1 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SYNC_FILE_RANGE, writes[1].fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE, 0, 0)
	}
	for i := range writes {
		w := &writes[i]
		for again := true; again; again = w.failure == syscall.EINTR {
			_, _, w.failure = syscall.RawSyscall6(unix.SYS_FDATASYNC, w.fd, 0, 0, 0, 0, 0)
		}
		w.syncedAt = nanotime()
	}
}
