package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat/bench/caps"
)

// volume is an ext4 file system of a fixed size, on a loop device of its own.
// So the kernel can say what one host stores, reads and writes. It needs root.
type volume struct {
	dir, device string
	// bound, if set, is where one of its folders is mounted too.
	bound string
	// emptyBytes is what the file system uses while it holds no file.
	emptyBytes float64
}

// newVolume makes a sparse image, and mounts it on dir.
func newVolume(dir, image string, size float64) (*volume, error) {
	v := &volume{dir: dir}
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(image, nil, 0o600), os.Truncate(image, int64(size)&^4095)); err != nil {
		return nil, err
	}
	var err error
	if v.device, err = output("losetup", "--find", "--show", "--direct-io=on", image); err != nil {
		return nil, err
	}
	// The inode tables are written now, so that the kernel does not do it during a measurement.
	_, err = output("mkfs.ext4", "-q", "-b4096", "-m0", "-Elazy_itable_init=0,lazy_journal_init=0", v.device)
	if err == nil {
		err = errors.Join(v.mount(), os.Remove(filepath.Join(dir, "lost+found")))
	}
	if err != nil {
		return nil, errors.Join(err, v.remove())
	}
	v.emptyBytes, _ = v.space()
	return v, nil
}

func output(program string, args ...string) (string, error) {
	out, err := exec.Command(program, args...).CombinedOutput()
	if out = bytes.TrimSpace(out); err != nil {
		return "", fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return string(out), nil
}

// mount uses discard, so that the image takes only the room that is in use.
func (v *volume) mount() error { return unix.Mount(v.device, v.dir, "ext4", 0, "discard") }

func unmount(dir string) error {
	if err := caps.WhileBusy(func() error { return unix.Unmount(dir, 0) }); err != nil {
		return fmt.Errorf("unmount %s: %w", dir, err)
	}
	return nil
}

// bind mounts one of the volume's folders on another.
func (v *volume) bind(folder, on string) error {
	err := errors.Join(os.MkdirAll(on, 0o755), unix.Mount(folder, on, "", unix.MS_BIND, ""))
	if err == nil {
		v.bound = on
	}
	return err
}

func (v *volume) remove() error {
	unmountErr := unmount(v.dir)
	if v.bound != "" {
		unmountErr = errors.Join(unmountErr, unmount(v.bound))
	}
	_, err := output("losetup", "--detach", v.device)
	return errors.Join(unmountErr, err)
}

// space returns the bytes in use and those that are free, as df counts them.
func (v *volume) space() (used, free float64) {
	var stat unix.Statfs_t
	_ = unix.Statfs(v.dir, &stat) // it is mounted
	return float64(stat.Blocks-stat.Bfree) * float64(stat.Bsize), float64(stat.Bavail) * float64(stat.Bsize)
}

// traffic returns the bytes that the device has read and written, the file system's journal included.
func (v *volume) traffic() (read, written float64) {
	const sectorsRead, sectorsWritten = 2, 6
	text, _ := os.ReadFile(filepath.Join("/sys/block", filepath.Base(v.device), "stat"))
	counters := strings.Fields(string(text))
	if len(counters) > sectorsWritten {
		read, _ = strconv.ParseFloat(counters[sectorsRead], 64)
		written, _ = strconv.ParseFloat(counters[sectorsWritten], 64)
	}
	return 512 * read, 512 * written
}

// fillTo makes the volume at least some share full, with a file that is not the store's.
func (v *volume) fillTo(share float64) error {
	used, free := v.space()
	missing := int64(share*(used+free) - used)
	if missing <= 0 {
		return nil
	}
	f, err := os.Create(filepath.Join(v.dir, "ballast"))
	if err != nil {
		return err
	}
	v.emptyBytes += float64(missing)
	return errors.Join(unix.Fallocate(int(f.Fd()), 0, 0, missing), f.Close())
}

// losePower drops all that has not reached the device, and mounts the volume again. Every process that wrote to the
// volume must have ended.
func (v *volume) losePower() error {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	f, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(f.Fd()), shutdown, withoutFlush), f.Close(), unmount(v.dir)); err != nil {
		return err
	}
	return v.mount()
}

// diskUse returns the bytes that a folder's files take. A file with several names counts once.
func diskUse(dir string) (total float64) {
	counted := map[uint64]bool{}
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err != nil {
			return nil //nolint:nilerr // files come and go
		}
		if stat, ok := info.Sys().(*syscall.Stat_t); ok && !counted[stat.Ino] {
			counted[stat.Ino] = true
			total += 512 * float64(stat.Blocks)
		}
		return nil
	})
	return total
}

// evict drops a folder's files from the page cache, so that reading them costs what it would on a small machine.
func evict(dir string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if f, err := os.Open(path); err == nil { // files come and go
			_ = unix.Fdatasync(int(f.Fd())) // a dirty page would stay
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			f.Close()
		}
		return nil
	})
}
