package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/status"
)

// This file, audit.go, rollback.go and import.go have the tools for a stopped store. They obey
// STORE, and take its lock. Except for Import they read the cluster and host from it
// if the options leave those out, and they ignore the floors, since they interpret no entry.

// Report is documented in package status.
type Report = status.StoreReport

// view calls do on a store whose authority is open for reading. It changes nothing.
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
	if err := s.admitAuthority(r); err != nil || r.authority.created {
		return err
	}
	return fmt.Errorf("%w that is complete: the host has never finished starting", ErrNotStore)
}

// Inspect describes a stopped store and the replicas in its authority.
func Inspect(o Options) (report Report, err error) {
	err = view(o, func(s *Store) error {
		r := s.current()
		report = Report{
			Cluster: r.cluster, ClusterID: r.clusterID, Host: r.host, Release: r.release,
			Authority: r.authority.backend, Mirror: r.mirror.backend, Target: r.target(), Mismatch: r.mismatch,
			Sequence: s.authority.Sequence(), ProtocolFloor: r.floor("").Protocol, Floors: r.floors(),
			DiskBytes: s.space.usedBytes, Replicas: s.opened,
		}
		for _, k := range r.kept {
			s.surveyKept(k)
		}
		report.Kept = s.Status().Kept
		report.SetAside, err = s.setAsideFiles()
		return err
	})
	return report, err
}

// ReadNote returns a stopped store's note. It opens no backend, and so cannot tell whether the disk is an old copy.
func ReadNote(o Options, name string) ([]byte, error) {
	s, err := begin(o, false, func(*Store) error { return nil })
	if err != nil {
		return nil, err
	}
	data, err := s.Note(name)
	return data, errors.Join(err, s.release())
}

// WriteNote is [Store.SaveNote] for a stopped store.
func WriteNote(o Options, name string, data []byte) error {
	s, err := begin(o, false, func(*Store) error { return nil })
	if err != nil {
		return err
	}
	return errors.Join(s.SaveNote(name, data), s.release())
}

// Export writes a backup of a stopped store's authority.
func Export(o Options, w io.Writer) error {
	return view(o, func(s *Store) error { return s.export(w) })
}

func (s *Store) export(w io.Writer) error {
	replicas, err := s.authority.Replicas()
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(replicas, func(r backend.Replica) bool { return r.Snapshot.Thin }); i >= 0 {
		return fmt.Errorf("group %d: %w", replicas[i].Group, ErrThin)
	}
	return backend.Export(s.beginBackup(w), s.authority)
}
