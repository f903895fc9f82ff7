package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A host may start on an old copy of its STORE file while another volume is not yet mounted. That file may list the
// backend on that volume as a mere mirror, although it has since been the primary. Batch numbers (newer_mirror.go)
// reveal that only until the host has written past them. So a file SERVED, beside a primary backend outside the store's
// folder, names the last start of the store in which that backend served. No store changes or deletes the backend
// unless its own history has that start.
//
// An outside backend without such a file is deleted only by a process that has created or opened it. Any other process
// quarantines it.

const servedMagic = "AFLOATZ1"

// noteServed writes the file SERVED, which records that the primary backend has served since this start. It runs after
// a start or a switch of backends. A failure only loses evidence, and is retried.
func (m *mirror) noteServed(r *record.Record) {
	s := m.s
	if r.Authority == m.served || s.options.Now() < m.servedAt || !s.isServing() {
		return
	}
	var err error
	if r.Authority.Parent != "" && s.checkFolder() == nil {
		err = overwrite(s.options.FS, r.Authority.ServedPath(), record.AppendNumbers(nil, servedMagic, r.ID, r.Boot, r.Generation))
	}
	if err != nil {
		m.servedAt = s.options.Now() + firstRetry
		s.log.Debug("could not note which run the authority serves", "err", err)
		return
	}
	m.served = r.Authority
}

// keepIfServedLater is called before a second backend is opened, or an abandoned one is deleted. If that backend has
// served in a start of the store that this disk's history lacks, it is protected from deletion instead, and the store
// stops.
func (s *Store) keepIfServedLater(p record.Place) error {
	if p.Parent == "" {
		return nil
	}
	served, ok, err := s.readServed(p)
	if !ok {
		return err
	}
	past, err := s.history.Read() // from the disk, since an offline tool begins no run
	if errors.Is(err, folder.ErrUnread) {
		return err
	} else if err != nil { // RUNS is damaged, so only the batch numbers can tell
		return nil
	}
	if past.Covers(served) {
		s.expendable.Store(p.Instance, true)
		return nil
	} else if past.IsNew() && served.Generation <= s.found.Generation { // RUNS was lost after that run, which a later start could no longer tell
		return s.forgetServed(p)
	}
	s.mu.Lock()
	sequence := s.sequence
	s.mu.Unlock()
	return s.stop(errors.Join(errNewerMirror, s.keepNewerMirror(p, 0, sequence)))
}

func (s *Store) readServed(p record.Place) (_ runs.Point, found bool, _ error) {
	b, err := s.readEvidence(p.ServedPath())
	n, ok := record.DecodeNumbers(b, servedMagic, 3)
	if !ok {
		return runs.Point{}, false, err
	}
	return runs.Point{Store: n[0], Run: n[1], Generation: n[2]}, true, nil
}

// forgetServedEarlier is for a start that has found no RUNS file, the history of the store's starts. It deletes the
// SERVED files that name starts which have led to this disk. Only this start can tell which those are, and it may never
// open the second backend, as when work on that is paused. Without STORE.sum, no build that writes SERVED has run here,
// so an upgrade need not wait for any other volume.
func (s *Store) forgetServedEarlier() {
	if len(s.current().MirrorsOutside()) == 0 || disk.Lost(s.fs, filepath.Join(s.options.Dir, record.SumName), nil) {
		return
	}
	for _, p := range s.current().MirrorsOutside() {
		if served, ok, _ := s.readServed(p); ok && served.Generation <= s.found.Generation { // An unread file stays, and protects its backend.
			_ = s.forgetServed(p) // keepIfServedLater tries again
		}
	}
}

// forgetServed deletes the SERVED file of a backend whose writes are no longer needed, and allows the backend's
// deletion.
func (s *Store) forgetServed(p record.Place) error {
	if p.Parent == "" {
		return nil
	}
	s.expendable.Store(p.Instance, true)
	return ignoreAbsent(s.fs.Remove(p.ServedPath()))
}

// setAsideIfUnknown quarantines a backend outside the store's folder, by moving it to set-aside/ there. It does nothing
// if this process knows that the backend has no write which the store lacks.
func (s *Store) setAsideIfUnknown(p record.Place) error {
	dir := p.Dir(s.options.Dir)
	if _, known := s.expendable.Load(p.Instance); known || p.Parent == "" {
		return nil
	}
	if files, err := s.fs.List(dir); err != nil || len(files) == 0 {
		return ignoreAbsent(err)
	}
	aside := filepath.Join(p.Parent, asideFolder, fmt.Sprintf("%s-%d", filepath.Base(dir), s.current().Generation))
	if err := s.fs.MkdirAll(filepath.Dir(aside)); err != nil {
		return err
	}
	if err := s.fs.Rename(dir, aside); err != nil {
		return err
	}
	s.log.Warn("a former mirror is set aside, since nothing shows that it was never the authority; delete it once the fleet is healthy", "folder", aside)
	if err := s.fs.SyncDir(filepath.Dir(aside)); err != nil {
		return err
	}
	return s.fs.SyncDir(p.Parent)
}
