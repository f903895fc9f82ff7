package pebble

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// One checksum of the log covers up to 32 KiB of a batch, and nothing behind damage shows where a change begins. So a large batch is
// divided into parts, between two updates, and ends with a list of those, which only the log keeps. A salvage keeps the parts that are sound.
// The list ends with the instance's id, which no entry's author knows, so no entry can pass for one. Its bytes are in docs/formats/pebble.md.
const (
	// partBytes is the least that a part has, unless it is the last.
	partBytes = 1 << 10
	// The list has a distance from its own end, a length and a checksum for each part, and then their count, the commit's number and that id.
	listedBytes, listEndBytes = 4 + 4 + 4, 4 + 8 + 8
)

// parts has the offset in a batch of each part but the first.
type parts []int

// mayBegin is called before each update.
func (p *parts) mayBegin(changes *pebble.Batch) {
	last := batchHeaderBytes
	if n := len(*p); n > 0 {
		last = (*p)[n-1]
	}
	if changes.Len()-last >= partBytes {
		*p = append(*p, changes.Len())
	}
}

// partSum covers the commit's number too.
func partSum(number, part []byte) uint32 {
	return crc32.Update(crc32.Checksum(number, castagnoli), castagnoli, part)
}

// list adds the list to a batch, which must then get only its seal.
func (p parts) list(changes *pebble.Batch, commit, instance uint64) {
	if len(p) == 0 {
		return
	}
	size, batch, number := (len(p)+1)*listedBytes+listEndBytes, changes.Repr(), binary.BigEndian.AppendUint64(nil, commit)
	listEnd := len(batch) + 1 + len(binary.AppendUvarint(nil, uint64(size))) + size // a kind and a length come first
	list, start := make([]byte, 0, size), batchHeaderBytes
	for _, end := range append(p, len(batch)) {
		for _, n := range [...]uint32{uint32(listEnd - start), uint32(end - start), partSum(number, batch[start:end])} {
			list = binary.BigEndian.AppendUint32(list, n)
		}
		start = end
	}
	list = append(binary.BigEndian.AppendUint32(list, uint32(len(p)+1)), number...)
	_ = changes.LogData(binary.BigEndian.AppendUint64(list, instance), nil)
}

// soundParts is given a damaged record, or the back of one. It returns the commit's number, and each sound part as a batch.
func soundParts(record []byte, instance uint64) (commit uint64, batches [][]byte) {
	listEnd := len(record) - sealBytes
	countAt := listEnd - listEndBytes
	if countAt < 0 || !bytes.HasSuffix(record[:listEnd], binary.BigEndian.AppendUint64(nil, instance)) {
		return 0, nil
	}
	count, number := int(min(binary.BigEndian.Uint32(record[countAt:]), uint32(countAt/listedBytes))), record[countAt+4:][:8]
	for listed := range slices.Chunk(record[countAt-count*listedBytes:countAt], listedBytes) {
		distance, length := binary.BigEndian.Uint32(listed), binary.BigEndian.Uint32(listed[4:])
		if distance > uint32(listEnd) || length > distance {
			continue
		}
		if part := record[listEnd-int(distance):][:length]; partSum(number, part) == binary.BigEndian.Uint32(listed[8:]) {
			batches = append(batches, withRoomToRead(append(make([]byte, batchHeaderBytes), part...)))
		}
	}
	return binary.BigEndian.Uint64(number), batches
}

// withRoomToRead allows for Pebble's reader of batches, which may look a little past the end.
func withRoomToRead(batch []byte) []byte { return slices.Grow(batch, binary.MaxVarintLen32) }
