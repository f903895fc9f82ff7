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

// RemoveFile durably removes a file. It succeeds if there is no such file.
func RemoveFile(fsys FS, path string) error {
	if err := fsys.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fsys.SyncDir(filepath.Dir(path))
}

// shrinkStepBytes is how much of a file is freed at once. Freeing gigabytes in
// one call holds up every sync on the file system.
const shrinkStepBytes = 16 << 20

// RemoveInSteps removes a file's name. If that was the last link to a large file, it then frees the space a step at a
// time. The removal is not durable until the folder is synced, and a power loss before that may bring the name back on
// a shorter file.
func RemoveInSteps(fsys FS, path string) error {
	f, err := fsys.Edit(path)
	if err != nil {
		return err
	}
	// The name is removed first, so that nobody can add a hard link to the file while it is being truncated.
	if err = fsys.Remove(path); err == nil {
		err = shrinkIfNameless(f)
	}
	return errors.Join(err, f.Close())
}

func shrinkIfNameless(f File) error {
	if links, err := f.Links(); err != nil || links > 0 {
		return err
	}
	size, err := f.Size()
	for err == nil && size > freePieceBytes {
		size = max(size-shrinkStepBytes, 0)
		if err = f.Truncate(size); err == nil && size > 0 {
			err = f.Sync()
		}
	}
	return err
}

// EvictAll is [File.Evict] for every file under a folder.
func EvictAll(fsys FS, dir string) error { return eachFile(fsys, dir, File.Evict) }

// EvictUnshared is like [EvictAll], but skips files that have more than one hard link.
func EvictUnshared(fsys FS, dir string) error {
	return eachFile(fsys, dir, func(f File) error {
		if links, err := f.Links(); err != nil || links > 1 {
			return err
		}
		return f.Evict()
	})
}

func eachFile(fsys FS, dir string, do func(File) error) error {
	list, err := fsys.List(dir)
	for i := 0; i < len(list) && err == nil; i++ {
		visit := withFile
		if list[i].IsDir {
			visit = eachFile
		}
		err = visit(fsys, filepath.Join(dir, list[i].Name), do)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func withFile(fsys FS, path string, do func(File) error) error {
	f, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(do(f), f.Close())
}

// Linked reports whether a file is known to have more than one hard link.
func Linked(fsys FS, path string) bool {
	var links int
	err := withFile(fsys, path, func(f File) (err error) {
		links, err = f.Links()
		return err
	})
	return err == nil && links > 1
}

// SameFile reports whether two paths are known to name one file. It always reports false unless fsys has a method
// SameFile.
func SameFile(fsys FS, a, b string) bool {
	teller, ok := fsys.(interface{ SameFile(a, b string) bool })
	return ok && teller.SameFile(a, b)
}

// RemoveAll durably removes a folder and all that it holds, if it exists.
func RemoveAll(fsys FS, dir string) error {
	err := removeTree(fsys, dir)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		// The parent is synced even if the folder was already gone, since that removal may not have been durable.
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
