package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/folder"
)

// All damage in the primary backend is handled in one way. Whoever was reading (a replica, a migration, a backup, the
// background scan, or the backend while it reclaims space), a failed read marks the requested data as a suspect. The
// store reads that data again, narrows the failure down to one entry or one snapshot, and lists it in [Store.Damage]
// until it is readable again or is no longer stored. The replica that owns the data replaces it: see
// internal/replica/repair.go. The store itself deletes nothing.

const (
	// lastingTime is how long after an EIO the read is tried again. If it fails then too, it is damage.
	lastingTime = folder.LastingTime
	// recheckInterval is how often known damage is read again, in case the disk has recovered.
	recheckInterval = 5 * time.Second
	// repairPatience is how long a migration waits for a repair before it reports the damage as its own failure.
	repairPatience = time.Minute
)

// Damage is a snapshot or an entry that the primary backend should have, and cannot read.
type Damage struct {
	Group backend.GroupID
	// Index is that of the entry, or of the snapshot.
	Index uint64
	// Blob is the snapshot's number, or 0 if the damage is in an entry.
	Blob uint64
	// Err matches [backend.ErrDamaged].
	Err error
}

// piece is what one read asks for: a chunk of a snapshot if blob is not 0, and otherwise entries.
type piece struct {
	group backend.GroupID

	blob  uint64
	chunk int

	first, last uint64
	maxBytes    int
}

func (p piece) blobID() backend.BlobID { return backend.BlobID{Group: p.group, Number: p.blob} }

// read returns the chunk or the entries.
func (p piece) read(from backend.Source) (chunk []byte, entries []backend.Entry, err error) {
	if p.blob != 0 {
		chunk, err = from.Chunk(p.blobID(), p.chunk)
		return chunk, nil, err
	}
	entries, err = from.Entries(p.group, p.first, p.last, p.maxBytes)
	return nil, entries, err
}

// suspect is a piece whose read has failed.
type suspect struct {
	piece
	// account and rewrites identify the version of the group's log that was read. After a truncation, the same indexes
	// may hold other entries.
	account  *account
	rewrites uint64
	// failedAt is when the first read failed, and checkAt is when the piece is next read.
	failedAt, checkAt time.Duration
	// damage is nil until a second read has failed too. The piece is then one chunk or one entry.
	damage *Damage
}

// damageList tracks the data whose read has failed, until it is readable again or no longer stored. It is under
// Store.mu.
type damageList struct {
	// suspects has, for each group, at most one snapshot, one damaged entry, and
	// one range of entries that is still to be checked.
	suspects []*suspect
	// found counts the damage that was confirmed since the store was opened.
	found uint64
}

// unreadable reports whether a read failed because of what is stored, rather than for want of memory, say.
func unreadable(err error) bool {
	return errors.Is(err, backend.ErrDamaged) || errors.Is(err, syscall.EIO)
}

// Entries reads from the backend, and queues entries that it cannot read to be checked for damage.
func (i *instance) Entries(g backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	entries, err := i.Backend.Entries(g, first, last, maxBytes)
	if unreadable(err) && i.store.suspect(i, piece{group: g, first: first, last: last, maxBytes: maxBytes}, err) {
		err = suspected{err, g}
	}
	return entries, err
}

// Chunk reads from the backend, and queues a chunk that it cannot read to be checked for damage. That includes
// ErrNotFound, which is what a lost snapshot file gives.
func (i *instance) Chunk(id backend.BlobID, n int) ([]byte, error) { return i.chunkInto(id, n, nil) }

// chunkInto is Chunk, but may return a part of *buf, unless buf is nil.
func (i *instance) chunkInto(id backend.BlobID, n int, buf *[]byte) (chunk []byte, err error) {
	if reader, ok := i.Backend.(backend.ChunkReader); ok && buf != nil {
		chunk, err = reader.ReadChunk(id, n, buf)
	} else {
		chunk, err = i.Backend.Chunk(id, n)
	}
	if unreadable(asDamage(err)) && i.store.suspect(i, piece{group: id.Group, blob: id.Number, chunk: n}, err) {
		err = suspected{err, id.Group}
	}
	return chunk, err
}

