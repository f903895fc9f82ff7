//go:build unix

package vmclock

import (
	"io/fs"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapCounter maps exactly the first page, read-only, since the driver refuses any other mapping.
func mapCounter(f *os.File) (*Counter, error) {
	page, err := unix.Mmap(int(f.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, &fs.PathError{Op: "mmap", Path: f.Name(), Err: err}
	}
	c := &Counter{value: (*atomic.Uint64)(unsafe.Pointer(&page[counterOffset]))} //nolint:gosec // the hypervisor writes this word
	runtime.AddCleanup(c, func(page []byte) { _ = unix.Munmap(page) }, page)
	return c, nil
}
