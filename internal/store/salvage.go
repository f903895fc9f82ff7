package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A start whose primary backend is too damaged to open salvages it. It copies what can be read into a new backend of
// the same type, makes that the primary in one write of the STORE file, and moves the damaged folder to set-aside/,
// where only an operator deletes it.
//
// Each salvaged replica is one that the store once had, perhaps with only a prefix of its log. But the lost data may
// have been any group's vote or acknowledged entry, or a whole group. So the store goes on exactly as an old copy of
// its disk does: every replica is marked as out of date, and the store takes a new id and loses the operator's
// confirmation that it is the host's real one.

// salvage replaces a primary backend that failed to open, with the given cause, by a copy of its readable parts. If it
// cannot, or should not, it returns that cause, and leaves the backend as it was.
func (s *Store) salvage(cause error) error {
	r := s.current()
	driver, _ := s.options.driver(r.Authority.Backend)
	if driver.Salvage == nil || !r.Authority.Created || s.hasWayBack() || !s.staysDamaged(cause) {
		return cause
	}
	s.log.Warn("the store is damaged, and is read for a salvage; that takes as long as reading it, and copying its log")
	remains, err := s.openRemains(r.Authority)
	if err != nil {
		return fmt.Errorf("%w. It cannot be salvaged: %v", cause, err)
	}
	defer remains.Close()
	parts, err := readableParts(remains)
	if err != nil {
		return fmt.Errorf("%w. It cannot be salvaged: %v", cause, err)
	} else if errors.Is(cause, syscall.EIO) && len(parts.replicas) == 0 || !s.staysDamaged(cause) {
		return cause
	}
	fresh := record.Place{Backend: r.Authority.Backend, Instance: s.newID(), Parent: r.Authority.Parent}
	if err := s.copyRemains(remains, parts.replicas, fresh); err != nil {
		_ = s.deleteDropped(fresh) // If this fails, the next start deletes it.
		return fmt.Errorf("%w. What can be read of it could not be copied, which needs room for its log: %v", cause, err)
	}
	err = s.amend(func(r *record.Record) error {
		r.Dropping = slices.DeleteFunc(r.Dropping, func(p record.Place) bool { return p == fresh })
		r.Authority, r.Checksum, r.InStep = fresh, "", false
		r.Authority.Created = true
		if r.Mirror.Created { // It may have what the authority has lost.
			r.KeepAsStale(r.Mirror, 0)
		}
		r.Sequence += unreachable // So every start finds the disk behind, until one has dealt with that.
		return nil
	})
	if err != nil {
		return err
	}
	s.log.Error("the store was damaged, and what could be read of it is salvaged. Beyond the known losses, any group may lack its last writes, or be missing. "+
		"Its replicas are stale until they have caught up with their peers; check the disk, and accept the store",
		"replicas", len(parts.replicas), "known_losses", parts.describeLosses(), "damaged_files", s.setDamagedAside(r.Authority), "cause", errors.Unwrap(cause)) // Unwrap strips the advice from the error
	return nil
}

// hasWayBack reports whether the store has a backend that is kept for a rollback, and that opens. If that backend is
// complete, an offline rollback to it is better than salvaging the damaged one: it loses no write, and marks no replica
// as out of date.
func (s *Store) hasWayBack() bool {
	r := s.current()
	return r.WayBack && r.Mirror.Created && r.Mismatch == "" && s.tryOpening(r.Mirror, readOnly) == nil
}

// staysDamaged opens the primary backend once more, and reports whether it is refused for its content or for a read
// that fails at every try. Otherwise the cause may have been a failed write, a transient read error, or a volume that
// has since been mounted, none of which has lost anything.
func (s *Store) staysDamaged(cause error) bool {
	how := asAuthority // Some damage shows only in an opening for writing.
	if errors.Is(cause, syscall.EIO) {
		how = retrying
	}
	err := s.tryOpening(s.current().Authority, how)
	return errors.Is(err, backend.ErrDamaged) || errors.Is(err, disk.ErrLasting)
}

func (s *Store) tryOpening(p record.Place, how access) error {
	i, _, err := s.openInstance(p, how)
	if err == nil {
		_ = i.Close() // It was given nothing to store.
	}
	return err
}

