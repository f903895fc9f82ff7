package store

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A start that could not see its mirror leaves the comparison of their sync numbers (newer_mirror.go) for later. The mirror's volume may come
// only after further starts, whose mark vouches for the authority, and by then that may have outrun the mirror. So a file carries the authority's
// number from start to start, until the mirror has been seen. It counts only at the generation of STORE that it was written for: whatever
// advances the mirror without knowing of the file, such as an earlier build or a stale take-up, first writes STORE.

const unseenName, unseenMagic = "UNSEEN", "AFLOATU2"

// unseenMirror is one whose sync number a start could not read, with the number that the authority had then. After the start, to change it takes recordMu too.
type unseenMirror struct{ instance, authority uint64 }

func (s *Store) unseenPath() string { return filepath.Join(s.options.Dir, unseenName) }

// recallUnseen comes before STORE is changed.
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

// carryUnseen comes just before a record is installed, and needs recordMu. A full disk must not hinder a start, so a failure costs only evidence.
func (s *Store) carryUnseen(next *record.Record) {
	u := s.mirror.unseen
	if u.instance == 0 || !next.HasMirrorOutside(u.instance) {
		return
	}
	if err := disk.ReplaceFile(s.fs, s.unseenPath(), record.AppendNumbers(nil, unseenMagic, next.Generation, u.instance, u.authority)); err != nil {
		s.log.Warn("could not note that the mirror has yet to be seen; mount its volume before the next restart", "err", err)
	}
}

// forgetUnseen comes before the first write to a mirror that has been found no newer, which would make it look so.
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
