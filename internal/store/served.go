package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A volume may come only after a host has started on an old STORE, which takes the backend on it for a mirror, though that has since been
// the authority. Sync numbers (newer_mirror.go) show that only until the host has outrun them. So a file beside an authority in another folder
// names the run that it last served. No store changes or deletes that backend unless its own history has that run.
// A backend there that has no such file is deleted only by a run that has made or opened it. Any other sets it aside.

const servedMagic = "AFLOATZ1"

// noteServed writes the file after a start or a switch. A failure costs only evidence, and is tried again.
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

// keepIfServedLater comes before a mirror is opened, or a former one deleted. If that has served a run which this disk lacks, it is kept instead, and the call fails.
func (s *Store) keepIfServedLater(p record.Place) error {
	if p.Parent == "" {
		return nil
	}
	served, ok := s.readServed(p)
	if !ok {
		return nil
	}
	past, err := s.history.Read() // from the disk, since an offline tool begins no run
	if err != nil {
		return nil
	}
	if past.Covers(served) {
		s.expendable.Store(p.Instance, true)
		return nil
	} else if past.IsNew() && served.Generation <= s.found.Generation { // RUNS was lost since that run, which no later start could tell
		return s.forgetServed(p)
	}
	s.mu.Lock()
	sequence := s.sequence
	s.mu.Unlock()
	return s.stop(errors.Join(errNewerMirror, s.keepNewerMirror(p, 0, sequence)))
}

func (s *Store) readServed(p record.Place) (runs.Point, bool) {
	b, _ := disk.ReadFile(s.fs, p.ServedPath())
	n, ok := record.DecodeNumbers(b, servedMagic, 3)
	if !ok {
		return runs.Point{}, false
	}
	return runs.Point{Store: n[0], Run: n[1], Generation: n[2]}, true
}

// forgetServedEarlier is for a start that has found no RUNS. Only it can tell which files name a run that led to this disk,
// and it may never open the mirror, as when that is paused. Without STORE.sum no build that writes them has run here, so an upgrade waits for no mirror's volume.
func (s *Store) forgetServedEarlier() {
	if len(s.current().MirrorsOutside()) == 0 || disk.Lost(s.fs, filepath.Join(s.options.Dir, record.SumName), nil) {
		return
	}
	for _, p := range s.current().MirrorsOutside() {
		if served, ok := s.readServed(p); ok && served.Generation <= s.found.Generation {
			_ = s.forgetServed(p) // keepIfServedLater tries again
		}
	}
}

// forgetServed is for a backend whose writes are no longer needed.
func (s *Store) forgetServed(p record.Place) error {
	if p.Parent == "" {
		return nil
	}
	s.expendable.Store(p.Instance, true)
	return ignoreAbsent(s.fs.Remove(p.ServedPath()))
}

// setAsideIfUnknown moves a backend in another folder to set-aside/ there, unless this run knows that it has no write which the store lacks.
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
	return errors.Join(s.fs.SyncDir(filepath.Dir(aside)), s.fs.SyncDir(p.Parent))
}
