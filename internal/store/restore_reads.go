package store

import "github.com/afloat-raft/afloat/backend"

// A rolling upgrade restarts a host and then migrates it to another backend. The restart reads every snapshot and
// checks its SHA-256. The switch of backends would do the same again, which is most of a large host's migration. So
// such a start reads the snapshots from the device, and the switch may be told to rely on that. Of the snapshot files
// that both backends share, it then reads only those that no restore has verified. Any other switch reads them all.

// restoreReads records which snapshots a restore has verified. It is under Store.mu.
type restoreReads struct {
	// sound has the live snapshots that were read whole from the device since the store was opened.
	sound map[backend.BlobID]bool
	// count says that the pending switch of backends may skip the snapshots in sound. It is set from MigrateSinceStart
	// until the next command.
	count bool
}

// MigrateSinceStart is like [Store.Migrate], but the switch does not read snapshots again that were restored from the
// device since Open. The caller must have opened the store for this switch, with Options.ExpectsSwitch.
func (s *Store) MigrateSinceStart(to, dir string) error {
	err := s.Migrate(to, dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.restores.count = err == nil
	return err
}

// leaveCache evicts the snapshot from the page cache before a restore, if a switch of backends is expected, so that the
// restore also verifies it for that switch. It reports whether the reads will come from the device.
func (r *SnapshotReader) leaveCache() (left bool) {
	if r.s.options.ExpectsSwitch && r.header.Chunks() > 1 { // A small snapshot costs the switch little, and a host may have very many.
		_ = r.use(func(home *instance) error { // the following read reports any error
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

// wasRestored reports whether the pending switch of backends may skip verifying a snapshot, because it was read and
// checked when a state machine was restored from it. Each restore counts only once.
func (m *mirror) wasRestored(b *shadowBlob) bool {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	stands := m.s.restores.count && m.s.restores.sound[b.id] && b.linked && m.approach.pending && !m.requested
	if stands {
		delete(m.s.restores.sound, b.id)
	}
	return stands
}
