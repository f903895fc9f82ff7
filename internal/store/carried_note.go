package store

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/backend"
)

// carriedNotes are the notes that a backup carries to the stores that are made from it, by the group of the extra tombstone
// in which each travels, as IN-MEMORY does: see in_memory.go. Package fleet lists there the groups that hosts have held
// outside its directory, and those whose replicas differ.
var carriedNotes = map[backend.GroupID]string{carrierGroup - 2: "unlisted", carrierGroup - 1: "diverged"}

const noteCarrierPrefix = "NOTE "

// carriers returns the parts that end a backup of the given groups.
func (s *Store) carriers(groups []backend.GroupID, inMemory map[string]backend.Level) (parts []backend.Source) {
	for _, g := range slices.Sorted(maps.Keys(carriedNotes)) {
		parts = append(parts, s.noteCarrier(g, groups))
	}
	return append(parts, carrier(inMemory, groups))
}

// noteCarrier returns the part of a backup of the given groups that carries one note. It is empty if the note is an empty
// list, or if a group has the id that its tombstone uses.
func (s *Store) noteCarrier(in backend.GroupID, groups []backend.GroupID) *capture {
	note, err := s.Note(carriedNotes[in])
	switch {
	case errors.Is(err, fs.ErrNotExist), string(note) == "[]", string(note) == "null", slices.ContainsFunc(groups, func(g backend.GroupID) bool { return g >= in }):
		return &capture{}
	case err != nil:
		return &capture{err: err}
	}
	return &capture{extent: extent{state: &backend.State{Group: in, Kind: noteCarrierPrefix + hex.EncodeToString(note), Removed: 1}}}
}

// carriedNote returns a note and its name, if s is a tombstone in which a backup carries one.
func carriedNote(s *backend.State) (name string, note []byte, ok bool) {
	if s == nil || carriedNotes[s.Group] == "" || s.Incarnation != 0 {
		return "", nil, false
	}
	encoded, ok := strings.CutPrefix(s.Kind, noteCarrierPrefix)
	note, err := hex.DecodeString(encoded)
	return carriedNotes[s.Group], note, ok && err == nil
}
