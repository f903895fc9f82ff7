package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// upkeep does one step of freeing the primary backend's unused space. It has a goroutine to itself, so that a second
// backend that hangs cannot make the disk fill.
func (s *Store) upkeep() bool {
	if err := s.checkFolder(); err != nil { // an idle store would not find out otherwise
		_ = s.stop(err)
	}
	s.renewRuntime()
	now := s.options.Now()
	s.mu.Lock()
	authority, tidyAt := s.borrowForBackground(), s.space.tidyAt
	s.mu.Unlock()
	if authority == nil {
		return false
	}
	defer s.giveBack(authority)

	if now < tidyAt {
		return false
	}
	more, err := s.tidy(authority)
	if err != nil {
		// No acknowledged write depends on freeing space, so a failure stops the store only if it has ended the backend.
		s.stopIfFailed(authority)
		s.log.Warn("could not give back disk space; will try again", "err", err)
		s.mu.Lock()
		s.space.tidyAt = now + spaceInterval
		s.mu.Unlock()
	}
	return more && err == nil
}

// stopIfFailed stops the store if its primary backend can take no more writes, which an idle store would not find out.
// If the writer is at work, it will find out itself.
func (s *Store) stopIfFailed(authority *instance) {
	if !s.flushMu.TryLock() {
		return
	}
	defer s.flushMu.Unlock()
	authority.writing.Lock() // it may just have become the mirror
	err := authority.Sync()
	authority.writing.Unlock()
	if err != nil && s.current().Authority.Instance == authority.id {
		_ = s.stop(fmt.Errorf("the backend has stopped: %w", err)) // the host learns of the error from Failed
	}
}

// tidy deletes one obsolete snapshot, and does one step of reclaiming the backend's unused space. It reports whether
// more may be left.
func (s *Store) tidy(i *instance) (bool, error) {
	if !i.tidying.TryLock() { // the instance has just changed roles
		return false, nil
	}
	defer i.tidying.Unlock()
	s.mu.Lock()
	dead := slices.Clone(i.garbage[:min(1, len(i.garbage))])
	s.mu.Unlock()
	for _, id := range dead {
		err := i.deleteOrPutOff(id)
		s.mu.Lock()
		i.garbage = i.garbage[1:]
		s.mu.Unlock()
		if err != nil {
			return false, err
		}
	}
	more, err := i.Reclaim()
	if more = more || len(dead) > 0; !more && len(i.undeleted) > 0 {
		id := i.undeleted[0]
		i.undeleted = i.undeleted[1:]
		more, err = true, errors.Join(err, i.deleteOrPutOff(id))
	}
	return more, err
}

// deleteOrPutOff deletes a blob. If that fails, the blob is retried only when there is nothing else to do, so that it
// holds up no other.
func (i *instance) deleteOrPutOff(id backend.BlobID) error {
	err := i.DeleteBlob(id)
	if err != nil {
		i.undeleted = append(i.undeleted, id)
	}
	return err
}
