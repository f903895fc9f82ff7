package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"github.com/afloat-raft/afloat/internal/store/record"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// noteRecordSum writes the second checksum of STORE, which [record.Mend] needs. Without it STORE merely cannot be
// repaired, so the file is not synced, and failures are ignored.
func (s *Store) noteRecordSum(r *record.Record) {
	if f, err := s.options.FS.Create(filepath.Join(s.options.Dir, record.SumName)); err == nil {
		sum := sha256.Sum256(r.Encode())
		_, _ = f.WriteAt(sum[:], 0)
		_ = f.Close()
	}
}

// current returns the content of the STORE file, as it is on disk.
func (s *Store) current() *record.Record { return s.record.Load() }

// errUnchanged lets a change tell amend that there is nothing to write.
var errUnchanged = errors.New("unchanged")

// amend durably replaces the STORE file with a copy that change has modified, unless change fails.
func (s *Store) amend(change func(*record.Record) error) error {
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	next, err := s.stage(change)
	if err == nil {
		err = s.install(next)
	}
	if errors.Is(err, errUnchanged) {
		return nil
	}
	return err
}

// stage writes the next record to a temporary file. Nothing reads that file, so a failure, such as a full disk, leaves
// the store running. It needs recordMu.
func (s *Store) stage(change func(*record.Record) error) (*record.Record, error) {
	s.mu.Lock()
	sequence, err := s.sequence, s.err
	s.mu.Unlock()
	if err != nil {
		return nil, err
	}
	next := s.current().Clone()
	if err := change(next); err != nil {
		return nil, err
	}
	next.Generation++
	next.Sequence = max(next.Sequence, sequence)
	if s.options.Release != "" {
		next.Release = s.options.Release
	}
	f, err := s.fs.Create(filepath.Join(s.options.Dir, record.StagedName))
	if err == nil {
		if _, err = f.WriteAt(next.Encode(), 0); err == nil {
			err = f.Sync()
		}
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("write the next %s, leaving the store as it was: %w", record.Name, err)
	}
	return next, nil
}

// install durably renames the staged record to STORE, and advances the watermark, which records how far the disk is
// synced. After a failure nobody knows which of the two records a restart will find, so the store stops. It needs
// recordMu.
func (s *Store) install(next *record.Record) error {
	s.carryUnseen(next)
	s.mu.Lock()
	s.newestPair = next.Pair()
	s.mu.Unlock()
	dir := s.options.Dir
	err := s.fs.Rename(filepath.Join(dir, record.StagedName), filepath.Join(dir, record.Name))
	if err == nil {
		err = s.fs.SyncDir(dir)
	}
	if err == nil {
		err = s.advanceMarks(record.Mark{Sequence: next.Sequence, Generation: next.Generation})
	}
	if err != nil {
		return s.stop(fmt.Errorf("replace %s: %w", record.Name, err))
	}
	s.record.Store(next)
	signal(s.mirrorWake)
	s.noteRecordSum(next)
	return nil
}
