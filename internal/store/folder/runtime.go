package folder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
)

// MarkSuffix ends the name of a watermark file, which records how far a store's disk is synced. A real runtime folder
// locks such a file for as long as the folder is open.
const MarkSuffix = ".mark"

// Runtime is the folder that holds the watermarks (marks), whose files survive the process but not a reboot. Nothing in
// it is synced. A watermark is replaced by one small write, which killing the process cannot tear.
type Runtime interface {
	// Open opens a file for reading and writing, and never empties it.
	Open(name string, create bool) (disk.File, error)
	// Remove deletes a file.
	Remove(name string) error
	// Lost reports whether a watermark file that was opened here has since been deleted or moved.
	Lost(mark string) bool
	io.Closer
}

// ReadFile returns the content of a file in a runtime folder. It returns nil if there is no such file, or if folder is nil.
func ReadFile(folder Runtime, name string) ([]byte, error) {
	if folder == nil {
		return nil, nil
	}
	f, err := folder.Open(name, false)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(f, 0, size))
}

// ErrUnfit says that a real folder cannot be trusted with the file that records how far a store's disk is synced. The
// other errors wrap it, and give the reason.
var (
	ErrUnfit    = errors.New("the runtime folder is unfit for a mark")
	ErrNotOurs  = fmt.Errorf("%w: it is another user's", ErrUnfit)
	ErrLink     = fmt.Errorf("%w: it is a symbolic link or a file", ErrUnfit)
	ErrExposed  = fmt.Errorf("%w: other users may replace what it holds", ErrUnfit)
	ErrOnDisk   = fmt.Errorf("%w: it is not on tmpfs, so a restore could bring an old mark back", ErrUnfit)
	ErrTogether = fmt.Errorf("%w: it is on the store's own file system, so one copy could bring both back", ErrUnfit)
)

// Given returns a runtime folder on a file system of the caller's, who guarantees that it is private and is never restored.
func Given(fsys disk.FS, dir string) Runtime { return givenFolder{fsys, dir} }

type givenFolder struct {
	fs  disk.FS
	dir string
}

func (g givenFolder) Open(name string, create bool) (disk.File, error) {
	f, err := g.fs.Edit(filepath.Join(g.dir, name))
	if !create || !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	if err := g.fs.MkdirAll(g.dir); err != nil {
		return nil, err
	}
	return g.fs.Create(filepath.Join(g.dir, name))
}

func (g givenFolder) Remove(name string) error { return g.fs.Remove(filepath.Join(g.dir, name)) }

func (givenFolder) Lost(string) bool { return false }

func (givenFolder) Close() error { return nil }
