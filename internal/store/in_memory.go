package store

import (
	"bytes"
	"encoding/hex"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A build that keeps a kind's state in memory needs all of it in the store. If the next build keeps it in files of its
// own, and takes thin snapshots, there is no way back. So each such build leaves word of the highest level that it supports,
// and the kind's snapshots stay full until the store's floor shuts that build out anyway. A leader passes the word on to the stores that it fills,
// and a backup to those that are made from it.

const (
	inMemoryName  = "IN-MEMORY"
	inMemoryMagic = "AFLOATK1"
)

// NoteInMemory records the kinds that this build keeps in memory. Call it once, before any replica starts.
func (s *Store) NoteInMemory(kinds []string) {
	levels, found, ok := s.readInMemory()
	if !ok {
		levels = s.presumeInMemory()
	}
	for _, kind := range kinds {
		levels[kind] = levels[kind].Join(s.options.Supports(kind))
	}
	if s.inMemory.Store(&levels); !bytes.Equal(encodeInMemory(levels), found) {
		s.saveInMemory()
	}
}

func (s *Store) inMemoryPath() string { return filepath.Join(s.options.Dir, inMemoryName) }

// readInMemory returns the stored word and its bytes. It reports false if the file is missing or damaged.
func (s *Store) readInMemory() (levels map[string]backend.Level, found []byte, ok bool) {
	found, _ = disk.ReadFile(s.fs, s.inMemoryPath())
	levels, ok = decodeInMemory(found)
	return levels, found, ok
}

// saveInMemory only warns, since a host with a full disk must start and go on. Unless a file from an earlier start is there, the next one presumes the same.
func (s *Store) saveInMemory() {
	if err := disk.ReplaceFile(s.fs, s.inMemoryPath(), encodeInMemory(*s.inMemory.Load())); err != nil {
		s.log.Warn("could not record which kinds a build keeps in memory", "err", err)
	}
}

// LearnInMemory takes a peer's word of such a build, which may never have run on this store. The next write saves it. It never waits for I/O.
func (s *Store) LearnInMemory(kind string, level backend.Level) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if levels := *s.inMemory.Load(); !levels[kind].Covers(level) {
		levels = maps.Clone(levels)
		levels[kind] = levels[kind].Join(level)
		s.inMemory.Store(&levels)
		s.learnedInMemory.Store(true)
	}
}

// InMemoryUpTo is that word, or the zero level once the store's floor has shut the build out. It never blocks.
func (s *Store) InMemoryUpTo(kind string) backend.Level {
	if !s.NeedsWholeState(kind) {
		return backend.Level{}
	}
	return (*s.inMemory.Load())[kind]
}

// presumeInMemory stands in for the word of a build that has left none. It names the kinds that have served here, and have no thin snapshot.
func (s *Store) presumeInMemory() map[string]backend.Level {
	levels, replicas := map[string]backend.Level{}, s.Replicas()
	for _, r := range replicas {
		if r.Removed == 0 && r.Standing != backend.Stale {
			levels[r.Kind] = s.Floor(r.Kind)
		}
	}
	for _, r := range replicas {
		if r.Snapshot.Thin {
			delete(levels, r.Kind)
		}
	}
	return levels
}

// NeedsWholeState reports whether a build that keeps a kind in memory could still open the store. It never blocks.
func (s *Store) NeedsWholeState(kind string) bool {
	level, ever := (*s.inMemory.Load())[kind]
	return ever && level.Covers(s.Floor(kind))
}

// A backup's format is frozen, since earlier builds must import it. So the word travels as the kind of one more tombstone, the
// carrier. An earlier build stores that tombstone, which stops nothing, since no replica has its incarnation.
const (
	carrierGroup  = math.MaxUint64
	carrierPrefix = inMemoryName + " "
)

// carrier returns the last part of a backup that has some groups. It is empty if there is no word, or if a group has the carrier's id.
func carrier(levels map[string]backend.Level, groups []backend.GroupID) *capture {
	if len(levels) == 0 || slices.Contains(groups, carrierGroup) {
		return &capture{}
	}
	kind := carrierPrefix + hex.EncodeToString(encodeInMemory(levels))
	return &capture{extent: extent{state: &backend.State{Group: carrierGroup, Kind: kind, Removed: 1}}}
}

// carried returns the word that a backup's record carries, if it is the carrier.
func carried(s *backend.State) (levels map[string]backend.Level, ok bool) {
	if s == nil || s.Group != carrierGroup || s.Incarnation != 0 {
		return nil, false
	}
	encoded, _ := hex.DecodeString(strings.TrimPrefix(s.Kind, carrierPrefix)) // The word has a checksum.
	return decodeInMemory(encoded)
}

func encodeInMemory(levels map[string]backend.Level) []byte {
	b := field.AppendUint([]byte(inMemoryMagic), len(levels))
	for _, kind := range slices.Sorted(maps.Keys(levels)) {
		b = field.AppendUint(field.AppendUint(field.AppendBytes(b, kind), levels[kind].Protocol), levels[kind].App)
	}
	return record.Seal(b)
}

func decodeInMemory(b []byte) (levels map[string]backend.Level, ok bool) {
	body, err := record.Unseal(b, inMemoryMagic)
	r, levels := field.NewReader(body), map[string]backend.Level{}
	for range r.Count(3) {
		kind := string(r.Bytes())
		levels[kind] = backend.Level{Protocol: uint16(r.UpTo(math.MaxUint16)), App: uint16(r.UpTo(math.MaxUint16))}
	}
	return levels, err == nil && r.End() == nil
}
