package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

// ReadFile returns all the bytes of a file.
func ReadFile(fsys FS, path string) ([]byte, error) {
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if n, err := f.ReadAt(data, 0); n < len(data) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return data, nil
}

// ReplaceFile durably makes data the content of a file. A crash or a failure
// leaves the old content or the new, and perhaps a file named path+".tmp".
func ReplaceFile(fsys FS, path string, data []byte) error {
	temporary := path + ".tmp"
	f, err := fsys.Create(temporary)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := fsys.Rename(temporary, path); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(path))
}

// shrinkStepBytes is how much of a file is freed at once. Freeing gigabytes in
// one call holds up every sync on the file system.
const shrinkStepBytes = 16 << 20

// RemoveInSteps removes a file, shrinking a large one a step at a time first.
// The removal is not durable until the folder is synced.
func RemoveInSteps(fsys FS, path string) error {
	f, err := fsys.Edit(path)
	if err != nil {
		return err
	}
	size, err := f.Size()
	for err == nil && size > freePieceBytes {
		size = max(size-shrinkStepBytes, 0)
		if err = f.Truncate(size); err == nil && size > 0 {
			err = f.Sync()
		}
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	return fsys.Remove(path)
}

// RemoveAll durably removes a folder and all that it holds, if it exists.
func RemoveAll(fsys FS, dir string) error {
	err := removeTree(fsys, dir)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		// If it was gone already, that may not have been durable.
		err = fsys.SyncDir(filepath.Dir(filepath.Clean(dir)))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func removeTree(fsys FS, dir string) error {
	list, err := fsys.List(dir)
	if err != nil {
		return err
	}
	for _, info := range list {
		remove := RemoveInSteps
		switch {
		case info.IsDir:
			remove = removeTree
		case info.Size <= freePieceBytes:
			remove = FS.Remove
		}
		if err := remove(fsys, filepath.Join(dir, info.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fsys.Remove(dir)
}
