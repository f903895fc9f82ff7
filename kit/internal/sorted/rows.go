package sorted

import (
	"bytes"
	"cmp"
	"slices"
)

// Rows yields rows in the order of their keys, each key once.
type Rows interface {
	// Next moves to the next row; the first call moves to the first row. It returns false at the end, and after an
	// error.
	Next() bool
	// Row returns the current row, which is valid until the next call of Next. A nil value is a deletion.
	Row() (key, value []byte)
	Err() error
}

// cursor iterates over a run. Its first read takes one page, and each later read twice as many, up to readPages.
type cursor struct {
	run  *Run
	from []byte
	// section and page are where the next read begins, and ahead is how many pages it takes. guide is the index of that
	// section's pages, or nil before the first read.
	guide                *index
	section, page, ahead int
	// buffer holds the pages of the last read. unverified is the part of it whose checksums are yet to be checked, and
	// begins at page number verified. rest has the remaining rows of the current page.
	buffer, unverified, rest []byte
	verified                 int

	key, value []byte
	err        error
}

const readPages = 32

// From returns the rows from a key on. The caller must hold a reference to the run while it reads them.
func (r *Run) From(key []byte) Rows { return &cursor{run: r, from: key, ahead: 1} }

func (c *cursor) Row() (key, value []byte) { return c.key, c.value }

func (c *cursor) Err() error { return c.err }

func (c *cursor) Next() bool {
	for len(c.rest) > 0 || c.nextPage() {
		shared, suffix, value, rest := readRow(c.rest)
		c.key, c.value, c.rest = append(c.key[:shared], suffix...), value, rest
		if c.from == nil || bytes.Compare(c.key, c.from) >= 0 {
			c.from = nil
			return true
		}
	}
	return false
}

func (c *cursor) nextPage() bool {
	if c.err == nil && len(c.unverified) == 0 {
		c.err = c.read()
	}
	if c.err != nil || len(c.unverified) == 0 {
		return false
	}
	at := c.guide.extent(c.verified)
	c.rest, c.err = c.run.verify(at.offset, c.unverified[:at.bytes])
	c.unverified, c.verified = c.unverified[at.bytes:], c.verified+1
	return c.err == nil
}

// read reads the next pages into the buffer, or nothing at the end of the run.
func (c *cursor) read() error {
	top, err := c.run.loadRoot()
	switch {
	case err != nil:
	case c.guide == nil:
		c.section = top.find(c.from)
		if c.guide, err = c.run.guide(top, c.section, c.from != nil); err == nil {
			c.page = c.guide.find(c.from)
		}
	case c.page < c.guide.len():
	case c.section+1 < top.len():
		c.section, c.page = c.section+1, 0
		c.guide, err = c.run.guide(top, c.section, false)
	default:
		return nil
	}
	if err != nil {
		return err
	}
	end := min(c.page+c.ahead, c.guide.len())
	first, last := c.guide.extent(c.page), c.guide.extent(end-1)
	for last.offset-first.offset > 2*readPages*pageBytes { // The rows are large.
		end--
		last = c.guide.extent(end - 1)
	}
	size := int(last.offset + last.bytes - first.offset)
	c.buffer = slices.Grow(c.buffer[:0], size)[:size]
	c.unverified, c.verified, c.page, c.ahead = c.buffer, c.page, end, min(2*c.ahead, readPages)
	return c.run.readAt(c.buffer, first.offset)
}

// source is one of a merge's inputs, with its current row. age is its position among the inputs.
type source struct {
	Rows
	key, value []byte
	age        int
}

func (s *source) before(other *source) bool {
	order := bytes.Compare(s.key, other.key)
	return order < 0 || order == 0 && s.age < other.age
}

type merge struct {
	// waiting has the inputs until the first call of Next. After that, heap has those that are not exhausted, and
	// heap[0] has the current row.
	waiting []Rows
	heap    []*source
	last    []byte
	err     error
}

// Merge merges several sorted sources. If more than one has a key, the row of the earliest source wins.
func Merge(sources ...Rows) Rows {
	if len(sources) == 1 {
		return sources[0]
	}
	return &merge{waiting: sources}
}

func (m *merge) Row() (key, value []byte) { return m.heap[0].key, m.heap[0].value }

func (m *merge) Err() error { return m.err }

func (m *merge) Next() bool {
	if m.waiting != nil {
		m.begin()
	} else if len(m.heap) > 0 {
		m.last = append(m.last[:0], m.heap[0].key...)
		for m.advance(); len(m.heap) > 0 && bytes.Equal(m.heap[0].key, m.last); {
			m.advance()
		}
	}
	return m.err == nil && len(m.heap) > 0
}

func (m *merge) begin() {
	for age, rows := range m.waiting {
		if s := (&source{Rows: rows, age: age}); m.step(s) {
			m.heap = append(m.heap, s)
		}
	}
	m.waiting = nil
	slices.SortStableFunc(m.heap, func(a, b *source) int { return bytes.Compare(a.key, b.key) }) // A sorted list is a heap.
}

func (m *merge) step(s *source) bool {
	if !s.Next() {
		m.err = cmp.Or(m.err, s.Err())
		return false
	}
	s.key, s.value = s.Row()
	return true
}

// advance moves the source at the top of the heap to its next row, and restores the heap's order.
func (m *merge) advance() {
	if last := len(m.heap) - 1; !m.step(m.heap[0]) {
		m.heap[0], m.heap = m.heap[last], m.heap[:last]
	}
	for h, i, child := m.heap, 0, 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].before(h[child]) {
			child++
		}
		if !h[child].before(h[i]) {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}
