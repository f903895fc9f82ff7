package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

const tenantMagic = "AFLOATT1"

// tenant is the last store that held replicas at a path, as the runtime folder
// remembers it. It tells an empty folder whose volume is missing from that of a
// new host. The zero tenant is none.
type tenant struct{ store, clusterID uint64 }

// tenantName is distinct for stores that share a machine, a cluster name and a host id.
func tenantName(o *Options) string {
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		dir = o.Dir
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", o.Cluster, dir))
	return fmt.Sprintf("host-%d-%x.path", o.Host, sum[:8])
}

func (s *Store) readTenant() error {
	b, err := readRuntimeFile(s.runtime, tenantName(&s.options))
	if err != nil {
		return fmt.Errorf("read the runtime folder: %w", err)
	}
	if n, ok := decodeNumbers(b, tenantMagic, 2); ok {
		s.tenant.Store(&tenant{store: n[0], clusterID: n[1]})
	}
	return nil
}

// becomeTenant records that this store holds replicas.
func (s *Store) becomeTenant() error {
	r := s.current()
	next := tenant{store: r.id, clusterID: r.clusterID}
	if *s.tenant.Load() == next {
		return nil
	}
	f, err := s.runtime.open(tenantName(&s.options), true)
	if err == nil {
		b := appendNumbers(nil, tenantMagic, next.store, next.clusterID)
		if _, err = f.WriteAt(b, 0); err == nil {
			err = f.Truncate(int64(len(b)))
		}
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		return fmt.Errorf("note the store in the runtime folder: %w", err)
	}
	s.tenant.Store(&next)
	return nil
}

// Missing returns an error that matches [ErrDiskMissing] while the store holds no
// replica although another, which did, has run at this path since the machine
// booted. It never blocks.
func (s *Store) Missing() error {
	if t := s.tenant.Load(); t.store == 0 || t.store == s.current().id {
		return nil
	}
	return fmt.Errorf("%w: %s holds no replicas, but it did earlier in this boot of the machine. "+
		"Mount the volume, or put the folder back. A disk that is lost is refilled by the groups that still have a quorum. "+
		"If the data is meant to be gone, stop the host and run, as its user: afloat store forget --data %[2]s --runtime-dir %s",
		ErrDiskMissing, s.options.Dir, s.options.RuntimeDir)
}

// ClusterID returns the id of the store's cluster, or 0 if it has none yet. It never blocks.
func (s *Store) ClusterID() uint64 { return s.current().clusterID }

// SetClusterID durably makes the store part of a cluster, for good. It refuses,
// with [ErrWrongStore], to change the id, and with [ErrDiskMissing] any id but
// that of the store which is missing.
func (s *Store) SetClusterID(id uint64) error {
	if id == 0 {
		return errors.New("0 is not a cluster id")
	}
	if s.ClusterID() == id {
		return nil
	}
	// The claims are about to change files, so this takes the writer's turn.
	s.flushMu.Lock()
	defer s.flushMu.Unlock()
	s.mu.Lock()
	closing := s.closing
	s.mu.Unlock()
	if closing {
		return ErrClosed
	}
	err := s.amend(func(r *record) error {
		switch missing, remembered := s.Missing(), s.tenant.Load().clusterID; {
		case r.clusterID == id:
			return errUnchanged
		case r.clusterID != 0:
			return fmt.Errorf("%w: it is of the cluster with id %016x, not %016x; check the folder and the peers' addresses",
				ErrWrongStore, r.clusterID, id)
		case missing != nil && remembered != 0 && remembered != id:
			return fmt.Errorf("this host was in the cluster with id %016x, not %016x: %w", remembered, id, missing)
		}
		r.clusterID = id
		return nil
	})
	if err != nil {
		return err
	}
	if err = s.readClaims(); err == nil {
		err = s.claimHeld(s.savedReplicas())
	}
	if err != nil {
		return s.stop(err)
	}
	return nil
}

// readClaims loads the claims of the store's cluster, or else of the missing store's.
func (s *Store) readClaims() error {
	r := s.current()
	return s.claims.load(s.runtime, claimsName(r.cluster, cmp.Or(r.clusterID, s.tenant.Load().clusterID), r.host))
}

// savedReplicas returns what the authority has synced, by group.
func (s *Store) savedReplicas() (replicas []backend.Replica) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range slices.Sorted(maps.Keys(s.ledger.groups)) {
		if a := s.ledger.groups[g]; a.state != nil {
			replicas = append(replicas, a.replica())
		}
	}
	return replicas
}