// Reclaim calls the backend's Reclaim. An entry that the primary backend could not read while moving it is queued to be
// checked for damage.
func (i *instance) Reclaim() (more bool, err error) {
	more, err = i.Backend.Reclaim()
	if e, ok := errors.AsType[*backend.EntryError](err); ok && unreadable(err) {
		if i.store.suspect(i, piece{group: e.Group, first: e.Index, last: e.Index, maxBytes: 1}, err) {
			return more, nil
		}
	}
	return more, err
}

// suspect queues data whose read has failed to be read again, and reports whether i is the primary backend. A failed
// read of the second backend is left to that backend's verification.
func (s *Store) suspect(i *instance, p piece, cause error) bool {
	checkAt := s.options.Now()
	if errors.Is(cause, syscall.EIO) {
		checkAt += lastingTime
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i != s.authority {
		return false
	}
	c := s.newSuspect(p, checkAt)
	if c != nil && !slices.ContainsFunc(s.liveSuspects(), c.repeats) {
		s.damage.suspects = append(s.damage.suspects, c)
		signal(s.scrubWake)
	}
	return true
}

// newSuspect returns the record of a failed read of p, or nil if the primary backend no longer needs to have that data.
// It needs mu.
func (s *Store) newSuspect(p piece, checkAt time.Duration) *suspect {
	if a := s.ledger.groups[p.group]; a != nil {
		if c := (&suspect{piece: p, account: a, rewrites: a.rewrites, failedAt: s.options.Now(), checkAt: checkAt}); s.stores(c) {
			return c
		}
	}
	return nil
}

// repeats reports whether checking c would add nothing to other. Entries before a known damaged entry are still worth
// checking, since a replica may need them first.
func (c *suspect) repeats(other *suspect) bool {
	return c.group == other.group && c.blob == other.blob &&
		(c.blob != 0 || other.damage == nil || c.first >= other.first)
}

// stores reports whether the primary backend should still hold any of the data whose failed read c records. It needs
// mu.
func (s *Store) stores(c *suspect) bool {
	a := s.ledger.groups[c.group]
	switch {
	case a != c.account || a.state == nil:
		return false
	case c.blob != 0:
		return a.blob() == c.blobID() && c.chunk < a.state.Snapshot.Chunks()
	}
	return a.rewrites == c.rewrites && c.last > a.state.Base.Index
}

// liveSuspects forgets the failed reads of data that is no longer stored, and returns the others. It needs mu.
func (s *Store) liveSuspects() []*suspect {
	s.damage.suspects = slices.DeleteFunc(s.damage.suspects, func(c *suspect) bool { return !s.stores(c) })
	return s.damage.suspects
}

// Damage returns all that the primary backend is known to be unable to read. It never waits for I/O.
func (s *Store) Damage() []Damage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.knownDamage()
}

func (s *Store) knownDamage() (all []Damage) {
	for _, c := range s.liveSuspects() {
		if c.damage != nil {
			all = append(all, *c.damage)
		}
	}
	return all
}

// suspected wraps the error of a failed read of the primary backend, whose data has been queued to be checked for
// damage.
type suspected struct {
	error
	group backend.GroupID
}

func (e suspected) Unwrap() error { return e.error }

