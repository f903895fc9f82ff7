package pebble

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Nothing in a batch shows where a change begins, and an entry's data may hold bytes that pass for one. So a large batch ends with a list
// of places at which a group's update begins, and a salvage can read on from the first of those behind damage. Only the log keeps the list.
// It has their distances from its own end, farthest first, then their count, and the instance's id, which no entry's author knows.
const (
	// partBytes is the least that lies between two such places.
	partBytes     = 1 << 10
	distanceBytes = 4
)

// parts has the offsets of those places in a batch.
type parts []int

// mayBegin is called before each update.
func (p *parts) mayBegin(changes *pebble.Batch) {
	last := 0
	if n := len(*p); n > 0 {
		last = (*p)[n-1]
	}
	if changes.Len()-last >= partBytes {
		*p = append(*p, changes.Len())
	}
}

// list adds the list to a batch, which must then get only its seal.
func (p parts) list(changes *pebble.Batch, instance uint64) {
	if len(p) == 0 {
		return
	}
	size := (len(p)+1)*distanceBytes + 8
	end := changes.Len() + 1 + len(binary.AppendUvarint(nil, uint64(size))) + size // a kind and a length come first
	list := make([]byte, 0, size)
	for _, offset := range p {
		list = binary.BigEndian.AppendUint32(list, uint32(end-offset))
	}
	_ = changes.LogData(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(list, uint32(len(p))), instance), nil)
}

// wholeParts is given the sound back of a damaged record. It returns the parts that begin in that as a batch, or nil.
func wholeParts(back []byte, instance uint64) []byte {
	end := max(0, len(back)-sealBytes)
	list, listed := bytes.CutSuffix(back[:end], binary.BigEndian.AppendUint64(nil, instance))
	countAt := len(list) - distanceBytes
	if !listed || countAt < 0 {
		return nil
	}
	count := int(min(binary.BigEndian.Uint32(list[countAt:]), uint32(countAt/distanceBytes)))
	for b := range slices.Chunk(list[countAt-count*distanceBytes:countAt], distanceBytes) {
		if distance := binary.BigEndian.Uint32(b); distance <= uint32(end) {
			return append(make([]byte, batchHeaderBytes), back[end-int(distance):]...)
		}
	}
	return nil
}
