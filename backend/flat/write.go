package flat

import (
	"fmt"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const (
	pageBytes = disk.PageBytes
	// keptBufferBytes is the largest encoding buffer that is kept once a small batch follows huge ones. A larger buffer
	// is kept until then: under overload every batch is huge, and allocating a buffer for each would make the overload
	// worse.
	keptBufferBytes = 16 << 20
)

// writer appends to the log. Its lock is held across I/O through Options.FS, but never across I/O through Options.Bulk.
type writer struct {
	sync.Mutex
	failure error // why nothing more can be written

	active *segment
	offset uint32 // where the next frame goes
	synced uint32 // how much of active is durable
	// unsynced is the segment with frames that are not durable, if any. Just
	// after a rotation it is not the active one.
	unsynced *segment
	// attested is the file SYNCED, once Attest has opened it.
	attested disk.File

	encoder
	previewer previewer
	pending   map[backend.GroupID]bounds // each group's bounds after the batch's changes so far
	marker    [headerBytes]byte
}

func (in *instance) Apply(batch backend.Batch) error {
	return in.writing("write", func() error { return in.apply(batch) })
}

func (in *instance) Sync() error { return in.writing("sync", in.sync) }

// writing runs a step of the writer. A failure is final: after a failed sync the
// kernel may have dropped the data, and would report the next sync as a success.
func (in *instance) writing(verb string, step func() error) error {
	w := &in.writer
	w.Lock()
	defer w.Unlock()
	if w.failure != nil {
		return w.failure
	}
	if err := step(); disk.OutOfSpace(err) {
		w.failure = fmt.Errorf("flat: the disk of %s is full; what was synced is safe, so free some space and start again: %w", in.options.Dir, err)
	} else if err != nil {
		w.failure = fmt.Errorf("flat: %s the log in %s: %w", verb, in.options.Dir, err)
	}
	return w.failure
}

func (in *instance) apply(batch backend.Batch) error {
	w := &in.writer
	// A segment is durable before anything is written to the next, so only the
	// last can be torn. For a caller that syncs each batch this costs nothing.
	if w.unsynced != nil && w.unsynced != w.active {
		if err := in.sync(); err != nil {
			return err
		}
	}
	clear(w.pending)
	if err := w.encode(batch, w.active, w.offset, in.check); err != nil {
		return err
	}
	end := w.offset + uint32(len(w.frame))
	next, err := in.successor(end)
	if err != nil {
		return err
	}
	w.finishFrame(next)
	if batch.Preview != nil {
		if err := w.previewer.preview(&w.encoder, w.active, w.offset, batch.Preview); err != nil {
			return err
		}
	}
	synced, err := in.writeFrame(next, batch.SyncFollows)
	if err != nil {
		return err
	}
	w.unsynced, w.offset = w.active, end
	if synced {
		if err := in.noteSynced(); err != nil {
			return err
		}
	}
	if next != nil {
		w.active, w.offset, w.synced = next, 0, 0
	}
	if cap(w.buffer) > keptBufferBytes && len(w.frame) < keptBufferBytes/16 {
		w.buffer, w.frame, w.previewer = nil, nil, previewer{}
	}

	in.mu.Lock()
	defer in.mu.Unlock()
	for i := range w.changes {
		in.index.apply(&w.changes[i])
	}
	in.index.sequence, in.tail = batch.Sequence, position{w.active.id, w.offset}
	return nil
}

// check refuses a change that breaks the backend contract, since no start could replay it. It returns the group's range
// of log indexes after the change.
func (in *instance) check(c *change) (bounds, error) {
	b, seen := in.writer.pending[c.group]
	if !seen {
		in.mu.Lock()
		b = in.index.find(c.group).bounds()
		in.mu.Unlock()
	}
	b, err := b.after(c)
	in.writer.pending[c.group] = b
	return b, err
}

// successor returns the segment in which the log continues after a frame that ends at end, or nil if it continues in
// the active segment. So that a batch need not wait for a new file, the active segment may grow to twice its normal
// size while Reclaim prepares a spare.
func (in *instance) successor(end uint32) (next *segment, err error) {
	if int64(end) < in.segmentBytes {
		return nil, nil
	}
	in.mu.Lock()
	if in.hasSpare() {
		next, in.spare = in.spare, nil
		in.segments[next.id] = next
	}
	in.mu.Unlock()
	if next != nil || int64(end) < 2*in.segmentBytes {
		return next, nil
	}
	if next, err = in.createSegment(in.options.FS, logKind, nil); err == nil {
		in.register(next)
	}
	return next, err
}

// hasSpare reports whether the spare segment can be used. Segment ids must rise along the log, and the writer may have
// created a later segment while the spare was being prepared.
func (in *instance) hasSpare() bool { return in.spare != nil && in.spare.id > in.tail.segment }

func (in *instance) register(s *segment) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.segments[s.id] = s
}

