//go:build !linux

package bolt

// unmapPages does nothing, since only Linux can empty the page cache.
func unmapPages(uintptr, int64) error { return nil }
