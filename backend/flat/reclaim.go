package flat

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/disk"
)

// reusableFiles is how many emptied files are kept for the log to overwrite,
// which syncs faster than growing a new one.
const reusableFiles = 3

// reclaimer is the state of the background work. Only Close, Renew and Reread share its lock.
type reclaimer struct {
	sync.Mutex
	saved      position // of the last checkpoint
	indexBytes int64
	// indexWeight is the estimated total size of the checkpoints in the index file. It is 0 if the file must be
	// replaced instead of extended, because this process has not seen all of it synced.
	indexWeight int
	// retired are the segments that no recovery will need. Reads of them may still be under way.
	retired []*segment
	// undeleted lists the unneeded segments whose deletion has failed. They are retried last, so that they hold up no
	// other work.
	undeleted []*segment
	movesTurn bool
}

// Reclaim does the most urgent piece of background work. A failure of its own
// I/O harms nothing, and it may be called again.
func (in *instance) Reclaim() (more bool, err error) {
	in.reclaimer.Lock()
	defer in.reclaimer.Unlock()
	if in.options.ReadOnly {
		return false, nil
	}
	step := in.plan()
	if step == nil {
		return false, nil
	}
	if err = step(); disk.OutOfSpace(err) {
		// Freeing space first needs a little space. On a full disk, deleting one of the files that are kept for reuse
		// provides it.
		if s := in.idleRetired(); s != nil {
			err = in.remove(s)
		}
	}
	if err != nil {
		return false, fmt.Errorf("flat: reclaim space in %s: %w", in.options.Dir, err)
	}
	return in.plan() != nil, nil
}

// plan returns the next step, or nil if there is nothing to do.
func (in *instance) plan() func() error {
	r, scarce := &in.reclaimer, in.options.Scarce != nil && in.options.Scarce()
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed {
		return func() error { return errClosed }
	}
	if in.spare != nil && !in.hasSpare() {
		r.retired, in.spare = append(r.retired, in.spare), nil
	}
	if in.spare == nil && int64(in.tail.offset) >= in.segmentBytes/4 {
		return in.prepareSpare
	}
	if s := in.surplus(scarce); s != nil {
		return func() error { return in.remove(s) }
	}
	// When both are due, emptying sparse segments and saving a checkpoint take turns. So a busy log cannot starve the
	// first, and an emptying that keeps failing cannot starve the checkpoints.
	sparse := in.sparse(scarce)
	due := r.saved.segment != in.tail.segment || len(in.unneeded()) > 0 || in.mustSkipReplay()
	switch {
	case len(sparse) > 0 && (r.movesTurn || !due):
		return func() error {
			r.movesTurn = false
			return in.moveOutOf(sparse)
		}
	case due:
		return func() error {
			r.movesTurn = true
			return in.saveCheckpoint()
		}
	case len(r.undeleted) > 0:
		return func() error { return in.remove(r.undeleted[0]) }
	}
	return nil
}

// mustSkipReplay reports whether a read has failed in the part of the log that Open would replay. Damage there makes
// Open refuse the whole instance. Once a checkpoint covers that part, the same damage loses only the one entry.
func (in *instance) mustSkipReplay() bool {
	saved := in.reclaimer.saved
	return in.failedAt.segment == saved.segment && in.failedAt.offset > saved.offset
}

// finished reports whether nothing more will be written to a segment.
func (in *instance) finished(s *segment) bool { return s.kind != logKind || s.id < in.tail.segment }

// unneeded returns the segments that a checkpoint taken now would not refer to.
func (in *instance) unneeded() (segments []*segment) {
	for _, s := range in.segments {
		if in.finished(s) && in.index.liveBytes[s.id] == 0 {
			segments = append(segments, s)
		}
	}
	slices.SortFunc(segments, byID)
	return segments
}

// idleRetired returns the oldest segment that no recovery needs and nobody is reading.
func (in *instance) idleRetired() *segment {
	for _, s := range in.reclaimer.retired {
		if s.readers.Load() == 0 {
			return s
		}
	}
	return nil
}

// surplus returns a segment that is no longer needed, and is not worth keeping for reuse or may have a bad sector.
func (in *instance) surplus(scarce bool) *segment {
	for _, s := range in.reclaimer.retired {
		if size := s.size.Load(); s.readers.Load() == 0 && (s.stuckAt != 0 || size < in.segmentBytes/2 || size > 2*in.segmentBytes) {
			return s
		}
	}
	if len(in.reclaimer.retired) > reusableFiles || scarce {
		return in.idleRetired()
	}
	return nil
}

// forget closes an unneeded segment whose file is gone or renamed, and stops tracking it.
func (in *instance) forget(s *segment) {
	s.file.Close() // it has nothing to write that matters
	in.resize(s, 0)
	in.reclaimer.retired = slices.DeleteFunc(in.reclaimer.retired, func(other *segment) bool { return other == s })
}

func (in *instance) remove(s *segment) error {
	s.file.Close() // before the removal, or Close would free all blocks at once, unpaced
	r, same := &in.reclaimer, func(other *segment) bool { return other == s }
	r.undeleted = slices.DeleteFunc(r.undeleted, same)
	if err := disk.RemoveInSteps(in.options.Bulk, s.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.retired, r.undeleted = slices.DeleteFunc(r.retired, same), append(r.undeleted, s)
		return err
	}
	in.forget(s)
	return nil
}

// prepareSpare makes the log's next segment, by reusing an unneeded one if it can.
func (in *instance) prepareSpare() (err error) {
	var spare *segment
	if old := in.idleRetired(); old == nil {
		spare, err = in.createSegment(in.options.Bulk, logKind, nil)
	} else {
		spare, err = in.reuse(old)
	}
	if err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.spare = spare
	return nil
}

func (in *instance) reuse(old *segment) (*segment, error) {
	s := in.nextSegment(logKind)
	if err := in.options.Bulk.Rename(old.path, s.path); err != nil {
		if errors.Is(err, fs.ErrNotExist) { // an earlier removal unlinked the file, and then failed
			in.forget(old)
		}
		return nil, err
	}
	old.path = s.path // to be reused or removed under this name, should the rest fail
	if err := in.adopt(in.options.Bulk, s); err != nil {
		return nil, err
	}
	in.resize(s, old.size.Load())
	in.forget(old)
	return s, nil
}
