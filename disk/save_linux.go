//go:build amd64 || arm64

package disk

import (
	"io/fs"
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
	file   *osFile
	fd     uintptr
	bytes  []byte
	offset int64
	// sharesFlush is set on a later write if the first file's sync will make it durable.
	sharesFlush bool

	// written is false if the write has failed, or was short.
	written  bool
	failure  syscall.Errno
	syncedAt int64
}

// saveAtOnce saves one or two writes without a processor. Unless it has made them, it has synced nothing, and the caller must make them again by ordinary calls.
// It leaves the outcome for a joiner, unless that is nil, in the joiner.
func saveAtOnce(j *joiner, writes ...Write) (made bool, longer time.Duration, err error) {
	raw := make([]rawWrite, len(writes), len(writes)+1)
	for i, w := range writes {
		raw[i] = rawWrite{file: innermost(w.File), bytes: w.Bytes, offset: w.Offset}
		if raw[i].file == nil || len(w.Bytes) >= directBytes {
			return false, 0, nil
		}
	}
	if len(raw) == 2 && writes[1].Overwrites {
		raw[1].sharesFlush = raw[0].file.ext4Device() != 0 && raw[0].file.ext4Device() == raw[1].file.ext4Device()
	}
	if j == nil || j.file.ext4Device() != raw[0].file.ext4Device() {
		holdAndSave(raw, 0)
	} else {
		all := append(raw, rawWrite{file: j.file, sharesFlush: true}) //nolint:gocritic // raw has the room, and sees the outcomes
		holdAndSave(all, 0)
		if joined := all[len(raw)]; joined.failure != 0 {
			j.err = &fs.PathError{Op: "fdatasync", Path: j.file.Name(), Err: joined.failure}
		} else {
			j.durable = joined.syncedAt != 0 && raw[0].failure == 0
		}
	}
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

func (f *osFile) ext4Device() uint64 {
	f.findDevice.Do(func() {
		if conn, err := f.SyscallConn(); err == nil {
			_ = conn.Control(func(fd uintptr) {
				var file unix.Stat_t
				var system unix.Statfs_t
				// A network file system may report its server's type, but its device has no major number.
				if unix.Fstat(int(fd), &file) == nil && unix.Fstatfs(int(fd), &system) == nil && system.Type == unix.EXT4_SUPER_MAGIC && unix.Major(file.Dev) != 0 {
					f.device = file.Dev
				}
			})
		}
	})
	return f.device
}

// holdAndSave keeps the descriptors, beyond those that are held already, from being closed while it saves. If a file is closed, it writes nothing.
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

// syncAll first starts the write-back of each file that it does not wait for first, as the kernel itself may at any time.
// If that fails, the wait reports it, so nothing rests on that call.
//
// A sync writes a file's pages and the metadata that leads to them, and then flushes the disk's cache. ext4 overwrites in place, so an
// overwrite needs no metadata. And a flush covers every write that the device has completed, whichever file it was for
// (Documentation/block/writeback_cache_control.rst). So an overwrite that has been written out before another file's sync begins is durable when that ends.
// This does not hold where blocks are copied on write, as on Btrfs, ZFS, or XFS after a reflink.
//
//go:nosplit
//go:norace
func syncAll(writes []rawWrite) {
	const writeOut = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
	last := len(writes) - 1
	waitedFirst := 0
	if writes[last].sharesFlush {
		waitedFirst = last
	}
	for i := range writes {
		if i != waitedFirst {
			_, _, _ = syscall.RawSyscall6(unix.SYS_SYNC_FILE_RANGE, writes[i].fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE, 0, 0)
		}
	}
	for i := last; i > 0; i-- {
		if w := &writes[i]; w.sharesFlush {
			_, _, w.failure = syscall.RawSyscall6(unix.SYS_SYNC_FILE_RANGE, w.fd, 0, 0, writeOut, 0, 0)
			w.sharesFlush = w.failure != syscall.ENOSYS && w.failure != syscall.EPERM // A sandbox may forbid the call.
		}
	}
	for i := range writes {
		w := &writes[i]
		for again := !w.sharesFlush; again; again = w.failure == syscall.EINTR {
			_, _, w.failure = syscall.RawSyscall6(unix.SYS_FDATASYNC, w.fd, 0, 0, 0, 0, 0)
		}
		w.syncedAt = nanotime()
	}
}
