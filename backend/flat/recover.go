package flat

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/blobdir"
	"github.com/afloat-raft/afloat/disk"
)

// start creates the backend instance if asked to, and recovers it. It changes nothing in an existing folder until it
// has checked that the folder is this instance's, and is undamaged.
func (in *instance) start() (err error) {
	o := in.options
	if o.Create {
		if err := in.create(); err != nil {
			return err
		}
	}
	from, err := in.loadIndex()
	if err != nil {
		return err
	}
	if err := in.openSegments(); err != nil {
		return err
	}
	doubt, err := in.replayLog(from)
	if err != nil {
		return err
	}
	if err := in.checkSpots(); err != nil {
		return err
	}
	o.Create = false
	if in.Dir, err = blobdir.Open(o); err != nil {
		return err
	}
	in.reclaimer.saved = from
	if o.ReadOnly {
		in.writer.failure = errReadOnly
		return nil
	}
	return in.resume(doubt)
}

// create writes the index file last, so that a backend instance exists in full or not at all. It accepts what an
// interrupted creation leaves.
func (in *instance) create() error {
	o := in.options
	if o.ReadOnly {
		return errReadOnly
	}
	if err := o.FS.MkdirAll(o.Dir); err != nil {
		return err
	}
	list, err := o.FS.List(o.Dir)
	if err != nil {
		return err
	}
	for _, info := range list {
		leftover := info == disk.Info{Name: segmentName(1, logKind)} || info.Name == indexName+".tmp" || info.Name == blobdir.Name
		if !leftover {
			return fmt.Errorf("a new instance needs an empty folder, and this one holds %s: %w", info.Name, fs.ErrExist)
		}
	}
	if _, err := blobdir.Open(o); err != nil {
		return err
	}
	first, err := in.createSegment(o.FS, logKind, nil)
	if err != nil {
		return err
	}
	empty := checkpoint{at: position{segment: first.id}}
	if err := first.file.Close(); err != nil {
		return err
	}
	return disk.ReplaceFile(o.FS, in.path(indexName), empty.indexFile(o.Instance))
}

func (in *instance) openSegments() error {
	list, err := in.options.FS.List(in.options.Dir)
	if err != nil {
		return err
	}
	open := in.options.FS.Edit
	if in.options.ReadOnly {
		open = in.options.FS.Open
	}
	for _, info := range list {
		id, k, ok := parseSegmentName(info.Name)
		if !ok {
			continue
		}
		if in.segments[id] != nil {
			return damaged("two segments have the number %d", id)
		}
		s := in.describe(id, k)
		if s.file, err = open(s.path); err != nil {
			return err
		}
		in.resize(s, info.Size)
		in.segments[id], in.lastID = s, max(in.lastID, id)
	}
	return nil
}

// doubtful is the part of the replayed log that is not known to have been synced.
type doubtful struct {
	segment    *segment
	start, end uint32
}

// replayLog applies every whole batch from a position on, and sets the tail.
func (in *instance) replayLog(at position) (doubt doubtful, err error) {
	var b []byte
	for {
		s := in.segments[at.segment]
		if s == nil || s.kind != logKind {
			return doubt, damaged("%s is missing", segmentName(at.segment, logKind))
		}
		n := int(s.size.Load() - int64(at.offset))
		if n < 0 {
			return doubt, damaged("%s is cut short", s.path)
		}
		b = slices.Grow(b[:0], n)[:n]
		if err := in.readForReplay(s, b, at.offset); err != nil {
			return doubt, err
		}
		walk := frames{s.salt, at.offset, b}
		for at.segment == s.id {
			f, ok := walk.next()
			if ok {
				doubt = doubtful{s, f.synced, walk.offset}
			}
			if len(f.body) == 0 {
				in.tail = position{s.id, walk.offset}
				err := in.checkTail(s, walk)
				if errors.Is(err, backend.ErrDamaged) && in.options.Mend && !ok && in.mendFrame(s, walk) {
					continue
				}
				if errors.Is(err, backend.ErrDamaged) && len(in.options.Copies) > 0 {
					in.dropsEnd, err = true, in.options.CheckSequence(in.index.sequence)
				}
				return doubt, err
			}
			if err := in.index.replayBatch(f.body, position{s.id, walk.offset}); err != nil {
				return doubt, damaged("the batch before byte %d of %s: %v", walk.offset, s.path, err)
			}
			if f.next > s.id {
				at = position{segment: f.next}
			}
		}
	}
}

