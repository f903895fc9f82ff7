package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// When a backend is opened, its last batches may exist only in their backup files (copies.go). Opening it for writing
// stores those batches in the backend. Opening it read-only overlays them in memory, so that no offline tool exports,
// or rolls back to, a shorter log than a start would have had.

// lastCopies is the intact content of the backup files of the primary backend's last two batches, oldest first. Each
// holds a batch, or only records that it was synced. A file that was never written counts as such a record for batch 0.
type lastCopies []batchCopy

// leastSequence returns the lowest batch number at which the primary backend's log may end, such that the backup copies
// supply every later batch.
func (copies lastCopies) leastSequence() (least uint64) {
	for _, c := range slices.Backward(copies) {
		if least = max(least, c.Sequence); least == c.Sequence && !c.stamp {
			least--
		}
	}
	return least
}

// after returns the batches that follow a batch number without a gap.
func (copies lastCopies) after(sequence uint64) (batches []backend.Batch) {
	for _, c := range copies {
		if c.Sequence == sequence+1 && !c.stamp {
			batches, sequence = append(batches, c.Batch), c.Sequence
		}
	}
	return batches
}

// last returns the newest copies that are consecutive batches. It returns none if the newest only records a sync.
func (copies lastCopies) last() []backend.Batch { return copies.after(copies.leastSequence()) }

// areComplete reports whether no batch after the copies can have been acknowledged, so that a log may be cut back and
// written again from them. The next batch would have replaced the older of the two. That one may be blank, if the newer is
// the first since the store's start. known is the batch number in STORE.
func (copies lastCopies) areComplete(known uint64) bool {
	if len(copies) < 2 || copies[1].Sequence < known {
		return false
	}
	return copies[1].Sequence == copies[0].Sequence+1 || copies[0].Sequence == 0 && copies[1].Sequence <= known+1
}

// rewrite returns a batch that writes those entries of the copies again which a backend holds, but reads as damaged. It has
// no updates if there are none.
func (copies lastCopies) rewrite(b backend.Backend) backend.Batch {
	repair, tails := backend.Batch{Sequence: b.Sequence()}, map[backend.GroupID][]backend.Entry{}
	held := slices.DeleteFunc(copies.last(), func(batch backend.Batch) bool { return batch.Sequence > repair.Sequence })
	if len(held) == 0 || held[len(held)-1].Sequence != repair.Sequence {
		return repair
	}
	for _, batch := range held {
		for n := range batch.Updates {
			u := &batch.Updates[n]
			if stored, err := b.Replica(u.Group); err == nil {
				e := extentOf(stored)
				tails[u.Group] = slices.Concat(e.holds(tails[u.Group], leavesIntact(u)), e.holds(u.Entries, everything))
			}
		}
	}
	for _, g := range slices.Sorted(maps.Keys(tails)) {
		if tail := tails[g]; len(tail) > 0 {
			if _, err := b.Entries(g, tail[0].Index, tail[len(tail)-1].Index, math.MaxInt32); unreadable(err) {
				repair.Updates = append(repair.Updates, backend.Update{Group: g, Cut: tail[0].Index, Entries: tail})
			}
		}
	}
	return repair
}

// copiesFor returns those backup copies of the primary's last batches that may also be restored into the backend that
// is kept for a rollback. That needs the durable record that this backend has every acknowledged write, since nothing
// else shows that its batch number still refers to one of the primary's batches. If that record is the file WITNESS, a
// batch whose checksum file was not synced is left out: it was not acknowledged, and the backend could not be checked
// against anything after it.
//
// It also returns all the copies. Its error is like that of readCopies.
func (s *Store) copiesFor(mirror *instance) (own, all lastCopies, err error) {
	r := s.current()
	all, err = s.readCopies(r.Authority)
	for _, c := range all {
		applies := c.wayBack == mirror.id
		if applies && !r.InStep {
			replicas, unlisted := mirror.Replicas()
			noted, unread := s.hasSyncedNote(c.Sequence)
			applies, err = noted && unlisted == nil && !allStale(replicas) && s.witnessStands(), errors.Join(err, unread) // see openMirrorAlone
		}
		if applies {
			own = append(own, c)
		}
	}
	return own, all, err
}

// lacksCopied reports whether the batch backup files show that the second backend lacks a batch which it was recorded
// as having synced. With an error, it may lack one although the result is false.
func (s *Store) lacksCopied(mirror *instance) (bool, error) {
	sequence := mirror.Sequence()
	own, all, err := s.copiesFor(mirror)
	return slices.ContainsFunc(all, func(c batchCopy) bool { return sequence+1 < c.Sequence }) ||
		slices.ContainsFunc(own, func(c batchCopy) bool { return sequence < c.Sequence }), err
}

