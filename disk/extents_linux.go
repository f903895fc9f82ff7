//go:build amd64 || arm64

package disk

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from Linux's Documentation/filesystems/fiemap.rst.
const (
	fiemapRequest    = 0xc020660b
	fiemapLastExtent = 0x1
)

type fiemap struct {
	start, length           uint64
	flags, mapped, count, _ uint32
	extents                 [32]fiemapExtent
}

type fiemapExtent struct {
	logical, physical, length uint64
	_                         [2]uint64
	flags                     uint32
	_                         [3]uint32
}

// writtenUpTo returns how far the file has plain written blocks from an offset on, with no hole, and none that is only set aside.
// It may stop short of that, and returns the offset if it cannot tell. A file's size does not show this: a restore may have made holes of its zeros.
func (f *osFile) writtenUpTo(offset int64) int64 {
	size, err := f.Size()
	if err != nil || size <= offset {
		return offset
	}
	conn, err := f.SyscallConn()
	if err != nil {
		return offset
	}
	m, failure := fiemap{start: uint64(offset), length: uint64(size - offset), count: uint32(len(fiemap{}.extents))}, unix.EBADF
	_ = conn.Control(func(fd uintptr) {
		_, _, failure = unix.Syscall(unix.SYS_IOCTL, fd, fiemapRequest, uintptr(unsafe.Pointer(&m))) //nolint:gosec // a system call takes a pointer
	})
	if failure != 0 {
		return offset
	}
	end := m.start
	for _, e := range m.extents[:m.mapped] {
		if e.logical > end || e.flags&^fiemapLastExtent != 0 {
			break
		}
		end = e.logical + e.length
	}
	return min(int64(end), size)
}
