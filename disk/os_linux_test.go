package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsCountedInFragmentsAndNotInTheSizeOfATransfer(t *testing.T) {
	virtiofs := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bavail: 1000}
	if got := freeBytes(&virtiofs); got != 4096*1000 {
		t.Fatalf("1,000 blocks of 4,096 bytes count as %d bytes", got)
	}
}

func TestAFileSystemThatReportsNoSizeIsNotFull(t *testing.T) {
	ramfs, full := unix.Statfs_t{Frsize: 4096}, unix.Statfs_t{Frsize: 4096, Blocks: 1000}
	if freeBytes(&ramfs) < 1<<40 || freeBytes(&full) != 0 {
		t.Fatalf("one without a size has %d bytes free, and a full one %d", freeBytes(&ramfs), freeBytes(&full))
	}
}
