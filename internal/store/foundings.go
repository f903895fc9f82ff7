package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// A store remembers the groups that it has been told were founded, as an empty file for each. It keeps them beside its anchor too,
// where the next store of its host and cluster finds them.

// joinedName is a file among the store's own. It says that the store joined a cluster that was founded already, and so may have missed foundings.
const joinedName = "joined"

// foundingsFolder is one place for those files.
type foundingsFolder struct {
	fs  disk.FS
	dir string
}

func (s *Store) foundingsFolders(cluster uint64) []foundingsFolder {
	folders, r := []foundingsFolder{{s.options.FS, filepath.Join(s.options.Dir, "founded")}}, s.current()
	if r.anchorDir != "" {
		folders = append(folders, foundingsFolder{s.anchorFS(), filepath.Join(r.anchorDir, fmt.Sprintf("host-%d-%016x.founded", r.host, cluster))})
	}
	return folders
}

// recallFoundings reads what was noted in a cluster, unless that is 0.
func (s *Store) recallFoundings(cluster uint64) error {
	if cluster == 0 {
		return nil
	}
	for _, folder := range s.foundingsFolders(cluster) {
		names, err := folder.fs.List(folder.dir)
		if ignoreAbsent(err) != nil {
			return fmt.Errorf("read which groups were founded: %w", err)
		}
		for _, n := range names {
			if group, err := strconv.ParseUint(n.Name, 10, 64); err == nil {
				s.founded.Store(backend.GroupID(group), true)
			} else if n.Name == joinedName {
				s.joinedLater.Store(true)
			}
		}
	}
	return nil
}

// KnowsFounding reports whether a group's founding has been noted. It never blocks.
func (s *Store) KnowsFounding(group backend.GroupID) bool {
	_, known := s.founded.Load(group)
	return known
}

// NoteFounding durably notes that a group has been founded. After an error, it is still known for as long as the store is open.
func (s *Store) NoteFounding(group backend.GroupID) error {
	s.noteMu.Lock()
	defer s.noteMu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	defer s.founded.Store(group, true)
	for _, folder := range s.foundingsFolders(s.ClusterID()) {
		if err := folder.note(strconv.FormatUint(uint64(group), 10)); err != nil {
			return fmt.Errorf("note the founding of group %d: %w", group, err)
		}
	}
	return nil
}

func (s *Store) noteJoined(cluster uint64) error {
	if err := s.foundingsFolders(cluster)[0].note(joinedName); err != nil {
		return fmt.Errorf("note that the store joins a cluster: %w", err)
	}
	s.joinedLater.Store(true)
	return nil
}

// Newcomer reports whether the store joined after its cluster was founded, and has neither a record nor a note of any group.
func (s *Store) Newcomer() bool {
	if !s.joinedLater.Load() {
		return false
	}
	for range s.founded.Range {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.ledger.groups) == 0
}

func (f foundingsFolder) note(name string) error {
	if err := f.fs.MkdirAll(f.dir); err != nil {
		return err
	}
	file, err := f.fs.Create(filepath.Join(f.dir, name))
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), f.fs.SyncDir(f.dir))
}

// Anchored reports whether the store has an anchor. It never blocks.
func (s *Store) Anchored() bool { return s.current().anchorDir != "" }
