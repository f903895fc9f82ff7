package flat

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/blobdir"
	"github.com/afloat-raft/afloat/backend/internal/salvage"
	"github.com/afloat-raft/afloat/internal/field"
)

// salvage recovers what it can of a damaged backend. It reads the checkpoints up to the first damaged one. From the log
// after them it reads every intact frame, and every change in a damaged frame whose own checksum is intact (parts.go).
// A frame's checksums cover its backend's id, file and offset, so a frame that passes them is genuine wherever it is
// found.
func (t tuning) salvage(o backend.Options) (backend.Remains, error) {
	in := t.newInstance(salvage.Options(o))
	remains, err := in.collect()
	if err != nil {
		in.Close()
		return nil, fmt.Errorf("flat: salvage %s: %w", o.Dir, err)
	}
	return remains, nil
}

func (in *instance) collect() (backend.Remains, error) {
	blobs, err := blobdir.Open(in.options) // If even the blob folder is missing, the volume is not mounted.
	if err != nil {
		return nil, err
	}
	at, err := in.loadIndex()
	if err != nil && !errors.Is(err, backend.ErrDamaged) {
		return nil, err
	}
	if err := in.openSegments(); err != nil {
		return nil, err
	}
	var found salvage.Index[spot]
	replicas, _ := in.Replicas() // That never fails.
	for i := range replicas {
		found.SetState(&replicas[i].State)
	}
	for _, g := range in.groups() {
		for i := range g.spots.len() {
			found.Add(g.id, g.state.Base.Index+1+uint64(i), *g.spots.at(i))
		}
	}
	for _, s := range in.logsAfter(max(at.segment, 1) - 1) {
		if s.id != at.segment {
			found.Gap()
			at = position{segment: s.id}
		}
		next, err := in.collectFrames(&found, s, at.offset)
		if err != nil {
			return nil, err
		}
		at = position{segment: next}
	}
	return found.Remains(in.options, blobs, in.readSpots, in.Close)
}

// collectFrames reads a segment from an offset on. It returns the segment in which the log goes on, or 0 if no frame names one.
func (in *instance) collectFrames(found *salvage.Index[spot], s *segment, offset uint32) (next uint32, _ error) {
	walk := frames{s.salt, offset, make([]byte, max(0, s.size.Load()-int64(offset)))}
	if err := s.readAt(s.file, walk.rest, offset); err != nil {
		return 0, err
	}
	collect := func(c *change) error {
		if c.erase {
			found.Erase(c.group)
		} else if c.cut != 0 {
			found.Cut(c.group, c.cut)
		}
		if c.state != nil {
			found.SetState(c.state)
		}
		for i, at := range c.spots {
			found.Add(c.group, c.first+uint64(i), at)
		}
		return nil
	}
	for next == 0 {
		f, whole := walk.next()
		if len(f.body) == 0 {
			if !whole && in.mendFrame(s, walk) {
				continue
			}
			lost := walk
			more := walk.skipToHeader()
			if more {
				lost.rest = lost.rest[:walk.offset-lost.offset]
			}
			s.salt.soundParts(lost.rest, lost.offset, func(changes []byte, end uint32) {
				found.Gap()
				_ = new(decoder).readChanges(field.NewReader(changes), position{s.id, end}, collect) // a gap follows anyway
			})
			if found.Gap(); !more {
				break
			}
			continue
		}
		_, err := new(decoder).readBatch(f.body, position{s.id, walk.offset}, collect)
		if next = f.next; err != nil {
			found.Gap()
		}
	}
	return next, nil
}

// skipToHeader moves on to the next place at which a header may begin, and reports whether there is one.
func (fs *frames) skipToHeader() bool {
	skip := bytes.Index(fs.rest[min(1, len(fs.rest)):], littleEndian.AppendUint32(nil, uint32(fs.salt)))
	if skip >= 0 {
		fs.rest, fs.offset = fs.rest[1+skip:], fs.offset+1+uint32(skip)
	}
	return skip >= 0
}

// readSpots reads consecutive entries from their file locations. It is a [salvage.Reader].
func (in *instance) readSpots(_ backend.GroupID, first uint64, spots []spot, maxBytes int) ([]backend.Entry, error) {
	n := 1
	for bytes := int(spots[0].length); n < len(spots) && bytes < maxBytes && neighbours(spots[n-1:n+1]) == 2; n++ {
		bytes += int(spots[n].length)
	}
	s := in.segments[spots[0].segment]
	if s == nil {
		return nil, damaged("segment %d is missing", spots[0].segment)
	}
	return s.readEntries(nil, s.file, spots[:n], first)
}
