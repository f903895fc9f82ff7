package state

import (
	"encoding/binary"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
)

// A migration goes through each slot's keys in order. How far it has come there is a row among the slot's values, which changes in the same
// entry as the keys that are visited. So that row moves with the slot, is saved with it, and is lost only with the visits that it stands for.
// A step may therefore come twice, late, or from a host that no longer leads.

// These decide what an entry does, so they are part of the format. A step visits stepKeys keys at most. To look at a row or a slot costs it a share of one.
const (
	stepKeys                    = 256
	keyCost, slotCost, lookCost = 16, 64, 1
)

// progress is how far one migration has come in one slot. next is the least row that it has not passed.
type progress struct {
	finished bool
	visited  uint64
	next     []byte
}

func slotValues(slot route.Slot) []byte {
	return binary.BigEndian.AppendUint16(valueSpace.key(), uint16(slot))
}

// progressKey has an empty key and an empty table's name. No table of an application has that name.
func progressKey(slot route.Slot, migration string) []byte {
	return append(append(slotValues(slot), 0, 0), migration...)
}

func progressOf(from reader, slot route.Slot, migration string) (progress, error) {
	row, err := from.get(progressKey(slot, migration))
	if row == nil {
		return progress{next: slotValues(slot)}, err
	}
	r := field.NewReader(row)
	return progress{r.Bool(), r.Uint(), r.Rest()}, nil
}

// Migrate returns the entry that takes one step of some migrations, in the group's slots from one on. Each slot finishes them in the given order.
// The entry must be timed. Its outcome is read by [Number], and is the slot with which to go on, or [route.Slots].
func Migrate(m route.Map, from route.Slot, migrations []string) []byte {
	b := field.AppendUint(opMigrate.begin(m), from)
	for _, name := range migrations {
		b = field.AppendBytes(b, name)
	}
	return b
}

func (m *Machine) migrate(r *field.Reader) ([]byte, error) {
	slot := readSlot(r)
	var names []string
	for r.Len() > 0 {
		names = append(names, string(r.Bytes()))
	}
	switch m.observeTime(); {
	case r.Err() != nil:
		return malformed.result(), nil
	case m.backlog.bytes > outboxBytes/2: // Commands need the rest.
		return outboxFull.result(), nil
	}
	budget, err := stepKeys*keyCost, m.fireTimers()
	for ; slot < route.Slots && err == nil; slot++ {
		finished := true
		for i := 0; i < len(names) && finished && err == nil && m.head.owns(slot); i++ {
			finished, err = m.migrateSlot(slot, names[i], &budget)
		}
		if !finished {
			break
		}
	}
	return field.AppendUint(done.result(), slot), err
}

// migrateSlot visits a slot's next keys, as far as a budget lasts.
func (m *Machine) migrateSlot(slot route.Slot, name string, budget *int) (finished bool, _ error) {
	p, err := progressOf(m, slot, name)
	if *budget -= lookCost; err != nil || p.finished || *budget <= 0 {
		return p.finished, err
	}
	var keys []string
	p.finished, *budget = true, *budget-slotCost
	err = m.scan(p.next, slotValues(slot+1), func(row, _ []byte) bool {
		r := field.NewReader(row[3:]) // The space and the slot come first.
		key, table := r.Bytes(), r.Bytes()
		if *budget <= 0 && len(keys) > 0 {
			p.finished = false
			return false
		}
		if *budget -= lookCost; len(table) > 0 && (len(keys) == 0 || keys[len(keys)-1] != string(key)) {
			keys, *budget = append(keys, string(key)), *budget-keyCost
		}
		return true
	})
	for i := 0; i < len(keys) && err == nil; i++ {
		if err = m.rules.Migration(m.begin(keys[i]), name); err == nil {
			err = m.deliverLocal()
		}
	}
	if err != nil {
		return false, err
	}
	row := field.AppendUint(field.AppendBool(nil, p.finished), p.visited+uint64(len(keys)))
	if !p.finished {
		row = append(row, after(valueSpace.of(keys[len(keys)-1]))...)
	}
	return p.finished, m.set(progressKey(slot, name), row)
}

// Migrated is how far a migration has come in the slots that a group serves.
type Migrated struct {
	// Finished are the slots whose keys are all visited, and Pending counts the others.
	Finished []route.Range
	Pending  int
	Visited  uint64
}

// Migrated reads a replica's progress in each of some migrations, and the tenure for which that holds.
func (db *DB) Migrated(group afloat.GroupID, founded int, migrations []string) (all []Migrated, tenure uint64, _ error) {
	m := db.seriesOf(group).machine.Load()
	if m == nil {
		return nil, 0, ErrStaleTenure
	}
	from, err := m.view(false)
	if err != nil {
		return nil, 0, err
	}
	defer from.close()
	h := from.head
	h.meet(group, uint64(founded))
	all = make([]Migrated, len(migrations))
	for i, name := range migrations {
		for _, slots := range h.owned {
			for slot := slots.First; slot <= slots.Last; slot++ {
				p, err := progressOf(from.layers, slot, name)
				if err != nil {
					return nil, 0, err
				}
				all[i].add(slot, p)
			}
		}
		all[i].Finished = slices.Clip(all[i].Finished)
	}
	return all, h.tenure, nil
}

func (d *Migrated) add(slot route.Slot, p progress) {
	d.Visited += p.visited
	switch last := len(d.Finished) - 1; {
	case !p.finished:
		d.Pending++
	case last >= 0 && d.Finished[last].Last+1 == slot:
		d.Finished[last].Last = slot
	default:
		d.Finished = append(d.Finished, route.Range{First: slot, Last: slot})
	}
}
