package store

import (
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// The flag InStep in the STORE file says that the second backend has synced every acknowledged batch. Every build rolls
// back to such a backend without further evidence, and every build clears the flag before it acknowledges a batch that
// the backend has not synced. So where it can, a running store uses that flag in place of the file WITNESS and its
// checksum files (witness.go). All syncs of a batch are then concurrent, whereas a checksum file must be synced before
// the second backend's write.
//
// The checksum files have two jobs, and each is done in another way:
//
//   - They reveal a last batch that was stored wrongly. A backend with Driver.Previews writes no batch that has not
//     been compared.
//   - They reveal a second backend whose volume alone was restored. The backup copy of the last batch reveals that too
//     (mend.go), so only a store that keeps such copies uses the flag.

// witnessFitsRecord reports whether the flag InStep in the STORE file can serve as the durable proof that r's second
// backend has every acknowledged write. That backend must be kept for a rollback, be the release's first, and compare
// each batch before writing it (Previews). The store must be of format 2, with both backends in its own folder.
func (s *Store) witnessFitsRecord(r *record.Record) bool {
	first := s.options.Drivers[0]
	return r.KeepsCopies() && r.WayBack && r.Mirror.Backend == first.Name && first.Previews && r.Mirror.Parent == "" && r.Authority.Parent == ""
}

// recordVouchesFor reports whether the flag InStep shows that a second backend holds every acknowledged write, and
// nothing that was not compared.
func (s *Store) recordVouchesFor(mirror backend.Backend) bool {
	r := s.current()
	return r.InStep && s.witnessFitsRecord(r) && mirror.Sequence() >= r.Sequence
}

// setInStep durably records in the STORE file that the given second backend has synced every acknowledged batch, unless
// STORE names another backend by now.
func (s *Store) setInStep(mirror record.Place) error {
	return s.amend(func(r *record.Record) error {
		if r.InStep || r.Mirror != mirror {
			return errUnchanged
		}
		r.InStep = true
		return nil
	})
}

// endFlagOfSwitch runs before each batch, and clears an InStep flag that a switch of backends has left in the STORE
// file. The flag says that the former primary has synced every acknowledged batch. A switch sets it even where only the
// file WITNESS may say that, so that a rollback is possible from the first instant. Normally the writer has waited for
// that file (way_back.go), and the flag was cleared when the file was written. Otherwise it must be cleared now, since
// it would cover a batch that nobody has read back.
func (s *Store) endFlagOfSwitch() error {
	if r := s.current(); !r.InStep || s.witnessFitsRecord(r) || !s.isServing() {
		return nil
	}
	return s.withRoom(s.clearInStep)
}

// clearInStep durably clears the STORE file's claim that the second backend has synced every acknowledged batch.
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

// ForgetWitness removes the durable proof that the second backend has every acknowledged write, as if there had never
// been space for it. The store must be stopped, with both backends in its own folder. It is for tests.
func ForgetWitness(fsys disk.FS, dir string) error {
	b, err := disk.ReadFile(fsys, filepath.Join(dir, record.Name))
	if err != nil {
		return err
	}
	r, err := record.Decode(b)
	if err != nil {
		return err
	} else if !r.InStep {
		return fsys.Remove(filepath.Join(dir, record.WitnessName))
	}
	if err := ignoreAbsent(fsys.Remove(filepath.Join(dir, record.WitnessName))); err != nil {
		return err
	}
	r.InStep = false
	return disk.ReplaceFile(fsys, filepath.Join(dir, record.Name), r.Encode())
}
