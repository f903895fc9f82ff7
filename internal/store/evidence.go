package store

import (
	"path/filepath"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Beside STORE, a store keeps small files of evidence. Most of them forbid something, such as trusting a log or deleting
// a backend, so a file that cannot be read must never count as absent. All are read here.

// readEvidence returns a file's content, nil if there is no such file, or an error: see [folder.ReadEvidence].
func (s *Store) readEvidence(path string) ([]byte, error) {
	return folder.ReadEvidence(s.retryingReads(s.fs), path)
}

// readPermit is readEvidence for a file whose absence is the safe case, since it only allows something or saves work.
// If the file cannot be read, it allows nothing.
func (s *Store) readPermit(path string) []byte {
	content, err := s.readEvidence(path)
	if err != nil {
		s.log.Warn("going on without a file of the store", "err", err)
	}
	return content
}

// readSealed reads a file of evidence in the store's folder, and passes it to [record.DecodeSealed].
func (s *Store) readSealed(name, magic string, decode func(*field.Reader)) error {
	content, err := s.readEvidence(filepath.Join(s.options.Dir, name))
	if err != nil {
		return err
	}
	return record.DecodeSealed(content, magic, decode)
}
