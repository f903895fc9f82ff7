package bolt

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// bbolt trusts every offset and page number in its file. One flipped bit can make it loop forever, crash on a goroutine
// of its own (even in its Check), or allocate a page that is in use. So the code here first validates the whole file.

// bbolt's format, version 2. Numbers are in the machine's byte order.
const (
	pageBytes    = 4096
	headerBytes  = 16 // page number (8), kind (2), count (2), overflow pages (4)
	elementBytes = 16

	branchPage   = 0x01
	leafPage     = 0x02
	freelistPage = 0x10

	// noFreelist stands in a meta page for a commit without a list of free pages.
	noFreelist = math.MaxUint64

	maxDepth = 32
)

var native = binary.NativeEndian

type walker struct {
	file io.ReaderAt
	meta meta
	// around, unless nil, is called for each page of the bucket's tree. It calls check to have the page and its subtree
	// read, or else they are skipped.
	around func(page uint64, firstKey []byte, check func() error) error
	// seen marks the pages found so far. Each page must be found exactly once, either in use or free.
	seen []bool
	// seenSum is the sum of the seen pages' numbers, counted from 1. It shows at the end whether any page is missing.
	seenSum uint64
	lastKey []byte
}

type visitor func(key, value []byte) error

func malformed(page uint64, how string) error {
	return fmt.Errorf("%w: page %d %s", backend.ErrDamaged, page, how)
}

// meta is the contents of one of bbolt's two meta pages, each of which describes a commit.
type meta struct {
	offset int64
	bytes  []byte
}

// newWalker reads a commit's list of free pages. It marks as seen the free pages, the pages of the list itself, and the
// two meta pages.
func newWalker(file io.ReaderAt, size int64, m meta) (*walker, error) {
	pages := native.Uint64(m.bytes[40:])
	if pages < 2 || pages > uint64(size/pageBytes) {
		return nil, malformed(pages, "is past the end of the file")
	}
	w := &walker{file: file, meta: m, seen: make([]bool, pages)}
	_ = w.claim(0, 2)
	if freelist := native.Uint64(m.bytes[32:]); freelist != noFreelist {
		return w, w.freelist(freelist)
	}
	return w, nil
}

// CheckFile validates the bbolt file of a state machine that keeps its own state in bbolt. It reads the whole file,
// which must have pages of 4 KiB and no nested buckets. If the pages do not form valid trees, the error matches
// [backend.ErrDamaged]. Call it after bbolt has opened and locked the file, and before any transaction.
func CheckFile(file io.ReaderAt, size int64) error {
	m, err := newestMeta(file, size)
	if err != nil || native.Uint64(m.bytes[48:]) <= 1 { // the two commits of a new file are empty
		return err
	}
	w, err := newWalker(file, size, m)
	if err != nil {
		return err
	}
	return w.walkBuckets(nil, func(_, _ []byte) error { return nil })
}

// walk checks the structure of the commit, and visits the keys of its one bucket in order.
func (w *walker) walk(visit visitor) error { return w.walkBuckets(bucketName, visit) }

// walkBuckets is like walk, for any number of buckets. If only is not nil, a bucket with any other name counts as
// damage.
func (w *walker) walkBuckets(only []byte, visit visitor) error {
	root, freelist := native.Uint64(w.meta.bytes[16:]), native.Uint64(w.meta.bytes[32:])
	var buckets [][]byte
	err := w.tree(root, nil, 0, 1, func(key, value []byte) error {
		if buckets = append(buckets, value); only != nil && !bytes.Equal(key, only) {
			return malformed(root, "names another bucket")
		}
		return nil
	})
	for _, bucket := range buckets {
		switch w.lastKey = nil; {
		case err != nil:
		case len(bucket) >= 16 && native.Uint64(bucket) != 0:
			err = w.tree(native.Uint64(bucket), nil, 0, 0, visit)
		case len(bucket) < 16+headerBytes || native.Uint64(bucket[16:]) != 0:
			err = malformed(root, "has no bucket")
		case only != nil || len(bucket) > 16+headerBytes || native.Uint16(bucket[24:]) != leafPage || native.Uint16(bucket[26:]) != 0:
			err = w.node(root, bucket[16:], nil, maxDepth, 0, visit) // a non-empty bucket that is inlined in its parent page
		}
	}
	if n := uint64(len(w.seen)); err == nil && freelist != noFreelist && w.seenSum != n*(n+1)/2 {
		return malformed(freelist, "leaves out pages that are not in use")
	}
	return err
}

