package store

import (
	"sync/atomic"

	"github.com/afloat-raft/afloat/disk"
)

// uncachedFS is an instance's view of the disk. While the instance is the mirror,
// what it syncs leaves the page cache, so that verification reads it from the
// device. Nothing else reads a mirror, so the cache is better spent on the authority.
type uncachedFS struct {
	disk.FS
	isMirror *atomic.Bool
}

func (u uncachedFS) Create(path string) (disk.File, error) { return u.wrap(u.FS.Create(path)) }
func (u uncachedFS) Edit(path string) (disk.File, error)   { return u.wrap(u.FS.Edit(path)) }

func (u uncachedFS) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return uncachedFile{f, u.isMirror}, nil
}

type uncachedFile struct {
	disk.File
	isMirror *atomic.Bool
}

func (f uncachedFile) Sync() error {
	if err := f.File.Sync(); err != nil || !f.isMirror.Load() {
		return err
	}
	return f.Evict()
}
