package state

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"sync"
)

// A host keeps millions of rows in memory. In a Go map they would take three times the room, and the garbage collector
// would follow three pointers for each. So a table appends its rows as records to chunks of bytes, and finds them
// through a hash index with open addressing.

// A record is a header, a key and a value, padded to a multiple of the header's size. One that is larger than chunkBytes has a chunk of its own.
const (
	chunkBytes, headerBytes = 8 << 10, 8
	// The header has a byte of flags, and the lengths of the key and the value.
	lengthBits = 28
)

// These are a record's flags.
const (
	absent    byte = 1 << iota // There is no such row.
	dirty                      // The database lacks this change.
	onlyHere                   // It is dirty, and the database has no row with this key.
	unordered                  // It has changed since [rows.order].
	touched                    // It was used since eviction last passed it.
	dead                       // A later record has taken its place.
)

// record is a slice that begins at a record's header. It may extend beyond the end of that record.
type record []byte

func (r record) lengths() (key, value int) {
	header := binary.LittleEndian.Uint64(r)
	return int(header >> 8 & (1<<lengthBits - 1)), int(header >> (8 + lengthBits))
}

func (r record) is(flags byte) bool { return r[0]&flags != 0 }

func recordBytes(key, value int) int { return (2*headerBytes - 1 + key + value) &^ (headerBytes - 1) }

func (r record) bytes() int { return recordBytes(r.lengths()) }

func (r record) key() []byte {
	key, _ := r.lengths()
	return r[headerBytes : headerBytes+key : headerBytes+key]
}

// value returns the row's value, or nil if the row is absent. It is valid until the table changes.
func (r record) value() []byte {
	if r.is(absent) {
		return nil
	}
	key, value := r.lengths()
	return r[headerBytes+key : headerBytes+key+value : headerBytes+key+value]
}

func (r record) setValue(key int, value []byte) {
	binary.LittleEndian.PutUint64(r, uint64(r[0]&^absent)|uint64(key)<<8|uint64(len(value))<<(8+lengthBits))
	if copy(r[headerBytes+key:], value); value == nil {
		r[0] |= absent
	}
}

// place is a record's position in a table's chunks, in units of headerBytes. It wraps around after 32 GiB.
type place uint32

const placesInChunk = chunkBytes / headerBytes

// table holds rows in memory. The zero table is empty.
type table struct {
	// index is the hash table, with linear probing. It has an entry for each live record: the upper half is the tag,
	// which is a hash of the key, and the lower half is the record's place. No tag is 0, so 0 is an empty entry.
	index []uint64
	count int
	// expected is the number of rows for which the index and the lists are first allocated.
	expected int
	// chunks hold the records, oldest first. first is the place at which chunks[0] begins.
	chunks [][]byte
	first  place
	// dirty and unordered list the places of all records with those flags. They may also list records that have since
	// been replaced or dropped.
	dirty, unordered []place

	chunkedBytes, deadBytes, dirtyBytes int
}

// keySeed is random, so that no caller can choose keys that collide.
var keySeed = maphash.MakeSeed()

func tagOf(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) | 1<<31 }

func (t *table) bytes() int {
	return t.chunkedBytes + 8*len(t.index) + 4*(cap(t.dirty)+cap(t.unordered))
}

// at returns the record at a place, or nil if its chunk has been dropped.
func (t *table) at(p place) record {
	if chunk := int((p - t.first) / placesInChunk); chunk < len(t.chunks) {
		return t.chunks[chunk][p%placesInChunk*headerBytes:]
	}
	return nil
}

// find returns a key's record and its position in the index. If there is no record, it returns nil and the position at
// which to insert one.
func (t *table) find(key []byte, tag uint32) (_ record, position int) {
	if t.index == nil {
		return nil, 0
	}
	for mask := len(t.index) - 1; ; position++ {
		i := (int(tag) + position) & mask
		if entry := t.index[i]; entry == 0 {
			return nil, i
		} else if uint32(entry>>32) == tag {
			if r := t.at(place(entry)); bytes.Equal(r.key(), key) {
				return r, i
			}
		}
	}
}

// get returns a key's record and flags it as touched, or returns nil if the table has none.
func (t *table) get(key []byte) record {
	r, _ := t.find(key, tagOf(key))
	if r != nil {
		r[0] |= touched
	}
	return r
}

// put stores a value, or nil for an absent row, and sets the given flags. It does not set the flag onlyHere on a record
// that already has an unwritten change.
func (t *table) put(key, value []byte, flags byte) {
	if t.index == nil && t.expected > 0 {
		t.dirty, t.unordered = make([]place, 0, t.expected), make([]place, 0, t.expected)
	}
	t.makeRoom()
	tag := tagOf(key)
	r, i := t.find(key, tag)
	if r == nil {
		t.count++
		t.index[i] = uint64(tag)<<32 | uint64(t.add(key, value, flags))
		return
	}
	if r.is(dirty) {
		flags &^= onlyHere
	}
	switch {
	case value == nil:
		r[0] |= absent
	case r.bytes() == recordBytes(len(key), len(value)):
		r.setValue(len(key), value)
	default:
		t.index[i] = uint64(tag)<<32 | uint64(t.add(key, value, r[0]|flags))
		t.retire(r)
		return
	}
	t.flag(r, place(t.index[i]), flags)
}

func (t *table) makeRoom() {
	if 4*t.count >= 3*len(t.index) {
		t.resize(max(16, 2*len(t.index), 1<<bits.Len(uint(t.expected*4/3))))
	}
}

