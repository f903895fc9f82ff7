package runs

import (
	"encoding/binary"
	"slices"

	"github.com/afloat-raft/afloat/internal/field"
)

// maxAncestors is how many of a store's latest starts an Ancestry identifies.
const maxAncestors = 64

// Ancestry identifies the latest starts (runs) of a store that have led to a reported position, so that an old copy of
// the disk can tell where its history diverged from the newer disk's. The zero Ancestry says nothing.
type Ancestry struct {
	// hashes has a two-byte hash of the id of each of the store's latest starts. After a collision, a start is merely
	// taken for one that both disks share.
	hashes string
	// since is a value of [Point.Generation] before which each start that is not in hashes happened.
	since uint64
}

// Ancestry returns the summary of the store's latest starts that goes with each position reported since the last one.
func (h History) Ancestry() Ancestry {
	first := max(0, len(h.ends)+1-maxAncestors)
	hashes := appendHash(nil, h.last)
	for _, end := range h.ends[first:] {
		hashes = appendHash(hashes, end.Run)
	}
	return Ancestry{string(hashes), h.beganAt(first)}
}

func appendHash(b []byte, run uint64) []byte { return binary.LittleEndian.AppendUint16(b, uint16(run)) }

// beganAt returns the disk's [Point.Generation] at the store's start number i. The starts are numbered as in h.ends,
// and the latest follows those.
func (h History) beganAt(i int) uint64 {
	if i == 0 {
		return h.forgotten.Generation
	}
	return h.ends[i-1].Generation
}

// FollowsFork reports whether run, the id of one of this store's starts, is known to have come after this disk diverged
// from the copy that reported the position p.
func (h History) FollowsFork(run uint64, p Point) bool {
	i := slices.IndexFunc(h.ends, func(end Point) bool { return end.Run == run })
	if run == h.last {
		i = len(h.ends)
	}
	if i < 0 || p.Ancestry.hashes == "" || h.beganAt(i) < p.Ancestry.since {
		return false
	}
	for hash := range slices.Chunk([]byte(p.Ancestry.hashes), 2) {
		if slices.Equal(hash, appendHash(nil, run)) {
			return false
		}
	}
	return true
}

// Append encodes the ancestry.
func (a Ancestry) Append(b []byte) []byte {
	return field.AppendUint(field.AppendBytes(b, a.hashes), a.since)
}

// ReadAncestry decodes what Append wrote.
func ReadAncestry(in *field.Reader) Ancestry {
	return Ancestry{string(in.Take(int(in.UpTo(2 * maxAncestors)))), in.Uint()}
}
