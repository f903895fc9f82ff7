package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A store on a real disk holds two locks. The lock on its folder needs no file, so it also covers a folder that is
// empty or read-only. But on NFS and FUSE that lock is local to one machine, and only locks of regular files reach the
// server. So the store locks the file LOCK too.
const lockName = "LOCK"

// fileLock is the lock on LOCK.
type fileLock struct {
	held io.Closer // nil if the file is not locked
	// provisional means that this store has created LOCK, and must remove it again if Open fails.
	provisional bool
}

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
	s.fileLock.held = lock
	return explainLocked(err)
}

// makeLockFile makes and locks LOCK if lockFile found none. It comes before the first write.
func (s *Store) makeLockFile() error {
	if s.pinned == nil || s.fileLock.held != nil {
		return nil
	}
	path := filepath.Join(s.options.Dir, lockName)
	f, err := s.fs.Create(path)
	if err == nil {
		err = f.Close()
	}
	if err == nil {
		s.fileLock.held, err = s.fs.Lock(path)
	}
	if err != nil {
		return explainLocked(err)
	}
	// STORE was read without this lock, so another machine may have had the store open since.
	b, err := disk.ReadFile(s.fs, filepath.Join(s.options.Dir, record.Name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if r, err := record.Decode(b); err == nil && (r.ID != s.current().ID || r.Generation != s.current().Generation) {
		return explainLocked(ErrLocked)
	}
	s.fileLock.provisional = true
	return nil
}

// unlockFile releases LOCK after the last write. If Open created the file and then failed, as on a damaged backend, the
// file is removed.
func (s *Store) unlockFile() error {
	if s.fileLock.held == nil {
		return nil
	}
	if s.fileLock.provisional {
		_ = s.fs.Remove(filepath.Join(s.options.Dir, lockName)) // an empty LOCK that stays does no harm
	}
	return s.fileLock.held.Close()
}

func explainLocked(err error) error {
	if errors.Is(err, ErrLocked) {
		return fmt.Errorf("%w, perhaps on another machine that shares the volume; stop the host that runs on it first", ErrLocked)
	}
	return err
}
