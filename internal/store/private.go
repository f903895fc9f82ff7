//go:build unix

package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat/disk"
)

// privateFolder is a real runtime folder that is fit for marks: it is in memory,
// apart from the store, and only this user can change it. It is held open, and
// was judged by its descriptor, so nothing can be put in its place afterwards.
type privateFolder struct {
	*os.File
	stat unix.Stat_t
	// held has each mark that has been opened, locked.
	held map[string]*os.File
}

// openPrivate opens dir, or this user's folder inside it if all users share it, as
// they do /dev/shm. With create it makes what is missing.
func openPrivate(dir, storeDir string, create bool) (*privateFolder, error) {
	dir = filepath.Clean(dir)
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) && create {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
	}
	folder, err := openFolder(unix.AT_FDCWD, dir, dir)
	if err != nil {
		return nil, err
	}
	var store unix.Stat_t
	switch {
	case !inMemory(folder.File):
		err = errOnDisk
	case unix.Stat(storeDir, &store) == nil && store.Dev == folder.stat.Dev:
		err = errTogether
	case folder.private():
		return folder, nil
	case folder.stat.Mode&unix.S_ISVTX != 0 && (folder.stat.Uid == 0 || ours(&folder.stat)):
		// The sticky bit keeps the others from moving a folder of ours.
		defer folder.Close()
		return folder.inner(create)
	case ours(&folder.stat):
		err = errExposed
	default:
		err = errNotOurs
	}
	return nil, errors.Join(err, folder.Close())
}

func openFolder(parent int, name, path string) (*privateFolder, error) {
	fd, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	switch {
	case errors.Is(err, unix.ELOOP), errors.Is(err, unix.ENOTDIR):
		return nil, errLink
	case errors.Is(err, fs.ErrPermission):
		return nil, errNotOurs
	case err != nil:
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	folder := &privateFolder{File: os.NewFile(uintptr(fd), path), held: map[string]*os.File{}}
	if err := unix.Fstat(fd, &folder.stat); err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}

func sameFileSystem(a, b string) bool {
	var first, second unix.Stat_t
	return unix.Stat(a, &first) == nil && unix.Stat(b, &second) == nil && first.Dev == second.Dev
}

func ours(stat *unix.Stat_t) bool { return int(stat.Uid) == os.Geteuid() }

func (p *privateFolder) private() bool { return ours(&p.stat) && p.stat.Mode&0o022 == 0 }

// inner opens this user's folder in a shared one. Anybody can take a name there
// first, so it is afloat-UID or else afloat-UID.N, whichever is ours or is free.
func (p *privateFolder) inner(create bool) (*privateFolder, error) {
	first := fmt.Sprintf("afloat-%d", os.Geteuid())
	taken, err := p.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	slices.Sort(taken)
	for _, name := range taken {
		if name == first || strings.HasPrefix(name, first+".") {
			if folder, err := p.openIfPrivate(name); folder != nil || err != nil {
				return folder, err
			}
		}
	}
	for n, name := 1, first; create; n, name = n+1, fmt.Sprintf("%s.%d", first, n) {
		// It may exist because another host of this user has just made it.
		if err := unix.Mkdirat(int(p.Fd()), name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, &fs.PathError{Op: "mkdir", Path: filepath.Join(p.Name(), name), Err: err}
		}
		if folder, err := p.openIfPrivate(name); folder != nil || err != nil {
			return folder, err
		}
	}
	return nil, fs.ErrNotExist
}

// openIfPrivate returns nil for anything but a private folder.
func (p *privateFolder) openIfPrivate(name string) (*privateFolder, error) {
	folder, err := openFolder(int(p.Fd()), name, filepath.Join(p.Name(), name))
	switch {
	case errors.Is(err, errUnfit), errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err == nil && !folder.private():
		return nil, folder.Close()
	}
	return folder, err
}

// open takes a link, or another user's file, for no file. It may date from when
// the folder was not private. With create, it is replaced.
func (p *privateFolder) open(name string, create bool) (disk.File, error) {
	path, flags := filepath.Join(p.Name(), name), unix.O_RDWR|unix.O_NOFOLLOW|unix.O_CLOEXEC
	var stat unix.Stat_t
	err := unix.Fstatat(int(p.Fd()), name, &stat, unix.AT_SYMLINK_NOFOLLOW)
	if err == nil && (stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Nlink != 1 || !ours(&stat) || stat.Mode&0o022 != 0) {
		if !create {
			return nil, fs.ErrNotExist
		}
		if err := p.remove(name); err != nil {
			return nil, err
		}
	}
	if create {
		flags |= unix.O_CREAT
	}
	fd, err := unix.Openat(int(p.Fd()), name, flags, 0o600)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	f := os.NewFile(uintptr(fd), path)
	if strings.HasSuffix(name, markSuffix) {
		return p.holdMark(name, f)
	}
	return disk.FileOf(f), nil
}

// holdMark locks a mark, from its first opening until the folder is closed. A store and its copies share
// one mark, and it must not vouch for two at once: each would be proven without what the other has promised.
func (p *privateFolder) holdMark(name string, f *os.File) (disk.File, error) {
	held := p.held[name]
	if held != nil && sameFile(held, f) {
		return heldMark{disk.FileOf(held)}, f.Close()
	} else if held != nil { // it has been replaced since
		return disk.FileOf(f), nil
	}
	switch err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		return nil, errors.Join(fmt.Errorf("%w: another process has a copy of this store open, and holds its mark; stop that one first", ErrLocked), f.Close())
	case err != nil:
		return nil, errors.Join(fmt.Errorf("lock the mark: %w", err), f.Close())
	}
	p.held[name] = f
	return heldMark{disk.FileOf(f)}, nil
}

func (p *privateFolder) lost(mark string) bool {
	held, err := p.held[mark].Stat()
	if err != nil {
		return false
	}
	named, err := os.Lstat(filepath.Join(p.Name(), mark))
	return errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(held, named)
}

// heldMark is closed with its folder.
type heldMark struct{ disk.File }

func (heldMark) Close() error { return nil }

func sameFile(a, b *os.File) bool {
	first, errA := a.Stat()
	second, errB := b.Stat()
	return errA == nil && errB == nil && os.SameFile(first, second)
}

// Close unlocks first: a child process that is just being started shares the descriptors.
func (p *privateFolder) Close() (err error) {
	for _, f := range p.held {
		err = errors.Join(err, unix.Flock(int(f.Fd()), unix.LOCK_UN), f.Close())
	}
	clear(p.held)
	return errors.Join(err, p.File.Close())
}

func (p *privateFolder) remove(name string) error {
	if err := unix.Unlinkat(int(p.Fd()), name, 0); err != nil {
		return &fs.PathError{Op: "remove", Path: filepath.Join(p.Name(), name), Err: err}
	}
	return nil
}
