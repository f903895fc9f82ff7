package state

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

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

// These limit the age and number of the states that a replica keeps for cross-group snapshots, in case a snapshot is
// never released. Each kept state stops the database from dropping old rows.
const captureLife, maxCaptures = 24 * time.Hour, 16

// maxEarly limits the releases that a replica remembers for cuts that it has not passed.
const maxEarly = 1024

// pageBytes is the size beyond which a page takes no more rows.
const pageBytes = 256 << 10

// ErrNoCapture fails a read at a consistent cut, so that the client asks the group's other replicas.
var ErrNoCapture = errors.New("this replica no longer has the state at that cut: it has restarted, or the cut was released")

// capture is the state that a replica keeps as its part of cross-group snapshots (cuts). It serves all cuts whose
// numbers are above after, and at most rows.head.cut. Queries read it while the machine goes on applying entries.
type capture struct {
	after    uint64
	released map[uint64]bool
	expiry   *time.Timer
	// reading is held for reading by queries of the rows, and for writing to close them.
	reading sync.RWMutex
	rows    *view
}

func (c *capture) serves(cut uint64) bool { return c.after < cut && cut <= c.rows.head.cut }

// cuts returns the number of cross-group snapshots that share this captured state.
func (c *capture) cuts() int { return max(int(uint16(c.rows.head.cut-c.after)), 1) }

// captures are the states that a replica keeps for cross-group snapshots, oldest first.
type captures struct {
	mu   sync.Mutex
	list []*capture
	// early has the cuts that were released before the group had passed them, as when their taker gave up.
	early []uint64
}

func (cs *captures) add(after uint64, rows *view) {
	c := &capture{after: after, released: map[uint64]bool{}, rows: rows}
	if cs.takeEarly(c); len(c.released) >= c.cuts() {
		rows.close()
		return
	}
	c.expiry = time.AfterFunc(captureLife, func() { cs.drop(func(other *capture) bool { return other == c }) })
	cs.drop(func(other *capture) bool { return len(cs.list) == maxCaptures && other == cs.list[0] })
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.list = append(cs.list, c)
}

// takeEarly gives a new capture the releases that have come before it.
func (cs *captures) takeEarly(c *capture) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.early = slices.DeleteFunc(cs.early, func(cut uint64) bool {
		if c.serves(cut) {
			c.released[cut] = true
		}
		return cut <= c.rows.head.cut
	})
}

// drop closes the captures for which ends returns true. It calls ends with cs.mu held.
func (cs *captures) drop(ends func(*capture) bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	var kept []*capture
	for _, c := range cs.list {
		if !ends(c) {
			kept = append(kept, c)
			continue
		}
		c.expiry.Stop()
		c.reading.Lock()
		c.rows.close()
		c.reading.Unlock()
	}
	cs.list = kept
}

func (cs *captures) dropAll() { cs.drop(func(*capture) bool { return true }) }

// release ends a cut. passed is the last cut that the group has passed.
func (cs *captures) release(cut, passed uint64) {
	if cut > passed {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		cs.early = append(cs.early[max(len(cs.early)-maxEarly+1, 0):], cut)
		return
	}
	cs.drop(func(c *capture) bool {
		if c.serves(cut) {
			c.released[cut] = true
		}
		return len(c.released) >= c.cuts()
	})
}

// read calls f with the state at a consistent cut. f must be quick, since releasing the cut waits for it. f must read
// only the view's layers, and not the machine's cache: the view was taken in the middle of a batch, so the cache may
// have later rows.
func (cs *captures) read(cut uint64, f func(*view) error) error {
	cs.mu.Lock()
	i := slices.IndexFunc(cs.list, func(c *capture) bool { return c.serves(cut) && !c.released[cut] })
	if i < 0 {
		cs.mu.Unlock()
		return ErrNoCapture
	}
	c := cs.list[i]
	c.reading.RLock()
	defer c.reading.RUnlock()
	cs.mu.Unlock()
	return f(c.rows)
}

// pass captures the group's state for the cross-group snapshot numbered cut, unless the group has already done so for
// that snapshot or a later one.
func (m *Machine) pass(cut uint64) {
	if last := m.head.cut; cut > last {
		m.head.cut = cut
		m.captures.add(last, m.viewLocked(true))
	}
}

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
