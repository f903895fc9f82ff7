// Package runs lets a store learn from other hosts that it is an old copy. A run is one start of a store, up to its
// next stop.
//
// The watermark exposes an old copy only until the machine reboots. So each host reports to its peers the [Point] that
// its store has reached, and they keep it in their [Notes]. A store keeps the [History] of its own runs. Each handshake
// returns the peer's notes, and a store whose history does not cover one of them is old: it was restored, or a copy of
// it has continued elsewhere.
//
// A point is durable before it is reported, so no crash or power loss makes a current disk look old. A note may lag or
// be lost, so notes never prove that a disk is current. test/spec/runs.pml is a model of these rules.
package runs

import (
	"cmp"

	"github.com/afloat-raft/afloat/internal/field"
)

// Point is the position that a store has reached in one run, which lasts from a start to the next stop.
type Point struct {
	// Store is the store's id, which its copies share.
	Store uint64
	// Run is drawn at random by each start. A count would not do, since an old disk can reach any count by starting often enough.
	Run uint64
	// Generation counts the writes of the STORE file, such as at a start or a switch of backends. Sequence counts the
	// batches that were synced.
	Generation, Sequence uint64
	// Ancestry identifies the store's earlier starts. It does not change until the next start.
	Ancestry Ancestry
	// WentBack is set in a peer's record of this position. It means that the peer, on version 0.0.6, has since met the
	// host running a build that reports no positions.
	WentBack bool
}

// Reaches reports whether p is at or after other, a position from the same start of the store. The generation is
// compared first, since an offline rollback raises it and may lower the sequence.
func (p Point) Reaches(other Point) bool {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), cmp.Compare(p.Sequence, other.Sequence)) >= 0
}

// AppendPoints encodes the four numbers of each of some points.
func AppendPoints(b []byte, points []Point) []byte {
	b = field.AppendUint(b, len(points))
	for _, p := range points {
		for _, n := range [...]uint64{p.Store, p.Run, p.Generation, p.Sequence} {
			b = field.AppendUint(b, n)
		}
	}
	return b
}

// ReadPoints decodes what AppendPoints wrote.
func ReadPoints(in *field.Reader) (points []Point) {
	for range in.Count(4) {
		points = append(points, Point{Store: in.Uint(), Run: in.Uint(), Generation: in.Uint(), Sequence: in.Uint()})
	}
	return points
}

// AppendDetails encodes the fields of the points that AppendPoints leaves out.
func AppendDetails(b []byte, points []Point) []byte {
	for _, p := range points {
		b = field.AppendBool(p.Ancestry.Append(b), p.WentBack)
	}
	return b
}

// ReadDetails adds to some points what AppendDetails wrote of them.
func ReadDetails(in *field.Reader, points []Point) {
	for i := range points {
		points[i].Ancestry, points[i].WentBack = ReadAncestry(in), in.Bool()
	}
}
