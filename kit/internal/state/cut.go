package state

import (
	"fmt"
	"io"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
)

// A cut is a consistent global snapshot: one state of each group, such that no message between them is lost or
// duplicated. The algorithm is Lai and Yang's.
//
// Cuts have increasing numbers. A group passes a cut when it first sees the cut's number, and captures its state before
// it does anything else. Every delivery of messages carries the senders' latest cut, and every entry that removes
// delivered messages from an outbox carries their receivers'. Therefore:
//
//   - A message that has run in the receiver's capture was sent before the sender's capture.
//   - A message that has left the outbox in the sender's capture was run before the receiver's capture.
//
// Any other message that was sent is in the sender's captured outbox. It is delivered after a restore, and the
// receiver's marks (marks.go) say whether it has already run. A capture lasts only until its machine is closed, but
// every replica makes the same one.
//
// Cuts may overlap. A group that skips from one cut to a later one has the same state at all cuts in between, so one
// capture serves them all. The low 16 bits of a cut's number count the cuts, so the group knows how many releases to
// wait for. If a forced recovery upsets that count, a capture is dropped early or late, but its contents are never
// wrong.

// pageBytes is the size beyond which a page takes no more rows.
const pageBytes = 256 << 10

// NewCut returns the entry that begins a consistent snapshot across groups. It goes to group 1, which assigns the
// snapshot's number and is the first to capture its state. The request must have Timed set. [Passed] reads the outcome.
func NewCut(m route.Map) []byte { return opNewCut.begin(m) }

func (m *Machine) newCut() []byte {
	const counted = 1<<16 - 1
	m.pass((max(m.head.cut, m.head.time) | counted) + 1 | (m.head.cut+1)&counted)
	return field.AppendUint(done.result(), m.head.cut)
}

// Cut returns the entry that has a group capture its state for the cross-group snapshot numbered cut. [Passed] reads
// the outcome.
func Cut(m route.Map, cut uint64) []byte { return field.AppendUint(opCut.begin(m), cut) }

func (m *Machine) cut(r *field.Reader) []byte {
	cut := r.Uint()
	m.pass(cut)
	return field.AppendUint(done.result(), cut)
}

// Passed decodes the result of a [NewCut] or a [Cut], and returns the cross-group snapshot's number. If err is not nil,
// it returns err.
func Passed(result []byte, err error) (cut uint64, _ error) {
	if result, err = Outcome(result, err); err != nil {
		return 0, err
	}
	r := field.NewReader(result)
	cut = r.Uint()
	return cut, r.End()
}

// Release returns the entry that has every replica drop its capture of a consistent cut.
func Release(m route.Map, cut uint64) []byte { return field.AppendUint(opRelease.begin(m), cut) }

// SnapshotAtCut implements [afloat.Kind.SnapshotAtCut]. Like Snapshot, it checks the rows against the group's running
// checksum.
func (m *Machine) SnapshotAtCut(cut uint64) func(io.Writer) error {
	return func(w io.Writer) error {
		for p := (pager{}); !p.ended; {
			err := m.captures.read(cut, p.nextPage)
			if err == nil {
				_, err = w.Write(p.page)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// pager produces the snapshot of a capture one page at a time. The capture is not locked while a page is written out,
// so a slow reader never holds up Apply.
type pager struct {
	page []byte
	// next is the key with which the next page begins, or nil before the first page. sum is the checksum of the rows so
	// far.
	next  []byte
	sum   uint64
	ended bool
}

func (p *pager) nextPage(from *view) error {
	if p.page, p.ended = p.page[:0], true; p.next == nil {
		p.page, p.next = field.AppendBytes(p.page, from.head.appendTo(nil)), after(headSpace.key())
	}
	err := from.scan(p.next, endSpace.key(), func(key, value []byte) bool {
		if len(p.page) >= pageBytes {
			p.next, p.ended = slices.Clone(key), false
			return false
		}
		p.page, p.sum = appendRow(p.page, key, value), p.sum+hashOf(key, value)
		return true
	})
	if err != nil || !p.ended {
		return err
	}
	if p.page = append(p.page, 0); p.sum != from.head.sum {
		return fmt.Errorf("%w: %w", errWrongSum, afloat.ErrStateDamaged)
	}
	return nil
}
