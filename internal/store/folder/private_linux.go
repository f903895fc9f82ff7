package folder

import (
	"os"

	"golang.org/x/sys/unix"
)

func inMemory(f *os.File) bool {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &stat) != nil {
		return false
	}
	kind := uint32(stat.Type) // its type differs between processors
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC
}