// openReaching opens a backend, and refuses it if its log ends before o.MinSequence, in case the driver has not checked
// that.
func openReaching(driver backend.Driver, o backend.Options) (backend.Backend, error) {
	b, err := driver.Open(o)
	if err != nil {
		return nil, err
	}
	if err := o.CheckSequence(b.Sequence()); err != nil {
		_ = b.Close() // It was given nothing to store.
		return nil, err
	}
	return b, nil
}

// putBack restores into a newly opened backend the batches that it lacks, from their backup copies, and in a primary
// backend also their damaged entries. With onlyShown it overlays them in memory instead of writing them.
func (i *instance) putBack(copies lastCopies, isMirror, onlyShown bool) (err error) {
	batches := copies.after(i.Sequence())
	if !isMirror {
		if repair := copies.rewrite(i.Backend); len(repair.Updates) > 0 {
			i.store.mended.Store(true)
			batches = slices.Insert(batches, 0, repair)
		}
	}
	if len(batches) == 0 {
		return nil
	} else if onlyShown {
		shown := &mended{Backend: i.Backend, groups: map[backend.GroupID]*mendedGroup{}}
		i.Backend = shown
		return shown.add(batches)
	}
	i.store.log.Info("putting back the end of the log from its copy", "dir", i.dir, "batches", len(batches))
	for _, batch := range batches {
		if err := i.applyCompared(batch, i.previews()); err != nil {
			return err
		}
	}
	return i.Sync()
}

// mended is a read-only backend, overlaid with further batches that are only in memory.
type mended struct {
	backend.Backend
	sequence uint64
	groups   map[backend.GroupID]*mendedGroup
}

// mendedGroup is a group that the overlaid batches have changed. tail has its newest entries, and the backend has the
// earlier ones.
type mendedGroup struct {
	extent
	tail []backend.Entry
}

func (m *mended) add(batches []backend.Batch) error {
	for _, batch := range batches {
		for n := range batch.Updates {
			u := &batch.Updates[n]
			g := m.groups[u.Group]
			if g == nil {
				g = &mendedGroup{}
				if stored, err := m.Backend.Replica(u.Group); err == nil {
					g.extent = extentOf(stored)
				} else if !errors.Is(err, backend.ErrNotFound) {
					return err
				}
				m.groups[u.Group] = g
			}
			g.extent = g.after(u)
			g.tail = slices.Concat(g.holds(g.tail, leavesIntact(u)), u.Entries)
		}
		m.sequence = batch.Sequence
	}
	return nil
}

func (m *mended) Sequence() uint64 { return m.sequence }

func (m *mended) Replicas() ([]backend.Replica, error) {
	replicas, err := m.Backend.Replicas()
	replicas = slices.DeleteFunc(replicas, func(r backend.Replica) bool { return m.groups[r.Group] != nil })
	for g := range maps.Values(m.groups) {
		replicas = append(replicas, g.replicas()...)
	}
	slices.SortFunc(replicas, func(a, b backend.Replica) int { return cmp.Compare(a.Group, b.Group) })
	return replicas, err
}

func (m *mended) Replica(id backend.GroupID) (backend.Replica, error) {
	switch g := m.groups[id]; {
	case g == nil:
		return m.Backend.Replica(id)
	case g.state == nil:
		return backend.Replica{}, fmt.Errorf("group %d: %w", id, backend.ErrNotFound)
	default:
		return g.replica(), nil
	}
}

func (m *mended) Entries(id backend.GroupID, first, last uint64, maxBytes int) (entries []backend.Entry, err error) {
	g := m.groups[id]
	if g == nil {
		return m.Backend.Entries(id, first, last, maxBytes)
	} else if g.state == nil || first <= g.state.Base.Index || first > last || last > g.last {
		return nil, fmt.Errorf("entries %d to %d of group %d: %w", first, last, id, backend.ErrNotFound)
	}
	stored := g.last - uint64(len(g.tail))
	if first <= stored {
		if entries, err = m.Backend.Entries(id, first, min(last, stored), maxBytes); err != nil {
			return nil, err
		}
	}
	next, bytes := first+uint64(len(entries)), entryBytes(entries)
	for ; next > stored && next <= last && (bytes < maxBytes || next == first); next++ {
		e := g.tail[next-stored-1]
		entries, bytes = append(entries, e), bytes+e.Size()
	}
	return entries, nil
}