// awaitsRepair reports whether err is from a read of the primary backend that is worth repeating shortly, because the
// damage may be repaired. An offline tool has no replica to repair anything, so it waits only to learn whether the
// failure lasts.
func (s *Store) awaitsRepair(err error) bool {
	e, ok := errors.AsType[suspected](err)
	if !ok {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(s.liveSuspects(), func(c *suspect) bool {
		return c.group == e.group && (s.options.Now()-c.failedAt > repairPatience || !s.serving && c.damage != nil)
	})
}

// checkSuspect repeats the failed read that is most overdue for a retry, and reports whether there was one.
func (s *Store) checkSuspect(authority *instance) bool {
	s.mu.Lock()
	suspects := s.liveSuspects()
	if len(suspects) == 0 {
		s.mu.Unlock()
		return false
	}
	c := slices.MinFunc(suspects, func(a, b *suspect) int { return cmp.Compare(a.checkAt, b.checkAt) })
	p, due := c.piece, c.checkAt <= s.options.Now()
	p.first = max(p.first, c.account.state.Base.Index+1)
	s.mu.Unlock()
	if !due {
		return false
	}

	p, err := locate(authority.Backend, p)

	s.mu.Lock()
	s.damage.suspects = slices.DeleteFunc(s.damage.suspects, func(other *suspect) bool { return other == c })
	c.piece, c.checkAt = p, s.options.Now()+recheckInterval
	isNew := err != nil && s.confirm(c, err)
	s.mu.Unlock()
	if isNew {
		s.logDamage(c.damage)
	}
	return true
}

// locate reads a piece again. If that fails, it returns the unreadable chunk or the first unreadable entry, with the
// error.
func locate(from backend.Source, p piece) (piece, error) {
	_, _, err := p.read(from)
	if p.blob != 0 {
		err = asDamage(err)
	}
	if !unreadable(err) {
		return p, nil
	}
	if p.blob != 0 || p.first == p.last {
		return p, err
	}
	for width := p.last - p.first + 1; p.first <= p.last; {
		part := piece{group: p.group, first: p.first, last: min(p.first+width-1, p.last), maxBytes: stepBytes}
		switch _, entries, err := part.read(from); {
		case err == nil:
			p.first += uint64(len(entries))
		case !unreadable(err): // it has been compacted meanwhile
			return p, nil
		case width == 1:
			return part, err
		default:
			width /= 2
		}
	}
	return p, nil
}

// confirm lists the data of a failed read as damaged, and reports whether that damage is new. Of two damaged entries in
// a group it keeps the earlier. It needs mu.
func (s *Store) confirm(c *suspect, cause error) bool {
	if !s.stores(c) {
		return false
	}
	for i, other := range s.liveSuspects() {
		if other.group == c.group && other.blob == c.blob && other.damage != nil {
			if c.blob != 0 || other.first <= c.first {
				return false
			}
			s.damage.suspects = slices.Delete(s.damage.suspects, i, i+1)
			break
		}
	}
	s.damage.suspects = append(s.damage.suspects, c)
	if c.damage != nil {
		return false
	}
	what, index := "entry", c.first
	if c.blob != 0 {
		what, index = "the snapshot at", c.account.state.Snapshot.Index
	}
	c.damage = &Damage{c.group, index, c.blob, fmt.Errorf("%s %d of group %d cannot be read: %w", what, index, c.group, asDamaged(cause))}
	s.damage.found++
	return true
}

func (s *Store) logDamage(d *Damage) {
	s.log.Error("damage found; the replica will replace what it cannot read", "group", d.Group, "err", d.Err)
}

// wrongSum lists as damage a snapshot whose chunks can be read but fail the SHA-256 in its header, and returns the
// error.
func (s *Store) wrongSum(id backend.BlobID, index uint64) error {
	err := fmt.Errorf("%w: snapshot %d of group %d fails its SHA-256", backend.ErrDamaged, index, id.Group)
	s.mu.Lock()
	// Reading one chunk again would not show a wrong SHA-256, so this damage is never rechecked.
	c := s.newSuspect(piece{group: id.Group, blob: id.Number}, forever)
	isNew := c != nil && s.confirm(c, err)
	s.mu.Unlock()
	if isNew {
		s.logDamage(c.damage)
	}
	return err
}
