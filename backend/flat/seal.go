package flat

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/afloat-raft/afloat/backend"
)

// A batch ends with a seal: a checksum of another polynomial than the frame's own, which can so confirm the mending of one bit.
// The seal has the form of one more change, which cuts the last change's group far beyond its last entry. So it changes nothing, in any build.

const (
	sealCut = 1 << 63
	// sealTailBytes are the seal's cut, which holds the checksum, and its count of entries.
	sealTailBytes = binary.MaxVarintLen64 + 1
)

// idleCut returns a cut that changes nothing of a group with the given bounds, and reports whether there is one.
func idleCut(g backend.GroupID, b bounds) (change, bool) {
	return change{group: g, erase: !b.stored, cut: sealCut}, b.last < sealCut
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
