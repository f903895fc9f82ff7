package flat

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/afloat-raft/afloat/backend"
)

// A batch ends with a seal: a second checksum, with another polynomial than the frame's own, which confirms the repair
// of a flipped bit. The seal is encoded as one more change, which truncates the log of the last change's group far
// beyond its last entry. So every build replays it as a no-op.

const (
	sealCut = 1 << 63
	// sealTailBytes is the size of the last two fields of the no-op change that carries a batch's second checksum: the
	// truncation index, which holds the checksum, and the count of entries.
	sealTailBytes = binary.MaxVarintLen64 + 1
)

// idleCut returns a truncation that is a no-op for a group with the given range of log indexes, and reports whether one
// exists. Such a change is used to carry a checksum.
func idleCut(g backend.GroupID, b bounds) (change, bool) {
	return change{group: g, erase: !b.stored, cut: sealCut}, b.last < sealCut
}

// sealTail returns the last bytes of a frame, which hold its second checksum. That covers the header's fields synced
// and next too.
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
