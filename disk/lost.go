package disk

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// Lost reports whether a path is known to lead to no file any more. If open is not nil, it also reports a path that leads to another
// file than that one, which fsys must have opened. Only a file system with a method of this name can tell.
func Lost(fsys FS, path string, open File) bool {
	teller, ok := fsys.(interface {
		Lost(path string, open File) bool
	})
	return ok && teller.Lost(path, open)
}

func (osFS) Lost(path string, open File) bool {
	named, err := os.Stat(path)
	f, isOpen := open.(*osFile)
	if err != nil || !isOpen {
		return isAbsent(err)
	}
	held, err := f.Stat()
	return err == nil && !os.SameFile(named, held)
}

// Lost serves [Lost].
func (p *Pinned) Lost(path string, open File) bool { return Lost(OS(), path, open) }

// Lost serves [Lost].
func (s *Sim) Lost(path string, open File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	named, err := s.findFile(path)
	f, isOpen := open.(*simFile)
	if err != nil || !isOpen {
		return isAbsent(err)
	}
	return f.life == s.life && named.inode != f.node.inode
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
