//go:build unix && !linux

package folder

import (
	"os"

	"golang.org/x/sys/unix"
)

func inMemory(f *os.File) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &stat) == nil && unix.ByteSliceToString(stat.Fstypename[:]) == "tmpfs"
}
