package disk

import (
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// place is a name in a folder, which may be vacant.
type place struct {
	folder *node
	name   string
}

func (p place) occupant() *node { return p.folder.names[p.name] }

// relink is one atomic change of name. A creation has no from, and a removal no to.
type relink struct {
	from, to place
	node     *node
}

func (r relink) persist() {
	if r.from.folder != nil {
		delete(r.from.folder.durable, r.from.name)
	}
	if r.to.folder != nil {
		r.to.folder.durable[r.to.name] = r.node
	}
}

func (s *Sim) relink(r relink) {
	dropped := r.node
	if r.from.folder != nil {
		delete(r.from.folder.names, r.from.name)
	} else {
		r.node.links++
	}
	if r.to.folder != nil {
		dropped = r.to.occupant()
		r.to.folder.names[r.to.name] = r.node
	}
	if dropped != nil {
		if dropped.links--; dropped.links == 0 {
			s.used -= dropped.size()
		}
	}
	s.relinks = append(s.relinks, r)
}

// persistNames makes the changes of name in one folder durable.
func (s *Sim) persistNames(folder *node) {
	// A move between folders is atomic, so making it durable makes all earlier changes of name durable too.
	lastMove := -1
	for i, r := range s.relinks {
		if a, b := r.from.folder, r.to.folder; a != nil && b != nil && a != b && (a == folder || b == folder) {
			lastMove = i
		}
	}
	var pending []relink
	for i, r := range s.relinks {
		if i <= lastMove || r.from.folder == folder || r.to.folder == folder {
			r.persist()
		} else {
			pending = append(pending, r)
		}
	}
	s.relinks = pending
}

func (s *Sim) find(path string) (*node, error) {
	n := s.root
	for name := range strings.SplitSeq(filepath.Clean(path), "/") {
		if name == "" || name == "." {
			continue
		}
		if !n.isFolder() {
			return nil, syscall.ENOTDIR
		}
		if n = n.names[name]; n == nil {
			return nil, syscall.ENOENT
		}
	}
	return n, nil
}

func (s *Sim) findFile(path string) (*node, error) {
	n, err := s.find(path)
	if err == nil && n.isFolder() {
		return nil, syscall.EISDIR
	}
	return n, err
}

func (s *Sim) findFolder(path string) (*node, error) {
	n, err := s.find(path)
	if err == nil && !n.isFolder() {
		return nil, syscall.ENOTDIR
	}
	return n, err
}

func (s *Sim) findPlace(path string) (place, error) {
	dir, name := filepath.Split(filepath.Clean(path))
	folder, err := s.findFolder(dir)
	return place{folder, name}, err
}

// inFolder runs an operation on the folder that it names.
func (s *Sim) inFolder(op Op, run func(*node) error) error {
	return s.do(op, func() error {
		folder, err := s.findFolder(op.Path)
		if err != nil {
			return err
		}
		return run(folder)
	})
}

// Create implements [FS].
func (s *Sim) Create(path string) (f File, err error) {
	err = s.do(Op{Kind: OpCreate, Path: path}, func() error {
		at, err := s.findPlace(path)
		if err != nil {
			return err
		}
		n := at.occupant()
		switch {
		case n == nil:
			n = &node{inode: &inode{}}
			s.relink(relink{to: at, node: n})
		case n.isFolder():
			return syscall.EISDIR
		default:
			s.used -= n.size()
			n.truncate(0)
		}
		f = &simFile{sim: s, node: n, path: path, life: s.life, writable: true}
		return nil
	})
	return f, err
}

// Open implements [FS].
func (s *Sim) Open(path string) (File, error) { return s.open(path, false) }

// Edit implements [FS].
func (s *Sim) Edit(path string) (File, error) { return s.open(path, true) }

func (s *Sim) open(path string, writable bool) (f File, err error) {
	err = s.do(Op{Kind: OpOpen, Path: path}, func() error {
		n, err := s.findFile(path)
		if err == nil {
			f = &simFile{sim: s, node: n, path: path, life: s.life, writable: writable}
		}
		return err
	})
	return f, err
}

// Remove implements [FS].
func (s *Sim) Remove(path string) error {
	return s.do(Op{Kind: OpRemove, Path: path}, func() error {
		at, err := s.findPlace(path)
		switch {
		case err != nil:
			return err
		case at.occupant() == nil:
			return syscall.ENOENT
		case len(at.occupant().names) > 0:
			return syscall.ENOTEMPTY
		}
		s.relink(relink{from: at, node: at.occupant()})
		return nil
	})
}

// Rename implements [FS].
func (s *Sim) Rename(from, to string) error {
	return s.do(Op{Kind: OpRename, Path: to}, func() error {
		source, err := s.findPlace(from)
		if err != nil {
			return err
		}
		target, err := s.findPlace(to)
		if err != nil {
			return err
		}
		switch n, old := source.occupant(), target.occupant(); {
		case n == nil:
			return syscall.ENOENT
		case n == old:
		case old != nil && (old.isFolder() || n.isFolder()):
			return syscall.EEXIST
		default:
			s.relink(relink{source, target, n})
		}
		return nil
	})
}

// Link implements [FS].
func (s *Sim) Link(from, to string) error {
	return s.do(Op{Kind: OpLink, Path: to}, func() error {
		source, err := s.findFile(from)
		if err != nil {
			return err
		}
		target, err := s.findPlace(to)
		if err != nil {
			return err
		}
		if target.occupant() != nil {
			return syscall.EEXIST
		}
		s.relink(relink{to: target, node: &node{inode: source.inode}})
		return nil
	})
}

// SameFile implements the function [SameFile] for this file system.
func (s *Sim) SameFile(a, b string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, firstErr := s.findFile(a)
	second, secondErr := s.findFile(b)
	return firstErr == nil && secondErr == nil && first.inode == second.inode
}

// MkdirAll implements [FS].
func (s *Sim) MkdirAll(dir string) error {
	return s.do(Op{Kind: OpMkdir, Path: dir}, func() error {
		folder := s.root
		for name := range strings.SplitSeq(filepath.Clean(dir), "/") {
			if name == "" || name == "." {
				continue
			}
			at := place{folder, name}
			if at.occupant() == nil {
				s.relink(relink{to: at, node: newFolder()})
			}
			if folder.durable[name] != at.occupant() {
				s.persistNames(folder)
			}
			if folder = at.occupant(); !folder.isFolder() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// List implements [FS].
func (s *Sim) List(dir string) (list []Info, err error) {
	err = s.inFolder(Op{Kind: OpList, Path: dir}, func(folder *node) error {
		for name, n := range folder.names {
			list = append(list, Info{Name: name, Size: n.size(), IsDir: n.isFolder()})
		}
		return nil
	})
	slices.SortFunc(list, func(a, b Info) int { return strings.Compare(a.Name, b.Name) })
	return list, err
}

// SyncDir implements [FS].
func (s *Sim) SyncDir(dir string) error {
	return s.inFolder(Op{Kind: OpSyncDir, Path: dir}, func(folder *node) error {
		s.persistNames(folder)
		return nil
	})
}

// Free implements [FS].
func (s *Sim) Free(dir string) (free int64, err error) {
	err = s.inFolder(Op{Kind: OpFree, Path: dir}, func(*node) error {
		free = max(0, s.capacity-s.used)
		return nil
	})
	return free, err
}

// Lock implements [FS].
func (s *Sim) Lock(path string) (lock io.Closer, err error) {
	err = s.do(Op{Kind: OpLock, Path: path}, func() error {
		n, err := s.find(path)
		if err != nil {
			return err
		}
		if n.lockedIn == s.life {
			return ErrLocked
		}
		n.lockedIn = s.life
		lock = &simLock{s, n, s.life}
		return nil
	})
	return lock, err
}

type simLock struct {
	sim  *Sim
	node *node // nil once released
	life uint64
}

func (l *simLock) Close() error {
	l.sim.mu.Lock()
	defer l.sim.mu.Unlock()
	if l.node == nil {
		return fs.ErrClosed
	}
	if l.life == l.sim.life {
		l.node.lockedIn = 0
	}
	l.node = nil
	return nil
}
