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

// A cut is one state of each group, such that together they neither make nor lose a message. It is found as by Lai and Yang.
//
// Cuts have rising numbers. A group passes a cut when it first sees the number, and captures its state before it does anything
// else. Every delivery carries its senders' cut, and every entry that forgets messages carries their receivers'. Therefore:
//
//   - A message that the receiver's capture has run was sent before the sender's capture.
//   - A message that the sender's capture has forgotten was run before the receiver's capture.
//
// Any other message that was sent is in the sender's captured outbox. It is delivered after a restore, and the receiver's
// marks say whether it has run. A capture lasts only as long as its machine, but every replica makes the same one.

// captureLife ends a capture whose backup was abandoned, since a capture keeps the database from dropping old rows.
const captureLife = 24 * time.Hour

// pageBytes is the size beyond which a page takes no more rows.
const pageBytes = 256 << 10

var errNoCapture = errors.New("this replica no longer has the state at that cut: it has restarted, or another backup has begun")

// capture is a machine's state as it was at the last cut. Queries read it while the machine goes on.
type capture struct {
	mu     sync.Mutex
	cut    uint64
	rows   *view // nil if there is none
	expiry *time.Timer
}

func (c *capture) replace(cut uint64, captured *view) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop()
	if c.cut, c.rows = cut, captured; captured != nil {
		c.expiry = time.AfterFunc(captureLife, func() { c.release(cut) })
	}
}

func (c *capture) release(cut uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cut == cut {
		c.drop()
	}
}

func (c *capture) drop() {
	if c.rows != nil {
		c.expiry.Stop()
		c.rows.close()
		c.rows = nil
	}
}

// pass captures the state if a cut is new to the group.
func (m *Machine) pass(cut uint64) {
	if cut > m.head.cut {
		m.head.cut = cut
		captured, _ := m.viewLocked(true) // A write-back fails only if the database has, and another replica is then asked.
		m.capture.replace(cut, captured)
	}
}

// Cut returns the entry that has a group pass a cut. With 0 it only names a number for a new one. Its outcome is read by [Passed].
func Cut(m route.Map, cut uint64) []byte { return field.AppendUint(opCut.begin(m), cut) }

func (m *Machine) cut(r *field.Reader) []byte {
	cut := r.Uint()
	if m.pass(cut); cut == 0 {
		cut = max(m.head.cut+1, m.head.time)
	}
	return field.AppendUint(done.result(), cut)
}

// Passed is [Outcome] for a [Cut]. It returns the cut's number.
func Passed(result []byte, err error) (cut uint64, _ error) {
	if result, err = Outcome(result, err); err != nil {
		return 0, err
	}
	r := field.NewReader(result)
	cut = r.Uint()
	return cut, r.End()
}

// Release returns the entry that has every replica drop its capture of a cut.
func Release(m route.Map, cut uint64) []byte { return field.AppendUint(opRelease.begin(m), cut) }

// SnapshotAtCut implements [afloat.Kind.SnapshotAtCut]. Like Snapshot, it checks the rows against the running sum.
func (m *Machine) SnapshotAtCut(cut uint64) func(io.Writer) error {
	return func(w io.Writer) error {
		for p := (pager{cut: cut}); !p.ended; {
			err := m.capture.nextPage(&p)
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

// pager makes the snapshot of a capture in pages. The capture is not locked while one is written, so a slow reader never holds up Apply.
type pager struct {
	cut  uint64
	page []byte
	// next is the key with which the next page begins, or nil before the first. sum is that of the rows so far.
	next  []byte
	sum   uint64
	ended bool
}

func (c *capture) nextPage(p *pager) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rows == nil || c.cut != p.cut {
		return errNoCapture
	}
	if p.page, p.ended = p.page[:0], true; p.next == nil {
		p.page, p.next = field.AppendBytes(p.page, c.rows.head.appendTo(nil)), after(headSpace.key())
	}
	err := c.rows.scan(p.next, endSpace.key(), func(key, value []byte) bool {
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
	if p.page = append(p.page, 0); p.sum != c.rows.head.sum {
		return fmt.Errorf("%w: %w", errWrongSum, afloat.ErrStateDamaged)
	}
	return nil
}