// newestMeta returns the meta page that bbolt will choose: the newer of those that pass their checksum.
func newestMeta(file io.ReaderAt, size int64) (meta, error) {
	metas, err := readMetas(file, size)
	if err != nil {
		return meta{}, err
	}
	return metas[0], nil
}

// readMetas returns the one or two meta pages that pass their checksum, newest first.
func readMetas(file io.ReaderAt, size int64) (metas []meta, _ error) {
	for page := int64(0); page < 2 && size >= 2*pageBytes; page++ {
		b, offset := make([]byte, 64), page*pageBytes+headerBytes
		if _, err := file.ReadAt(b, offset); err != nil {
			return nil, err
		}
		sum := fnv.New64a()
		if sum.Write(b[:56]); sum.Sum64() == native.Uint64(b[56:]) {
			metas = append(metas, meta{offset, b})
		}
	}
	if len(metas) == 0 {
		return nil, malformed(0, "and page 1 both fail their checksums")
	} else if len(metas) == 2 && native.Uint64(metas[1].bytes[48:]) > native.Uint64(metas[0].bytes[48:]) {
		slices.Reverse(metas)
	}
	return metas, nil
}

func (w *walker) claim(first, count uint64) error {
	for page := first; page-first < count; page++ {
		if page >= uint64(len(w.seen)) || w.seen[page] {
			return malformed(page, "is out of range or used twice")
		}
		w.seen[page] = true
		w.seenSum += page + 1
	}
	return nil
}

// read returns a page with its overflow.
func (w *walker) read(page uint64) ([]byte, error) {
	if err := w.claim(page, 1); err != nil {
		return nil, err
	}
	b := make([]byte, pageBytes)
	if _, err := w.file.ReadAt(b, int64(page)*pageBytes); err != nil {
		return nil, err
	}
	if native.Uint64(b) != page {
		return nil, malformed(page, "has another's number")
	}
	overflow := uint64(native.Uint32(b[12:]))
	if err := w.claim(page+1, overflow); err != nil || overflow == 0 {
		return b, err
	}
	b = append(b, make([]byte, overflow*pageBytes)...)
	_, err := w.file.ReadAt(b[pageBytes:], int64(page+1)*pageBytes)
	return b, err
}

func (w *walker) freelist(page uint64) error {
	b, err := w.read(page)
	if err != nil {
		return err
	}
	count, numbers := uint64(native.Uint16(b[10:])), b[headerBytes:]
	if count == 0xffff {
		count, numbers = native.Uint64(numbers), numbers[8:]
	}
	if native.Uint16(b[8:]) != freelistPage || count > uint64(len(numbers)/8) {
		return malformed(page, "is not a list of free pages")
	}
	for i := uint64(0); i < count && err == nil; i++ {
		err = w.claim(native.Uint64(numbers[8*i:]), 1)
	}
	return err
}

// tree visits the leaves under a page. Their elements must have the given
// flags, and the page must begin with firstKey, unless that is nil.
func (w *walker) tree(page uint64, firstKey []byte, depth int, flags uint32, visit visitor) error {
	check := func() error {
		b, err := w.read(page)
		if err != nil {
			return err
		}
		return w.node(page, b, firstKey, depth, flags, visit)
	}
	if w.around != nil && flags == 0 {
		return w.around(page, firstKey, check)
	}
	return check()
}

func (w *walker) node(page uint64, b, firstKey []byte, depth int, flags uint32, visit visitor) error {
	kind, count := native.Uint16(b[8:]), int(native.Uint16(b[10:]))
	if kind != leafPage && (kind != branchPage || depth >= maxDepth) || count == 0 || headerBytes+count*elementBytes > len(b) {
		return malformed(page, "is not a part of the tree")
	}
	for i := range count {
		element := b[headerBytes+i*elementBytes:]
		word := func(n int) uint64 { return uint64(native.Uint32(element[4*n:])) }
		at, keyBytes, valueBytes := word(0), word(1), uint64(0)
		if kind == leafPage {
			at, keyBytes, valueBytes = word(1), word(2), word(3)
		}
		if at+keyBytes+valueBytes > uint64(len(element)) {
			return malformed(page, "points outside itself")
		}
		key := element[at : at+keyBytes]
		if i == 0 && firstKey != nil && !bytes.Equal(key, firstKey) || bytes.Compare(key, w.lastKey) <= 0 {
			return malformed(page, "has a key out of place")
		}
		var err error
		switch {
		case kind == branchPage:
			err = w.tree(native.Uint64(element[8:]), key, depth+1, flags, visit)
		case word(0) != uint64(flags):
			err = malformed(page, "has a value of the wrong kind")
		default:
			w.lastKey = key
			err = visit(key, element[at+keyBytes:][:valueBytes])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
