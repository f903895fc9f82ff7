package pebble

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/afloat-raft/afloat/disk"
)

// files is Pebble's view of its one folder. Changes pass through the fuse.
// What a write can come to wait for goes to fs, and the rest to bulk.
type files struct {
	dir       string
	fs, bulk  disk.FS
	fuse      *fuse
	scheduler *scheduler
	open      sync.Map // of *file
	log       logTail
	values    values
}

func (fsys *files) track(f *file) *file {
	f.files = fsys
	fsys.open.Store(f, nil)
	return f
}

// closeAll closes what Pebble left open when it failed.
func (fsys *files) closeAll() {
	for f := range fsys.open.Range {
		_ = f.(*file).Close()
	}
	fsys.values.retire(slices.Collect(maps.Keys(fsys.values.handles)))
}

// refused marks a read's error, except those by which Pebble finds its way.
func refused(err error) error {
	if err == nil || err == io.EOF || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return readError{err}
}

// orderMarker makes earlier names durable before a marker is made or removed.
// Pebble makes a manifest, makes the marker that names it, removes the old marker,
// and only then syncs the folder. A power loss may keep any of the three.
func (fsys *files) orderMarker(name string) {
	if strings.HasPrefix(filepath.Base(name), "marker.") {
		fsys.fuse.change(func() error { return fsys.fs.SyncDir(fsys.dir) })
	}
}

func (fsys *files) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if id, ok := parseFileName(name); ok {
		return fsys.createLog(name, id), nil
	}
	fsys.orderMarker(name)
	f := &file{name: name}
	f.compacted, f.flushed = category == "pebble-compaction", category == "pebble-memtable-flush"
	if f.compacted || f.flushed {
		f.gathered = bufio.NewWriterSize(io.NewOffsetWriter(f, 0), trickleBytes)
	}
	fsys.fuse.change(func() (err error) {
		f.direct, err = fsys.fs.Create(name)
		return err
	})
	return fsys.track(f), nil
}

// createLog makes the next log file, out of a spare one if it can.
func (fsys *files) createLog(name string, id fileID) vfs.File {
	f := &file{name: name}
	fsys.fuse.change(func() (err error) {
		spare, ok := fsys.values.takeSpare()
		if !ok {
			f.direct, err = fsys.fs.Create(name)
			return err
		}
		if err = fsys.fs.Rename(fsys.values.path(spare), name); err == nil {
			f.direct, err = fsys.fs.Edit(name)
		}
		if err == nil {
			f.size, err = f.direct.Size()
		}
		return err
	})
	log := &logFile{file: fsys.track(f), id: id, smallBatches: true}
	fsys.log.begin(log)
	return log
}

func (fsys *files) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if id, ok := parseFileName(name); ok {
		return fsys.openLog(name, id)
	}
	f, err := fsys.openToRead(name)
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (fsys *files) openToRead(name string) (*file, error) {
	if err := fsys.fuse.err(); err != nil {
		return nil, readError{err}
	}
	direct, err := fsys.fs.Open(name)
	if err != nil {
		return nil, refused(err)
	}
	size, err := direct.Size()
	if err != nil {
		_ = direct.Close()
		return nil, refused(err)
	}
	return fsys.track(&file{name: name, direct: direct, size: size}), nil
}

func (fsys *files) OpenDir(name string) (vfs.File, error) {
	return folder{&file{name: name, files: fsys}}, nil
}

// Remove keeps a log file, since it still holds runs. A sweep removes it later.
func (fsys *files) Remove(name string) error {
	if id, ok := parseFileName(name); ok {
		fsys.values.finish(id)
		return nil
	}
	fsys.orderMarker(name)
	through, remove := fsys.fs, disk.FS.Remove
	// Pebble removes these from a goroutine that nothing waits for, once no start will read them.
	if filepath.Ext(name) == ".sst" && !fsys.scheduler.urgent() {
		through, remove = fsys.bulk, disk.RemoveInSteps
	}
	fsys.fuse.change(func() error {
		if err := remove(through, name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
	return nil
}

func (fsys *files) Rename(oldname, newname string) error {
	fsys.fuse.change(func() error { return fsys.fs.Rename(oldname, newname) })
	return nil
}

// List blows the fuse rather than fail. Pebble's opening lists the folder after
// it has started goroutines, and on an error frees what they are still using.
func (fsys *files) List(dir string) (names []string, _ error) {
	list, err := fsys.fs.List(dir)
	if err != nil {
		fsys.fuse.blow(err)
	}
	for _, info := range list {
		names = append(names, info.Name)
	}
	return names, nil
}

func (fsys *files) Stat(name string) (vfs.FileInfo, error) {
	if name == fsys.dir || name == filepath.Dir(fsys.dir) {
		return fileInfo{name: name, mode: fs.ModeDir}, nil
	}
	f, err := fsys.openToRead(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Stat()
}

// The folder is made and locked before Pebble is opened.

func (*files) MkdirAll(string, os.FileMode) error { return nil }
func (*files) Lock(string) (io.Closer, error)     { return io.NopCloser(nil), nil }

func (*files) PathBase(path string) string    { return filepath.Base(path) }
func (*files) PathDir(path string) string     { return filepath.Dir(path) }
func (*files) PathJoin(elem ...string) string { return filepath.Join(elem...) }
func (*files) Unwrap() vfs.FS                 { return nil }

// These serve features that are not used.

func (*files) Link(string, string) error { return vfs.ErrUnsupported }
func (*files) RemoveAll(string) error    { return vfs.ErrUnsupported }

func (*files) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, vfs.ErrUnsupported
}

func (*files) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

func (*files) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, vfs.ErrUnsupported
}