// readForReplay reads the rest of a segment. With Options.Mend it opens the file for reading only, since only then does
// the store deal with a bad sector.
func (in *instance) readForReplay(s *segment, b []byte, offset uint32) error {
	if !in.options.Mend {
		return s.readAt(s.file, b, offset)
	}
	f, err := in.options.FS.Open(s.path)
	if err != nil {
		return err
	}
	defer f.Close()
	return s.readAt(f, b, offset)
}

// checkTail decides whether the replay of the log has stopped at a torn write or at damage. It returns ErrDamaged if
// anything proves that the log was once durable beyond that point.
func (in *instance) checkTail(s *segment, walk frames) error {
	if walk.syncedFurther() {
		return damaged("the batch at byte %d of %s was synced, and fails its checksum", walk.offset, s.path)
	}
	for _, later := range in.logsAfter(s.id) {
		var header [headerBytes]byte
		if later.size.Load() < headerBytes {
			continue
		}
		if err := later.readAt(later.file, header[:], 0); err != nil {
			return err
		}
		if later.salt.hasHeader(header[:], 0) {
			return damaged("the log breaks off at byte %d of %s, yet goes on in %s", walk.offset, s.path, later.path)
		}
	}
	return in.checkAttested(position{s.id, walk.offset})
}

func (in *instance) logsAfter(id uint32) []*segment {
	all := slices.SortedFunc(maps.Values(in.segments), byID)
	return slices.DeleteFunc(all, func(s *segment) bool { return s.id <= id || s.kind != logKind })
}

// checkSpots checks that every indexed entry lies within an existing segment file, which finds missing and shortened
// files without reading them.
func (in *instance) checkSpots() error {
	var s *segment
	for _, g := range in.groups() {
		for i := range g.spots.len() {
			at := g.spots.at(i)
			if s == nil || s.id != at.segment {
				if s = in.segments[at.segment]; s == nil {
					return damaged("segment %d, which holds entries of group %d, is missing", at.segment, g.id)
				}
			}
			if int64(at.end()) > s.size.Load() {
				return damaged("%s is cut short", s.path)
			}
		}
	}
	return nil
}

// resume prepares the log for writing: it makes the replayed frames durable, and truncates what follows them. It needs
// no free space, and can be interrupted and repeated at any point.
func (in *instance) resume(doubt doubtful) error {
	if err := in.writeMended(); err != nil {
		return err
	}
	// If the last process ended on a failed sync, the page cache may hold bytes that the kernel no longer tries to
	// write. A sync has no effect on them unless they are written again.
	if s := doubt.segment; doubt.start < doubt.end {
		b := make([]byte, doubt.end-doubt.start)
		if err := s.readAt(s.file, b, doubt.start); err != nil {
			return err
		}
		if _, err := s.file.WriteAt(b, int64(doubt.start)); err != nil {
			return err
		}
		if err := s.file.Sync(); err != nil {
			return err
		}
	}
	// Intact frames may lie beyond a torn one. They are truncated, so that a later recovery cannot find them after the
	// new frames.
	active := in.segments[in.tail.segment]
	if err := active.file.Truncate(int64(in.tail.offset)); err != nil {
		return err
	}
	in.resize(active, int64(in.tail.offset))
	if err := active.file.Sync(); err != nil {
		return err
	}
	if err := in.options.FS.SyncDir(in.options.Dir); err != nil {
		return err
	}
	if in.dropsEnd {
		if err := in.forgetDroppedEnd(); err != nil {
			return err
		}
	}
	for _, unused := range in.logsAfter(active.id) { // former spares
		delete(in.segments, unused.id)
		in.reclaimer.retired = append(in.reclaimer.retired, unused)
	}
	w := &in.writer
	w.active, w.offset, w.synced = active, in.tail.offset, in.tail.offset
	w.pending = map[backend.GroupID]bounds{}
	in.options.Logger.Debug("flat: recovered", "dir", in.options.Dir, "sequence", in.index.sequence,
		"groups", len(in.index.groups), "entries", in.index.entries, "segments", len(in.segments))
	return in.writeMarker()
}

// forgetDroppedEnd durably removes what still says that the log went on beyond its tail: the later segments' frames, and
// the position in SYNCED. The batches that the store writes again may end elsewhere.
func (in *instance) forgetDroppedEnd() error {
	for _, later := range in.logsAfter(in.tail.segment) {
		if err := later.file.Truncate(0); err != nil {
			return err
		}
		in.resize(later, 0)
		if err := later.file.Sync(); err != nil {
			return err
		}
	}
	return disk.RemoveFile(in.options.FS, in.path(syncedName))
}
