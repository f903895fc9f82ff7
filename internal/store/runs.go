package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A store that a peer shows to be old (see package runs) becomes what a start makes of one that is behind its mark, but while it serves:
//
//  1. [Store.RecordOld] makes the news durable, and takes the acceptance away. Any start from then on does the rest by itself.
//  2. The owner makes its replicas stale, and waits for those writes.
//  3. [Store.Renew] draws a new id. The peers' notes stay with the newer disk, which may yet come back.
const runsName, runsMagic = "RUNS", "AFLOATH1"

// ErrOld refuses to accept a store that is an old copy.
var ErrOld = errors.New("the store is an old copy")

// pastRuns is the content of RUNS. One that the store has published is never changed.
type pastRuns struct {
	runs.History
	// oldID, unless 0, is the id that the store had when a peer showed it to be old. An acceptance clears it.
	oldID uint64
}

// readSealed decodes a small file in the store's folder. If there is no such file, it does not call decode.
func (s *Store) readSealed(name, magic string, decode func(*field.Reader)) error {
	b, err := disk.ReadFile(s.retryingReads(s.fs), filepath.Join(s.options.Dir, name))
	if err != nil {
		return ignoreAbsent(err)
	}
	body, err := record.Unseal(b, magic)
	if err != nil {
		return err
	}
	in := field.NewReader(body)
	decode(&in)
	return in.End()
}

// beginRun adds this start to the history. It comes before the start advances the disk, so that no number of starts brings an old disk level with a note.
func (s *Store) beginRun(boot uint64) error {
	var past pastRuns
	err := s.readSealed(runsName, runsMagic, func(in *field.Reader) { past = pastRuns{runs.ReadHistory(in), in.Uint()} })
	if err != nil {
		s.log.Error("the history of this store's runs is lost, so its peers cannot tell whether it was an old copy before this start; check the disk", "file", runsName, "err", err)
		past = pastRuns{History: runs.Forgotten(runs.Point{Generation: s.found.Generation, Sequence: s.sequence})}
	}
	if r := s.current(); r.Accepted && past.oldID != r.ID { // a build that does not know RUNS has accepted it
		past.oldID = 0
	}
	// A build that keeps no notes has run here. A peer may have been restored meanwhile, and have caught up long ago.
	s.loadPeerNotes()
	if s.cameForward = !past.Has(s.current().Boot); s.cameForward {
		clear(s.peers.notes)
		if err := ignoreAbsent(s.fs.Remove(filepath.Join(s.options.Dir, peersName))); err != nil {
			return err
		}
	}
	s.peers.catchUps = s.peers.catchUps.begin(boot, s.opened)
	past.History = past.Begin(boot, s.found.Generation, s.sequence)
	if past.IsNew() {
		s.forgetServedEarlier()
	}
	return s.saveRuns(past)
}

// saveRuns needs recordMu, unless the store is starting.
func (s *Store) saveRuns(past pastRuns) error {
	content := record.Seal(field.AppendUint(past.Append([]byte(runsMagic)), past.oldID))
	if err := disk.ReplaceFile(s.fs, filepath.Join(s.options.Dir, runsName), content); err != nil {
		return fmt.Errorf("write %s: %w", runsName, err)
	}
	s.past.Store(&past)
	return nil
}

// setOldID needs recordMu.
func (s *Store) setOldID(id uint64) error {
	if past := s.past.Load(); past.oldID != id {
		return s.saveRuns(pastRuns{past.History, id})
	}
	return nil
}

// awaitsRenewal reports whether the store was found old under its present id.
func (s *Store) awaitsRenewal() bool { return s.past.Load().oldID == s.ID() }

// Reached returns the point to tell the peers, all of which is durable. There is none until this run has had a proven replica.
// So a copy that is started by mistake, and never counts, does not make the real store look old.
func (s *Store) Reached() (runs.Point, bool) {
	if !s.hasCounted.Load() {
		return runs.Point{}, false
	}
	point := s.Point()
	return point, s.past.Load().oldID != point.Store
}

