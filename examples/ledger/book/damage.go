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

// Afloat sets a book aside, and refills it, if any call says that it is damaged. So that is said only when the file's
// bytes are wrong. After any other error, such as a full disk or a lock, the same file is opened again later.

func damaged(why any) error { return fmt.Errorf("%w: %v", afloat.ErrStateDamaged, why) }

// guard makes a call into bbolt, which meets a corrupt page with a panic, and a missing or unreadable one with a memory fault.
// The ledger's own rules run outside it. A bug in them panics on every replica, and must not cost each its book.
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

// checkPages reads the whole file before bbolt goes into it. No guard could catch what a branch that is its own child does: the stack overflows.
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

// locked guards a call that takes bbolt's locks. A panic can leave those held, so after one no such call is made again.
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
