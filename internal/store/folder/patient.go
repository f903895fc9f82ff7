package folder

import (
	"errors"
	"io"
	"syscall"

	"github.com/afloat-raft/afloat/disk"
)

// PatientFS is a view of the disk that repeats a call which fails for want of space or of a file descriptor.
//
// That is safe because a write which is refused for want of space has lost nothing: it leaves no dirty page that
// the kernel will fail to store. A sync that has failed is never repeated.
type PatientFS struct {
	disk.FS
	// MakeRoom is called when the disk is full, with the bytes that are needed, or 0 for a new name. It reports whether to try again.
	MakeRoom func(bytes int) bool
	// AwaitDescriptor is called when no descriptor is left. It waits a little, and reports whether to try again.
	AwaitDescriptor func() bool
	// Freed is called after a file was truncated or removed.
	Freed func()
}

// opening repeats a call that takes a path, for as long as it finds no free file descriptor. Even a rename or a removal
// needs one, since it opens the file's folders.
func (p *PatientFS) opening(do func() error) error {
	for {
		if err := do(); !OutOfDescriptors(err) || !p.AwaitDescriptor() {
			return err
		}
	}
}

// naming is like opening, but also repeats the call while the disk is full. It is for a call that creates a name, and
// so may need an inode, or a block for the folder.
func (p *PatientFS) naming(do func() error) error {
	for {
		if err := p.opening(do); !disk.OutOfSpace(err) || !p.MakeRoom(0) {
			return err
		}
	}
}

func (p *PatientFS) Create(path string) (f disk.File, err error) {
	err = p.naming(func() error { f, err = p.FS.Create(path); return err })
	return p.wrap(f, err)
}

func (p *PatientFS) Edit(path string) (f disk.File, err error) {
	err = p.opening(func() error { f, err = p.FS.Edit(path); return err })
	return p.wrap(f, err)
}

func (p *PatientFS) Open(path string) (f disk.File, err error) {
	err = p.opening(func() error { f, err = p.FS.Open(path); return err })
	return f, err
}

func (p *PatientFS) List(dir string) (list []disk.Info, err error) {
	err = p.opening(func() error { list, err = p.FS.List(dir); return err })
	return list, err
}

func (p *PatientFS) Lock(path string) (lock io.Closer, err error) {
	err = p.opening(func() error { lock, err = p.FS.Lock(path); return err })
	return lock, err
}

func (p *PatientFS) Remove(path string) error {
	defer p.Freed()
	return p.opening(func() error { return p.FS.Remove(path) })
}

func (p *PatientFS) SyncDir(dir string) error {
	return p.opening(func() error { return p.FS.SyncDir(dir) })
}

func (p *PatientFS) Link(from, to string) error {
	return p.opening(func() error { return p.FS.Link(from, to) })
}

func (p *PatientFS) MkdirAll(dir string) error {
	return p.naming(func() error { return p.FS.MkdirAll(dir) })
}

func (p *PatientFS) Rename(from, to string) error {
	return p.naming(func() error { return p.FS.Rename(from, to) })
}

func (p *PatientFS) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return patientFile{f, p}, nil
}

type patientFile struct {
	disk.File
	fs *PatientFS
}

// Beneath implements [disk.Layer].
func (f patientFile) Beneath() disk.File { return f.File }

func (f patientFile) Truncate(size int64) error {
	defer f.fs.Freed()
	return f.File.Truncate(size)
}

func (f patientFile) WriteAt(b []byte, offset int64) (done int, err error) {
	for again := false; ; again = true {
		n, err := f.File.WriteAt(b[done:], offset+int64(done))
		done += n
		wanted := len(b) - done
		if again { // another program has taken the room, and is likely to do so again
			wanted = 1
		}
		if !disk.OutOfSpace(err) || !f.fs.MakeRoom(wanted) {
			return done, err
		}
	}
}

// OutOfDescriptors reports whether a call failed because the process or the system has no file descriptor left.
// Such a call has done nothing, and has not even tried a sync.
func OutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
