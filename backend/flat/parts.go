package flat

import (
	"bytes"
	"encoding/binary"
)

// A batch has the writes of many groups, and only the frame's checksum covers the group ids. So that one damaged sector
// does not lose all of those writes, each change in a batch of several is followed by its own length and checksum, and
// is called a part. Only the salvage of a damaged backend uses those trailers. A trailer is encoded as a truncation of
// the log far beyond its last entry, so every build replays it as a no-op.

// endPart appends the length and checksum of the change that begins at b[start], so that it can be salvaged by itself.
// b[0] will lie at the given offset.
func (s salt) endPart(b []byte, start int, offset uint32, idle *change) []byte {
	b = appendHead(b, idle, 0)
	end := len(b) - sealTailBytes
	binary.PutUvarint(b[end:], sealCut|uint64(s.maskLength(uint32(end-start)))<<32|uint64(s.checksum(b[start:end], offset+uint32(start))))
	return b
}

// maskLength XORs the length in a change's trailer with the file's salt, and is its own inverse. It keeps an entry's
// data from imitating plausible lengths, each of which would make a salvage compute a checksum.
func (s salt) maskLength(length uint32) uint32 { return (length ^ uint32(s)) &^ (1 << 31) }

// soundParts searches b, which lies at the given offset of the file, for the changes in a damaged batch whose own
// checksum is intact. For every one, it calls each with the encoded bytes and the offset at which they end.
func (s salt) soundParts(b []byte, offset uint32, each func(changes []byte, end uint32)) {
	lastBytes := []byte{sealCut >> 63, 0} // the last byte of a trailer's cut, and its count of entries
	for done, end := 0, 0; ; {
		skip := bytes.Index(b[end:], lastBytes)
		if skip < 0 {
			return
		}
		end += skip + len(lastBytes)
		tail := end - sealTailBytes
		if tail <= done {
			continue
		}
		cut, n := binary.Uvarint(b[tail:end])
		start := tail - int(s.maskLength(uint32(cut>>32)))
		if n == binary.MaxVarintLen64 && start >= done && s.checksum(b[start:tail], offset+uint32(start)) == uint32(cut) {
			each(b[start:end], offset+uint32(end))
			done = end
		}
	}
}
