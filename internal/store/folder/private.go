//go:build unix

package folder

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

// privateFolder is a real runtime folder that is fit to hold watermarks (marks): it is in memory, on another file
// system than the store, and only this user can change it. Those checks are made on its descriptor, which is then held
// open, so no other folder can be put in its place afterwards.
type privateFolder struct {
	*os.File
	stat unix.Stat_t
	// held has, by name, each watermark file that has been opened. Those files stay open and locked until Close.
	held map[string]*os.File
}

// OpenPrivate opens dir as the runtime folder of the store in storeDir, or fails with [ErrUnfit]. If all users share dir,
// as they do /dev/shm, it opens this user's own folder inside it. With create, it makes the folders that are missing.
func OpenPrivate(dir, storeDir string, create bool) (Runtime, error) {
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
		err = ErrOnDisk
	case unix.Stat(storeDir, &store) == nil && store.Dev == folder.stat.Dev:
		err = ErrTogether
	case folder.private():
		return folder, nil
	case folder.stat.Mode&unix.S_ISVTX != 0 && (folder.stat.Uid == 0 || ours(&folder.stat)):
		// The sticky bit keeps other users from moving this user's subfolder.
		defer folder.Close()
		inner, err := folder.inner(create)
		if err != nil {
			return nil, err
		}
		return inner, nil
	case ours(&folder.stat):
		err = ErrExposed
	default:
		err = ErrNotOurs
	}
	return nil, errors.Join(err, folder.Close())
}

func openFolder(parent int, name, path string) (*privateFolder, error) {
	fd, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	switch {
	case errors.Is(err, unix.ELOOP), errors.Is(err, unix.ENOTDIR):
		return nil, ErrLink
	case errors.Is(err, fs.ErrPermission):
		return nil, ErrNotOurs
	case err != nil:
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	folder := &privateFolder{File: os.NewFile(uintptr(fd), path), held: map[string]*os.File{}}
	if err := unix.Fstat(fd, &folder.stat); err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}

// SameFileSystem reports whether two paths exist and are on one device.
func SameFileSystem(a, b string) bool {
	var first, second unix.Stat_t
	return unix.Stat(a, &first) == nil && unix.Stat(b, &second) == nil && first.Dev == second.Dev
}

func ours(stat *unix.Stat_t) bool { return int(stat.Uid) == os.Geteuid() }

func (p *privateFolder) private() bool { return ours(&p.stat) && p.stat.Mode&0o022 == 0 }

// inner opens this user's folder inside a shared one. Another user may have taken the name afloat-UID first,
// so it uses the first of afloat-UID and afloat-UID.N that is ours, or else makes one that is free.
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

// openIfPrivate opens a subfolder. It returns nil, and no error, if that is absent or is not a folder that only this user can change.
func (p *privateFolder) openIfPrivate(name string) (*privateFolder, error) {
	folder, err := openFolder(int(p.Fd()), name, filepath.Join(p.Name(), name))
	switch {
	case errors.Is(err, ErrUnfit), errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err == nil && !folder.private():
		return nil, folder.Close()
	}
	return folder, err
}

// Open implements [Runtime]. It treats a link, or a file that another user owns or may write, as absent, since that may
// date from when the folder was not private. With create, such a file is replaced.
func (p *privateFolder) Open(name string, create bool) (disk.File, error) {
	path, flags := filepath.Join(p.Name(), name), unix.O_RDWR|unix.O_NOFOLLOW|unix.O_CLOEXEC
	var stat unix.Stat_t
	err := unix.Fstatat(int(p.Fd()), name, &stat, unix.AT_SYMLINK_NOFOLLOW)
	if err == nil && (stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Nlink != 1 || !ours(&stat) || stat.Mode&0o022 != 0) {
		if !create {
			return nil, fs.ErrNotExist
		}
		if err := p.Remove(name); err != nil {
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
	if strings.HasSuffix(name, MarkSuffix) {
		return p.holdMark(name, f)
	}
	return disk.FileOf(f), nil
}

// holdMark locks a watermark file, which records how far a store's disk is synced, from its first opening until the
// folder is closed. A store and its copies share that file, which must not show two of them to be current at once: each
// would vote and count in quorums without knowing what the other has promised.
func (p *privateFolder) holdMark(name string, f *os.File) (disk.File, error) {
	held := p.held[name]
	if held != nil && sameFile(held, f) {
		return heldMark{disk.FileOf(held)}, f.Close()
	} else if held != nil { // it has been replaced since
		return disk.FileOf(f), nil
	}
	switch err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		return nil, errors.Join(fmt.Errorf("%w: another process has a copy of this store open, and holds its mark; stop that one first", disk.ErrLocked), f.Close())
	case err != nil:
		return nil, errors.Join(fmt.Errorf("lock the mark: %w", err), f.Close())
	}
	p.held[name] = f
	return heldMark{disk.FileOf(f)}, nil
}

func (p *privateFolder) Lost(mark string) bool {
	held, err := p.held[mark].Stat()
	if err != nil {
		return false
	}
	named, err := os.Lstat(filepath.Join(p.Name(), mark))
	return errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(held, named)
}

// heldMark is a locked watermark file. Closing it does nothing, since the lock must last until the folder is closed.
type heldMark struct{ disk.File }

func (heldMark) Close() error { return nil }

func sameFile(a, b *os.File) bool {
	first, errA := a.Stat()
	second, errB := b.Stat()
	return errA == nil && errB == nil && os.SameFile(first, second)
}

// Close unlocks the watermark files before it closes them. A child process that is just being started shares their
// descriptors, and would keep the locks.
func (p *privateFolder) Close() (err error) {
	for _, f := range p.held {
		err = errors.Join(err, unix.Flock(int(f.Fd()), unix.LOCK_UN), f.Close())
	}
	clear(p.held)
	return errors.Join(err, p.File.Close())
}

func (p *privateFolder) Remove(name string) error {
	if err := unix.Unlinkat(int(p.Fd()), name, 0); err != nil {
		return &fs.PathError{Op: "remove", Path: filepath.Join(p.Name(), name), Err: err}
	}
	return nil
}
