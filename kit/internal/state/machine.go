package state

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// Rules are the application's handlers. An error from any but Query stops the replica, since others may not fail alike.
type Rules interface {
	// Command runs a command. If it is refused, its changes are undone. Its result is remembered either way.
	Command(tx *Tx, name string, payload []byte) (result []byte, refused bool, err error)
	Message(tx *Tx, name string, payload []byte) error
	Timer(tx *Tx, name, id string) error
	Query(v *View, name string, payload []byte) ([]byte, error)
	// HasMessages reports whether the application has declared any message.
	HasMessages() bool
}

// Work is what a group needs its leader to do.
type Work struct {
	// Due, unless it is Never, is the time from which a tick has something to do, in nanoseconds since 1970.
	Due     uint64
	Horizon Horizon
	// Queued means that the outbox holds messages that may go. The last has the number Seq, or a lower one.
	Queued bool
	Seq    uint64
	// Sent are all the messages that were put in the outbox after the one numbered SentAfter. WasEmpty means that it holds no earlier one.
	Sent      []Message
	SentAfter uint64
	WasEmpty  bool
	// Cut is the last cut that the group has passed, and Owned are the slots that it serves. Tenure changes whenever those do.
	Cut, Tenure uint64
	Owned       SlotSet
	// Moves, unless it is nil, has news for the host's mover.
	Moves *move.Replica
}

// Machine is one replica's state machine.
type Machine struct {
	db     *DB
	rules  Rules
	report func(afloat.GroupID, Work)

	rows
	stamp afloat.Stamp
	// level is the application level of the entry that is being applied.
	level       uint16
	cause       cause
	timers, ids queue
	stopwatch   stopwatch
	// traced is the sum of the rows that the head's trail has last taken in.
	traced uint64
	post
	capture capture
	moves   *move.Replica
	// reported is the last of those replicas that a report has carried.
	reported *move.Replica
	// served is the head's slots as of the last report. slotsStored means that the database has the head's present slots and moves.
	served      SlotSet
	slotsStored bool
}

// cellMaps are shared, since a host has thousands of machines and few of them apply at once.
var cellMaps = sync.Pool{New: func() any { return map[string]cell{} }}

// Open opens a group's machine. It calls report, which must not block, whenever the group's state has changed.
func (db *DB) Open(group afloat.GroupID, rules Rules, report func(afloat.GroupID, Work)) (*Machine, afloat.Stamp, error) {
	m := &Machine{db: db, rules: rules, report: report, rows: rows{stored: stored{db.engine, group}}}
	m.timers.space, m.ids.space = timerQueue, idQueue
	err := db.Err()
	if err == nil {
		m.head, m.stamp, err = m.stored.head()
	}
	if err == nil && m.stamp == (afloat.Stamp{}) {
		err = db.clear(group) // Rows without a head are those of a Restore that was cut off.
	}
	if err == nil {
		err = m.rebuild()
	}
	if err != nil {
		return nil, m.stamp, err
	}
	m.reportWork(m.head)
	return m, m.stamp, nil
}

// rebuild reads again all that the machine keeps in memory about its rows.
func (m *Machine) rebuild() (err error) {
	if m.moves, err = move.Open(m.stored.group, store{m}, m.head.moves); err != nil {
		return err
	}
	m.stopwatch.restart(&m.head, m.db.Elapsed())
	for _, q := range []*queue{&m.timers, &m.ids} {
		q.next, q.skipped = 0, Never
		if _, err := q.due(&m.rows, 0, 0); err != nil {
			return err
		}
	}
	return errors.Join(m.loadMarks(), m.loadBacklog())
}

// reportWork reports what there is to do, and the messages that were sent since the head was as given.
func (m *Machine) reportWork(before head) {
	h := &m.head
	if last := m.served.Ranges; len(last) != len(h.owned) || len(last) > 0 && &last[0] != &h.owned[0] { // The slots are never changed in place.
		m.served = SetOf(h.owned)
	}
	horizon, forgetAt := m.vouch()
	w := Work{
		Due: min(m.timers.next, forgetAt), Horizon: horizon, Queued: h.queued > 0 && !m.moves.State().HoldsMessages, Seq: h.seq, Cut: h.cut, Tenure: h.tenure, Owned: m.served,
		Sent: m.sent, SentAfter: before.seq, WasEmpty: before.queued == 0,
	}
	if h.tenure != before.tenure { // The outbox has gained or lost messages with their slots.
		w.Sent, w.SentAfter, w.WasEmpty = nil, h.seq, false
	}
	if m.moves.Written() || m.reported != m.moves {
		w.Moves, m.reported = m.moves, m.moves
	}
	m.sent = nil
	m.report(m.stored.group, w)
}

