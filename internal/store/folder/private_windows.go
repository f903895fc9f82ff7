package folder

import (
	"path/filepath"
	"strings"
)

// OpenPrivate always fails on Windows, which has no tmpfs. So there every restart counts as a reboot.
func OpenPrivate(string, string, bool) (Runtime, error) { return nil, ErrOnDisk }

// SameFileSystem reports whether two paths are on one volume.
func SameFileSystem(a, b string) bool {
	first, errA := filepath.Abs(a)
	second, errB := filepath.Abs(b)
	return errA == nil && errB == nil && strings.EqualFold(filepath.VolumeName(first), filepath.VolumeName(second))
}
