//go:build unix

package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// lockOS locks the open folder f, which it closes on failure.
func lockOS(f *os.File, dir string) (io.Closer, error) { return osLock{f, setFlock}.take(dir) }

func lockFile(path string) (io.Closer, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return osLock{f, setRecordLock}.take(path)
}

func setFlock(f *os.File, locked bool) error {
	if !locked {
		return unix.Flock(int(f.Fd()), unix.LOCK_UN)
	}
	return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
}

type osLock struct {
	file *os.File
	set  func(f *os.File, locked bool) error
}

func (l osLock) take(path string) (io.Closer, error) {
	if err := l.set(l.file, true); err != nil {
		l.file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return l, nil
}

// Close unlocks first: a child process that is just being started shares the
// descriptor, and would keep the lock a moment longer.
func (l osLock) Close() error {
	return errors.Join(l.set(l.file, false), l.file.Close())
}

func (osFS) Free(dir string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return freeBytes(&stat), nil
}

func freeBytes(stat *unix.Statfs_t) int64 {
	if stat.Files > 0 && stat.Ffree == 0 { // some file systems do not count inodes
		return 0
	}
	if stat.Blocks == 0 && stat.Bavail == 0 { // some do not count blocks either, so only a failed write shows that they are full
		return 1 << 50
	}
	return int64(stat.Bavail) * blockBytes(stat)
}

func (f *osFile) Links() (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return int(info.Sys().(*syscall.Stat_t).Nlink), nil //nolint:gosec // a count of names
}
