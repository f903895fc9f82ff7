//go:build unix && !linux

package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func syncDir(f *os.File) error { return f.Sync() }

// On macOS and the BSDs, the locks of flock and of fcntl exclude each other.
var setRecordLock = setFlock

// blockBytes returns the unit in which statfs counts blocks.
func blockBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bsize) }
