package state

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/move"
)

// gauges is what a machine keeps in memory for monitoring. No entry's outcome depends on it.
type gauges struct {
	// runs counts how often each handler has run since the machine was opened. It is indexed by the number that is
	// passed to [Tx.Count].
	runs []uint64
	// consumers are the feed consumers that have a cursor in this group.
	consumers map[Consumer]bool
	// published names the feeds to which the present batch has added.
	published []string
}

// Consumer is a name under which a feed is followed.
type Consumer struct{ Feed, Name string }

// Count adds one to a counter of [Stats.Runs].
func (tx *Tx) Count(counter int) {
	g := &tx.machine.gauges
	if counter >= len(g.runs) {
		g.runs = append(g.runs, make([]uint64, counter+1-len(g.runs))...)
	}
	g.runs[counter]++
}

func (g *gauges) notePublished(feed string) {
	if !slices.Contains(g.published, feed) {
		g.published = append(g.published, feed)
	}
}

func (m *Machine) loadConsumers() error {
	m.consumers = map[Consumer]bool{}
	return m.scan(cursorSpace.key(), after(cursorSpace.key()), func(key, _ []byte) bool {
		r := field.NewReader(key[1:])
		m.noteConsumer(Consumer{string(r.Bytes()), string(r.Rest())}, true)
		return true
	})
}

func (g *gauges) noteConsumer(c Consumer, hasCursor bool) {
	if hasCursor && !strings.HasSuffix(c.Name, pardonSuffix) {
		g.consumers[c] = true
	} else {
		delete(g.consumers, c)
	}
}

// setCursor stores a consumer's cursor, or with nil deletes it.
func (m *Machine) setCursor(feed, consumer string, row []byte) error {
	m.noteConsumer(Consumer{feed, consumer}, row != nil)
	return m.set(cursorKey(feed, consumer), row)
}

// Stats is a summary of one replica, for monitoring. Its times are in the group's time, in nanoseconds since 1970.
type Stats struct {
	// Machine and Version say which state this describes.
	Machine *Machine
	Version uint64
	Time    uint64
	Runs    []uint64
	// Queued and QueuedBytes are the number and size of the messages in the outbox. The oldest was sent before
	// OldestSent, which is [Never] if there is none.
	Queued, QueuedBytes, OldestSent uint64
	// NextTimer is no later than the first deadline, or is Never.
	NextTimer  uint64
	Lags       []Lag
	Migrations []Migrated
	// Moves is the group's state of moves, which must not be modified.
	Moves *move.State
}

// Lag is how far a consumer is behind. Events counts the events that it has not handled, and Lost those among them that
// have been dropped. Oldest is the time of the first unhandled event that is still kept, or [Never].
type Lag struct {
	Consumer
	Events, Lost, Oldest uint64
}

// statsTries is how often Stats tries a machine's lock, once a millisecond.
const statsTries = 200

// ErrBusy means that [DB.Stats] has given up, and returned the last summary.
var ErrBusy = errors.New("the replica is busy")

// Stats describes a replica, and its progress in the given migrations. If the replica has not changed since last was
// made, it returns last. It gives up on a machine that stays busy, since a handler may never return.
func (db *DB) Stats(group afloat.GroupID, migrations []string, last Stats) (Stats, error) {
	m := db.seriesOf(group).machine.Load()
	if m == nil {
		return last, ErrStaleTenure
	}
	for tries := 1; !m.mu.TryLock(); tries++ {
		if tries == statsTries {
			return last, ErrBusy
		}
		time.Sleep(time.Millisecond)
	}
	defer m.mu.Unlock()
	if err := m.check(); err != nil || m == last.Machine && m.version == last.Version {
		return last, err
	}
	defer m.account()
	s := Stats{
		Machine: m, Version: m.version, Time: m.head.time, Runs: slices.Clone(m.runs), Moves: m.moves.State(),
		Queued: m.head.queued, QueuedBytes: uint64(m.backlog.bytes), OldestSent: m.backlog.oldest(), NextTimer: m.timers.next,
	}
	for consumer := range m.consumers {
		lag, err := m.lagOf(consumer)
		if err != nil {
			return last, err
		}
		s.Lags = append(s.Lags, lag)
	}
	for _, name := range migrations {
		migrated, err := m.migrated(name)
		if err != nil {
			return last, err
		}
		s.Migrations = append(s.Migrations, migrated)
	}
	return s, nil
}

func (m *Machine) lagOf(c Consumer) (Lag, error) {
	e, err := extentOf(m, c.Feed)
	if err != nil {
		return Lag{}, err
	}
	cursor, _, err := cursorOf(m, c.Feed, c.Name)
	if err != nil || cursor >= e.last {
		return Lag{Consumer: c, Oldest: Never}, err
	}
	lag := Lag{c, e.last - cursor, e.dropped - min(cursor, e.dropped), Never}
	row, err := m.peek(eventKey(c.Feed, max(cursor, e.dropped)+1))
	if row != nil {
		r := field.NewReader(row[numberBytes:])
		lag.Oldest = r.Uint()
	}
	return lag, err
}

// Held returns the groups that have or have had a machine on this host.
func (db *DB) Held() (groups []afloat.GroupID) {
	for group, s := range db.series.Range {
		if s.(*series).machine.Load() != nil { //nolint:forcetypeassert // nothing else is put there
			groups = append(groups, group.(afloat.GroupID)) //nolint:forcetypeassert // the same
		}
	}
	return groups
}

// DiskBytes returns the size of the database on disk. After the database has failed, it counts only the runs.
func (db *DB) DiskBytes() (bytes uint64) {
	_ = db.guard.Use(func() error { // A failure is in Err.
		bytes = db.engine.Metrics().DiskSpaceUsage()
		return nil
	})
	for _, found := range db.series.Range {
		bytes += uint64(found.(*series).runBytes.Load()) //nolint:forcetypeassert // nothing else is put there
	}
	return bytes
}
