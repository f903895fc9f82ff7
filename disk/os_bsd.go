//go:build unix && !linux

package disk

import "golang.org/x/sys/unix"

// On macOS and the BSDs, the locks of flock and of fcntl exclude each other.
var setRecordLock = setFlock

// blockBytes returns the unit in which statfs counts blocks.
func blockBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bsize) }
