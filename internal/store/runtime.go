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

// openRuntime opens the memory-backed runtime folder as s.mark.Folder. If the error matches folder.ErrUnfit, the store
// cannot record there how far its disk is synced. Without create, a missing folder is not created, and s.mark.Folder
// stays nil.
func (s *Store) openRuntime(create bool) error {
	o := &s.options
	switch {
	case o.RuntimeDir == "":
		return fmt.Errorf("%w: none is set", folder.ErrUnfit)
	case o.RuntimeFS != nil:
		s.mark.Folder = folder.Given(o.RuntimeFS, o.RuntimeDir)
		return nil
	}
	switch private, err := folder.OpenPrivate(o.RuntimeDir, o.Dir, create); {
	case err == nil:
		s.mark.Folder = private
	case create || !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s: %w", o.RuntimeDir, err)
	}
	return nil
}

// renewRuntime recreates the runtime folder and the watermark file in it, if they were deleted. It closes the checksum
// files of the last batches, which are the store's only other files there.
func (s *Store) renewRuntime() {
	s.lastBatch.mu.Lock()
	defer s.lastBatch.mu.Unlock()
	s.mark.Renew(s.options.RuntimeDir, s.lastBatch.close)
}

// The file RUNTIME names the folder in which the host last kept its watermark (the record of how far its disk is
// synced), so that an offline tool need not be told. It is only a hint: that folder must pass the usual checks, and a
// watermark there counts only if it names this store and its last start.
const (
	runtimeName  = "RUNTIME"
	runtimeMagic = "AFLOATD1"
)

// recallRuntimeDir returns the folder that RUNTIME names, or "" if the file is missing or damaged.
func (s *Store) recallRuntimeDir() string {
	dir, _ := record.Unseal(s.readPermit(filepath.Join(s.options.Dir, runtimeName)), runtimeMagic)
	return string(dir)
}

// rememberRuntimeDir writes the path of the runtime folder to the file RUNTIME, for offline tools. It runs after a
// start has written its watermark file to a real folder.
func (s *Store) rememberRuntimeDir() {
	if s.mark.Folder == nil || s.options.RuntimeFS != nil {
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
