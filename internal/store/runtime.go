package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// openRuntime sets s.runtime. If the error matches folder.ErrUnfit, no mark can be kept.
// Without create, a folder that does not exist is left so, and s.runtime nil.
func (s *Store) openRuntime(create bool) error {
	o := &s.options
	switch {
	case o.RuntimeDir == "":
		return fmt.Errorf("%w: none is set", folder.ErrUnfit)
	case o.RuntimeFS != nil:
		s.runtime = folder.Given(o.RuntimeFS, o.RuntimeDir)
		return nil
	}
	switch private, err := folder.OpenPrivate(o.RuntimeDir, o.Dir, create); {
	case err == nil:
		s.runtime = private
	case create || !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s: %w", o.RuntimeDir, err)
	}
	return nil
}

// renewRuntime makes the mark again, and its folder, if either was deleted or moved while the store is open.
// systemd-logind deletes a user's files in /dev/shm when that user logs out.
//
// The new mark is as true as the old one: it is written from memory, under the lock that each acknowledgement waits for.
func (s *Store) renewRuntime() {
	s.lastBatch.mu.Lock()
	defer s.lastBatch.mu.Unlock()
	s.mark.mu.Lock()
	defer s.mark.mu.Unlock()
	if s.mark.file == nil || s.mark.voided || s.mark.closed {
		return
	}
	defer s.renewCompanions()
	if !s.runtime.Lost(s.mark.name) {
		return
	}
	err := s.replaceRuntime()
	if err == nil {
		s.writeAcceptance()
		s.log.Warn("the mark was deleted, and has been made again; keep other programs from cleaning the runtime folder, "+
			"such as systemd-logind with RemoveIPC", "folder", s.options.RuntimeDir)
	} else if !s.mark.missing {
		s.log.Warn("the mark was deleted, and cannot be made again yet; until it is, a restart counts as a reboot", "err", err)
	}
	s.mark.missing = err != nil
}

// replaceRuntime opens the runtime folder anew, and moves the mark there. The caller holds the locks of all files in that folder.
func (s *Store) replaceRuntime() error {
	private, err := folder.OpenPrivate(s.options.RuntimeDir, s.options.Dir, true)
	if err != nil {
		return fmt.Errorf("%s: %w", s.options.RuntimeDir, err)
	}
	content := appendMark(nil, s.mark.at)
	file, err := private.Open(s.mark.name, true)
	if err != nil { // a copy of the store may hold it
		return errors.Join(err, private.Close())
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.Truncate(int64(len(content)))
	}
	if err == nil {
		// The former file may only have been moved. If it came back, it would vouch for an older disk.
		err = s.mark.file.Truncate(0)
	}
	if err != nil {
		return errors.Join(err, private.Remove(s.mark.name), private.Close())
	}
	_ = errors.Join(s.lastBatch.close(), s.mark.file.Close(), s.runtime.Close()) // nothing reads them again
	for _, c := range s.mark.companions() {
		c.abandon()
	}
	s.runtime, s.mark.file = private, file
	return nil
}

// The file RUNTIME names the folder in which the host last kept its mark, so that an offline tool need not be told.
// It is only a hint: that folder is judged like any other, and a mark there counts only by its own store id and boot.
const (
	runtimeName  = "RUNTIME"
	runtimeMagic = "AFLOATD1"
)

// recallRuntimeDir returns "" if the file is missing or damaged.
func (s *Store) recallRuntimeDir() string {
	b, _ := disk.ReadFile(s.fs, filepath.Join(s.options.Dir, runtimeName))
	dir, _ := record.Unseal(b, runtimeMagic)
	return string(dir)
}

// rememberRuntimeDir follows the first write of a real mark.
func (s *Store) rememberRuntimeDir() {
	if s.runtime == nil || s.options.RuntimeFS != nil {
		return
	}
	dir, err := filepath.Abs(s.options.RuntimeDir)
	if err == nil && dir != s.recallRuntimeDir() {
		err = disk.ReplaceFile(s.fs, filepath.Join(s.options.Dir, runtimeName), record.Seal([]byte(runtimeMagic+dir)))
	}
	if err != nil {
		s.log.Warn("could not record the runtime folder, so the offline commands will need --runtime-dir", "err", err)
	}
}
