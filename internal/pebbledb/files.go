package pebbledb

import (
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/afloat-raft/afloat/disk"
)

// Files is the file system that Pebble sees: one folder, which must exist. The first failed change cuts Pebble off from
// the disk ([Fuse]). I/O that a write may have to wait for uses FS, and all other I/O uses the rate-limited Bulk.
type Files struct {
	Dir      string
	FS, Bulk disk.FS
	ReadOnly bool
	// Scarce, unless nil, reports whether the disk is nearly full.
	Scarce func() bool
	// OnRefusal, unless nil, is called with the error of each read that fails.
	OnRefusal func(error)

	// [New] sets Fuse and Scheduler.
	Fuse      *Fuse
	Scheduler *Scheduler

	opened sync.Map  // of the vfs.File that Pebble was given, by its *File
	lock   io.Closer // nil until Pebble asks for it
}

// Track records f as open, and returns as, which is the value that Pebble gets: f itself, or a type that embeds it.
func (fsys *Files) Track(f *File, as vfs.File) vfs.File {
	fsys.opened.Store(f, as)
	return as
}

// OpenFiles yields what Track was given for each file that is still open.
func (fsys *Files) OpenFiles() iter.Seq[vfs.File] {
	return func(yield func(vfs.File) bool) {
		fsys.opened.Range(func(_, as any) bool { return yield(as.(vfs.File)) }) //nolint:forcetypeassert // nothing else is put there
	}
}

// closeAll closes what Pebble left open when it failed, and then the lock.
func (fsys *Files) closeAll() {
	for f := range fsys.OpenFiles() {
		_ = f.Close()
	}
	if fsys.lock != nil {
		_ = fsys.lock.Close()
	}
}

// Refused wraps the error of a read in [ReadError]. It passes io.EOF and fs.ErrNotExist on unchanged, since Pebble's
// logic depends on them.
func (fsys *Files) Refused(err error) error {
	if err == nil || err == io.EOF || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if fsys.OnRefusal != nil {
		fsys.OnRefusal(err)
	}
	return ReadError{err}
}

// HoldsData reports whether a file is a log, a table or a value file.
func HoldsData(name string) bool {
	ext := filepath.Ext(name)
	return ext == ".log" || ext == ".sst" || ext == ".blob"
}

// orderNames syncs the folder before a metadata file, such as a manifest or a marker, is created or removed, which is
// rare. Pebble itself creates a manifest, creates the marker that names it, removes the old marker, and only then syncs
// the folder. Without orderNames, a power loss could keep any subset of those three changes.
func (fsys *Files) orderNames(name string) {
	if !HoldsData(name) {
		fsys.Fuse.Change(func() error { return fsys.FS.SyncDir(fsys.Dir) })
	}
}

// created records whether a compaction has created a table or a value file. Pebble calls it before it writes to the
// file.
func (fsys *Files) created(name, reason string) {
	for f := range fsys.opened.Range {
		if f := f.(*File); f.Name == name { //nolint:forcetypeassert // nothing else is put there
			f.compacted.Store(reason == "compacting")
		}
	}
}

// CreateFile is like Create, for a caller that calls Track itself. A failure is not returned, but cuts Pebble off from
// the disk ([Fuse]).
func (fsys *Files) CreateFile(name string) *File {
	fsys.orderNames(name)
	f := &File{Name: name, files: fsys}
	fsys.Fuse.Change(func() (err error) {
		f.Direct, err = fsys.FS.Create(name)
		return err
	})
	return f
}

// ReuseFile is like ReuseForWrite, for a caller that calls Track itself. It renames a log and opens it with open, which
// is FS.Edit, or FS.Create to empty it.
func (fsys *Files) ReuseFile(oldname, newname string, open func(string) (disk.File, error)) *File {
	f := &File{Name: newname, files: fsys}
	fsys.Fuse.Change(func() (err error) {
		if err = fsys.FS.Rename(oldname, newname); err == nil {
			f.Direct, err = open(newname)
		}
		if err == nil { // Pebble asks, to know how much its spare logs take
			f.Size, err = f.Direct.Size()
		}
		return err
	})
	return f
}

// OpenFile is like Open, for a caller that calls Track itself.
func (fsys *Files) OpenFile(name string) (*File, error) {
	if err := fsys.Fuse.Cause(); err != nil {
		return nil, ReadError{err}
	}
	direct, err := fsys.FS.Open(name)
	if err != nil {
		return nil, fsys.Refused(err)
	}
	size, err := direct.Size()
	if err != nil {
		_ = direct.Close()
		return nil, fsys.Refused(err)
	}
	return &File{Name: name, Direct: direct, Size: size, files: fsys}, nil
}

