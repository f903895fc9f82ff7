package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
)

// A migration runs a handler once at every key. It goes through each slot's keys in order, a few in each entry. Its
// progress is one of the group's rows, and changes in the same entry as the keys that are visited. So it is harmless if
// a step is repeated, is late, or comes from a host that no longer leads.
//
// Only the group that serves a slot migrates it. A move carries the giver's progress as of the moment when the slots
// were frozen, and that replaces whatever the taker has recorded for those slots. So a group's progress in the slots
// that it serves always matches the rows that it has.

// One step visits at most stepKeys keys, and scans at most stepRows rows. These limits affect the result of applying an
// entry, so every build must use the same values.
const stepKeys, stepRows = 256, 4096

// progress is how far one migration has come.
type progress struct {
	// visited counts the keys that this group has visited. finished are the slots that need no more visits.
	visited  uint64
	finished []route.Range
	// begun has the row key at which to resume each partly migrated slot, sorted.
	begun [][]byte
}

func progressKey(migration string) []byte { return append(progressSpace.key(), migration...) }

func slotValues(slot route.Slot) []byte {
	return binary.BigEndian.AppendUint16(valueSpace.key(), uint16(slot))
}

func slotIn(row []byte) route.Slot { return route.Slot(binary.BigEndian.Uint16(row[1:])) }

func decodeProgress(row []byte) (p progress) {
	r := field.NewReader(row)
	for p.visited, p.finished = r.Uint(), readRanges(&r); r.Len() > 0; {
		if next := r.Bytes(); len(next) > 3 {
			p.begun = append(p.begun, next)
		}
	}
	return p
}

func (m *Machine) progressOf(migration string) (progress, error) {
	row, err := m.get(progressKey(migration))
	return decodeProgress(row), err
}

// advance stores the union of a migration's progress p and the further progress more.
func (m *Machine) advance(migration string, p, more progress) error {
	finished, begun := route.Union(p.finished, more.finished), slices.Concat(p.begun, more.begun)
	slices.SortFunc(begun, bytes.Compare)
	row := appendRanges(field.AppendUint(nil, p.visited+more.visited), finished)
	for i, next := range begun {
		slot := slotIn(next)
		if isLast := i+1 == len(begun) || slotIn(begun[i+1]) != slot; isLast && !covers(finished, slot) {
			row = field.AppendBytes(row, next)
		}
	}
	return m.set(progressKey(migration), row)
}

// Migrate returns the entry that takes one step of the first of the migrations that is unfinished in any of the group's
// slots. The request must have Timed set. [Number] reads the outcome, which is 0 if all are finished.
func Migrate(m route.Map, migrations []string) []byte {
	b := opMigrate.begin(m)
	for _, name := range migrations {
		b = field.AppendBytes(b, name)
	}
	return b
}

func (m *Machine) migrate(r *field.Reader) ([]byte, error) {
	if m.observeTime(); m.backlog.bytes > outboxBytes/2 { // The other half of the outbox is left for commands.
		return outboxFull.result(), nil
	}
	if err := m.fireTimers(); err != nil {
		return nil, err
	}
	for r.Len() > 0 {
		name := string(r.Bytes())
		p, err := m.progressOf(name)
		if err != nil || r.Err() != nil {
			return malformed.result(), err
		}
		if pending := route.Minus(m.head.owned, p.finished); len(pending) > 0 {
			return field.AppendBool(done.result(), true), m.visitNext(name, p, pending[0])
		}
	}
	return field.AppendBool(done.result(), false), nil
}

// visitNext takes one step of a migration: it runs the handler at the next keys in a range of slots, and stores the
// progress.
func (m *Machine) visitNext(migration string, p progress, slots route.Range) error {
	from := slotValues(slots.First)
	for _, next := range p.begun {
		if slot := slotIn(next); slot == slots.First {
			from = next
		} else if slots.Has(slot) { // A move has brought this slot partly migrated, so a later step resumes it.
			slots.Last = slot - 1
		}
	}
	var keys []string
	rows, more := 0, progress{finished: []route.Range{slots}}
	err := m.scan(from, slotValues(slots.Last+1), func(row, _ []byte) bool {
		owner := field.NewReader(row[3:]) // The space and the slot come first.
		if key := owner.Bytes(); len(keys) == 0 || keys[len(keys)-1] != string(key) {
			keys = append(keys, string(key))
		}
		if rows++; len(keys) < stepKeys && rows < stepRows {
			return true
		}
		more.finished = route.Without(more.finished, route.Range{First: slotIn(row), Last: slots.Last})
		more.begun = [][]byte{behindKey(keys[len(keys)-1])}
		return false
	})
	for i := 0; i < len(keys) && err == nil; i++ {
		if err = m.rules.Migration(m.begin(keys[i]), migration); err == nil {
			err = m.deliverLocal()
		}
	}
	if more.visited = uint64(len(keys)); err != nil {
		return err
	}
	return m.advance(migration, p, more)
}

// behindKey returns a row key that is above all rows of an application's key, and below those of the next key. It is
// always longer than a slot's prefix, because the last byte of the key's varint length is below 0x80, so incrementing
// never carries into the slot.
func behindKey(key string) []byte { return after(valueSpace.of(key)) }

// within returns the progress in some slots.
func (p progress) within(slots []route.Range) progress {
	p.finished = route.Common(p.finished, slots)
	p.begun = slices.DeleteFunc(p.begun, func(next []byte) bool { return !covers(slots, slotIn(next)) })
	return p
}

func covers(ranges []route.Range, slot route.Slot) bool {
	return route.Covered(ranges, route.Range{First: slot, Last: slot})
}

// packMigrations appends what a move of slots must carry about migrations, as one string: the moving slots, and every
// migration's name and progress.
func (m *Machine) packMigrations(b []byte, slots route.Range) ([]byte, error) {
	all := appendRange(nil, slots)
	err := m.scan(progressSpace.key(), after(progressSpace.key()), func(key, row []byte) bool {
		all = field.AppendBytes(field.AppendBytes(all, key[1:]), row)
		return true
	})
	return field.AppendBytes(b, all), err
}

func (m *Machine) unpackMigrations(baggage *field.Reader) error {
	r := field.NewReader(baggage.Bytes())
	slots, theirs := []route.Range{readRange(&r)}, map[string]progress{}
	err := m.scan(progressSpace.key(), after(progressSpace.key()), func(key, _ []byte) bool {
		theirs[string(key[1:])] = progress{}
		return true
	})
	for r.Len() > 0 {
		name, p := string(r.Bytes()), decodeProgress(r.Bytes()).within(slots)
		p.visited = 0
		theirs[name] = p
	}
	others := route.Minus([]route.Range{{Last: route.Slots - 1}}, slots)
	for _, name := range slices.Sorted(maps.Keys(theirs)) {
		ours, readErr := m.progressOf(name)
		err = errors.Join(err, readErr, m.advance(name, ours.within(others), theirs[name]))
	}
	return err
}

// Migrated is how far a migration has come in a group.
type Migrated struct {
	// Finished are the slots that the group serves, and that need no more visits. Pending means that it also serves
	// unfinished slots.
	Finished []route.Range
	Pending  bool
	Visited  uint64
}

func (m *Machine) migrated(migration string) (Migrated, error) {
	p, err := m.progressOf(migration)
	return Migrated{route.Common(p.finished, m.head.owned), m.head.founded == 0 || len(route.Minus(m.head.owned, p.finished)) > 0, p.visited}, err
}
