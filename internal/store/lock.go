package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/afloat-raft/afloat/disk"
)

// A store on a real disk holds two locks. The lock on its folder needs no file, so it also covers a folder that is empty or
// read-only. But NFS and FUSE keep that lock on one machine, and pass on only the locks of regular files. So the store locks LOCK too.
const lockName = "LOCK"

// lockFile locks LOCK if that file exists, and changes nothing. It comes before STORE is read.
// An offline tool may go on without the lock where it cannot write, as on a read-only mount.
func (s *Store) lockFile(offline bool) error {
	if s.pinned == nil {
		return nil
	}
	lock, err := s.fs.Lock(filepath.Join(s.options.Dir, lockName))
	if errors.Is(err, fs.ErrNotExist) || offline && (errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission)) {
		return nil
	}
	s.fileLock = lock
	return explainLocked(err)
}

// makeLockFile makes and locks LOCK if lockFile found none. It comes after the refusals, which change nothing, and before the first write.
func (s *Store) makeLockFile() error {
	if s.pinned == nil || s.fileLock != nil {
		return nil
	}
	path := filepath.Join(s.options.Dir, lockName)
	f, err := s.fs.Create(path)
	if err == nil {
		err = f.Close()
	}
	if err == nil {
		s.fileLock, err = s.fs.Lock(path)
	}
	if err != nil {
		return explainLocked(err)
	}
	// STORE was read without this lock, so another machine may have had the store open since.
	b, err := disk.ReadFile(s.fs, filepath.Join(s.options.Dir, recordName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if r, err := decodeRecord(b); err == nil && (r.id != s.current().id || r.generation != s.current().generation) {
		return explainLocked(ErrLocked)
	}
	return nil
}

func explainLocked(err error) error {
	if errors.Is(err, ErrLocked) {
		return fmt.Errorf("%w, perhaps on another machine that shares the volume; stop the host that runs on it first", ErrLocked)
	}
	return err
}
