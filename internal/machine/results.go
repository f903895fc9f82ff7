package machine

import (
	"io"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/status"
)

// resultTrail lets replicas compare the results of all their commands in little memory. It keeps a running sum of the
// results' hashes, and checkpoints (marks) of what that sum was at earlier entries. Which marks are kept depends only
// on their indexes, so all replicas keep the same ones.
type resultTrail struct {
	marks []status.ResultMark
	// exact is how many of the newest entries each keep a checkpoint (mark) of the running checksum. Among older
	// entries, the density of checkpoints halves with each doubling of the age.
	exact uint32
	// thinned is how many marks were left after the last call of thin.
	thinned uint32
}

// add adds the result of the command at an index to the running checksum. The index must be later than every checkpoint
// so far.
func (t *resultTrail) add(index uint64, result []byte) {
	var last status.ResultMark
	if len(t.marks) > 0 {
		last = t.marks[len(t.marks)-1]
	}
	if last.Index != index-1 { // Another replica's trail may begin just before this command.
		t.marks = append(t.marks, status.ResultMark{Index: index - 1, Sum: last.Sum})
	}
	hash := (xxhash.Sum64(result) ^ index) * 0x9e3779b97f4a7c15 >> 32
	t.marks = append(t.marks, status.ResultMark{Index: index, Sum: last.Sum + uint32(hash)})
	if len(t.marks) > 2*int(t.thinned+t.exact) {
		t.thin(index)
	}
}

// thin drops old checkpoints (marks) of the running checksum. It keeps the first, and every one whose index is a
// multiple of a power of two that grows with the checkpoint's age.
func (t *resultTrail) thin(newest uint64) {
	kept, scale := 1, bits.Len32(t.exact/2)
	for _, mark := range t.marks[1:] {
		if bits.TrailingZeros64(mark.Index) >= bits.Len64((newest-mark.Index)>>scale) {
			t.marks[kept] = mark
			kept++
		}
	}
	t.marks, t.thinned = t.marks[:kept], uint32(kept)
}

// KeepResults sets how many of the newest entries each keep a checksum of the results so far. exact must be a power of
// two.
func (m *Machine) KeepResults(exact uint32) { m.results.exact = exact }

// Results returns a copy of the checkpoints by which replicas compare the results of their commands.
func (m *Machine) Results() []status.ResultMark { return slices.Clone(m.results.marks) }

// Replies returns the hashes of the results that the session table keeps.
func (m *Machine) Replies() []status.Reply {
	replies := make([]status.Reply, 0, m.sessions.records)
	for e := m.sessions.order.Front(); e != nil; e = e.Next() {
		for _, r := range sessionOf(e).records {
			if !r.lost {
				replies = append(replies, status.Reply{Index: r.index, Sum: uint32(xxhash.Sum64(r.result))})
			}
		}
	}
	return replies
}

// CaptureChecksum captures the bytes by which replicas compare their states. Those come from the kind's Checksum
// function if it has one, and otherwise from CaptureState.
func (m *Machine) CaptureChecksum() (write func(io.Writer) error, fault error) {
	if m.kind.Checksum == nil {
		return m.CaptureState()
	}
	return captureBy("Checksum", func() func(io.Writer) error { return m.kind.Checksum(m.sm, m.point()) })
}
