package flat

import (
	"errors"

	"github.com/afloat-raft/afloat/backend"
)

// rereader verifies what Open would read: the index file, and the log after its last checkpoint. It also reads the
// entries that Reclaim has moved, since an earlier comparison by the store may have read only the originals.
type rereader struct {
	in *instance
	// checkpoint is the one that the index file had when it was last read, and at is the next frame.
	checkpoint, at position
	// movedUpTo is the id up to which segments of moved entries have been read.
	movedUpTo uint32
}

// Reread implements [backend.Rereader].
func (in *instance) Reread() func(int) (int, bool, error) { return (&rereader{in: in}).next }

func (r *rereader) next(maxBytes int) (bytes int, done bool, err error) {
	r.in.reclaimer.Lock() // excludes Renew
	defer r.in.reclaimer.Unlock()
	if r.checkpoint == (position{}) && r.in.replaysMuch() {
		_ = r.in.saveCheckpoint() // if this fails, the whole log after the last checkpoint is read
	}
	in, saved := r.in, r.in.reclaimer.saved
	if r.checkpoint != saved {
		scratch := &instance{tuning: in.tuning, options: in.options, index: newIndex()}
		if at, err := scratch.loadIndex(); err != nil {
			return 0, false, err
		} else if at.before(saved) {
			return 0, false, damaged("the index file lacks its last checkpoint")
		}
		if r.checkpoint = saved; r.at.before(saved) {
			r.at = saved
		}
		return int(scratch.fileBytes.Load()), false, nil
	}
	if s := r.nextMoved(); s != nil {
		r.movedUpTo = s.id
		return int(s.size.Load()), false, in.readEntriesIn(s)
	}
	w := &in.writer
	w.Lock()
	synced := r.at // just after a rotation, nothing further is known to be synced
	if w.active != nil && (w.unsynced == nil || w.unsynced == w.active) {
		synced = position{w.active.id, w.synced}
	}
	w.Unlock()
	if !r.at.before(synced) {
		return 0, true, nil
	}
	in.mu.Lock()
	s := in.segments[r.at.segment]
	in.mu.Unlock()
	left := int(s.size.Load()) - int(r.at.offset)
	if s.id == synced.segment {
		left = int(synced.offset - r.at.offset)
	}
	for n := min(max(maxBytes, pageBytes), left); ; n = min(2*n, left) { // a frame may be longer
		if moved, err := r.walk(s, n); moved || err != nil {
			return n, !r.at.before(synced), err
		} else if n == left {
			return n, false, damaged("the batch at byte %d of %s was synced, and fails its checksum", r.at.offset, s.path)
		}
	}
}

// replaysMuch reports whether a start would replay so much of the log that a checkpoint costs less than reading that.
func (in *instance) replaysMuch() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	saved := in.reclaimer.saved
	return position{saved.segment, saved.offset + maxReadBytes}.before(in.tail)
}

func (r *rereader) nextMoved() (next *segment) {
	r.in.mu.Lock()
	defer r.in.mu.Unlock()
	for _, s := range r.in.segments {
		if s.kind == movedKind && s.id > r.movedUpTo && (next == nil || s.id < next.id) {
			next = s
		}
	}
	return next
}

func (in *instance) readEntriesIn(s *segment) error {
	for _, g := range in.groups() {
		first := g.replica().Base.Index + 1
		for i := range g.spots.len() {
			if g.spots.at(i).segment != s.id {
				continue
			}
			if _, err := in.Entries(g.id, first+uint64(i), first+uint64(i), 1); err != nil && !errors.Is(err, backend.ErrNotFound) {
				return &backend.EntryError{Group: g.id, Index: first + uint64(i), Err: err}
			}
		}
	}
	return nil
}

// walk advances r.at over the intact frames in the next n bytes of a segment, and reports whether there were any.
func (r *rereader) walk(s *segment, n int) (moved bool, err error) {
	b := make([]byte, n)
	if err := s.readAt(s.file, b, r.at.offset); err != nil {
		return false, err
	}
	for walk := (frames{s.salt, r.at.offset, b}); r.at.segment == s.id; moved = true {
		f, _ := walk.next()
		if len(f.body) == 0 {
			break
		}
		if r.at.offset = walk.offset; f.next > s.id {
			r.at = position{segment: f.next}
		}
	}
	return moved, nil
}

func (p position) before(q position) bool {
	return p.segment < q.segment || p.segment == q.segment && p.offset < q.offset
}
