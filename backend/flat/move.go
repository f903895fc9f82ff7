package flat

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const (
	// The segments may take maxSpaceFactor times the room of their live entries,
	// and slackSegments more, before entries are moved to free some. A lower
	// factor would copy entries that their groups are about to drop anyway.
	maxSpaceFactor = 3
	slackSegments  = 2
	// On a nearly full disk the segments may take only scarceSpaceFactor times the size of their live entries, with no
	// slack.
	scarceSpaceFactor = 1.5
	// A segment of which less than 1/trifle is live is always worth emptying.
	trifle = 64

	movesPerLock = 1024
)

// move is the copying of one entry's record.
type move struct {
	group    backend.GroupID
	index    uint64
	from, to spot
}

// sparse returns the segments that the next step should empty, sparsest first.
func (in *instance) sparse(scarce bool) (chosen []*segment) {
	live := func(s *segment) int64 { return in.index.liveBytes[s.id] }
	factor, excess := float64(maxSpaceFactor), -slackSegments*in.segmentBytes
	if scarce {
		factor, excess = scarceSpaceFactor, 0
	}
	waste := func(s *segment) int64 { return s.size.Load() - int64(factor*float64(live(s))) }
	var candidates, small []*segment
	for _, s := range in.segments {
		if !in.finished(s) || live(s) == 0 || s.stuckAt == in.tail.segment {
			continue
		}
		if excess += waste(s); waste(s) > 0 {
			candidates = append(candidates, s)
		} else if s.kind == movedKind {
			small = append(small, s)
		}
	}
	slices.SortFunc(candidates, func(a, b *segment) int {
		return cmp.Or(cmp.Compare(live(a)*b.size.Load(), live(b)*a.size.Load()), byID(a, b))
	})
	var bytes int64
	for _, s := range candidates {
		if excess <= 0 && live(s)*trifle > s.size.Load() || bytes >= in.segmentBytes/2 {
			break
		}
		chosen, bytes = append(chosen, s), bytes+live(s)
		excess -= waste(s)
	}
	// Small segments from earlier moves are merged in, as long as each is at most twice the work chosen so far, so that
	// small files do not pile up.
	slices.SortFunc(small, func(a, b *segment) int { return cmp.Or(cmp.Compare(live(a), live(b)), byID(a, b)) })
	for _, s := range small {
		if len(chosen) == 0 || live(s) > 2*bytes || bytes+live(s) > in.segmentBytes {
			break
		}
		chosen, bytes = append(chosen, s), bytes+live(s)
	}
	return chosen
}

// moveOutOf copies the live entries of some segments to a new one. Nothing is written to the log. A copy takes effect
// only through the index, which accepts it only if the entry is still live, so a move cannot bring back a dropped
// entry. The originals stay until a checkpoint has recorded the new locations.
//
// An entry that cannot be read stays where it is, and so does its segment. The other entries are still moved, and the
// first unreadable one is returned as the error.
func (in *instance) moveOutOf(sources []*segment) error {
	handles := map[uint32]source{}
	for _, s := range sources {
		f, err := in.options.Bulk.Open(s.path)
		if err != nil {
			return err
		}
		defer f.Close()
		handles[s.id] = source{s, f}
	}
	var c copier
	target, err := in.createSegment(in.options.Bulk, movedKind, func(s *segment, f disk.File) error {
		c = copier{sources: handles, target: s, file: f}
		for _, g := range in.groups() {
			if err := c.copyGroup(g); err != nil {
				return err
			}
		}
		err := c.flush()
		in.resize(s, int64(c.written))
		return err
	})
	if err != nil {
		return err
	}
	in.register(target)
	for some := range slices.Chunk(c.moves, movesPerLock) {
		in.mu.Lock()
		for _, m := range some {
			in.index.relocate(m)
		}
		in.mu.Unlock()
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, s := range c.stuck {
		s.stuckAt = in.tail.segment
	}
	return c.unreadable
}

// source is a segment to copy from, with its file opened through the rate-limited Options.Bulk.
type source struct {
	*segment
	paced disk.File
}

// copier copies the live entries of some segment files (sources) into a new one (target), group by group.
type copier struct {
	sources map[uint32]source
	target  *segment
	file    disk.File
	written uint32
	buffer  []byte
	moves   []move
	// stuck has the sources that hold an unreadable entry, and unreadable is the error for the first such entry.
	stuck      []*segment
	unreadable error
}

func (c *copier) copyGroup(g group) error {
	for i := 0; i < g.spots.len(); {
		spots, n := g.spots.from(i), 1
		if from, ok := c.sources[spots[0].segment]; ok {
			n = neighbours(spots)
			if err := c.copyRun(from, g.id, g.state.Base.Index+1+uint64(i), spots[:n]); err != nil {
				return err
			}
		} else {
			for n < len(spots) && spots[n].segment == spots[0].segment {
				n++
			}
		}
		i += n
	}
	return nil
}

func (c *copier) copyRun(from source, id backend.GroupID, first uint64, spots []spot) error {
	entries, err := from.readEntries(nil, from.paced, spots, first)
	switch half := len(spots) / 2; {
	case err == nil:
	case !errors.Is(err, backend.ErrDamaged) && !errors.Is(err, syscall.EIO):
		return err
	case half > 0:
		if err := c.copyRun(from, id, first, spots[:half]); err != nil {
			return err
		}
		return c.copyRun(from, id, first+uint64(half), spots[half:])
	default:
		c.stuck = append(c.stuck, from.segment)
		c.unreadable = cmp.Or[error](c.unreadable, &backend.EntryError{Group: id, Index: first, Err: err})
		return nil
	}
	for i := range entries {
		m := move{group: id, index: entries[i].Index, from: spots[i]}
		c.buffer, m.to = appendRecord(c.buffer, c.target, c.written, &entries[i])
		c.moves = append(c.moves, m)
	}
	if len(c.buffer) >= maxReadBytes {
		return c.flush()
	}
	return nil
}

func (c *copier) flush() error {
	n, err := c.file.WriteAt(c.buffer, int64(c.written))
	c.buffer, c.written = c.buffer[:0], c.written+uint32(n)
	return err
}
