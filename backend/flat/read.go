package flat

import (
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const (
	// Records that lie at most maxGapBytes apart are fetched by one read of about maxReadBytes at most.
	maxGapBytes  = 512
	maxReadBytes = 1 << 20
)

func (in *instance) Entries(id backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	spots, pinned, err := in.pin(id, first, last, maxBytes)
	if err != nil {
		return nil, fmt.Errorf("flat: entries %d to %d of group %d: %w", first, last, id, err)
	}
	defer func() {
		for _, s := range pinned {
			s.readers.Add(-1)
		}
	}()
	entries := make([]backend.Entry, 0, len(spots))
	for bytes, next := 0, pinned; len(spots) > 0; {
		if next[0].id != spots[0].segment {
			next = next[1:]
		}
		n, from := neighbours(spots), len(entries)
		if entries, err = next[0].readEntries(entries, next[0].file, spots[:n], first+uint64(from)); err != nil {
			in.noteFailedRead(next[0])
			return nil, fmt.Errorf("flat: read group %d: %w", id, err)
		}
		for i := from; i < len(entries); i++ {
			if bytes += entries[i].Size(); bytes >= maxBytes {
				return entries[:i+1], nil
			}
		}
		spots = spots[n:]
	}
	return entries, nil
}

func (in *instance) noteFailedRead(s *segment) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if s.id == in.tail.segment {
		in.failedAt = in.tail
	}
}

// pin returns the file locations of enough entries to reach maxBytes, and the segments that hold them, in order. It
// counts the caller as a reader of each segment, which keeps the file from being reused.
func (in *instance) pin(id backend.GroupID, first, last uint64, maxBytes int) (spots []spot, pinned []*segment, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	g := in.index.groups[id]
	b := g.bounds()
	switch {
	case in.closed:
		return nil, nil, errClosed
	case first <= b.base || last > b.last || first > last:
		return nil, nil, backend.ErrNotFound
	}
	overhead, leastBytes := new(backend.Entry).Size(), 0
	for run := range g.spots.runs(int(first-b.base-1), int(last-b.base)) {
		for i, at := range run {
			if len(pinned) == 0 || pinned[len(pinned)-1].id != at.segment {
				s := in.segments[at.segment]
				s.readers.Add(1)
				pinned = append(pinned, s)
			}
			if leastBytes += overhead + max(0, int(at.length)-maxRecordOverhead); leastBytes >= maxBytes {
				return append(spots, run[:i+1]...), pinned, nil
			}
		}
		spots = append(spots, run...)
	}
	return spots, pinned, nil
}

// neighbours returns how many of the first entry locations are close enough to be fetched in one read.
func neighbours(spots []spot) int {
	for n := 1; n < len(spots); n++ {
		at, before := spots[n], spots[n-1]
		if at.segment != before.segment || at.offset < before.end() ||
			at.offset-before.end() > maxGapBytes || at.end()-spots[0].offset > maxReadBytes {
			return n
		}
	}
	return len(spots)
}

// readEntries reads consecutive entries that lie close together in the segment, through f, and appends them.
func (s *segment) readEntries(entries []backend.Entry, f disk.File, spots []spot, first uint64) ([]backend.Entry, error) {
	start := spots[0].offset
	b := make([]byte, spots[len(spots)-1].end()-start)
	if err := s.readAt(f, b, start); err != nil {
		return nil, err
	}
	for i, at := range spots {
		e, err := decodeRecord(b[at.offset-start:at.end()-start], s, at.offset, first+uint64(i))
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}
