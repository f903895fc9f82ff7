package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/disk"
)

// syncedFiles are the open files that an instance has synced as the mirror, and that may still be in the page cache.
// They leave it before a verification, so that this reads the device, or else when they are closed.
// To evict a log at each sync would have the next batch wait for a read of its last page.
type syncedFiles struct {
	isMirror atomic.Bool
	// ahead is nil unless the files are being read ahead.
	ahead atomic.Pointer[readAhead]

	mu    sync.Mutex
	files map[*uncachedFile]bool
}

func (s *syncedFiles) add(f *uncachedFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		s.files = map[*uncachedFile]bool{}
	}
	s.files[f] = true
}

func (s *syncedFiles) remove(f *uncachedFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.files, f)
}

// evict takes them all out of the page cache.
func (s *syncedFiles) evict() (err error) {
	s.mu.Lock()
	files := s.files
	s.files = nil
	s.mu.Unlock()
	for f := range files {
		err = errors.Join(err, f.evictIfSynced())
	}
	return err
}

// uncachedFS is an instance's view of the disk, which keeps its syncedFiles.
type uncachedFS struct {
	disk.FS
	synced *syncedFiles
	// offer is nil in the views that are not for the log.
	offer *copyOffer
}

func (u uncachedFS) Create(path string) (disk.File, error) { return u.wrap(u.FS.Create, path) }
func (u uncachedFS) Edit(path string) (disk.File, error)   { return u.wrap(u.FS.Edit, path) }

func (u uncachedFS) wrap(open func(string) (disk.File, error), path string) (disk.File, error) {
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	return &uncachedFile{File: f, path: path, among: u.synced, offer: u.offer}, nil
}

type uncachedFile struct {
	disk.File
	path  string
	among *syncedFiles
	offer *copyOffer
	// synced says that the mirror has synced the file since it was last evicted.
	synced atomic.Bool
	// evicting keeps Close from overtaking an eviction.
	evicting sync.Mutex
}

func (f *uncachedFile) ReadAt(b []byte, offset int64) (int, error) {
	if ahead := f.among.ahead.Load(); ahead != nil && len(b) < stretchBytes {
		ahead.fetch(f.path, offset)
	}
	return f.File.ReadAt(b, offset)
}

func (f *uncachedFile) Sync() error { return f.noteSync(f.File.Sync()) }

// Save implements [disk.Saver].
func (f *uncachedFile) Save(b []byte, offset int64) error {
	w := disk.Write{File: f.File, Bytes: b, Offset: offset}
	if f.offer == nil {
		return f.noteSync(w.Save())
	}
	if len(b) > 0 && f.among.isMirror.Load() {
		switch around := f.offer.around; {
		case around != nil:
			f.offer.around = nil
			return f.noteSync(around(w))
		case trial == "no-sync":
			_, err := f.WriteAt(b, offset)
			return f.noteSync(err)
		case trial == "no-flush":
			return f.noteSync(w.WriteOutOnly())
		}
	}
	return f.noteSync(f.offer.saveLog(w))
}

// Beneath implements [disk.Layer].
func (f *uncachedFile) Beneath() disk.File {
	if f.among.isMirror.Load() {
		return nil
	}
	return f.File
}

func (f *uncachedFile) noteSync(err error) error {
	if err == nil && f.among.isMirror.Load() && !f.synced.Swap(true) {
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
