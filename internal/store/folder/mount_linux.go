package folder

import "golang.org/x/sys/unix"

// isMountPoint reports whether something is mounted at dir, even another folder of the same file system. Kernels before
// 5.8 tell only of another file system.
func isMountPoint(dir string) bool {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, 0, &stat) == nil && stat.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
	}
	return !SameFileSystem(dir, dir+"/..")
}
