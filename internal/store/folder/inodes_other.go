//go:build !linux

package folder

// LacksInodes always reports false, since free inodes are counted only on Linux.
func LacksInodes(string) bool { return false }
