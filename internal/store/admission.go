package store

import "fmt"

// reserveBytes is the free space that a mirror must leave, so that the
// authority can go on taking snapshots and starting files.
func reserveBytes(authorityBytes int64) int64 { return max(128<<20, authorityBytes/10) }

// checkSpace refuses to make a mirror that would leave its disk too full.
// It needs room for all the data, less what is about to be freed.
func (s *Store) checkSpace(p place, freedBytes int64) error {
	if p.created {
		return nil // watchSpace drops it, should its disk run short
	}
	dir := p.parent
	if dir == "" {
		dir = s.options.Dir
	}
	free, err := s.fs.Free(dir)
	if err != nil {
		return fmt.Errorf("measure the free space in %s: %w", dir, err)
	}
	s.mu.Lock()
	used := s.space.usedBytes
	s.mu.Unlock()
	need := reserveBytes(used) + used + used/4 // the other backend may be less compact
	if free+freedBytes < need {
		return fmt.Errorf("%w: %s has %d MiB free, and needs %d MiB; free some, or put the mirror on another disk",
			ErrNoSpace, dir, free>>20, need>>20)
	}
	return nil
}

// admitMirror refuses a new mirror that would not fit, counting the one that it replaces as free.
func (s *Store) admitMirror(r *record, p place) error {
	if p.parent != "" {
		if err := s.fs.MkdirAll(p.parent); err != nil {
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
	if r.mirror.exists() && r.mirror.parent == p.parent {
		freed = s.Status().MirrorBytes
	}
	return s.checkSpace(p, freed)
}
