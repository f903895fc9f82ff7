package disk

import (
	"cmp"
	"time"
)

// On a lightly loaded host, most of what a small write costs is the threads that Go wakes around each system call that may block.
// So a log hands over its write together with the sync, and on Linux one thread makes all the calls without returning to Go in between.
// journal/design/one-thread-for-a-batch.md has the measurements.

// Write is some bytes for a place in a file. They may be none.
type Write struct {
	File   File
	Bytes  []byte
	Offset int64
	// Overwrites says that every one of those places has been written and synced before, and that the file has not been cut since.
	Overwrites bool
}

// Saver is a [File] that has its own way to make a write and then a sync.
type Saver interface {
	Save(b []byte, offset int64) error
}

// Layer is a [File] that wraps another.
type Layer interface {
	// Beneath returns that file, or nil if a write and its sync must not pass this one by. A write that finds the disk full is made again through the layer.
	Beneath() File
}

// Save makes the write, and then syncs the file. Nobody else may write to that File meanwhile.
func (w Write) Save() error {
	if saver, ok := w.File.(Saver); ok {
		return saver.Save(w.Bytes, w.Offset)
	}
	if made, _, err := saveAtOnce(nil, w); made {
		return err
	}
	return w.saveByCalls()
}

// SaveWith saves two writes, to different files, on one thread. Where [Overlaps] holds for both, the disk is given both before either is synced.
// If the other overwrites, and both files are on one ext4, one flush of the disk's cache serves both. It returns how much longer the other took than the first.
func (w Write) SaveWith(other Write) (longer time.Duration, err error) {
	if made, longer, err := saveAtOnce(nil, w, other); made {
		return longer, err
	}
	err = w.saveByCalls()
	began := time.Now()
	err = cmp.Or(err, other.saveByCalls())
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

// innermost returns the machine's own file beneath all layers, or nil.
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
