package store

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// A store remembers which Raft groups it knows to have been bootstrapped (founded), with an empty marker file for each.
// If the host has a folder on another volume that is never restored (Options.AnchorDir), it keeps those files there
// too. The next store of the same host and cluster then finds them.

// joinedName is a file that exists only in the store's own folder. It says that the store joined an existing cluster,
// and so may have missed the bootstraps of groups.
const joinedName = "joined"

// proposalPrefix, followed by a group's id, names the file which says that this store has begun to bootstrap the group,
// and has not finished: see [Store.Proposes].
const proposalPrefix = "proposed-"

// foundingsFolder is a folder of marker files, one for each group that is known to have been bootstrapped.
type foundingsFolder struct {
	fs  disk.FS
	dir string
}

func (s *Store) foundingsFolders(cluster uint64) []foundingsFolder {
	folders, r := []foundingsFolder{{s.options.FS, filepath.Join(s.options.Dir, "founded")}}, s.current()
	if r.AnchorDir != "" {
		folders = append(folders, foundingsFolder{s.anchor.FS, filepath.Join(r.AnchorDir, fmt.Sprintf("host-%d-%016x.founded", r.Host, cluster))})
	}
	return folders
}

// recallFoundings reads which groups of the cluster are recorded as bootstrapped. It does nothing if cluster is 0.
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
			id, proposed := strings.CutPrefix(n.Name, proposalPrefix)
			if group, err := strconv.ParseUint(id, 10, 64); err == nil && proposed {
				s.proposed.Store(backend.GroupID(group), true)
			} else if err == nil {
				s.founded.Store(backend.GroupID(group), true)
			} else if n.Name == joinedName {
				s.joinedLater.Store(true)
			}
		}
	}
	return nil
}

// KnowsFounding reports whether the store has recorded that a group was bootstrapped. It never blocks.
func (s *Store) KnowsFounding(group backend.GroupID) bool {
	_, known := s.founded.Load(group)
	return known
}

// NoteFounding durably records that a group has been bootstrapped. Even after an error, KnowsFounding reports true for
// as long as the store is open.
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

// Newcomer reports whether the store joined after its cluster was bootstrapped. If so, a group may exist although
// KnowsFounding reports false.
func (s *Store) Newcomer() bool { return s.joinedLater.Load() }

// Proposes reports whether every record of a group's bootstrap comes from an unfinished bootstrap that this very store
// has begun. It never blocks.
func (s *Store) Proposes(group backend.GroupID) bool {
	_, proposes := s.proposed.Load(group)
	return proposes
}

// NoteProposal durably records that this store has begun to bootstrap a group, which makes Proposes true. The file is
// not also kept in Options.AnchorDir, since the host's next store cannot know what became of the bootstrap.
func (s *Store) NoteProposal(group backend.GroupID) error {
	s.noteMu.Lock()
	defer s.noteMu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	defer s.proposed.Store(group, true)
	return s.foundingsFolders(s.ClusterID())[0].note(proposalName(group))
}

// EndProposal durably removes the record that this store has an unfinished bootstrap of a group, which makes Proposes
// false.
func (s *Store) EndProposal(group backend.GroupID) error {
	s.noteMu.Lock()
	defer s.noteMu.Unlock()
	if _, proposed := s.proposed.LoadAndDelete(group); !proposed || s.Err() != nil {
		return s.Err()
	}
	folder := s.foundingsFolders(s.ClusterID())[0]
	return disk.RemoveFile(folder.fs, filepath.Join(folder.dir, proposalName(group)))
}

func proposalName(group backend.GroupID) string { return fmt.Sprint(proposalPrefix, uint64(group)) }

func (f foundingsFolder) note(name string) error {
	if err := f.fs.MkdirAll(f.dir); err != nil {
		return err
	}
	file, err := f.fs.Create(filepath.Join(f.dir, name))
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	return f.fs.SyncDir(f.dir)
}

// Anchored reports whether the store records how far its disk is synced in a second folder, which is never restored
// (Options.AnchorDir). It never blocks.
func (s *Store) Anchored() bool { return s.current().AnchorDir != "" }
