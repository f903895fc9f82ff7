package flat

import (
	"bytes"
	"encoding/binary"
)

// A batch has the writes of many groups, and only its frame's checksum covers the groups' numbers. So that a damaged sector
// does not cost them all, each change of a batch with several is a part, which ends with its own length and checksum. Only a salvage reads those.
// Like a seal, they have the form of a cut far beyond the last entry, which changes nothing in any build.

// endPart ends the part that begins at b[start]. b[0] will lie at the given offset.
func (s salt) endPart(b []byte, start int, offset uint32, idle *change) []byte {
	b = appendHead(b, idle, 0)
	end := len(b) - sealTailBytes
	binary.PutUvarint(b[end:], sealCut|uint64(s.maskLength(uint32(end-start)))<<32|uint64(s.checksum(b[start:end], offset+uint32(start))))
	return b
}

// maskLength is its own inverse. It keeps an entry's data from passing for the length of a part, each of which costs a salvage a checksum.
func (s salt) maskLength(length uint32) uint32 { return (length ^ uint32(s)) &^ (1 << 31) }

// soundParts calls each with the changes of every part that lies whole in some bytes from an offset on, and the offset at which it ends.
func (s salt) soundParts(b []byte, offset uint32, each func(changes []byte, end uint32)) {
	lastBytes := []byte{sealCut >> 63, 0} // of the cut, and the count of entries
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