// Point returns how far the store has come, whether or not that may be told.
func (s *Store) Point() runs.Point {
	r := s.current()
	s.mu.Lock()
	defer s.mu.Unlock()
	return runs.Point{Store: r.ID, Run: r.Boot, Generation: r.Generation, Sequence: s.sequence}
}

// Ancestry returns that of this run's points, which Reached leaves out.
func (s *Store) Ancestry() runs.Ancestry { return s.past.Load().Ancestry() }

// noteStanding must be given each state before its replica can show it.
func (s *Store) noteStanding(state *backend.State) {
	if state != nil && state.Standing == backend.Proven {
		s.hasCounted.Store(true)
	}
}

// noteFirstStandings follows the lowering of standings at a start.
func (s *Store) noteFirstStandings(v verdict) {
	for i := range s.opened {
		s.noteStanding(&s.opened[i].State)
	}
	s.takenOnTrust = v == unmarked && s.hasCounted.Load()
	s.cameForward = s.cameForward && v == reached && s.hasCounted.Load() && !s.hasUnproven()
}

func (s *Store) hasUnproven() bool {
	return slices.ContainsFunc(s.opened, func(r backend.Replica) bool { return r.Standing == backend.Unproven })
}

// IsBehind reports whether a peer's notes show that this store is an old copy.
//
// A host may have gone back to a build that tells no points, been restored there, and have healed. So a note from before that is void
// for the very disk that such a build has just run on, if it has left the replicas proven.
func (s *Store) IsBehind(notes []runs.Point) bool {
	id, past := s.ID(), s.past.Load()
	return slices.ContainsFunc(notes, func(p runs.Point) bool { return p.Store == id && !past.Covers(p) && (!p.WentBack || !s.cameForward) })
}

// FoundOld reports whether a peer has shown this store to be an old copy, and nobody has accepted it since. It never blocks.
func (s *Store) FoundOld() bool { return s.past.Load().oldID != 0 }

// RecordOld is the first step for a store that IsBehind. The store stops if that fails.
func (s *Store) RecordOld() error {
	err := s.amend(func(r *record.Record) error {
		r.Accepted, s.acceptedAfresh = false, false
		r.LowerKept(backend.Stale)
		return s.setOldID(r.ID)
	})
	if err != nil {
		return s.stop(fmt.Errorf("the store is an old copy, and cannot record that: %w", err))
	}
	return nil
}

// Renew is the last step. The store stops if that fails.
func (s *Store) Renew() error {
	former := s.ID()
	err := s.keepingNotes(func() error {
		return s.amend(func(r *record.Record) error {
			r.ID = s.newID()
			return s.emptyAnchor(r)
		})
	})
	if err == nil {
		err = errors.Join(s.renameMark(former), s.renameAnchor())
	}
	if err != nil {
		return s.stop(fmt.Errorf("the store is an old copy, and cannot take a new id: %w", err))
	}
	return nil
}

// renameMark moves the mark and its companions from a former id. Left there, the mark would make the newer disk look old.
func (s *Store) renameMark(former uint64) error {
	f := &s.mark
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil || f.voided || f.closed {
		return nil
	}
	name := markName(s.options.Host, s.ID())
	file, err := s.runtime.Open(name, true)
	if errors.Is(err, fs.ErrNotExist) { // the folder was deleted, and renewRuntime makes it again
		f.name = name
		return nil
	} else if err != nil {
		return err
	}
	_, err = file.WriteAt(appendMark(nil, f.at), 0)
	err = errors.Join(err, f.file.Close(), ignoreAbsent(s.runtime.Remove(f.name)))
	f.name, f.file = name, file
	for _, c := range f.companions() {
		c.abandon()
		_ = s.runtime.Remove(companionName(s.options.Host, former, c.suffix)) // it is empty, or was never written
	}
	s.renewCompanions()
	return err
}
