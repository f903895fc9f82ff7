package store

import (
	"errors"
	"os"

	"github.com/afloat-raft/afloat/disk"
)

// privateFolder is never opened on Windows, which has no tmpfs. So there every restart counts as a reboot.
type privateFolder struct{ *os.File }

func openPrivate(string, string, bool) (*privateFolder, error) { return nil, errOnDisk }

func (*privateFolder) open(string, bool) (disk.File, error) { return nil, errors.ErrUnsupported }
func (*privateFolder) remove(string) error                  { return errors.ErrUnsupported }
func (*privateFolder) lost(string) bool                     { return false }
