package flat

import (
	"encoding/binary"
	"hash/crc32"
)

// A batch ends with a seal: a checksum of another polynomial than the frame's own, which can so confirm the mending of one bit.
// The seal has the form of one more change, which cuts the last change's group far beyond its last entry. So it changes nothing, in any build.

const (
	sealCut = 1 << 63
	// sealTailBytes are the seal's cut, which holds the checksum, and its count of entries.
	sealTailBytes = binary.MaxVarintLen64 + 1
)

// appendSeal ends the encoded batch, if it has any change, with a seal that still lacks its checksum. last is what the batch leaves of its last change's group.
func (enc *encoder) appendSeal(last bounds) {
	if enc.sealed = len(enc.changes) > 0 && last.last < sealCut; enc.sealed {
		enc.frame = appendHead(enc.frame, &change{group: enc.changes[len(enc.changes)-1].group, erase: !last.stored, cut: sealCut}, 0)
	}
}

// sealTail returns the end of the seal that a frame should have. It covers the header's fields too.
func sealTail(f frame) (tail [sealTailBytes]byte) {
	sum := crc32.Update(f.synced^f.next, crc32.IEEETable, f.body[:len(f.body)-sealTailBytes])
	binary.PutUvarint(tail[:], sealCut|uint64(sum))
	return tail
}

func (f frame) seal() {
	tail := sealTail(f)
	copy(f.body[len(f.body)-sealTailBytes:], tail[:])
}

func (f frame) isSealed() bool {
	return len(f.body) > sealTailBytes && [sealTailBytes]byte(f.body[len(f.body)-sealTailBytes:]) == sealTail(f)
}