// finishFrame gives the encoded frame its checksums, as the last of its segment if next is set.
func (w *writer) finishFrame(next *segment) {
	var nextID uint32
	if next != nil {
		nextID = next.id
	}
	if w.sealed {
		frame{w.synced, nextID, w.frame[headerBytes:]}.seal()
	}
	w.active.salt.putHeader(w.frame, w.offset, w.synced, nextID)
}

// writeFrame writes the finished frame, which is the last of its segment if next is set. If maySync is set, and the
// frame neither grows the file nor ends the segment, the same step syncs it.
func (in *instance) writeFrame(next *segment, maySync bool) (synced bool, err error) {
	w := &in.writer
	needed := int64(w.offset) + int64(len(w.frame)) + headerBytes // with the marker
	grows := needed > w.active.size.Load()
	padded := w.frame
	if !grows && (needed-1)/pageBytes != (int64(w.offset)+headerBytes-1)/pageBytes {
		// The write is padded to the end of its last page. To write only the start of a page, the kernel would first
		// read the rest from the disk.
		end := min(needed+(-needed&(pageBytes-1)), w.active.size.Load())
		padded = append(padded, make([]byte, end-int64(w.offset)-int64(len(padded)))...)
	}
	if maySync && !grows && next == nil {
		return true, disk.Write{File: w.active.file, Bytes: padded, Offset: int64(w.offset)}.Save()
	}
	if err := in.writeActive(padded, int64(w.offset)); err != nil {
		return false, err
	}
	if grows && w.unsynced == nil && next == nil {
		end := w.active.size.Load()
		if zeros := disk.ZerosAhead(end, len(w.frame), in.segmentBytes/8); len(zeros) > 0 {
			return false, unlessFull(in.writeActive(zeros, end))
		}
	}
	return false, nil
}

// unlessFull returns err, or nil if err means that the disk is full. It is for writes that the log can do without.
func unlessFull(err error) error {
	if disk.OutOfSpace(err) {
		return nil
	}
	return err
}

func (in *instance) writeActive(b []byte, offset int64) error {
	active := in.writer.active
	n, err := active.file.WriteAt(b, offset)
	if end := offset + int64(n); end > active.size.Load() {
		in.resize(active, end)
	}
	return err
}

func (in *instance) sync() error {
	w := &in.writer
	if w.unsynced == nil {
		return nil
	}
	if err := (disk.Write{File: w.unsynced.file}).Save(); err != nil {
		return err
	}
	return in.noteSynced()
}

func (in *instance) noteSynced() error {
	w := &in.writer
	w.unsynced, w.synced = nil, w.offset
	return in.writeMarker()
}

// writeMarker writes a frame with no body, which records that the log is durable up to its end. Without it, recovery
// would mistake damage to the last batch for a torn write, however long ago that batch was synced. Nothing waits for
// the marker to be durable, and the log is valid without it.
func (in *instance) writeMarker() error {
	w := &in.writer
	w.active.salt.putHeader(w.marker[:], w.offset, w.synced, 0)
	return unlessFull(in.writeActive(w.marker[:], int64(w.offset)))
}
