package pebbledb

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
)

// ErrFailedWrite matches the error from [Fuse.Cause] if Pebble was cut off from the disk because a write failed.
var ErrFailedWrite = errors.New("pebble has stopped after a failed write")

// Fuse cuts Pebble off from the disk at the first failed write.
//
// Pebble has no safe answer to such a failure. Depending on the file it panics
// with locks held, ends the process from a background goroutine, or retries for
// ever while writers wait. So it is never told. The failure blows the fuse, and
// from then on every change succeeds without happening. The disk stays as a
// kill at that moment would have left it, Pebble's work in flight runs to its
// end, and the database's users get the cause.
type Fuse struct {
	context.Context // ends when the fuse blows
	Blow            context.CancelCauseFunc
	// panicked means that Pebble's own state cannot be trusted either.
	panicked atomic.Bool
}

// NewFuse returns a Fuse that lets Pebble's writes reach the disk until one fails.
func NewFuse() *Fuse {
	f := new(Fuse)
	f.Context, f.Blow = context.WithCancelCause(context.Background())
	return f
}

// Panicked reports whether Pebble has panicked, and was abandoned.
func (f *Fuse) Panicked() bool { return f.panicked.Load() }

// Cause returns why Pebble was cut off from the disk, or nil if it has not been.
func (f *Fuse) Cause() error {
	if f.Err() == nil { // which, unlike context.Cause, takes no lock
		return nil
	}
	return context.Cause(f.Context)
}

// Change runs do, which changes the disk, unless Pebble has been cut off from the disk. If do fails, Pebble is cut off
// from then on.
func (f *Fuse) Change(do func() error) {
	if f.Cause() != nil {
		return
	}
	if err := do(); err != nil {
		f.Blow(fmt.Errorf("%w: %w", ErrFailedWrite, err))
	}
}

// ReadError marks a read that the disk refused, as it passes through Pebble.
type ReadError struct{ Err error }

func (e ReadError) Error() string { return e.Err.Error() }
func (e ReadError) Unwrap() error { return e.Err }

// Classify turns an error from Pebble into [backend.ErrDamaged], unless it is a [ReadError]. Pebble is never told of
// failed writes, so any other error means that it has found its files missing or corrupt.
func Classify(err error) error {
	if err == nil || errors.As(err, new(ReadError)) {
		return err
	}
	return fmt.Errorf("%w: %v", backend.ErrDamaged, err)
}
