package store

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// STORE's flag inStep says that the mirror has synced every batch that was acknowledged. Every build takes such a mirror up
// without a note, and every build clears the flag before it acknowledges a batch that the mirror has not synced.
//
// So where it can, a running store keeps its witness (witness.go) in that flag. A batch then costs
// syncs only side by side, where a note would put one before the mirror's. The notes have two jobs, and each is done otherwise:
//
//   - They show a last batch that was stored wrongly. A backend that previews writes no batch that has not been compared.
//   - They show a mirror whose volume alone was put back. The copy of the last batch shows that too (mend.go), so only a store that keeps copies uses the flag.

// witnessFitsRecord reports whether a record's mirror is a way back for the old release, whose witness can be the flag.
func (s *Store) witnessFitsRecord(r *record.Record) bool {
	first := s.options.Drivers[0]
	return r.KeepsCopies() && r.WayBack && r.Mirror.Backend == first.Name && first.Previews && r.Mirror.Parent == "" && r.Authority.Parent == ""
}

// recordVouchesFor reports whether the flag shows a mirror to hold all that was acknowledged, and nothing that was not compared.
func (s *Store) recordVouchesFor(mirror backend.Backend) bool {
	r := s.current()
	return r.InStep && s.witnessFitsRecord(r) && mirror.Sequence() >= r.Sequence
}

// setInStep sets the flag, unless STORE has given the mirror up meanwhile.
func (s *Store) setInStep(mirror record.Place) error {
	return s.amend(func(r *record.Record) error {
		if r.InStep || r.Mirror != mirror {
			return errUnchanged
		}
		r.InStep = true
		return nil
	})
}

// endFlagOfSwitch comes before a batch. A switch sets the flag even where the witness is to be a file, so that the way back is open from its first
// instant. As a rule the writer has waited for that file (way_back.go), and the flag has gone with its coming. Otherwise it must go now, since it would vouch for a batch that nobody has read back.
func (s *Store) endFlagOfSwitch() error {
	if r := s.current(); !r.InStep || s.witnessFitsRecord(r) || !s.isServing() {
		return nil
	}
	return s.withRoom(s.clearInStep)
}

// clearInStep durably clears the flag.
func (s *Store) clearInStep() error {
	if !s.current().InStep {
		return nil
	}
	err := s.amend(func(r *record.Record) error {
		r.InStep = false
		return nil
	})
	if err != nil {
		return fmt.Errorf("record that the mirror may lack a write: %w", err)
	}
	return nil
}

// ForgetWitness leaves a stopped store, whose backends are both in its own folder, as if it had never had room for a witness. It is for tests.
func ForgetWitness(fsys disk.FS, dir string) error {
	b, err := disk.ReadFile(fsys, filepath.Join(dir, record.Name))
	if err != nil {
		return err
	}
	r, err := record.Decode(b)
	if err != nil || !r.InStep {
		return cmp.Or(err, fsys.Remove(filepath.Join(dir, record.WitnessName)))
	}
	if err := ignoreAbsent(fsys.Remove(filepath.Join(dir, record.WitnessName))); err != nil {
		return err
	}
	r.InStep = false
	return disk.ReplaceFile(fsys, filepath.Join(dir, record.Name), r.Encode())
}
