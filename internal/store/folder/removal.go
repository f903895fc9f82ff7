package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Removal deletes a backend's folder on the machine's own file system, and nothing that someone has put there. A backend
// may name its files as it likes, so it is the others' that are recognised: a mounted volume, a store, and a backend that
// a store keeps outside its own folder.
type Removal struct {
	// View wraps the file system through which files are deleted, as to pace it.
	View func(disk.FS) disk.FS
	// Admit is called once the folder is held open, and before anything is deleted. From then on, no volume that is
	// mounted at or above the folder is touched.
	Admit func() error
}

// Remove durably deletes dir, if it exists. If dir holds anything of another's, Remove fails, and deletes nothing.
func (r Removal) Remove(dir string) error {
	err := r.walk(dir, func() error {
		if err := r.walk(dir, nil, false); err != nil {
			return err
		}
		return r.Admit()
	}, true)
	if err == nil || errors.Is(err, fs.ErrNotExist) { // An earlier removal may not have been durable.
		err = disk.OS().SyncDir(filepath.Dir(dir))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// walk checks a folder and those in it, and with deletes also deletes them. It reaches each file through its own folder's
// descriptor. It calls first, unless that is nil, as soon as it has dir's.
func (r Removal) walk(dir string, first func() error, deletes bool) error {
	pinned := disk.Pin(dir)
	held, err := pinned.Hold()
	if err != nil {
		return err
	}
	defer held.Close()
	if first != nil {
		if err := first(); err != nil {
			return err
		}
	}
	list, err := listOwn(pinned, dir)
	for i := 0; i < len(list) && err == nil; i++ {
		if path := filepath.Join(dir, list[i].Name); list[i].IsDir {
			err = r.walk(path, pinned.Check, deletes)
		} else if deletes {
			err = removeFile(r.View(pinned), path, list[i].Size)
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	if err != nil || !deletes {
		return err
	} else if err := pinned.Check(); err != nil {
		return err
	}
	return disk.OS().Remove(dir)
}

// listOwn lists a folder, and fails if it is, or holds, something that is no part of a backend.
func listOwn(pinned *disk.Pinned, dir string) ([]disk.Info, error) {
	if isMountPoint(dir) {
		return nil, fmt.Errorf("a volume is mounted at %s, in a former backend's folder, which is deleted once you have unmounted it", dir)
	}
	list, err := pinned.List(dir)
	for _, info := range list {
		if info.Name == record.Name || strings.HasPrefix(info.Name, record.OwnerPrefix) {
			return nil, fmt.Errorf("%s is another store's, and lies in a former backend's folder, which is deleted once you have moved that store's files out",
				filepath.Join(dir, info.Name))
		}
	}
	return list, err
}

// removeFile spares a small file the opening that [disk.RemoveInSteps] needs.
func removeFile(fsys disk.FS, path string, size int64) error {
	if size <= 1<<20 {
		return fsys.Remove(path)
	}
	return disk.RemoveInSteps(fsys, path)
}
