package store

import (
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A start checks that the second backend is not ahead of the primary, which would show that the primary was restored
// from a backup (newer_mirror.go). If it cannot open the second backend, it must compare their batch numbers later.
// That backend's volume may be mounted only after further starts, and by then the primary may have passed its number.
// So the file UNSEEN carries the primary's original number from start to start, until the second backend has been seen.
//
// The file is valid only for the generation of the STORE file that it was written for. Anything that advances the
// second backend without knowing of the file, such as an earlier build or a forced rollback, first writes STORE, and so
// invalidates it.

const unseenName, unseenMagic = "UNSEEN", "AFLOATU2"

// unseenMirror identifies a second backend that a start could not open, with the primary's last batch number at that
// start, so that the two can be compared later. After the start, changing it needs recordMu too.
type unseenMirror struct{ instance, authority uint64 }

func (s *Store) unseenPath() string { return filepath.Join(s.options.Dir, unseenName) }

// recallUnseen reads the file UNSEEN, which names a second backend that an earlier start could not open. It must be
// called before the STORE file is changed.
func (s *Store) recallUnseen() error {
	r := s.current()
	if len(r.MirrorsOutside()) == 0 {
		return nil
	}
	b, err := s.readEvidence(s.unseenPath())
	if n, ok := record.DecodeNumbers(b, unseenMagic, 3); ok && (r.Generation == n[0] || r.Generation+1 == n[0]) && r.HasMirrorOutside(n[1]) {
		s.mirror.unseen = unseenMirror{n[1], n[2]}
	}
	return err
}

// carryUnseen rewrites UNSEEN for the record that is about to be installed. A failure only logs a warning, since a full
// disk must not prevent a start. It needs recordMu.
func (s *Store) carryUnseen(next *record.Record) {
	u := s.mirror.unseen
	if u.instance == 0 || !next.HasMirrorOutside(u.instance) {
		return
	}
	if err := disk.ReplaceFile(s.fs, s.unseenPath(), record.AppendNumbers(nil, unseenMagic, next.Generation, u.instance, u.authority)); err != nil {
		s.log.Warn("could not note that the mirror has yet to be seen; mount its volume before the next restart", "err", err)
	}
}

// forgetUnseen deletes the file UNSEEN once the second backend has been opened and found to be no newer than the
// primary. It must come before the first write to that backend, which would make it look newer.
func (m *mirror) forgetUnseen() error {
	s := m.s
	if m.unseen.instance != m.place.Instance {
		return nil
	}
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	if m.place.Parent != "" {
		if err := disk.RemoveFile(s.fs, s.unseenPath()); err != nil {
			return fmt.Errorf("remove %s: %w", unseenName, err)
		}
	}
	m.unseen = unseenMirror{}
	return nil
}
