package disk

import (
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Sync is fdatasync, which spares the file system a journal commit for a mere
// change of timestamp. Elsewhere it is os.File's, which on macOS is F_FULLFSYNC.
func (f *osFile) Sync() error { return syncBy(unix.SYS_FDATASYNC, "fdatasync", f.File) }

func syncDir(f *os.File) error { return syncBy(unix.SYS_FSYNC, "sync", f) }

// openDirect reopens f with O_DIRECT, even if it has been renamed. It returns nil if the system refuses.
func openDirect(f *os.File, access int) (direct *os.File) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			direct, _ = os.OpenFile(fmt.Sprint("/proc/self/fd/", fd), access|unix.O_DIRECT, 0)
		})
	}
	return direct
}

// preallocate reserves the blocks between two offsets of a file, and grows the file to the second. It begins at 0
// instead only if the file has holes, since XFS demands free space even for blocks that are already allocated.
func preallocate(f *os.File, from, to int64) error {
	var stat unix.Stat_t
	if unix.Fstat(int(f.Fd()), &stat) == nil && stat.Blocks*512 < from {
		from = 0
	}
	if from == to {
		return nil
	}
	err := error(unix.EINTR)
	for err == unix.EINTR {
		err = unix.Fallocate(int(f.Fd()), 0, from, to-from)
	}
	if err != nil {
		return &fs.PathError{Op: "fallocate", Path: f.Name(), Err: err}
	}
	return nil
}

// setRecordLock takes or releases an open file description (OFD) lock, which excludes ordinary fcntl locks, even in
// this process. An ordinary lock would end as soon as this process closed any descriptor of the file, as [EvictAll]
// does.
func setRecordLock(f *os.File, locked bool) error {
	whole := unix.Flock_t{Type: unix.F_UNLCK}
	if locked {
		whole.Type = unix.F_WRLCK
	}
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &whole)
}

// blockBytes returns the unit in which statfs counts blocks. On Linux, Bsize is only the best size
// for a transfer, and is 256 times the unit on virtiofs. The kernel never leaves Frsize at 0.
func blockBytes(stat *unix.Statfs_t) int64 {
	return int64(stat.Frsize) //nolint:unconvert // the types differ between processors
}
