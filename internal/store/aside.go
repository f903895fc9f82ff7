package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

const (
	asideFolder = "set-aside"
	asideSuffix = ".backup"
)

// SetAside durably writes one replica, as a backup, to a new file in the store's
// folder, and returns its path. The replica must have stopped, and its writes be
// done. The caller may then erase it. Only an operator ever deletes the file.
//
// It blocks for as long as the copy takes. If the store has no such replica, the
// error matches [backend.ErrNotFound].
func (s *Store) SetAside(g backend.GroupID) (string, error) {
	s.asideMu.Lock()
	defer s.asideMu.Unlock()
	path, err := s.newAsidePath(g)
	if err == nil {
		err = s.writeAside(g, path)
	}
	if err != nil {
		return "", fmt.Errorf("set the replica of group %d aside, leaving it as it was: %w", g, err)
	}
	return path, nil
}

func (s *Store) newAsidePath(g backend.GroupID) (string, error) {
	if err := s.Err(); err != nil {
		return "", err
	}
	if s.savedState(g) == nil {
		return "", backend.ErrNotFound
	}
	dir := filepath.Join(s.options.Dir, asideFolder)
	if err := s.fs.MkdirAll(dir); err != nil {
		return "", err
	}
	taken, err := s.setAsideFiles()
	for n := 1; ; n++ {
		if path := filepath.Join(dir, fmt.Sprintf("group-%d-%d%s", g, n, asideSuffix)); !slices.Contains(taken, path) {
			return path, err
		}
	}
}

func (s *Store) writeAside(g backend.GroupID, path string) error {
	staged := filepath.Join(filepath.Dir(path), "next.tmp")
	f, err := s.bulk.Create(staged)
	if err != nil {
		return err
	}
	if err = s.backUp(io.NewOffsetWriter(f, 0), []backend.GroupID{g}); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = s.fs.Rename(staged, path)
	}
	if err != nil {
		_ = s.bulk.Remove(staged) // the disk may be full of it
		return err
	}
	return s.fs.SyncDir(filepath.Dir(path))
}

// setAsideFiles returns the paths of the replicas that were set aside.
func (s *Store) setAsideFiles() (paths []string, err error) {
	dir := filepath.Join(s.options.Dir, asideFolder)
	list, err := s.fs.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, info := range list {
		if filepath.Ext(info.Name) == asideSuffix {
			paths = append(paths, filepath.Join(dir, info.Name))
		}
	}
	return paths, err
}
