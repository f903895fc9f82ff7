package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// Rules are the application's handlers. An error from any of them except Query stops the replica, since other replicas
// might not fail in the same way.
type Rules interface {
	// Command runs a command. If it is refused, its changes are undone. Its result is remembered either way.
	Command(tx *Tx, name string, payload []byte) (result []byte, refused bool, err error)
	Message(tx *Tx, name string, payload []byte) error
	Timer(tx *Tx, name, id string) error
	Migration(tx *Tx, name string) error
	Query(v *View, name string, payload []byte) ([]byte, error)
	// HasMessages reports whether the application has declared any message.
	HasMessages() bool
}

// Work is what a group needs its leader to do.
type Work struct {
	// Due is the group's time at which its leader must next write an entry to fire timers or expire idempotency keys.
	// It is in nanoseconds since 1970, or Never.
	// ForgetAt is that time for the keys alone.
	Due, ForgetAt uint64
	Horizon       Horizon
	// Queued means that the outbox has messages that may be delivered. None has a number above Seq.
	Queued bool
	Seq    uint64
	// Sent are all the messages that were put in the outbox after the one numbered SentAfter. WasEmpty means that the
	// outbox has no earlier message.
	Sent      []Message
	SentAfter uint64
	WasEmpty  bool
	// Cut is the number of the group's last cross-group snapshot. Owned are the slots that the group serves, and Tenure
	// changes whenever those slots do.
	Cut, Tenure uint64
	Owned       SlotSet
	// Published names the feeds that have new events. It is valid only during the report.
	Published []string
	// Moves is not nil if the group's state of slot moves has changed, so that the host's mover should look at it.
	Moves *move.Replica
}

// Machine is one replica's state machine.
type Machine struct {
	db     *DB
	rules  Rules
	report func(afloat.GroupID, Work)

	series *series

	// restoring makes queries wait while Restore runs. The background readers that deliver messages and move slots do
	// not wait: they are refused meanwhile, and try again.
	restoring sync.RWMutex
	// mu is held to change the rows, the head or the stamp. It is also held to read them, except by the goroutine on
	// which the host applies entries.
	mu sync.Mutex
	rows
	stamp afloat.Stamp
	// failure, unless nil, is why the rows cannot be used. version counts the changes of state.
	failure error
	version uint64
	durability
	// mustSync is set by [Tx.NeverApplyAgain] until the end of the batch.
	mustSync bool
	// These are the amounts that this machine has last reported to the host's shared pools (memory.go).
	cachedNoted, pendingNoted, unwrittenNoted, keysNoted int

	// tx is the transaction of the running handler.
	tx         Tx
	scratch    scratch
	prefetcher prefetcher
	// level is the application level of the entry that is being applied.
	level  uint16
	cause  cause
	timers queue
	// filters has the Bloom filter of each generation of idempotency keys, by the generation's end. forgotten means
	// that generations have been dropped, and their rows are yet to be deleted.
	filters   map[uint64]*filter
	forgotten bool
	stopwatch stopwatch
	// traced is the rows' checksum (head.sum) as it was last mixed into the hash of the group's history (head.trail).
	traced uint64
	post
	gauges
	captures captures
	// lastHead is the head as it was before the entry that is being applied.
	lastHead head
	moves    *move.Replica
	// reported is the last value of m.moves that was passed to the host's callback, m.report.
	reported *move.Replica
	// served are the slots that the group served when it last called m.report. slotsStored means that the database has
	// the current head.owned and head.moves.
	served      SlotSet
	slotsStored bool
}

var (
	errUnfinished = errors.New("the replica has failed in the middle of a batch")
	errRestoring  = fmt.Errorf("the replica is being restored: %w", ErrStaleTenure)
	errShut       = fmt.Errorf("the replica is closed: %w", ErrStaleTenure)
)

// Open opens a group's machine. It calls report, which must not block, whenever the group's state has changed.
func (db *DB) Open(group afloat.GroupID, rules Rules, report func(afloat.GroupID, Work)) (*Machine, afloat.Stamp, error) {
	if group == 0 || group >= idsApart {
		return nil, afloat.Stamp{}, fmt.Errorf("a group of the kit has a number from 1 to 2⁶³-1, and not %d", group)
	}
	m := &Machine{db: db, rules: rules, report: report, series: db.seriesOf(group), rows: rows{stored: db.storedOf(group)}}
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
	db.enrol(m)
	m.series.machine.Store(m)
	m.reportWork(m.head)
	return m, m.stamp, nil
}

// rebuild recomputes all that the machine derives from its rows and keeps in memory.
func (m *Machine) rebuild() (err error) {
	if m.moves, err = move.Open(m.stored.group, store{m}, m.head.moves); err != nil {
		return err
	}
	m.stopwatch.restart(&m.head, m.db.Elapsed())
	m.filters = map[uint64]*filter{}
	for _, g := range m.head.generations {
		m.filters[g.end] = new(filter)
	}
	m.timers = queue{skipped: Never}
	_, err = m.timers.due(&m.rows, 0)
	return errors.Join(err, m.loadMarks(), m.loadBacklog(), m.loadConsumers())
}

