package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// A mark knows only of the runs on its own machine. If a store is copied to another and runs
// there, the original's mark still vouches for the original, which has missed that run.
//
// Only peers can tell. So a store begins a new era at each start that no mark vouches for,
// as the copy's was, and names its era in every handshake. A host that has met a later era
// of the same store refuses the earlier, whose host then stops, and starts again stale.

const (
	erasNote = "afloat-eras"
	// maxErasOfAPeer bounds how many are remembered of each.
	maxErasOfAPeer = 16
)

// metEra names a stretch of a store's life for which one mark vouches.
type metEra struct{ store, id uint64 }

// eras are those that this host has met, oldest first for each peer.
type eras struct {
	mu      sync.Mutex
	byPeer  map[backend.HostID][]metEra
	unsaved bool
}

// Era returns this store's era, and the id of the one before.
func (s *Store) Era() (store, era, prior uint64) {
	r := s.current()
	return r.id, r.era, r.priorEra
}

// MeetEra notes a peer's era, and reports whether a later one has been met.
// It does not wait for the disk, since a handshake must not.
func (s *Store) MeetEra(peer backend.HostID, store, era, prior uint64) (outlived bool) {
	if era == 0 {
		return false
	}
	s.eras.mu.Lock()
	defer s.eras.mu.Unlock()
	met := s.eras.byPeer[peer]
	if i := slices.Index(met, metEra{store, era}); i >= 0 {
		return slices.ContainsFunc(met[i+1:], func(later metEra) bool { return later.store == store })
	}
	if prior != 0 && !slices.Contains(met, metEra{store, prior}) {
		met = append(met, metEra{store, prior})
	}
	met = append(met, metEra{store, era})
	s.eras.byPeer[peer] = met[max(0, len(met)-maxErasOfAPeer):]
	s.eras.unsaved = true
	signal(s.erasWake)
	return false
}

// Outlived stops the store, on a peer's word that a later era has run. It puts the mark
// out of the disk's reach, so that the next start finds the disk behind.
func (s *Store) Outlived(peer backend.HostID) {
	const farAhead = 1 << 32
	if err := s.mark.advance(0, s.current().generation+farAhead); err != nil {
		s.log.Error("run afloat store forget before the next start", "err", err)
	}
	_ = s.stop(fmt.Errorf("host %d says that %w; it will catch up at its next start", peer, ErrOutlived))
}

// loadEras reads the note. Without one, they are simply met again.
func (s *Store) loadEras() {
	s.eras.byPeer = map[backend.HostID][]metEra{}
	note, _ := s.Note(erasNote)
	in := field.NewReader(note)
	for range in.Count(3) {
		peer := backend.HostID(in.Uint())
		s.eras.byPeer[peer] = append(s.eras.byPeer[peer], metEra{in.Uint(), in.Uint()})
	}
}

// saveEras writes the note, if it has changed.
func (s *Store) saveEras() {
	s.eras.mu.Lock()
	if !s.eras.unsaved {
		s.eras.mu.Unlock()
		return
	}
	var list []byte
	count := 0
	for peer, met := range s.eras.byPeer {
		for _, era := range met {
			list = field.AppendUint(field.AppendUint(field.AppendUint(list, peer), era.store), era.id)
			count++
		}
	}
	s.eras.unsaved = false
	s.eras.mu.Unlock()
	if err := s.SaveNote(erasNote, append(field.AppendUint(nil, count), list...)); err != nil {
		s.log.Warn("the peers' eras were not saved", "err", err)
	}
}
