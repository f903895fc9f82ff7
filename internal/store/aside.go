package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/record"
)

const (
	asideFolder = "set-aside"
	// A quarantined replica is written as a backup. If it is damaged, its readable parts (remains) are written in
	// another format.
	asideSuffix, remainsSuffix = ".backup", ".damaged"
	remainsMagic               = "AFLOATD1"
)

// SetAside quarantines one replica: it durably writes the replica, as a backup, to a new file in the store's folder,
// and returns the path. The replica must have stopped, and its writes must be done. The caller may then erase it. Only
// an operator ever deletes the file. Of a replica that is known to be damaged, the file has every part that can still
// be read.
//
// It blocks for as long as the copy takes. If the store has no such replica, the error matches [backend.ErrNotFound].
func (s *Store) SetAside(g backend.GroupID) (string, error) {
	s.asideMu.Lock()
	defer s.asideMu.Unlock()
	suffix, write := asideSuffix, func(w io.Writer) error { return s.backUp(w, []backend.GroupID{g}, nil, s.capture) }
	if slices.ContainsFunc(s.Damage(), func(d Damage) bool { return d.Group == g }) {
		suffix, write = remainsSuffix, func(w io.Writer) error { return s.writeRemains(w, g) }
	}
	path, err := s.newAsidePath(g, suffix)
	if err == nil && suffix == asideSuffix {
		err = s.checkRoomAside(g)
	}
	if err == nil {
		// The file stays until an operator deletes it, so it must not use the disk space that is reserved for a full
		// disk.
		err = s.writeAside(disk.Paced(s.options.FS, s.budget, func() disk.Pacing { return disk.PaceWrites }), path, write)
	}
	if err != nil {
		return "", fmt.Errorf("set the replica of group %d aside, leaving it as it was: %w", g, err)
	}
	return path, nil
}

// checkRoomAside fails if the disk has too little free space to quarantine a group's replica.
func (s *Store) checkRoomAside(g backend.GroupID) error {
	c := s.capture(g)
	defer c.release()
	if c.err != nil || c.state == nil {
		return c.err
	}
	free, err := s.fs.Free(s.options.Dir)
	if lacking := c.state.Snapshot.Size + int64(c.logBytes) - free; err == nil && lacking > 0 {
		return fmt.Errorf("%w; free at least %d MiB more", syscall.ENOSPC, lacking>>20+1)
	}
	return err
}

func (s *Store) newAsidePath(g backend.GroupID, suffix string) (string, error) {
	if err := s.Err(); err != nil {
		return "", err
	}
	if s.savedState(g) == nil {
		return "", backend.ErrNotFound
	}
	return s.freeAsidePath(fmt.Sprint("group-", g), suffix)
}

// freeAsidePath creates the quarantine folder, and returns the unused path in it that has the lowest number.
func (s *Store) freeAsidePath(name, suffix string) (string, error) {
	dir := filepath.Join(s.options.Dir, asideFolder)
	if err := s.fs.MkdirAll(dir); err != nil {
		return "", err
	}
	taken, err := s.setAsideFiles()
	for n := 1; ; n++ {
		if path := filepath.Join(dir, fmt.Sprintf("%s-%d%s", name, n, suffix)); !slices.Contains(taken, path) {
			return path, err
		}
	}
}

func (s *Store) writeAside(fsys disk.FS, path string, write func(io.Writer) error) error {
	staged := filepath.Join(filepath.Dir(path), "next.tmp")
	f, err := fsys.Create(staged)
	if err != nil {
		return err
	}
	if err = write(io.NewOffsetWriter(f, 0)); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = s.fs.Rename(staged, path)
	}
	if err != nil {
		_ = s.bulk.Remove(staged) // the partial file may have filled the disk
		return err
	}
	return s.fs.SyncDir(filepath.Dir(path))
}

// writeRemains writes a stopped replica's state, and each chunk and entry that can be read. The format is not that of a
// backup, since a replica with gaps must never run. See docs/internals/formats/store.md.
func (s *Store) writeRemains(w io.Writer, g backend.GroupID) error {
	s.mu.Lock()
	held := s.ledger.extentOf(g)
	snapshot, err := s.openSnapshot(g, held.state.Snapshot)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	defer snapshot.Release()

	out := s.beginRemains(w)
	out.put('R', held.last, backend.AppendState(nil, held.state))
	for n := range held.state.Snapshot.Chunks() {
		if chunk, err := snapshot.Chunk(n); err == nil {
			out.put('C', uint64(n), chunk)
		} else if !unreadable(asDamage(err)) {
			return err
		}
	}
	if err := s.putEntries(out, s.Entries, g, held.state.Base.Index+1, held.last); err != nil {
		return err
	}
	return out.Flush()
}

// remains writes the records of a damaged replica's quarantine file. Flush returns the first error of any write.
type remains struct{ *bufio.Writer }

func (s *Store) beginRemains(w io.Writer) remains {
	out := remains{bufio.NewWriter(w)}
	_, _ = out.Write(record.AppendNumbers(nil, remainsMagic, s.ClusterID()))
	return out
}

func (out remains) put(tag byte, number uint64, body []byte) {
	_, _ = out.Write(field.AppendBytes(field.AppendUint([]byte{tag}, number), body))
}

// putEntries writes each entry in a range that can be read.
func (s *Store) putEntries(out remains, read func(backend.GroupID, uint64, uint64, int) ([]backend.Entry, error), g backend.GroupID, first, last uint64) error {
	for index := first; index <= last; index++ {
		if entries, err := read(g, index, index, stepBytes); err == nil {
			s.budget.Spend(entryBytes(entries))
			out.put('E', index, backend.AppendEntry(nil, &entries[0]))
		} else if !unreadable(asDamage(err)) {
			return err
		}
	}
	return nil
}

// setAsideFiles returns the paths of the quarantined replicas.
func (s *Store) setAsideFiles() (paths []string, err error) {
	dir := filepath.Join(s.options.Dir, asideFolder)
	list, err := s.fs.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, info := range list {
		if ext := filepath.Ext(info.Name); ext == asideSuffix || ext == remainsSuffix {
			paths = append(paths, filepath.Join(dir, info.Name))
		}
	}
	return paths, err
}
