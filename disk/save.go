package disk

import (
	"time"
)

// On a lightly loaded host, most of the cost of a small write is the threads that Go wakes around each system call that
// may block. So a log passes its write and its sync as one request, and on Linux one thread makes all the system calls
// without returning to Go's scheduler in between. journal/design/one-thread-for-a-batch.md has the measurements.

// Write is a write of Bytes at Offset in File, to be followed by a sync. With no bytes it is only the sync.
type Write struct {
	File   File
	Bytes  []byte
	Offset int64
}

// Saver is a [File] with its own implementation of [Write.Save].
type Saver interface {
	Save(b []byte, offset int64) error
}

// Layer is a [File] that wraps another.
type Layer interface {
	// Beneath returns the wrapped file, or nil if a write and its sync must not bypass this layer. A write that
	// bypassed the layer and found the disk full is repeated through the layer.
	Beneath() File
}

// Save makes the write, and then syncs the file. Nobody else may write to that File meanwhile.
func (w Write) Save() error {
	if saver, ok := w.File.(Saver); ok {
		return saver.Save(w.Bytes, w.Offset)
	}
	if made, _, err := saveAtOnce(w); made {
		return err
	}
	return w.saveByCalls()
}

// SaveWith writes and syncs w and other, which are for different files, on one thread. Where [Overlaps] holds for both
// files, both writes go to the disk before either is synced. It returns how much longer other took than w.
func (w Write) SaveWith(other Write) (longer time.Duration, err error) {
	if made, longer, err := saveAtOnce(w, other); made {
		return longer, err
	}
	if err := w.saveByCalls(); err != nil {
		return 0, err
	}
	began := time.Now()
	err = other.saveByCalls()
	return time.Since(began), err
}

func (w Write) saveByCalls() error {
	if len(w.Bytes) > 0 {
		if _, err := w.File.WriteAt(w.Bytes, w.Offset); err != nil {
			return err
		}
	}
	return w.File.Sync()
}

// Overlaps reports whether [Write.SaveWith] can give the disk a write to a file without waiting for it.
func Overlaps(f File) bool { return canSaveAtOnce && innermost(f) != nil }

// innermost returns the operating system's file beneath all of f's layers, or nil.
func innermost(f File) *osFile {
	for {
		layer, ok := f.(Layer)
		if !ok {
			own, _ := f.(*osFile)
			return own
		}
		f = layer.Beneath()
	}
}
