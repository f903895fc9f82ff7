package pebbledb

import (
	"io"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/afloat-raft/afloat/disk"
)

// File is one of Pebble's open files.
type File struct {
	Name string
	// Direct is the handle without a rate limit. It is nil if the file was not created because Pebble had been cut off
	// from the disk ([Fuse]). paced is a second, rate-limited handle, opened through Files.Bulk when it is first
	// needed.
	Direct, paced disk.File
	Size          int64 // when it was opened, which is when Pebble asks
	Offset        int64 // of the next Read or Write

	files     *Files
	compacted atomic.Bool
}

// Compacted reports whether a compaction is writing the file.
func (f *File) Compacted() bool { return f.compacted.Load() }

// BeginPaced reports whether the file's next write should be rate-limited, which holds for a compaction that is not
// urgent. If so, the caller must call EndPaced after the write.
func (f *File) BeginPaced() bool {
	paced := f.Compacted() && !f.files.Scheduler.urgent()
	if paced {
		f.files.Scheduler.paced.Add(1)
	}
	return paced
}

// EndPaced follows a call of BeginPaced that has returned true.
func (f *File) EndPaced() { f.files.Scheduler.paced.Add(-1) }

// change runs a write or a sync, unless an earlier one has failed, and hides its failure from Pebble ([Fuse]). It
// chooses between the rate-limited and the direct handle for each call, since a compaction can become urgent midway.
// repeatable says that the call may be retried, which is true of a write but not of a sync.
func (f *File) change(repeatable bool, do func(disk.File) error) {
	f.files.Fuse.Change(func() (err error) {
		if !f.BeginPaced() {
			return do(f.Direct)
		}
		defer f.EndPaced()
		if f.paced == nil {
			if f.paced, err = f.files.Bulk.Edit(f.Name); err != nil {
				return err
			}
		}
		// When the disk is nearly full, the rate-limited handle refuses writes before the direct one does. A failure
		// here would stop the database for good, so the write is retried through the direct handle.
		if err = do(f.paced); disk.OutOfSpace(err) && repeatable {
			return do(f.Direct)
		}
		return err
	})
}

// ReadNext implements Read with the ReadAt of from, which is f or a type that embeds it.
func (f *File) ReadNext(from io.ReaderAt, p []byte) (int, error) {
	n, err := from.ReadAt(p, f.Offset)
	if f.Offset += int64(n); n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

// IsOpen reports whether the file is still tracked.
func (f *File) IsOpen() bool {
	_, open := f.files.opened.Load(f)
	return open
}

// Untrack is the first half of Close: it removes the file from the set of open files. It returns true only once.
func (f *File) Untrack() bool {
	_, open := f.files.opened.LoadAndDelete(f)
	return open
}

// CloseHandles is the second half of Close: it closes the underlying files.
func (f *File) CloseHandles() {
	for _, handle := range []disk.File{f.Direct, f.paced} {
		if handle != nil {
			_ = handle.Close() // what had to be durable was synced
		}
	}
}

// Write and the methods below it implement [vfs.File].

func (f *File) Write(p []byte) (int, error) {
	f.Offset += int64(len(p))
	return f.WriteAt(p, f.Offset-int64(len(p)))
}

func (f *File) WriteAt(p []byte, offset int64) (int, error) {
	f.change(true, func(handle disk.File) error {
		_, err := handle.WriteAt(p, offset)
		return err
	})
	return len(p), nil
}

func (f *File) Sync() error {
	f.change(false, disk.File.Sync)
	return nil
}

func (f *File) Read(p []byte) (int, error) { return f.ReadNext(f, p) }

// ReadAt fails once Pebble has been cut off from the disk ([Fuse]), which ends compactions early.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.files.Fuse.Cause(); err != nil {
		return 0, ReadError{err}
	}
	n, err := f.Direct.ReadAt(p, offset)
	if n == len(p) {
		return n, nil
	}
	return n, f.files.Refused(err)
}

func (f *File) Close() error {
	if f.Untrack() {
		f.CloseHandles()
	}
	return nil
}

func (f *File) Stat() (vfs.FileInfo, error)             { return fileInfo{name: f.Name, size: f.Size}, nil }
func (f *File) SyncData() error                         { return f.Sync() }
func (f *File) SyncTo(int64) (fullSync bool, err error) { return true, f.Sync() }
func (*File) Preallocate(int64, int64) error            { return nil }
func (*File) Prefetch(int64, int64) error               { return nil }
func (*File) Fd() uintptr                               { return vfs.InvalidFd }

// folder is an open folder, which Pebble only syncs.
type folder struct{ *File }

func (f folder) Sync() error {
	f.files.Fuse.Change(func() error { return f.files.FS.SyncDir(f.Name) })
	return nil
}

type fileInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func (i fileInfo) Name() string         { return filepath.Base(i.name) }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) Mode() fs.FileMode    { return i.mode }
func (i fileInfo) IsDir() bool          { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