// enter puts a record into the index, which must lack its key.
func (t *table) enter(p place) {
	t.makeRoom()
	key := t.at(p).key()
	tag := tagOf(key)
	_, i := t.find(key, tag)
	t.index[i], t.count = uint64(tag)<<32|uint64(p), t.count+1
}

// add appends a record to the chunks. The caller must update the index.
func (t *table) add(key, value []byte, flags byte) place {
	size, last := recordBytes(len(key), len(value)), len(t.chunks)-1
	if last < 0 || len(t.chunks[last])+size > cap(t.chunks[last]) {
		t.chunks, last = append(t.chunks, newChunk(size)), last+1
		t.chunkedBytes += cap(t.chunks[last])
	}
	offset := len(t.chunks[last])
	t.chunks[last] = t.chunks[last][:offset+size]
	r, p := record(t.chunks[last][offset:]), t.first+place(last*placesInChunk+offset/headerBytes)
	r[0] = 0
	copy(r[headerBytes:], key)
	r.setValue(len(key), value)
	t.flag(r, p, flags&^absent)
	return p
}

func (t *table) flag(r record, p place, flags byte) {
	if flags&^r[0]&dirty != 0 {
		t.dirty, t.dirtyBytes = append(t.dirty, p), t.dirtyBytes+r.bytes()
	}
	if flags&^r[0]&unordered != 0 {
		t.unordered = append(t.unordered, p)
	}
	r[0] |= flags
}

// disorder flags every dirty record as missing from the sorted tree of changes, so that [rows.order] adds it again.
func (t *table) disorder() {
	for _, p := range t.dirty {
		if r := t.at(p); r != nil && r.is(dirty) {
			t.flag(r, p, unordered)
		}
	}
}

func (t *table) retire(r record) {
	if r.is(dirty) {
		t.dirtyBytes -= r.bytes()
	}
	r[0], t.deadBytes = dead, t.deadBytes+r.bytes()
}

func (t *table) resize(size int) {
	old := t.index
	defer freeIndex(old)
	t.index = newIndex(size)
	for _, entry := range old {
		if entry != 0 {
			i := int(entry>>32) & (size - 1)
			for t.index[i] != 0 {
				i = (i + 1) & (size - 1)
			}
			t.index[i] = entry
		}
	}
}

// unindex removes an entry from the index, and shifts later entries back, so that no probe sequence has a gap.
func (t *table) unindex(gap int) {
	mask := len(t.index) - 1
	for i := (gap + 1) & mask; t.index[i] != 0; i = (i + 1) & mask {
		if (i-int(t.index[i]>>32))&mask >= (i-gap)&mask {
			t.index[gap], gap = t.index[i], i
		}
	}
	t.index[gap] = 0
	t.count--
}

// recycle drops the oldest chunk, and copies its live records to the newest. If evict is set, it drops the records that
// are clean and have not been touched since they were last copied, as in the CLOCK algorithm.
func (t *table) recycle(evict bool) {
	chunk := t.chunks[0]
	t.chunks[0] = chunk[:len(chunk):len(chunk)] // Nothing more is added to it.
	for rest := record(chunk); len(rest) > 0; rest = rest[rest.bytes():] {
		if !rest.is(dead) {
			tag, flags := tagOf(rest.key()), rest[0]
			if evict {
				flags &^= touched
			}
			if _, i := t.find(rest.key(), tag); evict && !rest.is(dirty|touched) {
				t.unindex(i)
			} else {
				t.index[i] = uint64(tag)<<32 | uint64(t.add(rest.key(), rest.value(), flags))
			}
			t.retire(rest)
		}
	}
	t.chunks[0], t.chunks, t.first = nil, t.chunks[1:], t.first+placesInChunk
	t.chunkedBytes, t.deadBytes = t.chunkedBytes-cap(chunk), t.deadBytes-len(chunk)
	if freeChunk(chunk); t.count == 0 {
		t.free()
	} else if 8*t.count < len(t.index) {
		t.resize(len(t.index) / 2)
	}
}

// flagged appends to records those of the records at places that have a flag.
func (t *table) flagged(records []record, places []place, flag byte) []record {
	for _, p := range places {
		if r := t.at(p); r != nil && r.is(flag) {
			records = append(records, r)
		}
	}
	return records
}

// These pools reuse chunks and indexes. A busy host goes through hundreds of megabytes of them each second, which would
// otherwise make the garbage collector run far more often.
var (
	freeChunks  = sync.Pool{New: func() any { return new([chunkBytes]byte) }}
	freeIndexes [bits.UintSize]sync.Pool // of *[]uint64, by the length of their size in bits
)

// newChunk returns an empty chunk with room for a record. That room is not zeroed.
func newChunk(recordBytes int) []byte {
	if recordBytes > chunkBytes {
		return make([]byte, 0, recordBytes)
	}
	return freeChunks.Get().(*[chunkBytes]byte)[:0] //nolint:forcetypeassert // nothing else is put there
}

func freeChunk(chunk []byte) {
	if cap(chunk) == chunkBytes {
		freeChunks.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
	}
}

func newIndex(size int) []uint64 {
	if index, found := freeIndexes[bits.Len(uint(size))].Get().(*[]uint64); found {
		clear(*index)
		return *index
	}
	return make([]uint64, size)
}

func freeIndex(index []uint64) {
	if index != nil {
		freeIndexes[bits.Len(uint(len(index)))].Put(&index)
	}
}

// free empties a table. Nothing may still use one of its records.
func (t *table) free() {
	for _, chunk := range t.chunks {
		freeChunk(chunk)
	}
	freeIndex(t.index)
	*t = table{}
}
