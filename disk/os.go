package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrLocked reports a folder that another process, or another part of this one, has locked.
var ErrLocked = errors.New("folder is in use by another process")

// OS returns the machine's own file system. What it creates is private to the user.
func OS() FS { return osFS{} }

type osFS struct{}

func (osFS) Create(path string) (File, error) { return openOS(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC) }
func (osFS) Open(path string) (File, error)   { return openOS(path, os.O_RDONLY) }
func (osFS) Edit(path string) (File, error)   { return openOS(path, os.O_RDWR) }
func (osFS) Remove(path string) error         { return os.Remove(path) }
func (osFS) Rename(from, to string) error     { return os.Rename(from, to) }
func (osFS) Link(from, to string) error       { return os.Link(from, to) }

func (o osFS) MkdirAll(dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		// A killed process may have made the folder without syncing its parent. A parent that cannot be read is
		// skipped, since the folder was not made by this code then.
		if err := o.SyncDir(parent); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
		return nil
	}
	if parent != dir {
		if err := o.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return o.SyncDir(parent)
}

func (osFS) List(dir string) ([]Info, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	list := make([]Info, 0, len(entries))
	for _, e := range entries {
		info, err := e.Info()
		switch {
		case errors.Is(err, fs.ErrNotExist): // removed since the folder was read
		case err != nil:
			return nil, err
		case info.IsDir():
			list = append(list, Info{Name: e.Name(), IsDir: true})
		default:
			list = append(list, Info{Name: e.Name(), Size: info.Size()})
		}
	}
	return list, nil
}

func (osFS) SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(syncDir(f), f.Close())
}

func (osFS) Lock(path string) (io.Closer, error) {
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return lockFile(path)
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return lockOS(f, path)
}

type osFile struct {
	*os.File
	writable bool
	misses   missCounts
}

func openOS(path string, flags int) (File, error) {
	f, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return newOSFile(f, flags), nil
}

// FileOf returns f, which must be open for reading and writing, as a File.
func FileOf(f *os.File) File { return newOSFile(f, os.O_RDWR) }

func newOSFile(f *os.File, flags int) File {
	limitReadAhead(f)
	return &osFile{File: f, writable: flags&os.O_RDWR != 0}
}

// WriteAt uses direct I/O for the whole pages of a large, aligned write. The partial pages at each end go through the
// page cache, since the neighbouring writes share them.
func (f *osFile) WriteAt(b []byte, offset int64) (int, error) {
	from, to := directPart(b, offset)
	if from == to || !f.writable {
		return f.File.WriteAt(b, offset)
	}
	direct := openDirect(f.File, os.O_WRONLY)
	if direct == nil {
		return f.File.WriteAt(b, offset)
	}
	defer direct.Close() // it has nothing cached
	if n, err := f.File.WriteAt(b[:from], offset); err != nil {
		return n, err
	}
	n, err := direct.WriteAt(b[from:to], offset+int64(from))
	if err != nil && !errors.Is(err, syscall.EINVAL) { // EINVAL only means that direct I/O on this disk needs a larger alignment
		return from + n, err
	}
	rest, err := f.File.WriteAt(b[from+n:], offset+int64(from+n))
	return from + n + rest, err
}

// Allocate falls back to writing zeros where the file system cannot preallocate blocks.
func (f *osFile) Allocate(size int64) error {
	at, err := f.Size()
	if err != nil || at > size {
		return err
	}
	if err := preallocate(f.File, at, size); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	zeros := make([]byte, pieceBytes)
	for ; at < size && err == nil; at += pieceBytes {
		_, err = f.File.WriteAt(zeros[:min(pieceBytes, size-at)], at)
	}
	return err
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (osFS) SameFile(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
