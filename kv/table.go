package kv

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/google/btree"
)

const (
	// A page is split beyond either of these, which bounds the cost of scanning and copying it.
	pageBytes   = 4096
	pageRecords = 64
	// A longer value gets an allocation of its own, so that changing its page does not copy it.
	inlineBytes = 255
)

// table is an ordered map of bytes, of which freeze takes a copy-on-write snapshot in constant time.
//
// Records are packed into pages, so that a small one costs two bytes beyond its key and value, and gives the garbage
// collector no pointer to follow.
type table struct {
	pages *btree.BTreeG[*page]
	// epoch counts the calls of freeze. No snapshot can see a page with the current epoch, so only such a page may be
	// changed in place.
	epoch uint64
	probe page // the search key, kept here so that a search allocates nothing
}

// page holds the keys from its own start up to the next page's, in order.
type page struct {
	start []byte
	epoch uint64
	// records holds for each key: its length, the key, the value's length, and
	// the value if that is at most inlineBytes long. large holds the other values.
	records []byte
	large   [][]byte
	count   int
}

// record is a place in a page: where a key is, or would be put.
type record struct {
	key, value []byte
	from, to   int // its bytes in records
	largeFrom  int // its values in large: none or one
	largeTo    int
}

func newTable() *table {
	less := func(a, b *page) bool { return bytes.Compare(a.start, b.start) < 0 }
	return &table{pages: btree.NewWithFreeListG(32, less, btree.NewFreeListG[*page](0))}
}

// get returns a value that is valid until the table next changes.
func (t *table) get(key []byte) (value []byte, found bool) {
	p := t.pageOf(key)
	if p == nil {
		return nil, false
	}
	r, found := p.find(key)
	return r.value, found
}

// set copies key and value.
func (t *table) set(key, value []byte) {
	p := t.own(t.pageOf(key))
	r, found := p.find(key)
	if !found {
		p.count++
	}
	var scratch [2 * inlineBytes]byte
	encoded := appendLength(appendString(scratch[:0], key), value)
	if len(value) <= inlineBytes {
		p.large = splice(p.large, r.largeFrom, r.largeTo)
		encoded = append(encoded, value...)
	} else {
		p.large = splice(p.large, r.largeFrom, r.largeTo, bytes.Clone(value))
	}
	p.records = splice(p.records, r.from, r.to, encoded...)
	if p.count > pageRecords || (len(p.records) > pageBytes && p.count > 1) {
		t.pages.ReplaceOrInsert(p.split())
	}
}

// filler fills an empty table from keys that come in order. It builds each page once, whereas set would search and copy
// the page for each key.
type filler struct {
	table *table
	// next is the page that is being built, and last is its last key. It is empty only before the first key.
	next page
	last []byte
}

// add copies key and value. It reports false if the key does not follow the last one.
func (f *filler) add(key, value []byte) bool {
	if len(value) > inlineBytes {
		value = bytes.Clone(value)
	}
	return f.take(key, value)
}

// take is add, but the table may keep value itself.
func (f *filler) take(key, value []byte) bool {
	p := &f.next
	if p.count > 0 && bytes.Compare(key, f.last) <= 0 {
		return false
	}
	// A quarter of each page is left free, so that the next few inserts cause no split.
	if p.count >= pageRecords*3/4 || len(p.records) >= pageBytes*3/4 {
		f.flush()
	}
	if p.count == 0 {
		p.start = bytes.Clone(key)
	}
	p.count++
	p.records = appendString(p.records, key)
	f.last = p.records[len(p.records)-len(key):]
	if p.records = appendLength(p.records, value); len(value) <= inlineBytes {
		p.records = append(p.records, value...)
	} else {
		p.large = append(p.large, value)
	}
	return true
}

// flush adds the page that is being built to the table.
func (f *filler) flush() {
	if p := &f.next; p.count > 0 {
		f.table.pages.ReplaceOrInsert(&page{
			start: p.start, epoch: f.table.epoch, count: p.count, records: slices.Clone(p.records), large: slices.Clone(p.large),
		})
		p.records, p.large, p.count = p.records[:0], p.large[:0], 0
	}
}

func (t *table) delete(key []byte) (found bool) {
	p := t.pageOf(key)
	if p == nil {
		return false
	}
	r, found := p.find(key)
	switch {
	case !found:
	case p.count == 1:
		t.pages.Delete(p)
	default:
		p = t.own(p)
		p.records = splice(p.records, r.from, r.to)
		p.large = splice(p.large, r.largeFrom, r.largeTo)
		p.count--
	}
	return found
}

