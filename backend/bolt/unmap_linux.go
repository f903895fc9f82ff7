package bolt

import (
	"os"
	"syscall"
)

// unmapPages lets go of the pages of a file that is mapped for reading. The mapping stays, and brings back those that are next used.
func unmapPages(address uintptr, bytes int64) error {
	if _, _, errno := syscall.Syscall(syscall.SYS_MADVISE, address, uintptr(bytes), syscall.MADV_DONTNEED); errno != 0 {
		return os.NewSyscallError("madvise", errno)
	}
	return nil
}
