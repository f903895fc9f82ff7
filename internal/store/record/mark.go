package record

import "cmp"

// MaxLeftMarks bounds record.leftMarks.
const MaxLeftMarks = 16

// Mark says how far the disk had got when it last acknowledged anything. It is
// kept in memory-backed files, which outlive the process but are not restored
// with the disk, so it is the one witness that a disk is not an older copy.
//
// STORE and the authority each have their own counter, since either could be
// put back without the other.
type Mark struct {
	Boot, Sequence, Generation uint64
	// Mirrored, unless 0, names a pair of instances that have both been given all up to sequence: see dual.go.
	Mirrored uint64
}

// Covers reports whether a disk that got as far as m holds all that was acknowledged under other.
func (m Mark) Covers(other Mark) bool {
	return m.Boot == other.Boot && m.Sequence >= other.Sequence && m.Generation >= other.Generation
}

// Compare orders the marks of one store by age.
func (m Mark) Compare(other Mark) int {
	return cmp.Or(cmp.Compare(m.Generation, other.Generation), cmp.Compare(m.Sequence, other.Sequence))
}

// LastMarks returns the furthest marks that the disk's last run can have left.
//
// A start writes STORE before the mark, so the mark may name the prior boot. An
// older copy cannot pass that way: it names only boots that came before it, and
// the mark never returns to one of those.
func (r *Record) LastMarks(sequence uint64) (marks []Mark) {
	for _, boot := range []uint64{r.PriorBoot, r.Boot} {
		if boot != 0 {
			marks = append(marks, Mark{Boot: boot, Sequence: sequence, Generation: r.Generation})
		}
	}
	return marks
}

// LeaveMark notes that a start has not found the last run's mark, which may yet turn up.
func (r *Record) LeaveMark(sequence uint64) {
	r.LeftMarks = append(r.LeftMarks, r.LastMarks(sequence)...)
	r.LeftMarks = r.LeftMarks[max(len(r.LeftMarks)-MaxLeftMarks, 0):]
}
