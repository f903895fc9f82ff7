package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A second backend that is ahead of the primary shows that the primary was restored from a backup (newer_mirror.go).
// But its own batch number does not always show that: it has none while it catches up, and the release may be unable to
// open it. So while the two are in different folders, a small file REACHED beside each records the primary's last batch
// number. Like the number in the STORE file it is never too high, so a failure to write it only loses evidence.

const (
	reachedMagic = "AFLOATR1"
	// reachedInterval is how far the batch number in the REACHED files may lag, while the second backend records a
	// batch number of its own.
	reachedInterval = time.Second
)

// reachedNote is what was last written to the REACHED files, and when the next write is due.
type reachedNote struct {
	pair, sequence, generation uint64
	dueAt                      time.Duration
}

// noteReached writes the primary backend's last batch number to the REACHED file beside each backend. The file beside
// the second backend is not written until checkNotNewer has read it.
func (m *mirror) noteReached(r *record.Record) {
	s := m.s
	if !r.Mirror.Created || r.Mirror.Parent == r.Authority.Parent {
		return
	}
	s.mu.Lock()
	note := reachedNote{r.Pair(), s.sequence, r.Generation, s.options.Now() + reachedInterval}
	s.mu.Unlock()
	open := m.session != nil && m.place.Instance == r.Mirror.Instance && !r.Paused
	catchingUp := open && (m.attachment == nil || m.Sequence() == 0)
	if note.pair == m.reached.pair && note.sequence == m.reached.sequence || !catchingUp && s.options.Now() < m.reached.dueAt {
		return
	}
	var err error
	if open && !m.outside.isReplaced() {
		err = s.writeReached(r.Mirror, note)
	}
	if s.options.Now() >= m.reached.dueAt { // the authority's disk gets at most one such sync in each reachedInterval
		err = errors.Join(err, s.writeReached(r.Authority, note)) // even after a failure
	} else {
		note.dueAt = m.reached.dueAt
	}
	if m.reached = note; err != nil {
		s.log.Debug("could not note how far the authority has come", "err", err)
	}
}

func (s *Store) writeReached(beside record.Place, note reachedNote) error {
	return overwrite(s.options.FS, beside.ReachedPath(s.options.Dir), record.AppendNumbers(nil, reachedMagic, note.pair, note.sequence, note.generation))
}

// overwrite writes and syncs a file of fixed size in place, which needs no free space. Readers treat a torn file as
// missing.
func overwrite(fsys disk.FS, path string, content []byte) error {
	f, err := fsys.Edit(path)
	if errors.Is(err, fs.ErrNotExist) {
		if f, err = fsys.Create(path); err == nil {
			_ = fsys.SyncDir(filepath.Dir(path)) // if this fails, a power loss may lose the file
		}
	}
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(content, 0); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// readReached returns a batch number that the primary backend is known to have made durable, from the REACHED file
// beside the second backend, or 0. A forced rollback lowers the primary's number, and an earlier build may then pair
// the same two backends again without updating the file. So the file is ignored if the STORE file was written later and
// yet has a lower number.
func (s *Store) readReached(r *record.Record) (uint64, error) { return s.reachedBeside(r.Mirror, r) }

func (s *Store) reachedBeside(p record.Place, r *record.Record) (uint64, error) {
	if r.Mirror.Parent == r.Authority.Parent {
		return 0, nil
	}
	b, err := s.readEvidence(p.ReachedPath(s.options.Dir))
	if n, ok := record.DecodeNumbers(b, reachedMagic, 3); ok && n[0] == r.Pair() && (s.found.Generation <= n[2] || s.found.Sequence >= n[1]) {
		return n[1], nil
	}
	return 0, err
}
