package book

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"syscall"

	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	boltbackend "github.com/afloat-raft/afloat/backend/bolt"
)

// damaged returns an error that matches afloat.ErrStateDamaged. Afloat then quarantines the book, and fetches it again
// from a peer. So use it only when the file's bytes are wrong. After any other error, such as a full disk or a lock,
// the same file is opened again later.

func damaged(why any) error { return fmt.Errorf("%w: %v", afloat.ErrStateDamaged, why) }

// guard makes a call into bbolt, and turns signs of corruption into errors. bbolt panics on a corrupt page, and causes
// a memory fault on a missing or unreadable one. The ledger's own rules run outside guard: a bug in them would panic on
// every replica, and must not get every copy of the book quarantined.
func guard(call func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil {
			err = damaged(value)
		}
	}()
	switch err = call(); {
	case err == nil:
		return nil
	case errors.Is(err, bolterrors.ErrInvalid), errors.Is(err, bolterrors.ErrChecksum), errors.Is(err, bolterrors.ErrVersionMismatch),
		errors.Is(err, bolterrors.ErrIncompatibleValue), strings.HasPrefix(err.Error(), "file size too small"):
		return damaged(err)
	}
	return err
}

// pageBytes is the size of a new book's pages, and the only one that checkPages knows.
const pageBytes = 4096

// checkPages checks the structure of the whole file before bbolt reads it. A branch page that is its own child would
// make bbolt overflow the stack, which guard cannot catch.
func (b *Book) checkPages() error {
	if b.db.Info().PageSize != pageBytes {
		return nil
	}
	f, err := os.Open(b.path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil {
		err = boltbackend.CheckFile(f, info.Size())
	}
	if errors.Is(err, backend.ErrDamaged) || errors.Is(err, syscall.EIO) {
		return damaged(err)
	}
	return err
}

// locked is guard for a call that takes bbolt's locks. A panic can leave those locks held, so once the book is damaged,
// locked makes no more calls.
func (b *Book) locked(call func() error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.damage != nil {
		return b.damage
	}
	err := guard(call)
	if errors.Is(err, afloat.ErrStateDamaged) {
		b.damage = err
	}
	return err
}
