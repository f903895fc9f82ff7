package folder

import "golang.org/x/sys/unix"

// LacksInodes reports whether a folder's file system counts its inodes, and has none free.
func LacksInodes(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && stat.Files > 0 && stat.Ffree == 0
}
