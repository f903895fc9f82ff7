package flat

import (
	"iter"
	"slices"
)

// spot is the location of an entry's record in a segment. The index keeps nothing else for an entry.
type spot struct{ segment, offset, length uint32 }

func (s spot) end() uint32 { return s.offset + s.length }

const pageSpots = 1024

// spotList is a queue of entry locations, kept in pages so that a long one grows without being copied. Adding and
// dropping never overwrite memory that the list has used. A copy of the struct is therefore a snapshot, as long as
// nobody writes through a pointer from [spotList.at].
type spotList struct {
	full [][]spot // pages of pageSpots spots each
	last []spot   // the last page, which is not full
	skip int      // how many spots of full[0] have been dropped
}

func (l *spotList) len() int { return len(l.full)*pageSpots + len(l.last) - l.skip }

// from returns the entry locations from the ith to the end of its page.
func (l *spotList) from(i int) []spot {
	if i += l.skip; i/pageSpots < len(l.full) {
		return l.full[i/pageSpots][i%pageSpots:]
	}
	return l.last[i%pageSpots:]
}

func (l *spotList) at(i int) *spot { return &l.from(i)[0] }

// runs yields the entry locations from start up to end, a page at a time.
func (l *spotList) runs(start, end int) iter.Seq[[]spot] {
	return func(yield func([]spot) bool) {
		for i := start; i < end; {
			run := l.from(i)
			if run = run[:min(len(run), end-i)]; !yield(run) {
				return
			}
			i += len(run)
		}
	}
}

func (l *spotList) push(spots []spot) {
	for len(spots) > 0 {
		n := min(len(spots), pageSpots-len(l.last))
		if l.last, spots = append(l.last, spots[:n]...), spots[n:]; len(l.last) == pageSpots {
			l.full, l.last = append(l.full, l.last), make([]spot, 0, pageSpots)
		}
	}
}

// keepFirst drops all but the first n entry locations.
func (l *spotList) keepFirst(n int) {
	end := l.skip + n
	if page := end / pageSpots; page < len(l.full) {
		l.full, l.last = slices.Clip(l.full[:page]), l.full[page]
	}
	l.last = slices.Clip(l.last[:end%pageSpots])
	l.dropFirst(0)
}

func (l *spotList) dropFirst(n int) {
	l.skip += n
	if pages := l.skip / pageSpots; pages > 0 {
		l.full, l.skip = append([][]spot(nil), l.full[pages:]...), l.skip%pageSpots
	}
	if len(l.full) == 0 {
		l.last, l.skip = l.last[l.skip:], 0
	}
}
