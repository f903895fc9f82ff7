package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Draft is a temporary folder that is either renamed to its final name once its contents are complete, or deleted. Its
// process holds a lock on it, so other processes can tell it from a draft whose process was killed.
type Draft struct {
	Path string
	lock io.Closer
}

// NewDraft makes a draft in dir, named by prefix and a random number. It first deletes
// the drafts of that prefix whose processes have died, so that their room is free for this one.
func NewDraft(dir, prefix string) (*Draft, error) {
	entries, _ := os.ReadDir(dir) // A folder that cannot be listed may still take a draft.
	for _, e := range entries {
		number, ours := strings.CutPrefix(e.Name(), prefix)
		if !ours || number == "" || strings.Trim(number, "0123456789") != "" {
			continue
		}
		if dead, err := lockDraft(filepath.Join(dir, e.Name())); err == nil {
			// A shared volume may not show another machine's lock, so the draft's process may be alive. The rename
			// makes that process fail, so that it cannot complete a folder from which files were deleted.
			if doomed := dead.Path + "0"; os.Rename(dead.Path, doomed) == nil {
				dead.Path = doomed
			}
			dead.Close()
		}
	}
	for {
		path, err := os.MkdirTemp(dir, prefix)
		if err != nil {
			return nil, err
		}
		d, err := lockDraft(path)
		if errors.Is(err, ErrLocked) || errors.Is(err, fs.ErrNotExist) {
			continue // Another process took the draft for a dead one, and deleted it, before it was locked.
		} else if err != nil {
			return nil, errors.Join(err, os.Remove(path)) // even after a failure
		}
		return d, nil
	}
}

func lockDraft(path string) (*Draft, error) {
	lock, err := OS().Lock(path)
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(path); err != nil { // The lock's last holder has deleted or renamed the draft.
		return nil, errors.Join(err, lock.Close())
	}
	return &Draft{path, lock}, nil
}

// Close deletes whatever is still under the draft's name. A later NewDraft deletes anything that is left.
func (d *Draft) Close() {
	_ = os.RemoveAll(d.Path)
	_ = d.lock.Close()
}
