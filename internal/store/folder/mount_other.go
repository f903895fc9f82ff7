//go:build !linux

package folder

// isMountPoint reports whether another file system is mounted at dir.
func isMountPoint(dir string) bool { return !SameFileSystem(dir, dir+"/..") }
