package disk

import (
	"io/fs"
	"os"
	"syscall"
	_ "unsafe" // for go:linkname
)

// Go lets a thread keep its processor (P) through an ordinary system call, in the hope that the call is short. The
// runtime's monitor thread (sysmon) then wakes every 20 µs to see whether the P is needed, which costs more than the
// sync itself. With timer slack the monitor takes milliseconds instead, during which a host with one P would do nothing
// else. So a sync releases its P at once. The runtime keeps these two functions available to other packages: see
// go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// syncBy syncs f with the given system call, fsync or fdatasync, and releases the P meanwhile. name is for the error.
func syncBy(number uintptr, name string, f *os.File) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	failure := syscall.EINTR
	err = raw.Control(func(fd uintptr) {
		for failure == syscall.EINTR {
			failure = callWithoutProcessor(number, fd)
		}
	})
	if err == nil && failure != 0 {
		err = &fs.PathError{Op: name, Path: f.Name(), Err: failure}
	}
	return err
}

// callWithoutProcessor makes a system call on fd with the P released. Until it has a P again, it must not grow its
// stack or call instrumented code.
//
//go:nosplit
//go:norace
func callWithoutProcessor(number, fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall(number, fd, 0, 0)
	exitsyscall()
	return errno
}
