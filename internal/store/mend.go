package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Whoever opens an instance gets it with the batches that only their copies have (copies.go). An opening for writing stores them.
// One for reading shows them as if it had, so that no tool exports or takes up a log that a start would have made longer.

// lastCopies are the whole copies of an authority's last two batches, oldest first.
type lastCopies []batchCopy

// leastSequence returns the lowest sync number from which they make the authority whole.
func (copies lastCopies) leastSequence() (least uint64) {
	for _, c := range slices.Backward(copies) {
		if least = max(least, c.Sequence); least == c.Sequence && !c.stamp {
			least--
		}
	}
	return least
}

// after returns the batches that follow a sync number without a gap.
func (copies lastCopies) after(sequence uint64) (batches []backend.Batch) {
	for _, c := range copies {
		if c.Sequence == sequence+1 && !c.stamp {
			batches, sequence = append(batches, c.Batch), c.Sequence
		}
	}
	return batches
}

// copiesFor returns the copies that are the way back's too. Only a witness shows that the mirror's sync number still names one of the authority's
// batches. Where that has notes, a batch whose note is not synced was not acknowledged, and would leave the mirror with nothing to be held to.
func (s *Store) copiesFor(mirror *instance) lastCopies {
	r := s.current()
	return slices.DeleteFunc(s.readCopies(r.Authority), func(c batchCopy) bool {
		if c.wayBack != mirror.id || r.InStep {
			return c.wayBack != mirror.id
		}
		replicas, err := mirror.Replicas()
		return err != nil || allStale(replicas) || !s.witnessStands() || !s.hasSyncedNote(c.Sequence) // see openMirrorAlone
	})
}

// lacksCopied reports whether a mirror that has been opened lacks a batch which, by the copies, its witness had promised.
func (s *Store) lacksCopied(mirror *instance) bool {
	sequence := mirror.Sequence()
	return slices.ContainsFunc(s.readCopies(s.current().Authority), func(c batchCopy) bool { return sequence < c.Sequence-1 }) ||
		slices.ContainsFunc(s.copiesFor(mirror), func(c batchCopy) bool { return sequence < c.Sequence })
}

// openReaching opens a backend, and refuses one that ends before o.MinSequence though it has not noticed that.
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

// putBack gives an instance that has just been opened the batches that it lacks.
func (i *instance) putBack(copies lastCopies, onlyShown bool) (err error) {
	batches := copies.after(i.Sequence())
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

// mended is a read-only backend with some more batches, which are in memory.
type mended struct {
	backend.Backend
	sequence uint64
	groups   map[backend.GroupID]*mendedGroup
}

// mendedGroup is a group that those batches have changed. The backend has its entries before the first of tail.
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
