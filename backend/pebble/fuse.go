package pebble

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
)

// fuse cuts Pebble off from the disk at the first failed write.
//
// Pebble has no safe answer to such a failure. Depending on the file it panics
// with locks held, ends the process from a background goroutine, or retries for
// ever while writers wait. So it is never told. The failure blows the fuse, and
// from then on every change succeeds without happening. The disk stays as a
// kill at that moment would have left it, Pebble's work in flight runs to its
// end, and the backend's callers get the cause.
type fuse struct {
	context.Context // ends when the fuse blows
	blow            context.CancelCauseFunc
	// panicked means that Pebble's own state cannot be trusted either.
	panicked atomic.Bool
}

func newFuse() *fuse {
	f := new(fuse)
	f.Context, f.blow = context.WithCancelCause(context.Background())
	return f
}

// err returns why the fuse blew, or nil while it holds.
func (f *fuse) err() error {
	if f.Err() == nil { // which, unlike Cause, takes no lock
		return nil
	}
	return context.Cause(f.Context)
}

// change makes a change to the disk while the fuse holds.
func (f *fuse) change(do func() error) {
	if f.err() != nil {
		return
	}
	if err := do(); err != nil {
		f.blow(fmt.Errorf("pebble has stopped after a failed write: %w", err))
	}
}

// readError marks a read that the disk refused, as it passes through Pebble.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

// classify explains an error from Pebble. It is never told of failed writes, so
// unless a read was refused, it has found its files missing or wrong.
func classify(err error) error {
	if err == nil || errors.As(err, new(readError)) {
		return err
	}
	return fmt.Errorf("%w: %v", backend.ErrDamaged, err)
}
