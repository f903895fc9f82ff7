package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/store/record"
	"github.com/afloat-raft/afloat/status"
)

// This file, audit.go, rollback.go and import.go have the tools for a stopped store. They take the store's lock, and
// use the backends in the roles that the STORE file gives them. Except for Import, they take the cluster and the host
// from STORE if the options leave those out. They ignore the minimum feature levels that the store requires, since they
// interpret no entry.

// Report is documented in package status.
type Report = status.StoreReport

// view calls do on a stopped store whose primary backend is open for reading. It changes nothing.
func view(o Options, do func(*Store) error) error {
	s, err := begin(o, false, func(s *Store) error {
		if err := s.admitOffline(); err != nil {
			return err
		}
		return s.load(readOnly)
	})
	if err != nil {
		return err
	}
	return errors.Join(do(s), s.release())
}

func (s *Store) admitOffline() error {
	r := s.current()
	if err := s.admitAuthority(r); err != nil || r.Authority.Created {
		return err
	}
	return fmt.Errorf("%w that is complete: the host has never finished starting", ErrNotStore)
}

// peekAtMark returns the host's record of how far the disk was synced, or nil if the offline tool cannot see it. That
// is no error, and only leaves the tool with less evidence.
func (s *Store) peekAtMark() (found *record.Mark) {
	if s.mark.Folder != nil || s.openRuntime(false) == nil {
		evidence, _ := s.readMarks()
		found = evidence.Mark
	}
	return found
}

var errLostEnd = errors.New("its log has lost its end, or this is an old copy of the store")

// checkLogEnd fails if the primary backend has opened without batches that are known to have been synced, from the
// STORE file or from the watermark file that the last process left.
func (s *Store) checkLogEnd(sequence uint64) error {
	r := s.current()
	saved := r.Sequence
	if found := s.peekAtMark(); found != nil && found.Boot == r.Boot {
		saved = max(saved, found.Sequence)
	}
	if sequence >= saved || r.JustTakenUp() { // after a stale rollback the authority is known to lack some batches
		return nil
	}
	return fmt.Errorf("%w: %d batches were saved, and %s has only %d; %w",
		backend.ErrDamaged, saved, r.Authority.Backend, sequence, errLostEnd)
}

// Inspect describes a stopped store and the replicas in its primary backend.
func Inspect(o Options) (report Report, err error) {
	err = view(o, func(s *Store) error {
		r := s.current()
		report = Report{
			Cluster: r.Cluster, ClusterID: r.ClusterID, Host: r.Host, Release: r.Release,
			Authority: r.Authority.Backend, Mirror: r.Mirror.Backend, Target: r.Target(), Mismatch: r.Mismatch,
			Format: r.Format(), Sequence: s.authority.Sequence(), ProtocolFloor: r.Floor("").Protocol, Floors: r.Floors(),
			DiskBytes: s.space.usedBytes, Replicas: s.opened,
		}
		for _, k := range r.Kept {
			s.surveyKept(k)
		}
		report.Kept = s.Status().Kept
		report.SetAside, err = s.setAsideFiles()
		return err
	})
	return report, err
}

// ReadNote returns a file that the application saved with [Store.SaveNote], from a stopped store. It opens no backend,
// and so cannot tell whether the disk is an old copy.
func ReadNote(o Options, name string) ([]byte, error) {
	s, err := begin(o, false, func(*Store) error { return nil })
	if err != nil {
		return nil, err
	}
	data, err := s.Note(name)
	return data, errors.Join(err, s.release())
}

// ReadClusterID is [Store.ClusterID] for a stopped store. It opens no backend.
func ReadClusterID(o Options) (uint64, error) {
	s, err := begin(o, false, func(*Store) error { return nil })
	if err != nil {
		return 0, err
	}
	return s.ClusterID(), s.release()
}

// Boot returns the random id that the store drew when it was started. Every release records a new one at each start.
func (s *Store) Boot() uint64 { return s.current().Boot }

// ReadBoot is [Store.Boot] for the last start of a stopped store. It opens no backend.
func ReadBoot(o Options) (uint64, error) {
	s, err := begin(o, false, func(*Store) error { return nil })
	if err != nil {
		return 0, err
	}
	return s.Boot(), s.release()
}

// WriteNote is [Store.SaveNote] for a stopped store.
func WriteNote(o Options, name string, data []byte) error {
	s, err := begin(o, false, func(*Store) error { return nil })
	if err != nil {
		return err
	}
	return errors.Join(s.SaveNote(name, data), s.release())
}

// Export writes a backup of a stopped store's primary backend. If the primary backend is damaged, Export writes all
// that can be read. The stream is then valid, and the error matches [ErrPartialBackup] and [backend.ErrDamaged].
func Export(o Options, w io.Writer) error {
	s, err := begin(o, false, (*Store).admitOffline)
	if err != nil {
		return err
	}
	return errors.Join(s.export(s.current().Authority, w), s.release())
}

func (s *Store) export(p record.Place, w io.Writer) error {
	var from interface {
		backend.Source
		io.Closer
	}
	opened, _, refusal := s.openInstance(p, readOnly)
	if from = opened; refusal == nil && p == s.current().Authority {
		refusal = s.checkLogEnd(opened.Sequence())
	} else if refusal != nil {
		var err error
		if !unreadable(refusal) {
			return refusal
		} else if from, err = s.openRemains(p); err != nil {
			return fmt.Errorf("%w. It cannot be salvaged: %v", refusal, err)
		}
	}
	defer from.Close()
	readable, err := readableParts(from)
	if err != nil {
		return err
	}
	if err := readable.leaveOutVoid(); err != nil {
		return err
	}
	var groups []backend.GroupID
	for i := range readable.replicas {
		groups = append(groups, readable.replicas[i].Group)
	}
	inMemory, _, err := s.readInMemory()
	if err != nil {
		return err
	}
	sources := append([]backend.Source{readable}, s.carriers(groups, inMemory)...)
	switch err := backend.ExportParts(s.beginBackup(w), slices.Values(sources)); {
	case err != nil:
		return err
	case refusal != nil:
		return fmt.Errorf("%w: any group may lack its last writes, or be missing. Known losses: %s. The cause: %w", ErrPartialBackup, readable.describeLosses(), refusal)
	case len(readable.losses) > 0:
		return fmt.Errorf("%w: %w: %s", ErrPartialBackup, backend.ErrDamaged, readable.describeLosses())
	}
	return nil
}

// leaveOutVoid drops the replicas whose state was found to differ from their peers', and whose snapshot was therefore
// replaced by an empty one. It returns ErrThin for any other snapshot that omits the application's state.
func (p *parts) leaveOutVoid() error {
	var full []backend.Replica
	for _, r := range p.replicas {
		if !r.Snapshot.Thin {
			full = append(full, r)
			continue
		}
		if first, err := p.Chunk(extent{state: &r.State}.blob(), 0); err != nil || !machine.IsVoid(first) {
			return errors.Join(fmt.Errorf("group %d: %w", r.Group, ErrThin), err)
		}
		p.losses = append(p.losses, fmt.Sprintf("group %d is left out, since its state has diverged and was set aside", r.Group))
	}
	p.replicas = full
	return nil
}
