package pebble

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// One checksum of Pebble's log covers up to 32 KiB of a batch, and after a damaged spot nothing shows where the next
// change begins. So each update in a batch of several is followed by a trailer with its own length and checksum, and is
// called a part. A salvage keeps the intact parts.
//
// The trailer is a LogData record, which goes only to the log. It begins with the instance's id, which no entry's
// author knows, so no entry can imitate it. Its bytes are in docs/internals/formats/pebble.md.
const (
	// partTagBytes is the size of the trailer's kind, length and instance id. The commit's number, the part's length
	// and a checksum follow.
	partTagBytes = 2 + 8
	partEndBytes = partTagBytes + 8 + 4 + crc32.Size
)

// endPart appends the length and checksum of the update that begins at offset start in a batch, so that it can be
// salvaged by itself.
func endPart(changes *pebble.Batch, start int, instance, commit uint64) {
	part := changes.Repr()[start:]
	end := binary.BigEndian.AppendUint64(make([]byte, 0, partEndBytes), instance)
	end = binary.BigEndian.AppendUint64(end, commit)
	end = binary.BigEndian.AppendUint32(end, uint32(len(part)))
	_ = changes.LogData(binary.BigEndian.AppendUint32(end, partSum(part, commit)), nil)
}

func partSum(part []byte, commit uint64) uint32 {
	return crc32.Update(uint32(commit)^uint32(commit>>32), castagnoli, part)
}

// soundParts searches a write-ahead log, or a prefix of one, for the updates of the wanted commits whose own checksum
// is intact. It does not rely on the lengths or checksums in chunk headers, so a damaged header hides nothing.
func soundParts(log []byte, instance uint64, wanted func(number uint64) bool) (commits []commit) {
	// The blocks are joined without their first headers, since only the header that begins a block can interrupt an
	// update's bytes.
	var b []byte
	for block := range slices.Chunk(log, logBlockBytes) {
		if len(block) > longHeaderBytes {
			b = append(b, block[headerBytes(block):]...)
		}
	}
	tag := binary.BigEndian.AppendUint64([]byte{byte(pebble.InternalKeyKindLogData), partEndBytes - 2}, instance)
	for at := 0; ; at += partTagBytes {
		skip := bytes.Index(b[at:], tag)
		if at += skip; skip < 0 || len(b)-at < partEndBytes {
			return commits
		}
		fields := b[at+partTagBytes:]
		number, length, sum := binary.BigEndian.Uint64(fields), binary.BigEndian.Uint32(fields[8:]), binary.BigEndian.Uint32(fields[12:])
		if !wanted(number) || int64(length) > int64(at) {
			continue
		}
		if part := b[at-int(length) : at]; partSum(part, number) == sum {
			if len(commits) == 0 || commits[len(commits)-1].number != number {
				commits = append(commits, commit{number: number})
			}
			c := &commits[len(commits)-1]
			c.parts = append(c.parts, withRoomToRead(append(make([]byte, batchHeaderBytes), part...)))
		}
	}
}

// withRoomToRead adds spare capacity to a batch, because Pebble's batch reader may look a little past the end.
func withRoomToRead(batch []byte) []byte { return slices.Grow(batch, binary.MaxVarintLen32) }
