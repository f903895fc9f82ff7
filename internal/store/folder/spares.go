package folder

import (
	"path/filepath"
	"strconv"
	"sync/atomic"

	"github.com/afloat-raft/afloat/disk"
)

// Spares is a folder of empty files that reserve inodes, for when the file system runs out of them. A store has one beside
// each [Reserve].
type Spares struct {
	FS    disk.FS
	Dir   string
	Count int
	// whole means that no file is missing.
	whole atomic.Bool
}

// Refill makes the files that are missing, as far as there are inodes for them.
func (p *Spares) Refill() {
	if p.Count == 0 || p.whole.Swap(true) {
		return
	}
	err := p.FS.MkdirAll(p.Dir)
	for n := 0; err == nil && n < p.Count; n++ {
		var f disk.File
		if f, err = p.FS.Create(filepath.Join(p.Dir, strconv.Itoa(n))); err == nil {
			err = f.Close()
		}
	}
	if err != nil || p.FS.SyncDir(p.Dir) != nil {
		p.whole.Store(false)
	}
}

// Release frees an inode by deleting a file, unless that would leave fewer than the given quarters of them.
func (p *Spares) Release(leaveQuarters int) bool {
	files, _ := p.FS.List(p.Dir)
	files = files[min(len(files), p.Count*leaveQuarters/4):]
	if len(files) == 0 || p.FS.Remove(filepath.Join(p.Dir, files[0].Name)) != nil {
		return false
	}
	p.whole.Store(false)
	return p.FS.SyncDir(p.Dir) == nil // As with blocks, a journaling file system may not reuse the inode until then.
}
