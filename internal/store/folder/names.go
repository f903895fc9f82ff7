package folder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// NamesInterval is the least time between two checks that a backend's files still exist. It grows by as much again for
// every namesPerInterval files, which bounds the cost of checking.
const NamesInterval, namesPerInterval = 200 * time.Millisecond, 256

// Names is a view of the disk that knows which files a backend has, and can look whether they are still there.
//
// An open file can be written, synced and read after someone has deleted it, moved it or mounted over it, but no later start would find it.
// So the store calls [Names.Look] a few times a second.
//
// A name is forgotten before the backend itself removes or renames it, and counts as lost only if it was known both before and after the look.
// So a compaction is never mistaken for a loss.
type Names struct {
	disk.FS

	mu    sync.Mutex // never held across I/O
	known map[string]*name
	open  map[*namedFile]bool // those that can be written
	// leaving counts, for each path, the removals and renames that are in flight. departures counts all that have ever begun.
	leaving    map[string]int
	departures uint64
	// learning is set while the backend opens. The files that it lists or reads then are those that a start needs.
	learning bool
	// puttingBack makes Close save a copy of each open file that was deleted or moved. PutBackOnClose sets it.
	puttingBack bool
	// openAt and closedAt are the times at which Look next checks the open files and the others.
	openAt, closedAt time.Duration
}

// StopLearning is called once the backend has opened. From then on, to list or read a file does not make its name known.
func (n *Names) StopLearning() { n.locked(func() { n.learning = false }) }

// PutBackOnClose makes Close save a copy of each open file that was deleted or moved, under its original name.
func (n *Names) PutBackOnClose() { n.locked(func() { n.puttingBack = true }) }

