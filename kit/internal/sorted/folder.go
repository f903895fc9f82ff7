package sorted

import (
	"fmt"
	"path/filepath"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

const (
	suffix = ".run"
	// maxOpen is the most sorted files (runs) of a folder that are open at once.
	maxOpen = 4096
	// BulkBytes is the size from which a run counts as bulk I/O. The caller should write such a run within the host's
	// I/O budget, and Delete removes it within that budget.
	BulkBytes = 16 << 20
)

// Folder keeps immutable sorted files (runs) in the folder of a Pebble database. They share that database's failure
// state: all writes stop once one has failed or the database is closed.
type Folder struct {
	files         *pebbledb.Files
	failed        func(error)
	guides, opens queue
}

// NewFolder returns a folder that caches in memory up to guideBytes of its sorted files' page indexes and Bloom
// filters. It calls failed when a file is corrupt or cannot be read.
func NewFolder(files *pebbledb.Files, guideBytes int, failed func(error)) *Folder {
	return &Folder{files: files, failed: failed, guides: queue{limit: guideBytes}, opens: queue{limit: maxOpen}}
}

// Run returns a handle on an existing run. Its reference count is 0.
func (f *Folder) Run(info Info) *Run { return &Run{Info: info, folder: f} }

func nameOf(number uint64) string { return fmt.Sprintf("%016x%s", number, suffix) }

func (r *Run) path() string { return filepath.Join(r.folder.files.Dir, nameOf(r.Number)) }

// Sync syncs the folder, which makes the names of new sorted files durable. A failure stops all further writes to the
// database.
func (f *Folder) Sync() { f.files.Fuse.Change(func() error { return f.files.FS.SyncDir(f.files.Dir) }) }

// Sweep checks the folder at startup. It fails unless each of the given runs has a file of the right size. It then
// deletes the files of all other runs, unless the folder is read-only.
func (f *Folder) Sweep(runs []*Run) error {
	list, err := f.files.FS.List(f.files.Dir)
	if err != nil {
		return f.files.Refused(err)
	}
	others := map[string]int64{}
	for _, file := range list {
		if filepath.Ext(file.Name) == suffix {
			others[file.Name] = file.Size
		}
	}
	for _, r := range runs {
		name := nameOf(r.Number)
		if others[name] != int64(r.Bytes) {
			return fmt.Errorf("%w: %s is missing, or does not have its %d bytes", backend.ErrDamaged, name, r.Bytes)
		}
		delete(others, name)
	}
	for name := range others {
		if !f.files.ReadOnly {
			f.files.Fuse.Change(func() error { return f.files.FS.Remove(filepath.Join(f.files.Dir, name)) })
		}
	}
	return nil
}

// Hold adds a reference.
func (r *Run) Hold() { r.refs.Add(1) }

// Release drops a reference, and reports whether that was the last.
func (r *Run) Release() bool { return r.refs.Add(-1) == 0 }

// Delete removes the run's file. Nobody may hold the run, and no state that a crash could return to may need it. Delete
// may wait for the I/O budget.
func (r *Run) Delete() {
	r.close()
	files := r.folder.files
	files.Fuse.Change(func() error {
		if r.Bytes >= BulkBytes && (files.Scarce == nil || !files.Scarce()) {
			return disk.RemoveInSteps(files.Bulk, r.path())
		}
		return files.FS.Remove(r.path())
	})
}

func (r *Run) readAt(b []byte, offset uint64) (err error) {
	for r.mu.RLock(); r.file == nil; r.mu.RLock() {
		r.mu.RUnlock()
		if err := r.open(); err != nil {
			return r.failed(err)
		}
	}
	_, err = r.file.ReadAt(b, int64(offset))
	if r.mu.RUnlock(); err != nil {
		return r.failed(err)
	}
	return nil
}

func (r *Run) open() (err error) {
	r.folder.opens.add(1, r.close)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil {
		r.file, err = r.folder.files.Open(r.path())
	}
	return err
}

func (r *Run) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file != nil {
		_ = r.file.Close() // It was only read.
		r.file = nil
	}
}

// queue limits a resource that the sorted files hold, such as file descriptors or cached indexes, by dropping the
// oldest item first. An item that is still in use is soon fetched again, and the items of deleted files age out.
type queue struct {
	mu          sync.Mutex
	limit, used int
	items       []queued
}

type queued struct {
	size int
	drop func()
}

func (q *queue) add(size int, drop func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.items, q.used = append(q.items, queued{size, drop}), q.used+size; q.used > q.limit; q.items = q.items[1:] {
		q.items[0].drop()
		q.used, q.items[0] = q.used-q.items[0].size, queued{}
	}
}
