package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/record"
)

const (
	notesFolder = "notes"
	noteMagic   = "AFLOATN1"
)

var noteName = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

func (s *Store) notePath(name string) (string, error) {
	if !noteName.MatchString(name) {
		return "", fmt.Errorf("%q cannot name a note; use up to 64 lower-case letters, digits and hyphens", name)
	}
	return filepath.Join(s.options.Dir, notesFolder, name), s.Err()
}

// noteOwner returns the prefix of a file that [Store.SaveNote] writes, which ties the file to its name, a store id and
// the cluster.
func (s *Store) noteOwner(name string, id uint64) []byte {
	return field.AppendBytes(field.AppendUint(field.AppendUint(nil, id), s.current().ClusterID), name)
}

// SaveNote durably replaces a small file that the application keeps in the store.
func (s *Store) SaveNote(name string, data []byte) error {
	s.noteMu.Lock()
	defer s.noteMu.Unlock()
	return s.saveNote(name, data)
}

func (s *Store) saveNote(name string, data []byte) error {
	path, err := s.notePath(name)
	if err == nil {
		err = s.fs.MkdirAll(filepath.Dir(path))
	}
	if err == nil {
		err = disk.ReplaceFile(s.fs, path, record.Seal(bytes.Join([][]byte{[]byte(noteMagic), s.noteOwner(name, s.current().ID), data}, nil)))
	}
	if err != nil {
		return fmt.Errorf("save a note: %w", err)
	}
	return nil
}

// Note returns what SaveNote last saved under a name. The error matches
// [fs.ErrNotExist] if there is no such note, or only one that is damaged or was
// saved by another store or under another cluster id.
func (s *Store) Note(name string) ([]byte, error) {
	s.noteMu.Lock()
	defer s.noteMu.Unlock()
	return s.note(name, s.current().ID)
}

// LastingNote is like [Store.Note], but also finds a note under the store's former id, where an interrupted
// [Store.Renew] leaves it.
func (s *Store) LastingNote(name string) ([]byte, error) {
	s.noteMu.Lock()
	defer s.noteMu.Unlock()
	data, err := s.note(name, s.current().ID)
	if former := s.history.Past().OldID; former != 0 && errors.Is(err, fs.ErrNotExist) {
		return s.note(name, former)
	}
	return data, err
}

// keepingNotes calls changeID, and then saves the application's small files (see [Store.SaveNote]) again under the
// store's new id. The running application would not do that itself.
func (s *Store) keepingNotes(changeID func() error) error {
	s.noteMu.Lock()
	defer s.noteMu.Unlock()
	files, err := s.fs.List(filepath.Join(s.options.Dir, notesFolder))
	if ignoreAbsent(err) != nil {
		return err
	}
	notes := map[string][]byte{}
	for _, f := range files {
		if data, err := s.note(f.Name, s.current().ID); err == nil {
			notes[f.Name] = data
		}
	}
	err = changeID()
	for name, data := range notes {
		err = errors.Join(err, s.saveNote(name, data)) // even after a failure
	}
	return err
}

func (s *Store) note(name string, id uint64) ([]byte, error) {
	path, err := s.notePath(name)
	if err != nil {
		return nil, fmt.Errorf("read a note: %w", err)
	}
	b, err := disk.ReadFile(s.fs, path)
	if err != nil {
		return nil, fmt.Errorf("read a note: %w", err)
	}
	body, _ := record.Unseal(b, noteMagic)
	data, ours := bytes.CutPrefix(body, s.noteOwner(name, id))
	if !ours {
		return nil, fmt.Errorf("%s is damaged, or is not this store's, so it counts as none: %w", path, fs.ErrNotExist)
	}
	return data, nil
}
