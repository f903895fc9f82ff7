package pebble

import (
	"bufio"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/afloat-raft/afloat/disk"
)

const (
	// Work that is at leisure rests after so many bytes, which makes about 16 MiB a second.
	trickleBytes, trickleRest = 256 << 10, 15 * time.Millisecond
	// syncBytes is how much of a table a sync of the log may have to wait for.
	syncBytes = 1 << 20
)

// file is one of Pebble's open files.
type file struct {
	files *files
	name  string
	// compacted means that a compaction is writing the file, and flushed that a flush is.
	compacted, flushed bool
	syncedAt           int64 // the offset at which it last made way for the log
	// gathered holds back what those two write. Pebble hands it over a few KiB at
	// a time and out of step with pages, which the kernel is slow to take.
	gathered *bufio.Writer
	// direct is nil if the file was never really made. paced is a second
	// handle, opened when it is first needed.
	direct, paced disk.File
	size          int64 // when it was opened, which is when Pebble asks; a log's is kept up
	offset        int64 // of the next Read or Write
}

// change picks a handle anew for each call: a compaction can become urgent midway.
// A write is repeatable, and a sync is not.
func (f *file) change(repeatable bool, do func(disk.File) error) {
	f.files.fuse.change(func() (err error) {
		if !f.compacted || f.files.scheduler.urgent() {
			return do(f.direct)
		}
		if f.paced == nil {
			if f.paced, err = f.files.bulk.Edit(f.name); err != nil {
				return err
			}
		}
		// Bulk work is refused room before the log is, but to fail here would end the instance.
		if err = do(f.paced); disk.OutOfSpace(err) && repeatable {
			return do(f.direct)
		}
		return err
	})
}

func (f *file) Write(p []byte) (int, error) {
	f.offset += int64(len(p))
	if f.gathered != nil {
		n, err := f.gathered.Write(p)
		if f.offset-f.syncedAt >= trickleBytes {
			f.makeWay()
		}
		return n, err
	}
	return f.WriteAt(p, f.offset-int64(len(p)))
}

// makeWay keeps a flush or a compaction out of the log's way, by syncing it in
// small pieces. One that a write may come to wait for must not go through the
// budget, whose waits have no bound, so it rests for a fixed moment instead. And
// a flush that is behind does neither: writes are about to stop for it.
func (f *file) makeWay() {
	s := f.files.scheduler
	rest := (f.flushed || s.urgent()) && s.atLeisure(f.flushed)
	if !rest && (f.offset-f.syncedAt < syncBytes || f.flushed && s.flushIsBehind()) {
		return
	}
	f.syncedAt = f.offset
	_ = f.Sync() // an error blows the fuse
	if rest {
		time.Sleep(trickleRest)
	}
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.change(true, func(handle disk.File) error {
		_, err := handle.WriteAt(p, offset)
		return err
	})
	return len(p), nil
}

func (f *file) Sync() error {
	if f.gathered != nil {
		_ = f.gathered.Flush() // an error blows the fuse
	}
	f.change(false, disk.File.Sync)
	return nil
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	if f.offset += int64(n); n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

// ReadAt fails once the fuse has blown, which ends compactions early.
func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.files.fuse.err(); err != nil {
		return 0, readError{err}
	}
	n, err := f.direct.ReadAt(p, offset)
	if n == len(p) {
		return n, nil
	}
	return n, refused(err)
}

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{name: f.name, size: f.size}, nil }

func (f *file) Close() error {
	if _, open := f.files.open.LoadAndDelete(f); !open {
		return nil
	}
	for _, handle := range []disk.File{f.direct, f.paced} {
		if handle != nil {
			_ = handle.Close() // what had to be durable was synced
		}
	}
	return nil
}

func (f *file) SyncData() error                         { return f.Sync() }
func (f *file) SyncTo(int64) (fullSync bool, err error) { return true, f.Sync() }
func (*file) Preallocate(int64, int64) error            { return nil }
func (*file) Prefetch(int64, int64) error               { return nil }
func (*file) Fd() uintptr                               { return vfs.InvalidFd }

// folder is an open folder, which Pebble only syncs.
type folder struct{ *file }

func (f folder) Sync() error {
	f.files.fuse.change(func() error { return f.files.fs.SyncDir(f.name) })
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
