package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// syncDir does nothing: Windows cannot sync a folder, and NTFS journals its names.
func syncDir(*os.File) error { return nil }

// lockOS locks the open folder f, which it closes. Windows locks only files, so it opens
// a named stream of the folder, which no listing shows, and shares that with nobody.
func lockOS(f *os.File, dir string) (io.Closer, error) {
	defer f.Close()
	name, err := windows.UTF16PtrFromString(filepath.Clean(dir) + ":afloat-lock")
	var handle windows.Handle
	if err == nil {
		handle, err = windows.CreateFile(name, windows.GENERIC_WRITE, 0, nil, windows.OPEN_ALWAYS, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	}
	if errors.Is(err, windows.ERROR_SHARING_VIOLATION) {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return os.NewFile(uintptr(handle), dir), nil
}

// lockFile locks a byte, and not the file's sharing, since [EvictAll] must still be able to open it.
// A program that will not share the file cannot open it while it is open here, nor the other way round.
func lockFile(path string) (io.Closer, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err == nil {
		const exclusiveAtOnce = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
		if err = windows.LockFileEx(windows.Handle(f.Fd()), exclusiveAtOnce, 0, 1, 0, new(windows.Overlapped)); err == nil {
			return f, nil
		}
		f.Close()
	}
	if errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		err = ErrLocked
	}
	return nil, fmt.Errorf("lock %s: %w", path, err)
}

func (osFS) Free(dir string) (int64, error) {
	var free uint64
	name, err := windows.UTF16PtrFromString(dir)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &free, nil, nil)
	}
	if err != nil {
		return 0, &fs.PathError{Op: "free space", Path: dir, Err: err}
	}
	return int64(free), nil
}

func (f *osFile) Links() (int, error) {
	var info windows.ByHandleFileInformation
	err := windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &info)
	return int(info.NumberOfLinks), err
}

// OtherOwner reports false: on Windows a new file takes its rights from its folder.
func OtherOwner(string) (uid, gid int, other bool) { return 0, 0, false }
