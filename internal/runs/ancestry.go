package runs

import (
	"encoding/binary"
	"slices"

	"github.com/afloat-raft/afloat/internal/field"
)

// maxAncestors bounds an Ancestry.
const maxAncestors = 64

// Ancestry identifies the latest runs that have led to a point, so that an old copy can tell where its history diverged
// from the other disk's. The zero Ancestry says nothing.
type Ancestry struct {
	// hashes has a two-byte hash for each of those runs. After a collision, a run is merely taken for one that both
	// disks share.
	hashes string
	// since is a generation before which each run that is not in hashes began.
	since uint64
}

// Ancestry returns the ancestry of the points of the last run.
func (h History) Ancestry() Ancestry {
	first := max(0, len(h.ends)+1-maxAncestors)
	hashes := appendHash(nil, h.last)
	for _, end := range h.ends[first:] {
		hashes = appendHash(hashes, end.Run)
	}
	return Ancestry{string(hashes), h.beganAt(first)}
}

func appendHash(b []byte, run uint64) []byte { return binary.LittleEndian.AppendUint16(b, uint16(run)) }

// beganAt returns the generation that the disk had when run i began. The runs are numbered as in ends, and the last run
// follows those.
func (h History) beganAt(i int) uint64 {
	if i == 0 {
		return h.forgotten.Generation
	}
	return h.ends[i-1].Generation
}

// FollowsFork reports whether run, one of this disk's runs, is known to have begun after this disk diverged from the
// disk that reported p.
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
