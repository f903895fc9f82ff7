package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/afloat-raft/afloat/disk"
)

var (
	// ErrUnread says that a file could not be read this time, and may well be sound. Nothing may then be done that the
	// file might have forbidden, and the file must not be replaced.
	ErrUnread = errors.New("could not be read")
	// ErrBadSector says that a file gives EIO at every try, so that its content is lost.
	ErrBadSector = errors.New("has a bad sector")
)

// ReadEvidence reads one of the small files that say what a store's disk may be trusted with. It returns nil only if
// there is no such file. Its error matches [ErrUnread] or [ErrBadSector]. It never matches syscall.EIO, which callers
// take for damage to a backend.
func ReadEvidence(fsys RetryingFS, path string) ([]byte, error) {
	content, err := disk.ReadFile(fsys, path)
	switch {
	case err == nil, errors.Is(err, fs.ErrNotExist):
		return content, nil
	case errors.Is(err, disk.ErrLasting):
		return nil, fmt.Errorf("%s %w (%v); check the disk. Delete the file only if none of the host's volumes was restored from a backup", path, ErrBadSector, err)
	case errors.Is(err, syscall.EIO):
		return nil, fmt.Errorf("%s %w (%v); try again", path, ErrUnread, err)
	}
	return nil, fmt.Errorf("%s %w: %w", path, ErrUnread, err)
}
