package faulty

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

const (
	// syncTime is what a healthy sync takes: long enough for a kill to land inside one.
	syncTime = 500 * time.Microsecond
	// trapTime is how long after a trap is set off it kills the host, even if fewer than Trap.Spare changes have
	// followed.
	trapTime = 100 * time.Millisecond
)

var backendName = regexp.MustCompile("flat|pebble|bolt")

// faultyFS is the real file system, with the ordered faults injected and every change recorded for undoing.
type faultyFS struct {
	disk.FS
	orders *standing
	undo   *undo

	mu      sync.Mutex
	tripped *Trap  // the trap that was set off
	watched string // the folder in which it counts
	spared  int
}

// before is called ahead of every change. It kills the process if a trap says so.
func (f *faultyFS) before(what, path string, data []byte) {
	trap := f.orders.Load().Trap
	if trap == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.tripped == nil {
		if !strings.Contains(path, trap.Path) || trap.Authority != "" && string(backendName.Find(data)) != trap.Authority ||
			f.orders.panel.Sprung() != "" {
			return
		}
		f.tripped, f.watched = trap, filepath.Dir(path)
		time.AfterFunc(trapTime, func() { f.die("what follows " + what + " " + path) })
	}
	if f.tripped.Path == "" || path == f.watched || filepath.Dir(path) == f.watched {
		if f.spared++; f.spared > f.tripped.Spare {
			f.die(what + " " + path)
		}
	}
}

func (f *faultyFS) die(before string) {
	_ = os.WriteFile(f.orders.panel.path("sprung.tmp"), []byte(before), 0o600)
	_ = os.Rename(f.orders.panel.path("sprung.tmp"), f.orders.panel.path("sprung"))
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

func (f *faultyFS) full(path string) bool {
	o := f.orders.Load()
	return o.Full && strings.Contains(path, o.Only)
}

// sync simulates a sync: it waits for as long as the orders say, and returns EIO if they make it fail.
func (f *faultyFS) sync(path string) error {
	for began := time.Now(); time.Since(began) < syncTime+f.orders.Load().SlowSync; {
		time.Sleep(syncTime)
	}
	if o := f.orders.Load(); o.FailSync && strings.Contains(path, o.Only) {
		return &fs.PathError{Op: "sync", Path: path, Err: syscall.EIO}
	}
	return nil
}

func (f *faultyFS) Create(path string) (disk.File, error) {
	f.before("create", path, nil)
	if f.full(path) {
		return nil, &fs.PathError{Op: "create", Path: path, Err: syscall.ENOSPC}
	}
	if err := f.undo.create(path); err != nil {
		return nil, err
	}
	file, err := f.Edit(path)
	if err != nil {
		return nil, err
	}
	if err := file.Truncate(0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *faultyFS) Open(path string) (disk.File, error) { return f.open(path, os.O_RDONLY) }
func (f *faultyFS) Edit(path string) (disk.File, error) { return f.open(path, os.O_RDWR) }

func (f *faultyFS) open(path string, flags int) (disk.File, error) {
	file, err := f.undo.open(path, flags)
	if err != nil {
		return nil, err
	}
	return &faultyFile{file, f}, nil
}

func (f *faultyFS) Remove(path string) error {
	f.before("remove", path, nil)
	return f.undo.change(func() error { return os.Remove(path) }, path)
}

func (f *faultyFS) Rename(from, to string) error {
	f.before("rename", from, nil)
	return f.undo.change(func() error { return os.Rename(from, to) }, to, from)
}

func (f *faultyFS) Link(from, to string) error {
	f.before("link", to, nil)
	return f.undo.change(func() error { return os.Link(from, to) }, to)
}

// MkdirAll makes the same names durable as disk.OS does: that of each folder that it makes, and that of the first one
// that it finds to exist.
func (f *faultyFS) MkdirAll(dir string) error {
	f.before("make", dir, nil)
	if _, err := os.Stat(dir); err != nil {
		if err := errors.Join(f.MkdirAll(filepath.Dir(dir)), os.MkdirAll(dir, 0o700)); err != nil {
			return err
		}
	}
	return f.undo.syncDir(filepath.Dir(dir))
}

func (f *faultyFS) SyncDir(dir string) error {
	f.before("sync", dir, nil)
	if _, err := os.Stat(dir); err != nil {
		return err
	}
	if err := f.sync(dir); err != nil {
		return err
	}
	return f.undo.syncDir(dir)
}

func (f *faultyFS) Free(dir string) (int64, error) {
	if f.full(dir) {
		return 0, nil
	}
	return f.FS.Free(dir)
}

type faultyFile struct {
	*recordedFile
	fs *faultyFS
}

func (f *faultyFile) WriteAt(b []byte, offset int64) (int, error) {
	f.fs.before("write", f.Name(), b)
	if f.fs.full(f.Name()) {
		if size, err := f.Size(); err == nil && offset+int64(len(b)) > size {
			n, _ := f.recordedFile.WriteAt(b[:max(0, size-offset)], offset)
			return n, &fs.PathError{Op: "write", Path: f.Name(), Err: syscall.ENOSPC}
		}
	}
	return f.recordedFile.WriteAt(b, offset)
}

func (f *faultyFile) Truncate(size int64) error {
	f.fs.before("truncate", f.Name(), nil)
	return f.recordedFile.Truncate(size)
}

// Allocate only sets the size, and reserves no blocks, since this disk is full only when its orders say so.
func (f *faultyFile) Allocate(size int64) error {
	if now, err := f.Size(); err != nil || now >= size {
		return err
	}
	if f.fs.full(f.Name()) {
		return &fs.PathError{Op: "allocate", Path: f.Name(), Err: syscall.ENOSPC}
	}
	return f.Truncate(size)
}

func (f *faultyFile) Sync() error {
	f.fs.before("sync", f.Name(), nil)
	return f.sync(func() error { return f.fs.sync(f.Name()) })
}
