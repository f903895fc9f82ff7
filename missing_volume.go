package afloat

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// The folder beneath a volume that has failed to mount looks like a new disk, and nothing in it can say otherwise. But the
// machine's own table of volumes does, so no store there is accepted, and no cluster is founded on one.

// The tables of the volumes that should be mounted, and of those that are. Only Linux has the second.
var wantedMounts, presentMounts = "/etc/fstab", "/proc/self/mounts"

// checkVolume fails if the store's folder lies beneath a volume that the machine should have mounted, and has not.
func (h *Host) checkVolume() error {
	wanted, _ := os.ReadFile(wantedMounts)
	present, _ := os.ReadFile(presentMounts)
	if point := missingVolume(h.config.Dir, string(wanted), string(present)); point != "" {
		return fmt.Errorf("%w: %s lies beneath %s, where %s has a volume that is not mounted. "+
			"Mount it and restart the host, or take it out of that file if it is gone for good", ErrInvalid, h.config.Dir, point, wantedMounts)
	}
	return nil
}

// missingVolume returns the deepest mount point at or above dir that the table wanted has, if the table present lacks
// it, or else "". Those above it do not hold the store.
func missingVolume(dir, wanted, present string) (deepest string) {
	dir, _ = filepath.Abs(dir)
	dir, _ = filepath.EvalSymlinks(dir)
	for _, point := range mountPoints(wanted) {
		// A point is not resolved, since it may be on a file system that hangs. One that is written as a link is missed.
		if point = filepath.Clean(point); point != "/" && strings.HasPrefix(dir+"/", point+"/") && len(point) > len(deepest) {
			deepest = point
		}
	}
	if mounted := mountPoints(present); len(mounted) == 0 || slices.Contains(mounted, deepest) {
		return ""
	}
	return deepest
}

// mountPoints returns the second column of a table in the format of fstab.
func mountPoints(table string) (points []string) {
	for line := range strings.Lines(table) {
		if fields := strings.Fields(line); len(fields) >= 3 && !strings.HasPrefix(fields[0], "#") {
			if point, err := strconv.Unquote(`"` + fields[1] + `"`); err == nil { // the table writes a space as \040
				points = append(points, point)
			}
		}
	}
	return points
}
