package folder

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/disk"
)

// SyncedFiles tracks the open files that a backend has synced while it held the second copy in a migration, and that
// may still be in the page cache. They are evicted before that copy is verified, so that the reads reach the device, or
// else when they are closed. They are not evicted at each sync, since the next append would then wait for a read of the
// log's last page.
type SyncedFiles struct {
	// IsMirror says that the backend now holds the second copy of the store's data. The primary backend's files are not
	// tracked.
	IsMirror atomic.Bool
	// Ahead is nil unless the files are being read ahead.
	Ahead atomic.Pointer[ReadAhead]

	mu    sync.Mutex
	files map[*uncachedFile]bool
}

func (s *SyncedFiles) add(f *uncachedFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		s.files = map[*uncachedFile]bool{}
	}
	s.files[f] = true
}

func (s *SyncedFiles) remove(f *uncachedFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.files, f)
}

// Evict takes all the tracked files out of the page cache.
func (s *SyncedFiles) Evict() (err error) {
	s.mu.Lock()
	files := s.files
	s.files = nil
	s.mu.Unlock()
	for f := range files {
		err = errors.Join(err, f.evictIfSynced())
	}
	return err
}

// UncachedFS is a view of the disk that adds each file to Synced when it is synced.
type UncachedFS struct {
	disk.FS
	Synced *SyncedFiles
	// SaveLog, unless nil, replaces [disk.Write.Save] for the files of this view. Only the view for the log sets it.
	SaveLog func(disk.Write) error
}

func (u UncachedFS) Create(path string) (disk.File, error) { return u.wrap(u.FS.Create, path) }

func (u UncachedFS) Edit(path string) (disk.File, error) { return u.wrap(u.FS.Edit, path) }

func (u UncachedFS) wrap(open func(string) (disk.File, error), path string) (disk.File, error) {
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	return &uncachedFile{File: f, path: path, among: u.Synced, saveLog: u.SaveLog}, nil
}

type uncachedFile struct {
	disk.File
	path    string
	among   *SyncedFiles
	saveLog func(disk.Write) error
	// synced says that the second backend has synced the file since it was last evicted.
	synced atomic.Bool
	// evicting keeps Close from overtaking an eviction.
	evicting sync.Mutex
}

func (f *uncachedFile) ReadAt(b []byte, offset int64) (int, error) {
	if ahead := f.among.Ahead.Load(); ahead != nil && len(b) < StretchBytes {
		ahead.fetch(f.path, offset)
	}
	return f.File.ReadAt(b, offset)
}

func (f *uncachedFile) Sync() error { return f.noteSync(f.File.Sync()) }

// Save implements [disk.Saver].
func (f *uncachedFile) Save(b []byte, offset int64) error {
	w := disk.Write{File: f.File, Bytes: b, Offset: offset}
	if f.saveLog == nil {
		return f.noteSync(w.Save())
	}
	return f.noteSync(f.saveLog(w))
}

// Beneath implements [disk.Layer].
func (f *uncachedFile) Beneath() disk.File {
	if f.among.IsMirror.Load() {
		return nil
	}
	return f.File
}

func (f *uncachedFile) noteSync(err error) error {
	if err == nil && f.among.IsMirror.Load() && !f.synced.Swap(true) {
		f.among.add(f)
	}
	return err
}

func (f *uncachedFile) evictIfSynced() error {
	f.evicting.Lock()
	defer f.evicting.Unlock()
	if !f.synced.Swap(false) {
		return nil
	}
	return f.Evict()
}

func (f *uncachedFile) Close() error {
	err := f.evictIfSynced()
	f.among.remove(f)
	return errors.Join(err, f.File.Close())
}
