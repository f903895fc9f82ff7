package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/zeebo/xxh3"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/status"
)

// A plan is a no-op entry just before a checksum marker, which says which replicas hash their state there, and how. It
// changes no state. A replica that misses the plan, because its build ignores it or a snapshot has replaced it, gives a
// SHA-256 as for a marker without one. Each checksum shows which kinds of sum it has.
const planPrefix = "hashed by"

// sumKinds is a set of kinds of checksum.
type sumKinds byte

const (
	sumSHA256 sumKinds = 1 << iota
	sumQuick
)

// plannedSums is what a plan asks of one replica at the marker that follows it.
type plannedSums struct {
	marker uint64
	kinds  sumKinds
}

func encodePlan(plan status.ChecksumPlan) []byte {
	data := []byte(planPrefix)
	for _, host := range plan.Quick {
		data = append(binary.AppendUvarint(data, uint64(host)), byte(sumQuick))
	}
	for _, host := range plan.Both {
		data = append(binary.AppendUvarint(data, uint64(host)), byte(sumQuick|sumSHA256))
	}
	return data
}

// notePlan remembers what a committed no-op entry asks of this replica, if it is a plan that this build can read.
func (r *replica) notePlan(e *backend.Entry) {
	data, isPlan := bytes.CutPrefix(e.Data, []byte(planPrefix))
	planned := plannedSums{marker: e.Index + 1}
	for isPlan && len(data) > 0 {
		host, n := binary.Uvarint(data)
		if n <= 0 || n == len(data) || sumKinds(data[n]) > sumQuick|sumSHA256 {
			return
		}
		if backend.HostID(host) == r.shard.host.ID {
			planned.kinds |= sumKinds(data[n])
		}
		data = data[n+1:]
	}
	if isPlan {
		r.planned = planned
	}
}

// sumsAt returns the kinds of sum that this replica computes at the marker at an index.
func (r *replica) sumsAt(marker uint64) sumKinds {
	if r.planned.marker == marker {
		return r.planned.kinds
	}
	return sumSHA256
}

// stateHash computes some kinds of sum in one pass over a state. A nil field is a kind that is not wanted.
type stateHash struct {
	sha   hash.Hash
	quick *xxh3.Hasher
}

// newStateHash seeds the quick sum with the marker's index, so that no two states collide in comparison after comparison.
func newStateHash(kinds sumKinds, marker uint64) *stateHash {
	h := &stateHash{}
	if kinds&sumSHA256 != 0 {
		h.sha = sha256.New()
	}
	if kinds&sumQuick != 0 {
		h.quick = xxh3.NewSeed(marker)
	}
	return h
}

func (h *stateHash) Write(p []byte) (int, error) {
	if h.sha != nil {
		h.sha.Write(p)
	}
	if h.quick != nil {
		return h.quick.Write(p)
	}
	return len(p), nil
}

func (h *stateHash) finish(sum *status.Checksum) {
	if h.sha != nil {
		h.sha.Sum(sum.State[:0])
	}
	if h.quick != nil {
		sum.Quick = h.quick.Sum128().Bytes()
	}
}
