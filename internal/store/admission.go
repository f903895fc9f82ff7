package store

import (
	"fmt"

	"github.com/afloat-raft/afloat/internal/store/record"
)

// reserveBytes is the free space that a second backend must leave, so that the primary backend can go on taking
// snapshots and starting files.
func reserveBytes(authorityBytes int64) int64 { return max(128<<20, authorityBytes/10) }

// expectsToShare reports whether two instances should be able to hard-link each other's snapshots, because they have
// the same parent folder. Different folders on one file system can too, but only trying shows that.
func (s *Store) expectsToShare(a, b record.Place) bool {
	first, _ := s.options.driver(a.Backend)
	second, _ := s.options.driver(b.Backend)
	return first.SharesBlobs && second.SharesBlobs && a.Parent == b.Parent
}

// mirrorBytes estimates the free space that a new second backend needs: its size by the time of the switch, plus the
// space that it must leave free.
func (s *Store) mirrorBytes(p record.Place) int64 {
	shares := s.expectsToShare(s.current().Authority, p)
	s.mu.Lock()
	defer s.mu.Unlock()
	var snapshots int64
	for _, a := range s.ledger.groups {
		if a.state != nil {
			snapshots += a.state.Snapshot.Size
		}
	}
	log := max(s.space.usedBytes-snapshots, 0)
	log += log / 4 // the other backend may be less compact
	switch {
	case !shares:
		log += snapshots
	case s.options.Compacts:
		// A longer log is not copied, since the replicas first compact it into snapshots, which frees more than it
		// takes. They leave more only if there is room for that (LogWorthCopying).
		log = min(log, snapshots/tightParts)
	}
	return log + reserveBytes(s.space.usedBytes)
}

// checkSpace refuses to create a second backend that would leave its disk too full. freedBytes is space that is about
// to be freed, and counts as free.
func (s *Store) checkSpace(p record.Place, freedBytes int64) error {
	if p.Created {
		return nil // an existing mirror is dropped by watchSpace if its disk runs short
	}
	dir := p.Parent
	if dir == "" {
		dir = s.options.Dir
	}
	free, err := s.fs.Free(dir)
	if err != nil {
		return fmt.Errorf("measure the free space in %s: %w", dir, err)
	}
	need := s.mirrorBytes(p)
	if free+freedBytes < need {
		return fmt.Errorf("%w: %s has %d MiB free, and needs %d MiB; free some, or put the mirror on another disk",
			ErrNoSpace, dir, free>>20, need>>20)
	}
	return nil
}

// admitMirror refuses a new second backend that would not fit, counting the one that it replaces as free.
func (s *Store) admitMirror(r *record.Record, p record.Place) error {
	if p.Parent != "" {
		for _, other := range r.Places() {
			if dir := other.Dir(s.options.Dir); s.liesIn(p.Parent, dir) {
				return fmt.Errorf("%s lies in %s, which belongs to a backend and is deleted with it; choose a folder outside that", p.Parent, dir)
			}
		}
		if err := s.fs.MkdirAll(p.Parent); err != nil {
			return err
		}
		if err := s.checkApart(r.AnchorDir, p.Parent); err != nil {
			return err
		}
	}
	authority, err := s.borrowAuthority()
	if err != nil {
		return err
	}
	s.measureSpace(authority)
	s.giveBack(authority)
	var freed int64
	if r.Mirror.Exists() && r.Mirror.Parent == p.Parent {
		freed = s.Status().MirrorBytes
	}
	return s.checkSpace(p, freed)
}
