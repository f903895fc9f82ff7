//go:build unix

package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// OtherOwner reports whether this process runs as root while dir belongs to another user, who could not use files that
// root creates there. If dir does not exist, its nearest existing parent decides.
func OtherOwner(dir string) (uid, gid int, other bool) {
	info, err := os.Stat(dir)
	if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		return OtherOwner(parent)
	}
	if err != nil {
		return 0, 0, false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return 0, 0, false
	}
	return int(stat.Uid), int(stat.Gid), os.Geteuid() == 0 && stat.Uid != 0
}
