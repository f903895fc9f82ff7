// Package sorted keeps rows in runs, which are immutable files sorted by key, like the tables of an LSM tree.
// docs/internals/formats/kit.md has their format.
//
// It exists because Pebble spends microseconds on each row that it stores, and tens of microseconds on each that it
// reads back. A run is written in one pass, and a lookup reads one small page. The caller records which runs exist, and
// which of them takes precedence for a key.
//
// A run is a series of sections, followed by its root. A section is some pages of rows, followed by its guide. A guide
// is an index of the section's pages, and a Bloom filter of their keys. The root is an index of the guides. Pages,
// guides and the root are all blocks, and each block ends with a checksum.
package sorted

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A page of rows ends once it has pageBytes. A section of the file ends once it has sectionPages pages, or once the
	// separator keys in its page index take fenceBytes.
	pageBytes, sectionPages, fenceBytes = 1 << 10, 128, 4 << 10
	checksumBytes                       = 4
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errChecksum = errors.New("a block has the wrong checksum")
)

// Info is what the caller must record of a run.
type Info struct {
	Number uint64
	// Bytes is the file's size, and Root is where its root begins.
	Bytes, Root uint64
	// Rows includes the Deletions.
	Rows, Deletions uint64
}

// checksum returns a block's CRC. It is seeded with the run's number and the block's offset, so that a write which the
// disk has misplaced is detected.
func (i *Info) checksum(offset uint64, block []byte) uint32 {
	return crc32.Update(uint32(i.Number+offset), castagnoli, block)
}

// Run is one immutable sorted file. It is safe for concurrent use by whoever holds a reference to it.
type Run struct {
	Info
	folder *Folder
	refs   atomic.Int64
	root   atomic.Pointer[root]

	// mu is held for reading while the file is read. file is opened on demand, and is closed and set to nil when other
	// runs need its descriptor.
	mu   sync.RWMutex
	file vfs.File
}

// root is a sorted file's top-level index, which stays in memory once it is read. guides has each section's page index
// while that is cached.
type root struct {
	index
	guides []atomic.Pointer[index]
}

// extent is a block's position and size in the file, including its checksum.
type extent struct{ offset, bytes uint64 }

// index is an index of a sorted file's blocks: of one section's pages, or at the top level of the sections. It is
// stored as a count, that many entries, their separator keys (fences), and a Bloom filter. An entry is a block's
// position and size, and the offset at which its separator key ends. That key is above every key of the earlier blocks,
// and no greater than any key of its own block.
type index struct {
	entries, fences []byte
	filter          Filter
}

const entryBytes = 16

func readIndex(block []byte) index {
	entries := block[4:][:entryBytes*binary.LittleEndian.Uint32(block)]
	x := index{entries: entries, fences: block[4+len(entries):]}
	x.filter = x.fences[x.fenceEnd(x.len()-1):]
	return x
}

func (x *index) len() int { return len(x.entries) / entryBytes }

func (x *index) extent(i int) extent {
	entry := x.entries[i*entryBytes:]
	return extent{binary.LittleEndian.Uint64(entry), uint64(binary.LittleEndian.Uint32(entry[8:]))}
}

func (x *index) fenceEnd(i int) uint32 {
	return binary.LittleEndian.Uint32(x.entries[i*entryBytes+12:])
}

// find returns the only block that can have a key.
func (x *index) find(key []byte) int {
	low, high := 0, x.len()
	for low+1 < high {
		if middle := (low + high) / 2; bytes.Compare(x.fences[x.fenceEnd(middle-1):x.fenceEnd(middle)], key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// failed adds the run's name to an error, reports it to the folder's owner, and returns it.
func (r *Run) failed(err error) error {
	err = fmt.Errorf("read %s: %w", nameOf(r.Number), err)
	r.folder.failed(err)
	return err
}

// verify checks the checksum at the end of a block, and returns the block without it.
func (r *Run) verify(offset uint64, b []byte) ([]byte, error) {
	block := b[:len(b)-checksumBytes]
	if r.checksum(offset, block) != binary.LittleEndian.Uint32(b[len(block):]) {
		return nil, r.failed(errChecksum)
	}
	return block, nil
}

// readBlock reads and verifies a block. It reads into buffer if that is large enough.
func (r *Run) readBlock(at extent, buffer []byte) ([]byte, error) {
	if uint64(cap(buffer)) < at.bytes {
		buffer = make([]byte, at.bytes)
	}
	if err := r.readAt(buffer[:at.bytes], at.offset); err != nil {
		return nil, err
	}
	return r.verify(at.offset, buffer[:at.bytes])
}

func (r *Run) loadRoot() (*root, error) {
	if known := r.root.Load(); known != nil {
		return known, nil
	}
	block, err := r.readBlock(extent{r.Root, r.Bytes - r.Root}, nil)
	if err != nil {
		return nil, err
	}
	x := readIndex(block)
	r.root.CompareAndSwap(nil, &root{x, make([]atomic.Pointer[index], x.len())})
	return r.root.Load(), nil
}

// guide returns a section's page index and Bloom filter. If keep is set, they are cached until the folder needs the
// memory.
func (r *Run) guide(top *root, section int, keep bool) (*index, error) {
	slot := &top.guides[section]
	if known := slot.Load(); known != nil {
		return known, nil
	}
	block, err := r.readBlock(top.extent(section), nil)
	if err != nil {
		return nil, err
	}
	x := new(readIndex(block))
	if keep && slot.CompareAndSwap(nil, x) {
		r.folder.guides.add(len(block), func() { slot.Store(nil) })
	}
	return x, nil
}

var pageBuffers = sync.Pool{New: func() any { return new([2 * pageBytes]byte) }}

// Get returns a copy of a key's value from the first of the runs that has the key. It returns nil if that run has a
// deletion, or if no run has the key.
func Get(runs []*Run, key []byte) ([]byte, error) {
	hash := xxhash.Sum64(key)
	buffer := pageBuffers.Get().(*[2 * pageBytes]byte) //nolint:forcetypeassert // nothing else is put there
	defer pageBuffers.Put(buffer)
	for _, r := range runs {
		page, err := r.pageFor(key, hash, buffer[:])
		if value, found := findInPage(page, key); found || err != nil {
			return bytes.Clone(value), err
		}
	}
	return nil, nil
}

// pageFor reads the only page that can have a key. It returns nil if the Bloom filter rules the key out.
func (r *Run) pageFor(key []byte, hash uint64, buffer []byte) ([]byte, error) {
	top, err := r.loadRoot()
	if err != nil {
		return nil, err
	}
	guide, err := r.guide(top, top.find(key), true)
	if err != nil || !guide.filter.MayHave(hash) {
		return nil, err
	}
	return r.readBlock(guide.extent(guide.find(key)), buffer)
}
