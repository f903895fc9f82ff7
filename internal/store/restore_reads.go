package store

import "github.com/afloat-raft/afloat/backend"

// A rollout restarts a host and then migrates it. The restart reads every snapshot and checks its SHA-256, and the switch would do just
// that again, which is most of a large host's migration. So such a start reads from the device, and a switch may be asked for as of that start.
// It then reads only the shared snapshots that no restore has found sound. Any other switch reads them all.

// restoreReads is under Store.mu.
type restoreReads struct {
	// sound has the live snapshots that were read whole from the device since the store was opened.
	sound map[backend.BlobID]bool
	// count is set from MigrateSinceStart until the next command.
	count bool
}

// MigrateSinceStart is [Store.Migrate] for a caller that has had the store opened for this switch, with Options.ExpectsSwitch.
func (s *Store) MigrateSinceStart(to, dir string) error {
	err := s.Migrate(to, dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.restores.count = err == nil
	return err
}

// leaveCache comes before the first read of a restore, and reports whether the snapshot will come from the device.
func (r *SnapshotReader) leaveCache() (left bool) {
	if r.s.options.ExpectsSwitch && r.header.Chunks() > 1 { // A small one costs the switch little, and a dense host has very many.
		_ = r.use(func(home *instance) error { // the read meets any error
			left = home.sharer != nil && home.evictBlob(r.id)
			return nil
		})
	}
	return left
}

func (s *Store) noteRestored(id backend.BlobID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.blobLives(id) {
		s.restores.sound[id] = true
	}
}

// wasRestored reports whether a restore stands for the pending switch's reading of a snapshot. Each does so once.
func (m *mirror) wasRestored(b *shadowBlob) bool {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	stands := m.s.restores.count && m.s.restores.sound[b.id] && b.linked && m.approach.pending && !m.requested
	if stands {
		delete(m.s.restores.sound, b.id)
	}
	return stands
}
