package store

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
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A file that is open can be written, synced and read after someone has deleted it, moved it or mounted over it, but no start would find it.
// So each instance reaches the disk through a view that knows which names its backend has, and the store looks for those a few times a second.
//
// A name is forgotten before the backend removes or renames it, and counts as lost only if it was known both before and after the look.
// So no compaction can pass for a loss.

const (
	// namesInterval is the time between two looks. It is that much longer for each namesPerInterval names, which bounds their cost.
	namesInterval    = 2 * tick
	namesPerInterval = 256
)

// names is an instance's innermost view of the disk.
type names struct {
	disk.FS

	mu    sync.Mutex // never held across I/O
	known map[string]*name
	open  map[*namedFile]bool // those that can be written
	// leaving counts the calls in flight that take a name away, by its path, and departures all that have begun.
	leaving    map[string]int
	departures uint64
	// learning is set while the backend opens. The files that it lists or reads then are those that a start needs.
	learning bool
	// puttingBack has each open file that has lost its name stored under that again as it is closed.
	puttingBack bool
	// openAt and closedAt are when the two kinds of file are next looked for.
	openAt, closedAt time.Duration
}

// name is one spell in which a path should lead to a file.
type name struct {
	path string
	made bool // false while the call that makes it is in flight
}

type namedFile struct {
	disk.File
	names *names
	name  *name // under names.mu
}

func newNames(fsys disk.FS) *names {
	return &names{FS: fsys, known: map[string]*name{}, open: map[*namedFile]bool{}, leaving: map[string]int{}, learning: true}
}

func (n *names) locked(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

// making runs a call after which a path leads to a file. If that name is taken away meanwhile, the result is not among the known ones.
func (n *names) making(path string, call func() error) (*name, error) {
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

// leave forgets a name, and keeps it from being learned until left is called. Both need mu.
func (n *names) leave(path string) (left func()) {
	delete(n.known, path)
	n.leaving[path]++
	n.departures++
	return func() {
		if n.leaving[path]--; n.leaving[path] == 0 {
			delete(n.leaving, path)
		}
	}
}

// learn runs a call that finds files, and notes them if the backend is opening, and has removed none meanwhile.
func (n *names) learn(call func() (paths []string)) {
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

func (n *names) Open(path string) (f disk.File, err error) {
	n.learn(func() []string {
		if f, err = n.FS.Open(path); err != nil {
			return nil
		}
		return []string{path}
	})
	return f, err
}

func (n *names) List(dir string) (list []disk.Info, err error) {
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

func (n *names) Create(path string) (disk.File, error) { return n.hold(path, n.FS.Create) }
func (n *names) Edit(path string) (disk.File, error)   { return n.hold(path, n.FS.Edit) }

func (n *names) hold(path string, open func(string) (disk.File, error)) (_ disk.File, err error) {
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

func (n *names) Link(from, to string) error {
	_, err := n.making(filepath.Clean(to), func() error { return n.FS.Link(from, to) })
	return err
}

func (n *names) Remove(path string) error {
	var left func()
	n.locked(func() { left = n.leave(filepath.Clean(path)) })
	defer n.locked(left)
	return n.FS.Remove(path)
}

// Rename has the open files follow their name. Of a folder that is renamed, all files are forgotten.
func (n *names) Rename(from, to string) error {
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

// putBack stores a copy of a file under the name that it has lost, since closing it would end what may be the last copy of its writes.
// It makes no folder, so it writes nothing into a store that someone has emptied.
func (f *namedFile) putBack(path string) error {
	fsys, staged := f.names.FS, path+".lost"
	size, err := f.Size()
	if err != nil {
		return err
	}
	to, err := fsys.Create(staged)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrFolderReplaced) {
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

// checkOpen fails if a file that the backend can write to has lost its name.
func (n *names) checkOpen() error {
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

// forgetLost forgets the files that are gone and were not open, and returns one of them, or "". Only the backend knows whether it needed them.
func (n *names) forgetLost() (lost string) {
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

// look does whichever of forgetLost and checkOpen is due.
func (n *names) look(now time.Duration) (lost string, err error) {
	due := func(at *time.Duration, count int) bool {
		if now < *at {
			return false
		}
		*at = now + namesInterval*time.Duration(1+count/namesPerInterval)
		return true
	}
	n.mu.Lock()
	open, closed := due(&n.openAt, len(n.open)), due(&n.closedAt, len(n.known))
	n.mu.Unlock()
	if open {
		err = n.checkOpen()
	}
	if closed {
		lost = n.forgetLost()
	}
	return lost, err
}

// watchNames stops the store if the authority is writing to a file that no start would find. The loss of any other file has the authority checked.
func (s *Store) watchNames() {
	s.mu.Lock()
	var authority *instance
	if s.serving {
		authority = s.borrowForBackground()
	}
	s.mu.Unlock()
	if authority == nil {
		return
	}
	defer s.giveBack(authority)

	lost, err := authority.names.look(s.options.Now())
	if err != nil {
		_ = s.stop(err)
		return
	}
	if lost != "" {
		s.log.Error("a file of the authority is gone, so all of it is checked", "path", lost)
		s.askForCheck(wholeCopy)
	}
	path := filepath.Join(s.options.Dir, record.Name)
	if gone := disk.Lost(s.options.FS, path, nil); s.recordGone.Swap(gone) != gone && gone {
		s.askForCheck(startOnly) // which writes it again
	}
}

// watchNames does the same for the mirror. The loss of a file that is not open has the mirror reopened and verified.
func (m *mirror) watchNames() (found bool, err error) {
	lost, err := m.names.look(m.s.options.Now())
	return m.verifyIfLost(lost) || err != nil, unopenable(err)
}

func (m *mirror) verifyIfLost(path string) (isLost bool) {
	if path != "" {
		m.s.log.Error("a file of the mirror is gone, so all of it is verified", "path", path)
		m.s.ask(&m.s.asked.verifies)
	}
	return path != ""
}
