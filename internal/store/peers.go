package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/record"
)

const peersName, peersMagic = "PEERS", "AFLOATP1"

// peerNotes says how far the stores of other hosts have come: see package runs.
type peerNotes struct {
	mu       sync.Mutex
	notes    runs.Notes
	catchUps catchUps
	// changes counts the changes to both, and saved is how many of those PEERS has.
	changes, saved uint64
}

// loadPeerNotes does without a file that it cannot read, since the peers soon tell their points again.
func (s *Store) loadPeerNotes() {
	s.peers.notes = runs.Notes{}
	err := s.readSealed(peersName, peersMagic, func(in *field.Reader) {
		if s.peers.notes = runs.ReadNotes(in); in.Len() > 0 {
			s.peers.notes.ReadDetails(in)
			s.peers.catchUps = readCatchUps(in)
		}
	})
	if err != nil {
		s.log.Error("this host has lost its notes of the other hosts' stores; check the disk", "file", peersName, "err", err)
		s.peers.notes, s.peers.catchUps = runs.Notes{}, catchUps{}
	}
}

// NotesOf returns the last point of each store of a peer.
func (s *Store) NotesOf(peer backend.HostID) []runs.Point {
	s.peers.mu.Lock()
	defer s.peers.mu.Unlock()
	return slices.Clone(s.peers.notes[peer])
}

// NotePeer is [runs.Notes.Take]. It does no I/O.
func (s *Store) NotePeer(peer backend.HostID, p runs.Point, shown []runs.Point) runs.Change {
	s.peers.mu.Lock()
	defer s.peers.mu.Unlock()
	change := s.peers.notes.Take(peer, p, shown)
	if change == runs.Advanced || change == runs.NewRun {
		s.peers.changes++
	}
	return change
}

// SavePeerNotes makes the notes durable, if they have changed. Only one call may run at a time.
// It is repeated for as long as the host runs, so it does not draw on the reserve.
func (s *Store) SavePeerNotes() error {
	n := &s.peers
	n.mu.Lock()
	changes, content := n.changes, append(n.notes.AppendDetails(n.notes.Append([]byte(peersMagic))), n.catchUps.encode()...)
	n.mu.Unlock()
	if changes == n.saved {
		return nil
	}
	if err := s.Err(); err != nil {
		return err
	}
	if err := disk.ReplaceFile(s.options.FS, filepath.Join(s.options.Dir, peersName), record.Seal(content)); err != nil {
		return fmt.Errorf("write %s: %w", peersName, err)
	}
	n.saved = changes
	return nil
}
