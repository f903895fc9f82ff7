package store

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// A mark shows that a store has lost none of its own writes. It cannot show that
// the host has made no promises from another store, as it does when it starts
// without its volume and is refilled on the disk beneath. Claims show that.
//
// A store claims a group before it saves anything for a replica that is not
// stale. A stale replica makes no promises, so a refill that never finishes
// costs the real volume nothing. That matters, because a leader that has just lost
// its quorum goes on refilling its followers, and they may be the majority.

const (
	claimMagic = "AFLOATG1"
	// claimBytes is the size of a slot. It divides a page, so no write spans two.
	claimBytes = 64
)

// claim names the store that a host last used for a group.
type claim struct {
	store uint64
	// ran is false if the store has only been seen to hold the group, and so has
	// promised nothing that another copy of the replica would break.
	ran bool
	// slot is its position in the file.
	slot int64
}

func (c claim) encode(g backend.GroupID) []byte {
	var ran uint64
	if c.ran {
		ran = 1
	}
	return appendNumbers(nil, claimMagic, uint64(g), c.store, ran)
}

func claimsName(cluster string, clusterID uint64, host backend.HostID) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %d", cluster, clusterID))
	return fmt.Sprintf("host-%d-%x.groups", host, sum[:8])
}

// claims are those of one host of one cluster. They are changed only under
// Store.flushMu, or before the store is in use.
type claims struct {
	name  string
	file  disk.File // nil until the first write
	slots int64     // in the file, damaged ones included

	mu      sync.Mutex // guards byGroup, and is never held across I/O
	byGroup map[backend.GroupID]claim
}

// load replaces what c knows with the named file. It skips damaged slots.
func (c *claims) load(folder runtimeFolder, name string) error {
	b, err := readRuntimeFile(folder, name)
	if err != nil {
		return fmt.Errorf("read the runtime folder: %w", err)
	}
	byGroup, size := map[backend.GroupID]claim{}, len(claim{}.encode(0))
	c.slots = 0
	for at := 0; at+size <= len(b); at += claimBytes {
		if n, ok := decodeNumbers(b[at:at+size], claimMagic, 3); ok {
			byGroup[backend.GroupID(n[0])] = claim{store: n[1], ran: n[2] == 1, slot: c.slots}
		}
		c.slots++
	}
	c.name = name
	c.mu.Lock()
	c.byGroup = byGroup
	c.mu.Unlock()
	return c.close()
}

// of returns a group's claim. Its store is 0 if there is none.
func (c *claims) of(g backend.GroupID) claim {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byGroup[g]
}

// put records that a store has run a group, or else that it holds it. The latter replaces no claim.
func (c *claims) put(folder runtimeFolder, g backend.GroupID, store uint64, ran bool) (err error) {
	old := c.of(g)
	next := claim{store: store, ran: ran, slot: old.slot}
	switch {
	case old.store == 0:
		next.slot = c.slots
	case next == old || !ran:
		return nil
	}
	if c.file == nil {
		c.file, err = folder.open(c.name, true)
	}
	if err == nil {
		_, err = c.file.WriteAt(next.encode(g), next.slot*claimBytes)
	}
	if err != nil {
		return fmt.Errorf("note group %d in the runtime folder: %w", g, err)
	}
	c.slots = max(c.slots, next.slot+1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byGroup[g] = next
	return nil
}

func (c *claims) close() error {
	file := c.file
	if c.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// HeldOnAnotherDisk reports whether the runtime folder shows that this host last
// kept a group in another store. If so the group is not new, however empty this
// store is. It never blocks.
func (s *Store) HeldOnAnotherDisk(g backend.GroupID) bool {
	holder := s.claims.of(g).store
	return holder != 0 && holder != s.current().id
}

// claimHeld notes the replicas that the store has. A proven one may count in a
// quorum without saving anything more, so it is claimed at once.
func (s *Store) claimHeld(replicas []backend.Replica) error {
	if s.runtime == nil || len(replicas) == 0 {
		return nil
	}
	for i := range replicas {
		r := &replicas[i]
		if err := s.claims.put(s.runtime, r.Group, s.current().id, r.Standing == backend.Proven); err != nil {
			return err
		}
	}
	return s.becomeTenant()
}

// claimUpdated comes before a batch is applied.
func (s *Store) claimUpdated(updates []backend.Update) error {
	if s.runtime == nil || len(updates) == 0 {
		return nil
	}
	id, anyHeld := s.current().id, false
	for i := range updates {
		u := &updates[i]
		if c := s.claims.of(u.Group); c.ran && c.store == id {
			continue
		}
		state := u.State
		if state == nil && !u.Erase {
			state = s.savedState(u.Group)
		}
		if state == nil {
			continue
		}
		anyHeld = true
		if err := s.claims.put(s.runtime, u.Group, id, state.Standing != backend.Stale); err != nil {
			return err
		}
	}
	if !anyHeld {
		return nil
	}
	return s.becomeTenant()
}

// savedState returns nil if the store has no replica of the group.
func (s *Store) savedState(g backend.GroupID) *backend.State {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.ledger.groups[g]; a != nil {
		return a.state
	}
	return nil
}
