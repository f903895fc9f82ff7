package disk

import (
	"fmt"
	"hash/fnv"
	"os"

	"golang.org/x/sys/unix"
)

// identify hashes the attributes of a folder that no copy can reproduce: its inode number and, where the file system
// keeps it, its creation time. It leaves out the device number, which may change at a reboot. It returns 0 if the
// folder cannot be examined.
func identify(folder *os.File) uint64 {
	var stat unix.Stat_t
	if unix.Fstat(int(folder.Fd()), &stat) != nil {
		return 0
	}
	var more unix.Statx_t
	if unix.Statx(int(folder.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &more) != nil || more.Mask&unix.STATX_BTIME == 0 {
		more.Btime = unix.StatxTimestamp{}
	}
	hash := fnv.New64a()
	fmt.Fprint(hash, stat.Ino, more.Btime.Sec, more.Btime.Nsec)
	return max(hash.Sum64(), 1)
}