// RemoveWith is like Remove, but first tries to remove the file companion, unless that is "".
func (fsys *Files) RemoveWith(name, companion string) {
	fsys.orderNames(name)
	through, remove := fsys.FS, disk.FS.Remove
	// Pebble removes data files once no recovery will read them, on a goroutine that nothing waits for, so their
	// removal is normally paced. It is not paced when space is needed, as it may be during Open, which has just copied
	// the logs.
	hurry := fsys.Scheduler.urgent() || !fsys.Scheduler.HasStarted() || fsys.Scarce != nil && fsys.Scarce()
	if HoldsData(name) && !hurry {
		through, remove = fsys.Bulk, disk.RemoveInSteps
	}
	fsys.Fuse.Change(func() error {
		if companion != "" {
			_ = remove(through, companion)
		}
		if err := remove(through, name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// Create and the methods below it implement [vfs.FS].

func (fsys *Files) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	f := fsys.CreateFile(name)
	return fsys.Track(f, f), nil
}

// ReuseForWrite recycles a log. Overwriting is cheaper to sync than growing.
func (fsys *Files) ReuseForWrite(oldname, newname string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	f := fsys.ReuseFile(oldname, newname, fsys.FS.Edit)
	return fsys.Track(f, f), nil
}

func (fsys *Files) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := fsys.OpenFile(name)
	if err != nil {
		return nil, err
	}
	return fsys.Track(f, f), nil
}

func (fsys *Files) OpenDir(name string) (vfs.File, error) {
	return folder{&File{Name: name, files: fsys}}, nil
}

func (fsys *Files) Remove(name string) error {
	fsys.RemoveWith(name, "")
	return nil
}

func (fsys *Files) Rename(oldname, newname string) error {
	fsys.Fuse.Change(func() error { return fsys.FS.Rename(oldname, newname) })
	return nil
}

// List never returns an error to Pebble: a failure cuts Pebble off from the disk instead ([Fuse]). Pebble's opening
// lists the folder after it has started goroutines, and on an error frees what they are still using.
func (fsys *Files) List(dir string) (names []string, _ error) {
	list, err := fsys.FS.List(dir)
	if err != nil {
		fsys.Fuse.Blow(err)
	}
	for _, info := range list {
		names = append(names, info.Name)
	}
	return names, nil
}

func (fsys *Files) Stat(name string) (vfs.FileInfo, error) { return fsys.StatBy(name, fsys.Open) }

// StatBy is like Stat, for a caller that has its own Open.
func (fsys *Files) StatBy(name string, open func(string, ...vfs.OpenOption) (vfs.File, error)) (vfs.FileInfo, error) {
	if name == fsys.Dir || name == filepath.Dir(fsys.Dir) {
		return fileInfo{name: name, mode: fs.ModeDir}, nil
	}
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Stat()
}

// GetDiskUsage lets Pebble keep its compactions small when there is little room for their output.
func (fsys *Files) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free, err := fsys.FS.Free(dir)
	if err != nil {
		return vfs.DiskUsage{}, vfs.ErrUnsupported // any other error would count as a failed compaction
	}
	return vfs.DiskUsage{AvailBytes: uint64(free)}, nil
}

// Lock keeps every other Pebble out of the folder. The lock is held until closeAll, since a Pebble that has panicked
// would never release it. A read-only instance takes no lock, since it must not create the lock file.
func (fsys *Files) Lock(name string) (io.Closer, error) {
	if fsys.ReadOnly {
		return io.NopCloser(nil), nil
	}
	lock, err := fsys.FS.Lock(name)
	if errors.Is(err, fs.ErrNotExist) {
		f, _ := fsys.Create(name, vfs.WriteCategoryUnspecified) // a failure blows the fuse
		_ = f.Close()
		lock, err = fsys.FS.Lock(name)
	}
	if err != nil {
		return nil, ReadError{err} // a failed lock must not be classified as damage
	}
	fsys.lock = lock
	return io.NopCloser(nil), nil
}

// MkdirAll has nothing to do: the folder is made before Pebble is opened.
func (*Files) MkdirAll(string, os.FileMode) error { return nil }

func (*Files) PathBase(path string) string    { return filepath.Base(path) }
func (*Files) PathDir(path string) string     { return filepath.Dir(path) }
func (*Files) PathJoin(elem ...string) string { return filepath.Join(elem...) }
func (*Files) Unwrap() vfs.FS                 { return nil }

// The methods below serve features of Pebble that Afloat does not use.

func (*Files) Link(string, string) error { return vfs.ErrUnsupported }
func (*Files) RemoveAll(string) error    { return vfs.ErrUnsupported }

func (*Files) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, vfs.ErrUnsupported
}
