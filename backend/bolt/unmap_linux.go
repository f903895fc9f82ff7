package bolt

import (
	"os"
	"syscall"
)

// unmapPages releases the pages of a read-only file mapping. The mapping stays valid, and faults pages in again when
// they are next used.
func unmapPages(address uintptr, bytes int64) error {
	if _, _, errno := syscall.Syscall(syscall.SYS_MADVISE, address, uintptr(bytes), syscall.MADV_DONTNEED); errno != 0 {
		return os.NewSyscallError("madvise", errno)
	}
	return nil
}
