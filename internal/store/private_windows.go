package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/afloat-raft/afloat/disk"
)

// privateFolder is never opened on Windows, which has no tmpfs. So there every restart counts as a reboot.
type privateFolder struct{ *os.File }

func openPrivate(string, string, bool) (*privateFolder, error) { return nil, errOnDisk }

func (*privateFolder) open(string, bool) (disk.File, error) { return nil, errors.ErrUnsupported }
func (*privateFolder) remove(string) error                  { return errors.ErrUnsupported }
func (*privateFolder) lost(string) bool                     { return false }

func sameFileSystem(a, b string) bool {
	first, errA := filepath.Abs(a)
	second, errB := filepath.Abs(b)
	return errA == nil && errB == nil && strings.EqualFold(filepath.VolumeName(first), filepath.VolumeName(second))
}
