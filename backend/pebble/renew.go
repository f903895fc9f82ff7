package pebble

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// Renew implements [backend.Renewer]. It repairs or replaces what Open reads: INSTANCE, the manifest, the options file,
// the tables and the log.
func (b *instance) Renew() (bytes int, done bool, err error) {
	if b.options.ReadOnly {
		return 0, true, errReadOnly
	}
	if err = b.files.mendCopies(); err == nil {
		err = b.checkTables()
	}
	if err == nil {
		err = b.write(b.flush) // after a flush, no Open needs the log so far
	}
	return 0, true, errors.Join(err, b.folder.Renew()) // even after a failure
}

// copies keeps in memory the contents of Pebble's metadata files, by name, because Pebble cannot be asked to write them
// again. These are the manifest and the options file, which each Open writes anew and which are only appended to, and
// the marker files, which are empty.
type copies struct {
	sync.Mutex
	of map[string][]byte
}

func (c *copies) add(name string, b []byte) {
	if !pebbledb.HoldsData(name) {
		c.Lock()
		defer c.Unlock()
		c.of[name] = append(c.of[name], b...)
	}
}

// addMarker records path if it is a marker file, whose name tells Pebble its format version or its current manifest.
func (c *copies) addMarker(path string) {
	if strings.HasPrefix(filepath.Base(path), "marker.") {
		c.Lock()
		defer c.Unlock()
		c.of[path] = []byte{}
	}
}

// move follows a file to its new name, or forgets it if that is "".
func (c *copies) move(from, to string) {
	if pebbledb.HoldsData(from) { // data files have no copy, and must not wait for the lock that mendCopies holds
		return
	}
	c.Lock()
	defer c.Unlock()
	if b, ok := c.of[from]; ok && to != "" {
		c.of[to] = b
	}
	delete(c.of, from)
}

// mendCopies rewrites each metadata file that is missing, or that does not begin with its copy in memory. A crash
// during that changes no intact byte.
func (fsys *files) mendCopies() error {
	fsys.copies.Lock()
	defer fsys.copies.Unlock()
	for name, want := range fsys.copies.of {
		f, err := fsys.FS.Edit(name)
		if errors.Is(err, fs.ErrNotExist) && !fsys.isOpen(name) && fsys.Fuse.Cause() == nil { // An open file is not recreated, since Pebble would go on writing to the deleted one.
			if f, err = fsys.FS.Create(name); err == nil {
				fsys.Fuse.Change(f.Sync)
				fsys.Fuse.Change(func() error { return fsys.FS.SyncDir(fsys.Dir) })
			}
		}
		if err != nil {
			return err
		}
		_ = f.Evict() // if this fails, the page cache is read instead
		found := make([]byte, len(want))
		if n, _ := f.ReadAt(found, 0); !bytes.Equal(found[:n], want) {
			fsys.Fuse.Change(func() error {
				if fsys.isOpen(name) { // Pebble may be appending to it.
					_, err = f.WriteAt(want, 0)
				} else {
					err = disk.Overwrite(f, want)
				}
				if err != nil {
					return err
				}
				return f.Sync()
			})
		}
		_ = f.Close() // what had to be durable was synced
	}
	return fsys.Fuse.Cause()
}

func (fsys *files) isOpen(name string) bool {
	for f := range fsys.OpenFiles() {
		if f, ours := f.(*file); ours && f.Name == name {
			return true
		}
	}
	return false
}
