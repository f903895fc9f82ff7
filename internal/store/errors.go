package store

import (
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/freshness"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// These are the reasons for refusing to open a store. Each comes wrapped with its remedy, and leaves the folder as it
// was. A damaged STORE file or primary backend is [backend.ErrDamaged].
var (
	ErrNotStore       = errors.New("the folder has no STORE record")
	ErrWrongStore     = errors.New("the store belongs to another host")
	ErrUnknownBackend = errors.New("this release lacks the backend")
	ErrFloor          = record.ErrFloor
	ErrEarlierFormat  = record.ErrEarlierFormat
	ErrLocked         = disk.ErrLocked
)

// Errors of a store that is open.
var (
	ErrClosed   = freshness.ErrClosed
	ErrBusy     = errors.New("the store cannot take a snapshot now; try again shortly")
	ErrNoMirror = errors.New("the store has no mirror; a migration makes one")
	ErrMismatch = errors.New("the mirror differs from the authority")
	ErrNoSpace  = errors.New("too little free space for the mirror")
	ErrStale    = errors.New("the mirror may lack acknowledged writes")

	ErrFolderReplaced = disk.ErrReplaced
)

// mismatch says where the second backend differs from the primary backend. It is an [ErrMismatch].
type mismatch string

func mismatchIn(g backend.GroupID, format string, args ...any) error {
	return mismatch(fmt.Sprintf("group %d, ", g) + fmt.Sprintf(format, args...))
}

func (m mismatch) Error() string {
	return fmt.Sprintf("%v (%s); the authority serves on. Check the disk, then abort the migration, "+
		"which drops the mirror, and migrate again", ErrMismatch, string(m))
}

func (m mismatch) Unwrap() error { return ErrMismatch }

// asDamage turns [backend.ErrNotFound] into [backend.ErrDamaged]. It is for reads of data that must exist.
func asDamage(err error) error {
	if errors.Is(err, backend.ErrNotFound) {
		return fmt.Errorf("%w: %w", backend.ErrDamaged, err)
	}
	return err
}
