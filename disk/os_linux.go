package disk

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync is fdatasync, which spares the file system a journal commit for a mere
// change of timestamp. Elsewhere it is os.File's, which on macOS is F_FULLFSYNC.
func (f osFile) Sync() error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	failure := error(unix.EINTR)
	err = raw.Control(func(fd uintptr) {
		for failure == unix.EINTR {
			failure = unix.Fdatasync(int(fd))
		}
	})
	if err == nil && failure != nil {
		err = &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: failure}
	}
	return err
}
