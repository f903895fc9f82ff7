package disk

import (
	"io/fs"
	"os"
	"syscall"
	_ "unsafe" // for go:linkname
)

// Go lets a thread keep its processor through an ordinary system call, in the hope that the call is short. Its monitor
// thread then wakes every 20 µs to see whether the processor is needed, which costs more than the sync that it watches.
// With timer slack the monitor takes milliseconds instead, in which a host with one processor would do nothing else.
// So a sync gives its processor up at once. The runtime keeps these two functions for other packages: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// syncBy syncs a file with the system call that has a number, and a name.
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

// callWithoutProcessor must not grow its stack, or call instrumented code, while it has no processor.
//
//go:nosplit
//go:norace
func callWithoutProcessor(number, fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall(number, fd, 0, 0)
	exitsyscall()
	return errno
}
