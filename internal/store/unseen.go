package store

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A start that could not open its mirror must compare the two sync numbers (newer_mirror.go) later. The mirror's volume
// may be mounted only after further starts, whose watermark shows the authority to be current, and by then the
// authority may have passed the mirror's number. So the file UNSEEN carries the authority's original number from start
// to start, until the mirror has been seen. The file is valid only for the generation of STORE that it was written for.
// Anything that advances the mirror without knowing of the file, such as an earlier build or a stale rollback, first
// writes STORE, and so invalidates it.

const unseenName, unseenMagic = "UNSEEN", "AFLOATU2"

// unseenMirror identifies a mirror backend whose sync number a start could not read, with the sync number that the
// authoritative backend had then. After the start, changing it needs recordMu too.
type unseenMirror struct{ instance, authority uint64 }

func (s *Store) unseenPath() string { return filepath.Join(s.options.Dir, unseenName) }

// recallUnseen reads UNSEEN. It must be called before STORE is changed.
func (s *Store) recallUnseen() {
	r := s.current()
	if len(r.MirrorsOutside()) == 0 {
		return
	}
	b, _ := disk.ReadFile(s.retryingReads(s.fs), s.unseenPath())
	if n, ok := record.DecodeNumbers(b, unseenMagic, 3); ok && (r.Generation == n[0] || r.Generation+1 == n[0]) && r.HasMirrorOutside(n[1]) {
		s.mirror.unseen = unseenMirror{n[1], n[2]}
	}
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

// forgetUnseen deletes UNSEEN once the mirror backend has been found to be no newer. It must come before the first
// write to that mirror, which would make it look newer.
func (m *mirror) forgetUnseen() error {
	s := m.s
	if m.unseen.instance != m.place.Instance {
		return nil
	}
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	if m.place.Parent != "" {
		if err := cmp.Or(ignoreAbsent(s.fs.Remove(s.unseenPath())), s.fs.SyncDir(s.options.Dir)); err != nil {
			return fmt.Errorf("remove %s: %w", unseenName, err)
		}
	}
	m.unseen = unseenMirror{}
	return nil
}