func (n *Names) locked(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

// making runs a call that creates or opens a file at path, and records the name. If the backend removes
// or renames that path during the call, the name that is returned is not among the known ones.
func (n *Names) making(path string, call func() error) (*name, error) {
	n.mu.Lock()
	made := n.known[path]
	if made == nil {
		if made = (&name{path: path}); n.leaving[path] == 0 {
			n.known[path] = made
		}
	}
	n.mu.Unlock()
	err := call()
	n.mu.Lock()
	defer n.mu.Unlock()
	if made.made = made.made || err == nil; !made.made && n.known[path] == made {
		delete(n.known, path)
	}
	return made, err
}

// leave forgets a name that is about to be removed or renamed, and keeps it from being learned again
// until left is called. The caller holds mu for both calls.
func (n *Names) leave(path string) (left func()) {
	delete(n.known, path)
	n.leaving[path]++
	n.departures++
	return func() {
		if n.leaving[path]--; n.leaving[path] == 0 {
			delete(n.leaving, path)
		}
	}
}

// learn runs a call that finds existing files. It records their names if the backend is still opening and has removed no file during the call.
func (n *Names) learn(call func() (paths []string)) {
	n.mu.Lock()
	learning, departures := n.learning && len(n.leaving) == 0, n.departures
	n.mu.Unlock()
	paths := call()
	if !learning {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, path := range paths {
		if n.departures == departures && n.known[path] == nil {
			n.known[path] = &name{path: path, made: true}
		}
	}
}

func (n *Names) Open(path string) (f disk.File, err error) {
	n.learn(func() []string {
		if f, err = n.FS.Open(path); err != nil {
			return nil
		}
		return []string{path}
	})
	return f, err
}

func (n *Names) List(dir string) (list []disk.Info, err error) {
	n.learn(func() (paths []string) {
		list, err = n.FS.List(dir)
		for _, info := range list {
			if !info.IsDir {
				paths = append(paths, filepath.Join(dir, info.Name))
			}
		}
		return paths
	})
	return list, err
}

func (n *Names) Create(path string) (disk.File, error) { return n.hold(path, n.FS.Create) }

func (n *Names) Edit(path string) (disk.File, error) { return n.hold(path, n.FS.Edit) }

func (n *Names) hold(path string, open func(string) (disk.File, error)) (_ disk.File, err error) {
	f := &namedFile{names: n}
	f.name, err = n.making(filepath.Clean(path), func() (err error) {
		f.File, err = open(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	n.locked(func() { n.open[f] = true })
	return f, nil
}

func (n *Names) Link(from, to string) error {
	_, err := n.making(filepath.Clean(to), func() error { return n.FS.Link(from, to) })
	return err
}

func (n *Names) Remove(path string) error {
	var left func()
	n.locked(func() { left = n.leave(filepath.Clean(path)) })
	defer n.locked(left)
	return n.FS.Remove(path)
}

// Rename moves the known name, so that files which are open under it are looked for at the new path. If a folder is renamed, the files in it are forgotten.
func (n *Names) Rename(from, to string) error {
	from, to = filepath.Clean(from), filepath.Clean(to)
	n.mu.Lock()
	before := n.known[from]
	if before == nil {
		maps.DeleteFunc(n.known, func(path string, _ *name) bool { return strings.HasPrefix(path, from+string(filepath.Separator)) })
	}
	leftFrom, leftTo := n.leave(from), n.leave(to)
	n.mu.Unlock()
	err := n.FS.Rename(from, to)
	n.mu.Lock()
	defer n.mu.Unlock()
	leftFrom()
	if leftTo(); err == nil && before != nil && n.leaving[to] == 0 {
		after := &name{path: to, made: true}
		n.known[to] = after
		for f := range n.open {
			if f.name == before {
				f.name = after
			}
		}
	}
	return err
}

// CheckOpen returns [backend.ErrDamaged] if a file that the backend has open for writing is no longer at its path.
func (n *Names) CheckOpen() error {
	held := map[*namedFile]*name{}
	n.locked(func() {
		for f := range n.open {
			if n.known[f.name.path] == f.name {
				held[f] = f.name
			}
		}
	})
	var lost []string
	for f, known := range held {
		if disk.Lost(n.FS, known.path, f.File) {
			n.locked(func() {
				if n.known[known.path] == known && n.open[f] {
					lost = append(lost, known.path)
				}
			})
		}
	}
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s has been deleted, moved or mounted over while it was in use", backend.ErrDamaged, slices.Min(lost))
}

// ForgetLost forgets the known files that are gone and are not open for writing. It returns the path of one of them, or "".
// That is not an error, since only the backend knows whether it still needs the file.
func (n *Names) ForgetLost() (lost string) {
	closed := map[*name]bool{}
	n.locked(func() {
		for _, known := range n.known {
			closed[known] = known.made
		}
		for f := range n.open {
			delete(closed, f.name)
		}
	})
	for known, made := range closed {
		if made && disk.Lost(n.FS, known.path, nil) {
			n.locked(func() {
				if n.known[known.path] == known {
					delete(n.known, known.path)
					lost = max(lost, known.path)
				}
			})
		}
	}
	return lost
}

// Look calls ForgetLost and CheckOpen, each if it is due at the time now, and returns their results.
func (n *Names) Look(now time.Duration) (lost string, err error) {
	due := func(at *time.Duration, count int) bool {
		if now < *at {
			return false
		}
		*at = now + NamesInterval*time.Duration(1+count/namesPerInterval)
		return true
	}
	n.mu.Lock()
	open, closed := due(&n.openAt, len(n.open)), due(&n.closedAt, len(n.known))
	n.mu.Unlock()
	if open {
		err = n.CheckOpen()
	}
	if closed {
		lost = n.ForgetLost()
	}
	return lost, err
}

// name represents a path from when a file is created there until the backend removes it. A later file at the same path
// gets a new name value.
type name struct {
	path string
	made bool // false while the call that makes it is in flight
}

type namedFile struct {
	disk.File
	names *Names
	name  *name // under names.mu
}

// Beneath implements [disk.Layer].
func (f *namedFile) Beneath() disk.File { return f.File }

func (f *namedFile) Close() error {
	n := f.names
	n.mu.Lock()
	path, putBack := f.name.path, n.puttingBack && n.open[f] && n.known[f.name.path] == f.name
	delete(n.open, f)
	n.mu.Unlock()
	var err error
	if putBack && disk.Lost(n.FS, path, nil) {
		err = f.putBack(path)
	}
	return errors.Join(err, f.File.Close())
}

// putBack saves a copy of an open file under the name that the file has lost, since closing it would discard what may be the last copy of its writes.
// It creates no folder, so it writes nothing into a store that someone has emptied on purpose.
func (f *namedFile) putBack(path string) error {
	fsys, staged := f.names.FS, path+".lost"
	size, err := f.Size()
	if err != nil {
		return err
	}
	to, err := fsys.Create(staged)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrReplaced) {
		return nil
	} else if err != nil {
		return fmt.Errorf("put %s back: %w", path, err)
	}
	if _, err = io.CopyN(io.NewOffsetWriter(to, 0), io.NewSectionReader(f, 0, size), size); err == nil {
		err = to.Sync()
	}
	if err = errors.Join(err, to.Close()); err == nil {
		err = fsys.Rename(staged, path)
	}
	if err != nil {
		_ = fsys.Remove(staged) // no start reads it
		return fmt.Errorf("put %s back: %w", path, err)
	}
	return fsys.SyncDir(filepath.Dir(path))
}

// NewNames returns a view of fsys for a backend that is about to open.
func NewNames(fsys disk.FS) *Names {
	return &Names{FS: fsys, known: map[string]*name{}, open: map[*namedFile]bool{}, leaving: map[string]int{}, learning: true}
}
