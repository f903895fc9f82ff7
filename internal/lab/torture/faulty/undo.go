package faulty

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// undo records how to take back every change that is not yet synced:
//
//	undo/bytes/INODE       a file's edits, each with the bytes that it replaced
//	undo/names/FOLDER/log  a folder's changes of names, one line each
//	undo/names/FOLDER/*    hard links, which keep the files that those names had
//
// A record is written before its change, and playing it back is harmless if the
// change never came. So the process may be killed anywhere.
type undo struct {
	panel Panel
	names sync.Mutex
	files sync.Map // a *sync.Mutex for each inode
}

// formerName says what a path named before a change: a kept file, a folder, or nothing.
type formerName struct {
	Path, Kept string
	Folder     bool
}

// editHeader comes before the bytes that an edit replaced.
type editHeader struct {
	Offset, Length, FormerSize, Replaced int64
	Truncation                           bool
}

func openUndo(p Panel) (*undo, error) {
	return &undo{panel: p}, os.MkdirAll(p.path("undo", "bytes"), 0o700)
}

func (p Panel) editsOf(file fs.FileInfo) string {
	return p.path("undo", "bytes", fmt.Sprint(file.Sys().(*syscall.Stat_t).Ino))
}

func (p Panel) namesOf(dir string) string {
	// Two levels tell a store's folders apart, and keep the name short.
	dir = filepath.Clean(dir)
	return p.path("undo", "names", url.PathEscape(filepath.Join(filepath.Base(filepath.Dir(dir)), filepath.Base(dir))))
}

// change records what the paths name at present, and then calls do, which must change them atomically.
func (u *undo) change(do func() error, paths ...string) error {
	u.names.Lock()
	defer u.names.Unlock()
	folder := u.panel.namesOf(filepath.Dir(paths[0]))
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	former := make([]formerName, len(paths))
	for i, path := range paths {
		info, err := os.Stat(path)
		former[i] = formerName{Path: path, Folder: err == nil && info.IsDir()}
		if err == nil && !info.IsDir() {
			former[i].Kept = filepath.Join(folder, rand.Text())
			if err := os.Link(path, former[i].Kept); err != nil {
				return err
			}
		}
	}
	log, err := os.OpenFile(filepath.Join(folder, "log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// The empty line ends a record that an earlier process was killed in.
	line, _ := json.Marshal(former)
	_, err = log.Write(append([]byte("\n"), line...))
	if err := errors.Join(err, log.Close()); err != nil {
		return err
	}
	return do()
}

// create makes a file if there is none. The file is made in another folder and renamed, so that its name never exists
// together with the recorded edits of a deleted file that had the same inode.
func (u *undo) create(path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	f, err := os.CreateTemp(u.panel.path("undo"), "new")
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if err := os.RemoveAll(u.panel.editsOf(info)); err != nil {
		return err
	}
	return u.change(func() error { return os.Rename(f.Name(), path) }, path)
}

func (u *undo) syncDir(dir string) error {
	u.names.Lock()
	defer u.names.Unlock()
	folder := u.panel.namesOf(dir)
	if err := os.RemoveAll(filepath.Join(folder, "log")); err != nil {
		return err
	}
	kept, _ := os.ReadDir(folder)
	for _, entry := range kept {
		if info, err := entry.Info(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 1 {
			_ = os.Remove(u.panel.editsOf(info)) // the file is gone for good
		}
	}
	return os.RemoveAll(folder)
}

// recordedFile is a real file whose edits can be taken back.
type recordedFile struct {
	*os.File
	mu    *sync.Mutex // shared by all who have the file open
	edits *os.File
}

func (u *undo) open(path string, flags int) (*recordedFile, error) {
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	edits, err := os.OpenFile(u.panel.editsOf(info), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	mu, _ := u.files.LoadOrStore(edits.Name(), new(sync.Mutex))
	f := &recordedFile{file, mu.(*sync.Mutex), edits}
	f.mu.Lock()
	defer f.mu.Unlock()
	_, whole := readEdits(edits) // an earlier process may have been killed in a record
	return f, edits.Truncate(whole)
}

func (f *recordedFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Links also counts the hard links that are kept for an undo, so that the store does not shrink a file that an undo may
// bring back.
func (f *recordedFile) Links() (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return int(info.Sys().(*syscall.Stat_t).Nlink), nil //nolint:gosec // a count of names
}

// Evict does nothing: here the cache is never ahead of the device.
func (*recordedFile) Evict() error { return nil }

func (f *recordedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.record(editHeader{Offset: offset, Length: int64(len(b))}); err != nil {
		return 0, err
	}
	return f.File.WriteAt(b, offset)
}

func (f *recordedFile) Truncate(size int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.record(editHeader{Offset: size, Length: 1 << 40, Truncation: true}); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

func (f *recordedFile) record(h editHeader) (err error) {
	if h.FormerSize, err = f.Size(); err != nil {
		return err
	}
	h.Replaced = max(0, min(h.Length, h.FormerSize-h.Offset))
	b, _ := binary.Append(nil, binary.LittleEndian, h)
	replaced := make([]byte, h.Replaced)
	if _, err := f.ReadAt(replaced, h.Offset); err != nil {
		return err
	}
	_, err = f.edits.Write(append(b, replaced...))
	return err
}

// sync makes the edits so far durable, unless wait fails. New edits are blocked meanwhile, so that none becomes durable
// without a sync of its own.
func (f *recordedFile) sync(wait func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := wait(); err != nil {
		return err
	}
	return f.edits.Truncate(0)
}

func (f *recordedFile) Close() error { return errors.Join(f.File.Close(), f.edits.Close()) }

type edit struct {
	editHeader
	replaced []byte
}

// readEdits returns the whole records, and how many bytes they take.
func readEdits(r io.Reader) (edits []edit, length int64) {
	for {
		var e edit
		if binary.Read(r, binary.LittleEndian, &e.editHeader) != nil {
			return edits, length
		}
		e.replaced = make([]byte, e.Replaced)
		if _, err := io.ReadFull(r, e.replaced); err != nil {
			return edits, length
		}
		edits, length = append(edits, e), length+int64(binary.Size(e.editHeader))+e.Replaced
	}
}
