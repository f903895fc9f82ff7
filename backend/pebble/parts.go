package pebble

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// One checksum of the log covers up to 32 KiB of a batch, and nothing behind damage shows where a change begins. So each update
// of a batch with several is a part, which ends with a record that only the log keeps. A salvage keeps the parts that are sound.
// That record begins with the instance's id, which no entry's author knows, so no entry can pass for one. Its bytes are in docs/internals/formats/pebble.md.
const (
	// partTagBytes are the record's kind and length, and that id. The commit's number, the part's length and a checksum follow.
	partTagBytes = 2 + 8
	partEndBytes = partTagBytes + 8 + 4 + crc32.Size
)

// endPart ends the part that begins at an offset in a batch.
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

// soundParts returns those of the wanted commits that lie whole in a log, or in its front. It believes no chunk's header, so damage to one hides nothing.
func soundParts(log []byte, instance uint64, wanted func(number uint64) bool) (commits []commit) {
	// A part is interrupted only where a block ends, by the header that begins the next.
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

// withRoomToRead allows for Pebble's reader of batches, which may look a little past the end.
func withRoomToRead(batch []byte) []byte { return slices.Grow(batch, binary.MaxVarintLen32) }
