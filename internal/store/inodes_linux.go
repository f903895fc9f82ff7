package store

import "golang.org/x/sys/unix"

// lacksInodes reports whether a folder's file system counts its inodes, and has none free.
func lacksInodes(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && stat.Files > 0 && stat.Ffree == 0
}
