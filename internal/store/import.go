package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/legacy"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Import creates a store in an empty folder from a backup. It uses the named backend, or the release's first if to is
// "". The replicas are marked as out of date, since their groups may have gone on since the backup. The store then
// requires a release that supports the highest feature levels that the replicas mention.
func Import(o Options, to string, r io.Reader) error {
	if to == "" && len(o.Drivers) > 0 {
		to = o.Drivers[0].Name
	}
	if _, ok := o.driver(to); !ok {
		return fmt.Errorf("import: %w %q", ErrUnknownBackend, to)
	}
	clusterID, fill, err := openBackup(r)
	if err == nil && o.ImportAs != nil {
		clusterID, err = o.ImportAs(clusterID)
	}
	if err != nil {
		return fmt.Errorf("import: %w", err)
	}
	s, err := begin(o, true, func(s *Store) error {
		if s.current().Authority.Created {
			return errors.New("it holds data already; import into an empty folder")
		}
		if err := s.planAuthority(to, true); err != nil {
			return err
		}
		return s.load(asAuthority)
	})
	if err != nil {
		return err
	}
	dst := &importer{Backend: s.authority, levels: map[string]backend.Level{}, notes: map[string][]byte{}}
	if err = fill(dst); err == nil && dst.inMemory != nil {
		err = disk.ReplaceFile(s.fs, s.inMemoryPath(), encodeInMemory(dst.inMemory))
	}
	if err == nil && len(dst.notes) > 0 { // A note is tied to the cluster's id, and must be there once the store can be used.
		err = s.amend(func(r *record.Record) error { r.Join(clusterID); return nil })
	}
	for _, name := range slices.Sorted(maps.Keys(dst.notes)) {
		if err == nil {
			err = s.SaveNote(name, dst.notes[name])
		}
	}
	if err == nil {
		err = s.amend(func(r *record.Record) error {
			for kind, level := range dst.levels {
				if !backend.FirstLevel.Covers(level) {
					r.AppFloors[kind] = max(level.App, 1)
					r.RaiseProtocolFloor(level.Protocol)
				}
			}
			r.Join(clusterID)
			r.Authority.Created, r.Importing = true, false
			return nil
		})
	}
	return errors.Join(err, s.release())
}

// openBackup reads a backup's header. The function that it returns fills an empty backend from the rest.
func openBackup(r io.Reader) (clusterID uint64, fill func(backend.Backend) error, err error) {
	var header bytes.Buffer
	clusterID, err = ReadBackupHeader(io.TeeReader(r, &header))
	headed := !bytes.HasPrefix(header.Bytes(), []byte(headlessMagic))
	if !headed {
		r = io.MultiReader(&header, r)
	}
	return clusterID, func(dst backend.Backend) error { return legacy.Import(r, headed, dst) }, err
}

// SetRestoring durably marks the store as one that a restore is filling, or ends that.
func (s *Store) SetRestoring(on bool) error {
	if s.current().Restoring() == on {
		return nil
	}
	return s.amend(func(r *record.Record) error { r.SetRestoring(on); return nil })
}

// Unpack fills an empty backend, which is no part of any store, from a backup.
func Unpack(backup io.Reader, dst backend.Backend) error {
	_, fill, err := openBackup(backup)
	if err != nil {
		return err
	}
	return fill(dst)
}

// importer wraps a backend. It marks each imported replica as out of date, and records the feature levels that it sees.
type importer struct {
	backend.Backend
	kind   string // of the group that is being imported
	levels map[string]backend.Level
	// inMemory has the content of the IN-MEMORY file, if the backup carried one: see in_memory.go.
	inMemory map[string]backend.Level
	// notes has those of carriedNotes that the backup has carried.
	notes map[string][]byte
}

func (im *importer) Apply(batch backend.Batch) error {
	if last := len(batch.Updates) - 1; last >= 0 {
		if word, ok := carried(batch.Updates[last].State); ok {
			im.inMemory, batch.Updates = word, batch.Updates[:last]
		}
	}
	for _, u := range slices.Backward(batch.Updates) {
		name, note, ok := carriedNote(u.State)
		if !ok {
			break
		}
		im.notes[name], batch.Updates = note, batch.Updates[:len(batch.Updates)-1]
	}
	for i := range batch.Updates {
		u, level := &batch.Updates[i], backend.FirstLevel
		if u.State != nil {
			state := *u.State
			state.Standing = backend.Stale
			u.State, im.kind, level = &state, state.Kind, state.Snapshot.Levels.Active
		}
		for j := range u.Entries {
			level = level.Join(u.Entries[j].Level)
		}
		im.levels[im.kind] = im.levels[im.kind].Join(level)
	}
	return im.Backend.Apply(batch)
}