// freeze returns the present contents in key order. They can be read once, on
// any goroutine, while the table goes on changing.
func (t *table) freeze() iter.Seq2[[]byte, []byte] {
	frozen := t.pages.Clone()
	t.epoch++
	return func(yield func(key, value []byte) bool) {
		// Removing each page as it is read lets the garbage collector free values that have since been overwritten.
		for p, ok := frozen.DeleteMin(); ok; p, ok = frozen.DeleteMin() {
			for r := (record{}); p.next(&r); {
				if !yield(r.key, r.value) {
					return
				}
			}
		}
	}
}

// from yields the keys and values in order, beginning at first. The table must not change meanwhile, but may be read.
func (t *table) from(first []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		start := &page{start: first}
		t.pages.DescendLessOrEqual(start, func(p *page) bool {
			start = p
			return false
		})
		t.pages.AscendGreaterOrEqual(start, func(p *page) bool {
			for r := (record{}); p.next(&r); {
				if (p != start || bytes.Compare(r.key, first) >= 0) && !yield(r.key, r.value) {
					return false
				}
			}
			return true
		})
	}
}

// pageOf returns the page that would hold a key, or nil if the key comes before every page.
func (t *table) pageOf(key []byte) (found *page) {
	t.probe.start = key
	t.pages.DescendLessOrEqual(&t.probe, func(p *page) bool {
		found = p
		return false
	})
	t.probe.start = nil
	return found
}

// own returns p, or a copy in its place if a snapshot may share it, so that the caller can change it. For nil it
// returns a new first page.
func (t *table) own(p *page) *page {
	if p != nil && p.epoch == t.epoch {
		return p
	}
	owned := &page{epoch: t.epoch}
	if p != nil {
		owned.start, owned.count = p.start, p.count
		owned.records, owned.large = slices.Clone(p.records), slices.Clone(p.large)
	}
	t.pages.ReplaceOrInsert(owned)
	return owned
}

// next moves r to the following record. The zero record comes before the first.
func (p *page) next(r *record) bool {
	r.from, r.largeFrom = r.to, r.largeTo
	if r.from == len(p.records) {
		return false
	}
	at, size := p.lengthAt(r.from)
	r.key = p.records[at : at+size]
	at, size = p.lengthAt(at + size)
	if size <= inlineBytes {
		r.value, r.to = p.records[at:at+size], at+size
	} else {
		r.value, r.to = p.large[r.largeFrom], at
		r.largeTo++
	}
	return true
}

func (p *page) lengthAt(at int) (end, length int) {
	for shift := 0; ; shift += 7 { // This is binary.Uvarint without its checks, and so can be inlined.
		b := p.records[at]
		if at, length = at+1, length|int(b&0x7f)<<shift; b < 0x80 {
			return at, length
		}
	}
}

func (p *page) find(key []byte) (r record, found bool) {
	for p.next(&r) {
		order := bytes.Compare(r.key, key)
		if order == 0 {
			return r, true
		}
		if order > 0 {
			break
		}
	}
	return record{from: r.from, to: r.from, largeFrom: r.largeFrom, largeTo: r.largeFrom}, false
}

// split moves the upper half of p to a new page.
func (p *page) split() *page {
	var r record
	keep := p.count / 2
	for range keep + 1 {
		p.next(&r)
	}
	upper := &page{
		start: bytes.Clone(r.key), epoch: p.epoch, count: p.count - keep,
		records: slices.Clone(p.records[r.from:]), large: slices.Clone(p.large[r.largeFrom:]),
	}
	p.records, p.large, p.count = slices.Clone(p.records[:r.from]), slices.Clone(p.large[:r.largeFrom]), keep
	return upper
}

func appendLength(b, of []byte) []byte { return binary.AppendUvarint(b, uint64(len(of))) }

func appendString(b, s []byte) []byte { return append(appendLength(b, s), s...) }

// splice is slices.Replace that never leaves much spare capacity.
func splice[T any](s []T, from, to int, with ...T) []T {
	size := len(s) - (to - from) + len(with)
	if size > cap(s) || size < cap(s)*3/4 {
		return slices.Concat(s[:from], with, s[to:])
	}
	return slices.Replace(s, from, to, with...)
}
