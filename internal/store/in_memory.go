package store

import (
	"bytes"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A build that keeps a state machine in memory needs the whole state in the store's snapshots. If the next build keeps
// that state in files of its own, and leaves it out of the snapshots, a rollback becomes impossible. So each in-memory
// build records, in the file IN-MEMORY, the highest feature level that it supports for that kind of state machine. The
// snapshots then stay full until the store requires a higher level, which excludes that build anyway.
//
// A leader passes the record on to the stores that it fills, and a backup to the stores that are made from it.

const (
	inMemoryName  = "IN-MEMORY"
	inMemoryMagic = "AFLOATK1"
)

// NoteInMemory records the kinds that this build keeps in memory. Call it once, before any replica starts.
func (s *Store) NoteInMemory(kinds []string) error {
	levels, found, err := s.readInMemory()
	if err != nil {
		return err
	} else if levels == nil {
		levels = s.presumeInMemory()
	}
	for _, kind := range kinds {
		levels[kind] = levels[kind].Join(s.options.Supports(kind))
	}
	if s.inMemory.Store(&levels); !bytes.Equal(encodeInMemory(levels), found) {
		s.saveInMemory()
	}
	return nil
}

func (s *Store) inMemoryPath() string { return filepath.Join(s.options.Dir, inMemoryName) }

// readInMemory returns the levels in IN-MEMORY, and the file's bytes. The levels are nil if the file is missing or
// damaged.
func (s *Store) readInMemory() (map[string]backend.Level, []byte, error) {
	found, err := s.readEvidence(s.inMemoryPath())
	if errors.Is(err, folder.ErrUnread) {
		return nil, nil, err
	} else if levels, ok := decodeInMemory(found); ok {
		return levels, found, nil
	}
	return nil, found, nil
}

// saveInMemory writes IN-MEMORY. A host with a full disk must start and go on, so after a failure the writer tries again
// before each batch. Until that succeeds, a start finds the earlier file, or uses presumeInMemory.
func (s *Store) saveInMemory() {
	err := disk.ReplaceFile(s.fs, s.inMemoryPath(), encodeInMemory(*s.inMemory.Load()))
	if failedBefore := s.inMemoryUnsaved.Swap(err != nil); err != nil && !failedBefore {
		s.log.Warn("could not record which kinds a build keeps in memory; will try again", "err", err)
	}
}

// LearnInMemory records a peer's report of a build that keeps kind in memory and supports up to level. That build may
// never have run on this store. The next write saves the record. It never waits for I/O.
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

// InMemoryUpTo returns the highest feature level of a build that keeps the given type of state machine in memory, or
// the zero level once that build can no longer open the store. It never blocks.
func (s *Store) InMemoryUpTo(kind string) backend.Level {
	if !s.NeedsWholeState(kind) {
		return backend.Level{}
	}
	return (*s.inMemory.Load())[kind]
}

// presumeInMemory guesses the content of a missing IN-MEMORY file. It assumes that every type of state machine which
// has served here, and has no snapshot that omits the application's state, was kept in memory.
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

// NeedsWholeState reports whether the store could still be opened by a build that keeps the given type of state machine
// in memory, and so needs full snapshots. It never blocks.
func (s *Store) NeedsWholeState(kind string) bool {
	level, ever := (*s.inMemory.Load())[kind]
	return ever && level.Covers(s.Floor(kind))
}

// A backup's format is frozen, since earlier builds must import it. So the content of IN-MEMORY is encoded in the Kind
// field of one extra tombstone, the carrier. An earlier build just stores that tombstone, which blocks nothing, since
// no replica has its incarnation.
const (
	carrierGroup  = math.MaxUint64
	carrierPrefix = inMemoryName + " "
)

// carrier returns the extra tombstone in which a backup carries the content of the IN-MEMORY file, as the last part of
// a backup of the given groups. The part is empty if levels is, or if a group has the id that this tombstone uses.
func carrier(levels map[string]backend.Level, groups []backend.GroupID) *capture {
	if len(levels) == 0 || slices.Contains(groups, carrierGroup) {
		return &capture{}
	}
	kind := carrierPrefix + hex.EncodeToString(encodeInMemory(levels))
	return &capture{extent: extent{state: &backend.State{Group: carrierGroup, Kind: kind, Removed: 1}}}
}

// carried returns the content of the IN-MEMORY file, if s is the extra tombstone in which a backup carries it.
func carried(s *backend.State) (levels map[string]backend.Level, ok bool) {
	if s == nil || s.Group != carrierGroup || s.Incarnation != 0 {
		return nil, false
	}
	encoded, _ := hex.DecodeString(strings.TrimPrefix(s.Kind, carrierPrefix)) // decodeInMemory verifies a checksum.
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