// reportWork reports the work that the group has for its leader. That includes the messages that were sent since the
// earlier state that is passed as before.
func (m *Machine) reportWork(before head) {
	h := &m.head
	if last := m.served.Ranges; len(last) != len(h.owned) || len(last) > 0 && &last[0] != &h.owned[0] { // The slots are never changed in place.
		m.served = SetOf(h.owned)
	}
	horizon, forgetAt := m.vouch()
	w := Work{
		Due: min(m.timers.next, forgetAt), ForgetAt: forgetAt, Horizon: horizon, Queued: h.queued > 0 && !m.moves.State().HoldsMessages, Seq: h.seq, Cut: h.cut, Tenure: h.tenure, Owned: m.served,
		Sent: m.sent, SentAfter: before.seq, WasEmpty: before.queued == 0,
	}
	if h.tenure != before.tenure { // The outbox has gained or lost messages with their slots.
		w.Sent, w.SentAfter, w.WasEmpty = nil, h.seq, false
	}
	if m.moves.Written() || m.reported != m.moves {
		w.Moves, m.reported = m.moves, m.moves
	}
	m.sent, w.Published, m.published = nil, m.published, m.published[:0]
	m.report(m.stored.group, w)
}

// check returns why the state cannot be used, or nil. The caller holds the lock.
func (m *Machine) check() error {
	return cmp.Or(m.db.Err(), m.series.damaged(), m.failure)
}

// Apply implements [afloat.StateMachine].
func (m *Machine) Apply(batch []*afloat.Command) error {
	before := m.head
	if err := m.applyBatch(batch); err != nil {
		return err
	}
	m.reportWork(before)
	m.db.trim(m)
	return nil
}

func (m *Machine) applyBatch(batch []*afloat.Command) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.check(); err != nil {
		return err
	}
	defer m.account()
	m.failure, m.version = errUnfinished, m.version+1 // A handler may panic.
	m.traced, m.stopwatch.now = m.head.sum, int64(m.db.Elapsed())
	m.tracksMoves = m.moves.Watched() // A mover that begins to watch later finds this whole batch by its scan.
	for _, c := range batch {
		if c.Result, err = m.apply(c); err != nil {
			return fmt.Errorf("entry %d: %w", c.Index, err)
		}
		m.traceRows()
		m.stamp, m.unwritten = c.Stamp, true
		if err = m.tellMover(); err == nil && m.forgotten { // No later command may find those rows.
			err = m.writeBackNow()
		} else if err == nil && m.mustWriteBack() {
			err = m.beginWriteBack(false)
		}
		if err != nil {
			return err
		}
	}
	if m.mustSync {
		if err := m.writeBackNow(); err != nil {
			return err
		} else if err := m.db.sync(); err != nil {
			return err
		}
		m.mustSync = false
	}
	m.compact()
	m.tendFilters()
	m.failure, m.cause = nil, cause{}
	return nil
}

func (m *Machine) apply(c *afloat.Command) ([]byte, error) {
	m.cause, m.lastHead = cause{entry: c}, m.head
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
			answer, err := m.command(&call)
			return slices.Clone(answer), err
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
	case opNewCut:
		return m.newCut(), nil
	case opMigrate:
		return m.migrate(&r)
	case opDropConsumer:
		return m.dropConsumer(&r)
	case opSeek:
		return m.seek(&r)
	case opRetain, opAdvance:
		return m.changeFeed(o, &r)
	case opMove:
		return m.move(r.Rest())
	case opSetSwitch:
		return m.setSwitch(&r)
	case opRelease:
		m.captures.release(r.Uint(), m.head.cut)
		return done.result(), nil
	}
	return malformed.result(), nil
}

// Query implements [afloat.StateMachine]. It reads an immutable view, so it can run concurrently with Apply.
func (m *Machine) Query(_ context.Context, query []byte) ([]byte, error) {
	r := field.NewReader(query)
	o, founded := readOp(&r)
	if o == opAtCut {
		return m.readAtCut(&r)
	}
	m.restoring.RLock()
	from, err := m.view(o != opQuery && o != opQueued && o != opMoves && o != opLastCut && o != opTime)
	m.restoring.RUnlock()
	if err != nil {
		return nil, err
	}
	defer m.db.trim(nil)
	defer from.close()
	h := &from.head
	switch {
	case o == opQueued:
		return field.AppendUint(done.result(), h.queued), nil
	case o == opLastCut:
		return field.AppendUint(done.result(), h.cut), nil
	case o == opTime:
		return field.AppendUint(done.result(), h.time), nil
	case o == opMoves:
		return append(done.result(), h.moves...), nil
	case o == opSwitch:
		return answerWithSetting(from, string(r.Rest()), h.moves)
	case o == opWaits:
		return waitsBefore(from, &r)
	case o == opUnread:
		return unread(from, h.moves, &r)
	}
	switch call := readCall(&r); {
	case r.Err() != nil || o != opQuery:
		return malformed.result(), nil
	case !h.meet(from.stored.group, founded):
		return wrongGroup.result(), nil
	case !h.owns(route.SlotOf(call.Key)):
		return h.elsewhere(), nil
	default:
		result, err := m.rules.Query(&View{from: from, key: call.Key}, call.Name, call.Payload)
		return append(done.result(), result...), err
	}
}

// Close implements statemachine.OnDisk.
func (m *Machine) Close(removed bool) {
	m.mu.Lock()
	if m.failure == nil && m.unwritten && !removed {
		m.failure = m.writeBackNow() // If that fails, the log is applied again.
	}
	m.mu.Unlock()
	m.dropRows(errShut)
	m.db.discharge(m)
	m.captures.dropAll()
	m.moves.Close()
	m.report(m.stored.group, Work{Due: Never, Moves: m.moves})
	if !removed {
		return
	}
	if err := m.db.clear(m.stored.group); err != nil {
		m.db.log.Warn("the state of a removed replica could not be deleted", "group", m.stored.group, "err", err)
	}
}
