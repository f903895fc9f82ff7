//go:build !race

package rawtcp

import (
	"syscall"
	"unsafe"
)

const supported = true

// maxRawBytes is the largest transfer that uses a raw system call. The runtime cannot stop the world during such a
// call, so it must be short.
const maxRawBytes = 64 << 10

func read(fd uintptr, p []byte) (int, error) { return transfer(syscall.SYS_READ, fd, p) }

func write(fd uintptr, p []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, p) }

//nolint:gosec // a system call takes a pointer
func transfer(trap, fd uintptr, p []byte) (int, error) {
	for {
		var n uintptr
		var errno syscall.Errno
		if len(p) <= maxRawBytes {
			n, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		} else {
			n, _, errno = syscall.Syscall(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		}
		switch errno { //nolint:exhaustive // the rest are all errors
		case 0:
			return int(n), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}
