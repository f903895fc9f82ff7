package state

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// These limit the age and number of the states that a replica keeps for cross-group snapshots, in case a snapshot is
// never released. Each kept state stops the database from dropping old rows.
const captureLife, maxCaptures = 24 * time.Hour, 16

// maxEarly is how many releases a replica remembers, of cuts that it has not passed yet.
const maxEarly = 1024

// ErrNoCapture fails a read at a consistent cut, so that the client asks the group's other replicas.
var ErrNoCapture = errors.New("this replica no longer has the state at that cut: it has restarted, or the cut was released")

// capture is the state that a replica keeps as its part of cross-group snapshots (cuts). It serves all cuts whose
// numbers are above after, and at most rows.head.cut. It is a snapshot of the database, and holds no row in memory.
// Queries read it while the machine goes on applying entries.
type capture struct {
	after    uint64
	released map[uint64]bool
	expiry   *time.Timer
	// ready is closed once the changes from before the cut have been written back, or that has failed.
	ready chan struct{}
	// reading is held for reading by queries of the rows, and for writing to open and close them.
	reading       sync.RWMutex
	rows          *view
	open, dropped bool
}

func (c *capture) serves(cut uint64) bool { return c.after < cut && cut <= c.rows.head.cut }

// isReleased reports whether all the cuts that share this state have been released.
func (c *capture) isReleased() bool {
	return len(c.released) >= max(int(uint16(c.rows.head.cut-c.after)), 1)
}

// fill takes the snapshot of the database, unless the write-back that it has waited for has failed.
func (c *capture) fill(from stored, writeErr error) {
	defer close(c.ready)
	c.reading.Lock()
	defer c.reading.Unlock()
	if writeErr == nil && !c.dropped {
		c.rows.stored, c.open = from.snapshot(), true
	}
}

func (c *capture) close() {
	c.expiry.Stop()
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.open {
		c.rows.close()
	}
	c.open, c.dropped = false, true
}

// captures are the states that a replica keeps for cross-group snapshots, oldest first.
type captures struct {
	mu   sync.Mutex
	list []*capture
	// early has the cuts that were released before the group passed them, as when their caller gave up. Only the
	// goroutine that applies entries uses it.
	early []uint64
}

// add returns a new capture, which the caller must fill, or nil if all of its cuts are released already.
func (cs *captures) add(after uint64, rows *view) *capture {
	c := &capture{after: after, released: map[uint64]bool{}, ready: make(chan struct{}), rows: rows}
	for _, cut := range cs.early {
		if c.serves(cut) {
			c.released[cut] = true
		}
	}
	if cs.early = slices.DeleteFunc(cs.early, func(cut uint64) bool { return cut <= rows.head.cut }); c.isReleased() {
		return nil
	}
	c.expiry = time.AfterFunc(captureLife, func() { cs.drop(func(other *capture) bool { return other == c }) })
	cs.drop(func(other *capture) bool { return len(cs.list) == maxCaptures && other == cs.list[0] })
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.list = append(cs.list, c)
	return c
}

// drop closes the captures for which ends returns true. It calls ends with cs.mu held.
func (cs *captures) drop(ends func(*capture) bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	var kept []*capture
	for _, c := range cs.list {
		if ends(c) {
			c.close()
		} else {
			kept = append(kept, c)
		}
	}
	cs.list = kept
}

func (cs *captures) dropAll() { cs.drop(func(*capture) bool { return true }) }

// release notes that a cut is no longer needed. passed is the last cut that the group has passed.
func (cs *captures) release(cut, passed uint64) {
	if cut > passed {
		cs.early = append(cs.early[max(0, len(cs.early)+1-maxEarly):], cut)
		return
	}
	cs.drop(func(c *capture) bool {
		if c.serves(cut) {
			c.released[cut] = true
		}
		return c.isReleased()
	})
}

// read calls f with the state at a consistent cut. f must be quick, since releasing the cut waits for it. f must read
// only the view's layers, and not the machine's cache, which may have later rows.
func (cs *captures) read(cut uint64, f func(*view) error) error {
	cs.mu.Lock()
	i := slices.IndexFunc(cs.list, func(c *capture) bool { return c.serves(cut) && !c.released[cut] })
	if i < 0 {
		cs.mu.Unlock()
		return ErrNoCapture
	}
	c := cs.list[i]
	cs.mu.Unlock()
	<-c.ready
	c.reading.RLock()
	defer c.reading.RUnlock()
	if !c.open {
		return ErrNoCapture
	}
	return f(c.rows)
}

// pass captures the group's state for the cross-group snapshot numbered cut, unless the group has already done so for
// that snapshot or a later one. The entry must not have changed a row yet.
//
// The rows are then those after the previous entry, so they are written back in the background as that state, and the
// capture is a snapshot of the database just afterwards.
func (m *Machine) pass(cut uint64) {
	last := m.head.cut
	if cut <= last {
		return
	}
	if m.head.sum != m.lastHead.sum {
		panic("kit: an entry has changed a row before it passed a cut")
	}
	m.head.cut = cut
	present, from := m.head, m.stored
	rows := &view{layers: layers{changes: newChanges()}, head: present, machine: m, version: m.version}
	rows.head.generations = slices.Clone(present.generations)
	c := m.captures.add(last, rows)
	if c == nil {
		return
	}
	// A write-back fails only with the whole database, or after a scrub has failed the group. The next call finds that.
	if len(m.cached.dirty)+len(m.pending.dirty) == 0 {
		c.fill(from, m.awaitWriteBack())
		return
	}
	m.head = m.lastHead
	if err := m.writeBackThen(func(err error) { c.fill(from, err) }, false); err != nil {
		c.fill(from, err)
	}
	m.head = present
}