// Apply implements [afloat.StateMachine].
func (m *Machine) Apply(batch []*afloat.Command) error {
	m.cells = cellMaps.Get().(map[string]cell)
	before := m.head
	m.traced, m.stopwatch.now = before.sum, int64(m.db.Elapsed())
	for i, c := range batch {
		var err error
		if c.Result, err = m.apply(c); err != nil {
			return fmt.Errorf("entry %d: %w", c.Index, err)
		}
		m.traceRows()
		if i == len(batch)-1 || len(m.cells) >= maxCells {
			if err := m.write(c.Stamp, pebble.NoSync); err != nil {
				return err
			}
		}
	}
	cellMaps.Put(m.cells)
	m.cells, m.cause = nil, cause{}
	m.reportWork(before)
	return nil
}

// write stores the changes, the head and a stamp in one atomic step.
func (m *Machine) write(stamp afloat.Stamp, o *pebble.WriteOptions) error {
	b := m.db.engine.NewBatch()
	changed := m.copyInto(b)
	m.stamp = stamp
	m.storeHead(b, stamp)
	err := m.db.commit(m.stored.group, b, o)
	m.tellMover(changed)
	m.forgetCells()
	return err
}

func (m *Machine) apply(c *afloat.Command) ([]byte, error) {
	m.cause = cause{entry: c}
	r := field.NewReader(c.Data)
	o, founded := readOp(&r)
	switch {
	case r.Err() != nil:
		return malformed.result(), nil
	case !m.head.meet(m.stored.group, founded):
		return wrongGroup.result(), nil
	}
	if m.level = c.Level; !c.Time.IsZero() {
		m.head.time = max(m.head.time, uint64(c.Time.UnixNano()))
	}
	switch o {
	case opCommand:
		if call := readCall(&r); r.Err() == nil {
			return m.command(&call)
		}
	case opPack:
		return m.pack(&r)
	case opTick:
		return m.tick(&r)
	case opDeliver:
		return m.deliver(&r)
	case opForget:
		return m.forget(&r)
	case opCut:
		return m.cut(&r), nil
	case opRetain, opAdvance:
		return m.changeFeed(o, &r)
	case opMove:
		return m.move(r.Rest())
	case opSetSwitch:
		return m.setSwitch(&r)
	case opRelease:
		m.capture.release(r.Uint())
		return done.result(), nil
	}
	return malformed.result(), nil
}

// Query implements [afloat.StateMachine]. It reads a snapshot of the database, so it can run beside Apply.
func (m *Machine) Query(_ context.Context, query []byte) ([]byte, error) {
	r := field.NewReader(query)
	o, founded := readOp(&r)
	snapshot, err := m.db.snapshotOf(m.stored.group)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	from := stored{snapshot, m.stored.group}
	h, _, err := from.head()
	if err != nil {
		return nil, err
	}
	switch {
	case o == opQueued:
		return field.AppendUint(done.result(), h.queued), nil
	case o == opMoves:
		return append(done.result(), h.moves...), nil
	case o == opSwitch:
		return answerWithSetting(from, string(r.Rest()), h.moves)
	case o == opUnread:
		return unread(from, h.moves, &r)
	}
	switch call := readCall(&r); {
	case r.Err() != nil || o != opQuery:
		return malformed.result(), nil
	case !h.meet(from.group, founded):
		return wrongGroup.result(), nil
	case !h.owns(route.SlotOf(call.Key)):
		return h.elsewhere(), nil
	default:
		result, err := m.rules.Query(&View{from, call.Key}, call.Name, call.Payload)
		return append(done.result(), result...), err
	}
}

// Sync implements statemachine.OnDisk. Groups that sync together share one sync of the database's log.
func (m *Machine) Sync(at afloat.Point) (afloat.Stamp, error) {
	return at.Stamp, m.write(at.Stamp, pebble.Sync)
}

// Close implements statemachine.OnDisk.
func (m *Machine) Close(removed bool) {
	m.capture.replace(0, nil)
	m.moves.Close()
	m.report(m.stored.group, Work{Due: Never, Moves: m.moves})
	if !removed {
		return
	}
	if err := m.db.clear(m.stored.group); err != nil {
		m.db.log.Warn("the state of a removed replica could not be deleted", "group", m.stored.group, "err", err)
	}
}
