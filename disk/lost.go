package disk

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// Lost reports whether the file at path is known to be gone. If open is not nil, it also reports true if path now names
// a different file than open, which fsys must have opened. It always reports false unless fsys has a method Lost.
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

// Lost implements the function [Lost] for this file system.
func (p *Pinned) Lost(path string, open File) bool { return Lost(OS(), path, open) }

// Lost implements the function [Lost] for this file system.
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
