package store

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/backend"
)

// CarriedNote names the one note that a backup carries to the stores that are made from it. Package fleet lists there
// the groups whose replicas differ. It travels in an extra tombstone, as IN-MEMORY does: see in_memory.go.
const CarriedNote = "diverged"

const noteCarrierGroup, noteCarrierPrefix = carrierGroup - 1, "NOTE "

// noteCarrier returns the part of a backup of the given groups that carries the note. It is empty if the note is an
// empty list, or if a group has the id that its tombstone uses.
func (s *Store) noteCarrier(groups []backend.GroupID) *capture {
	note, err := s.Note(CarriedNote)
	switch {
	case errors.Is(err, fs.ErrNotExist), string(note) == "[]", string(note) == "null", slices.ContainsFunc(groups, func(g backend.GroupID) bool { return g >= noteCarrierGroup }):
		return &capture{}
	case err != nil:
		return &capture{err: err}
	}
	return &capture{extent: extent{state: &backend.State{Group: noteCarrierGroup, Kind: noteCarrierPrefix + hex.EncodeToString(note), Removed: 1}}}
}

// carriedNote returns the note, if s is the tombstone in which a backup carries it.
func carriedNote(s *backend.State) (note []byte, ok bool) {
	if s == nil || s.Group != noteCarrierGroup || s.Incarnation != 0 {
		return nil, false
	}
	encoded, ok := strings.CutPrefix(s.Kind, noteCarrierPrefix)
	note, err := hex.DecodeString(encoded)
	return note, ok && err == nil
}
