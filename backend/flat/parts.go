package flat

import (
	"bytes"
	"encoding/binary"
)

// A batch has the writes of many groups, and only the frame's checksum covers the group ids. So that one damaged sector
// does not lose all of those writes, each change in a batch of several is followed by its own length and checksum, and
// is called a part. Only a salvage uses those trailers. Like a seal (seal.go), a trailer is encoded as a cut far beyond
// the last entry, so every build replays it as a no-op.

// endPart ends the part that begins at b[start]. b[0] will lie at the given offset.
func (s salt) endPart(b []byte, start int, offset uint32, idle *change) []byte {
	b = appendHead(b, idle, 0)
	end := len(b) - sealTailBytes
	binary.PutUvarint(b[end:], sealCut|uint64(s.maskLength(uint32(end-start)))<<32|uint64(s.checksum(b[start:end], offset+uint32(start))))
	return b
}

// maskLength XORs a part's length with the salt, and is its own inverse. It keeps an entry's data from imitating
// plausible lengths, each of which would make a salvage compute a checksum.
func (s salt) maskLength(length uint32) uint32 { return (length ^ uint32(s)) &^ (1 << 31) }

// soundParts searches b, which lies at the given offset of the file, for intact parts. For every one, it calls each
// with the encoded changes and the offset at which the part ends.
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
