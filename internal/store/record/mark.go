package record

import "cmp"

// MaxLeftMarks bounds [Record.LeftMarks], the list of watermarks from earlier starts that were not found and may yet
// turn up.
const MaxLeftMarks = 16

// Mark is a watermark: it says how far the disk had got when the store last acknowledged anything. The store keeps it in
// a memory-backed file, which outlives the process but is not restored with the disk, and so shows whether the disk is an older copy.
type Mark struct {
	// Boot is the random id of the store's start that wrote this value. Sequence is the number of the primary backend's
	// last synced batch, and Generation counts the writes of the STORE file. Both counters are needed, since either the
	// backend or STORE could be restored without the other.
	Boot, Sequence, Generation uint64
	// Mirrored, unless 0, identifies ([Record.Pair]) a primary and a second backend that have both been given every
	// batch up to Sequence.
	// {207x}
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

// LastMarks returns the highest watermarks (records of how far the disk was synced) that the last process on this disk
// can have left, given the primary backend's last batch number. A start writes the STORE file before the watermark, so
// the watermark may still name the start before. An older copy of the disk gains nothing from that: it names only
// starts that came before the copy was made, and the watermark never returns to one of those.
func (r *Record) LastMarks(sequence uint64) (marks []Mark) {
	for _, boot := range []uint64{r.PriorBoot, r.Boot} {
		if boot != 0 {
			marks = append(marks, Mark{Boot: boot, Sequence: sequence, Generation: r.Generation})
		}
	}
	return marks
}

// LeaveMark records in LeftMarks that a start has not found the watermark file in which the last process noted how far
// the disk was synced. That file may yet turn up.
func (r *Record) LeaveMark(sequence uint64) {
	r.LeftMarks = append(r.LeftMarks, r.LastMarks(sequence)...)
	r.LeftMarks = r.LeftMarks[max(len(r.LeftMarks)-MaxLeftMarks, 0):]
}