func (s *Store) openRemains(p record.Place) (backend.Remains, error) {
	driver, _ := s.options.driver(p.Backend)
	if driver.Salvage == nil {
		return nil, fmt.Errorf("the backend %s has no way to", p.Backend)
	}
	copies, err := s.readCopies(p)
	if errors.Is(err, folder.ErrUnread) {
		return nil, err
	}
	isLastHistory, err := s.recallEpochs()
	if err != nil {
		return nil, err
	}
	return driver.Salvage(backend.Options{
		Dir: p.Dir(s.options.Dir), Instance: p.Instance, FS: s.fs, Logger: s.log.With("backend", p.Backend),
		IsLastHistory: isLastHistory, MinSequence: copies.leastSequence(), Copies: copies.last(),
	})
}

// copyRemains fills a new backend with the readable parts of a damaged one, and marks the replicas as out of date.
// Meanwhile the STORE file lists the new backend in Dropping, so that it is deleted after a crash.
func (s *Store) copyRemains(remains backend.Remains, replicas []backend.Replica, fresh record.Place) error {
	for _, wreck := range s.current().Dropping {
		_ = s.deleteDropped(wreck) // This only makes room.
	}
	err := s.amend(func(r *record.Record) error {
		r.Dropping = append(r.Dropping, fresh)
		return nil
	})
	if err != nil {
		return err
	}
	to, _, err := s.openInstance(fresh, asAuthority)
	if err != nil {
		return err
	}
	for i := 0; i < len(replicas) && err == nil; i++ {
		err = s.copyRemnant(remains, replicas[i], to)
	}
	if err == nil {
		err = to.Sync()
	}
	return errors.Join(err, to.Close())
}

func (s *Store) copyRemnant(remains backend.Remains, r backend.Replica, to *instance) (err error) {
	if id := extentOf(r).blob(); id.Number != 0 {
		file, unshared := remains.BlobFile(id)
		if unshared != nil || to.sharer == nil || to.sharer.LinkBlob(file) != nil {
			err = copyBlob(remains, to, id, r.Snapshot.Chunks())
		}
	}
	r.Standing = backend.Stale
	u := backend.Update{Group: r.Group, State: &r.State}
	for done := r.Base.Index; err == nil && (u.State != nil || done < r.Last); u.State = nil {
		if u.Entries = nil; done < r.Last {
			u.Entries, err = readPiece(remains, r.Group, done+1, r.Last, s.batchBytes())
		}
		if done += uint64(len(u.Entries)); err == nil {
			err = to.Apply(backend.Batch{Updates: []backend.Update{u}})
		}
	}
	return err
}

// readPiece reads entries until it has about maxBytes. Remains may return far fewer at a time.
func readPiece(from backend.Source, g backend.GroupID, first, last uint64, maxBytes int) (piece []backend.Entry, _ error) {
	for maxBytes > 0 && first <= last {
		entries, err := from.Entries(g, first, last, maxBytes)
		if err != nil {
			return nil, err
		}
		piece, first, maxBytes = append(piece, entries...), first+uint64(len(entries)), maxBytes-entryBytes(entries)
	}
	return piece, nil
}

func copyBlob(from backend.Source, to backend.Backend, id backend.BlobID, chunks int) error {
	for n := range chunks {
		chunk, err := from.Chunk(id, n)
		if err == nil {
			err = to.AppendChunk(id, n, chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// setDamagedAside moves the folder of a damaged former primary backend to set-aside/ on its own disk, and returns where
// the folder is now. The STORE file no longer names it, so it is safe even if the move fails.
func (s *Store) setDamagedAside(p record.Place) string {
	dir := p.Dir(s.options.Dir)
	aside := filepath.Join(filepath.Dir(dir), asideFolder, filepath.Base(dir)+remainsSuffix)
	if s.fs.MkdirAll(filepath.Dir(aside)) != nil || s.fs.Rename(dir, aside) != nil {
		return dir
	}
	if s.current().KeepsCopies() {
		for _, path := range copyPathsOf(p, s.options.Dir) {
			_ = s.fs.Rename(path, filepath.Join(aside, filepath.Base(path))) // They may be all that is left of the last batches.
		}
	}
	_, _ = s.fs.SyncDir(filepath.Dir(aside)), s.fs.SyncDir(filepath.Dir(dir))
	return aside
}
