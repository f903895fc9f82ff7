// Package sorted keeps rows in runs, which are files that are sorted by key and never change. docs/internals/formats/kit.md has their bytes.
//
// Pebble spends microseconds on each row that it stores, and tens of them on each that it reads back. A run is written in one pass, and a
// row is found in it by one read of a small page. The caller records which runs exist, and in which order they hide each other's rows.
//
// A run is a series of sections, and then its root. A section is some pages of rows, and then its guide. The root is an index of the
// guides. A guide is an index of its section's pages, and a Bloom filter of their keys. Each of these blocks ends with a checksum.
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
	// A page takes no more rows beyond pageBytes. A section takes no more pages beyond sectionPages, or once its fences have fenceBytes.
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
	// Rows counts the deletions too.
	Rows, Deletions uint64
}

// checksum also covers where a block belongs, so that a write which the disk has misplaced does not pass.
func (i *Info) checksum(offset uint64, block []byte) uint32 {
	return crc32.Update(uint32(i.Number+offset), castagnoli, block)
}

// Run is safe for concurrent use by whoever holds a reference to it.
type Run struct {
	Info
	folder *Folder
	refs   atomic.Int64
	root   atomic.Pointer[root]

	// mu is held for reading while the file is read. The file is nil until that is needed, and when other runs need its descriptor.
	mu   sync.RWMutex
	file vfs.File
}

// root stays in memory once it is read. guides has those that the folder keeps.
type root struct {
	index
	guides []atomic.Pointer[index]
}

// extent is where a block is, with its checksum.
type extent struct{ offset, bytes uint64 }

// index is a count, that many entries, their fences, and a filter. An entry is an extent, and where its fence ends.
// A block's fence is above every key of the blocks before it, and above none of its own.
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

// failed tells the folder's owner of an error, and returns it with the run's name.
func (r *Run) failed(err error) error {
	err = fmt.Errorf("read %s: %w", nameOf(r.Number), err)
	r.folder.failed(err)
	return err
}

// verify returns a block without its checksum.
func (r *Run) verify(offset uint64, b []byte) ([]byte, error) {
	block := b[:len(b)-checksumBytes]
	if r.checksum(offset, block) != binary.LittleEndian.Uint32(b[len(block):]) {
		return nil, r.failed(errChecksum)
	}
	return block, nil
}

// readBlock uses the buffer if that has room.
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

// guide returns a section's guide. With keep, that stays in memory for as long as there is room.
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

// Get returns a copy of a key's value in the first run that knows the key. It is nil if that has a deletion, or none does.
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

// pageFor returns nil if the filter rules the key out.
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
