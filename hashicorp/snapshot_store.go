package hashicorp

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

// busyStoreTime is how long a snapshot store may refuse to list or open its snapshots, as while it merges its files.
const busyStoreTime = 2 * time.Second

// snapshotStore is the application's snapshot store.
type snapshotStore struct {
	raft.SnapshotStore
	// stored is the snapshot that this process has last put into it.
	stored atomic.Pointer[raft.SnapshotMeta]
}

func patiently(try func() error) (err error) {
	for began := time.Now(); ; time.Sleep(busyStoreTime / 100) {
		if err = try(); err == nil || time.Since(began) > busyStoreTime {
			return err
		}
	}
}

// newest describes the newest snapshot. Its index is 0 if there is none.
func (s *snapshotStore) newest() (*raft.SnapshotMeta, error) {
	var list []*raft.SnapshotMeta
	if err := patiently(func() (err error) { list, err = s.List(); return err }); err != nil || len(list) == 0 {
		return &raft.SnapshotMeta{}, err
	}
	return new(*list[0]), nil
}

// open opens a snapshot, also if the store has merged it into one with another id. A store that is kept in the FSM's own
// files opens the present state, so only the metadata that open returns describes the bytes.
func (s *snapshotStore) open(listed *raft.SnapshotMeta) (meta *raft.SnapshotMeta, state io.ReadCloser, err error) {
	id := listed.ID
	err = patiently(func() error {
		if meta, state, err = s.Open(id); err != nil {
			if list, _ := s.List(); len(list) > 0 && endOf(list[0]) == endOf(listed) {
				id = list[0].ID
			}
		}
		return err
	})
	return meta, state, err
}

// put adds a snapshot, and returns its id, index and term. replaces means that it need not follow from the newest one.
//
// A store orders its snapshots by term and index, and deletes the lowest. So the term is raised as far as is needed to
// make this snapshot the newest, above one from a history that was given up.
func (s *snapshotStore) put(at logEnd, v *view, replaces bool, persist func(raft.SnapshotSink) error) (*raft.SnapshotMeta, error) {
	newest, err := s.newest()
	if err != nil {
		return nil, err
	}
	if at.Term = max(at.Term, newest.Term); replaces && at.compare(endOf(newest)) <= 0 {
		at.Term++
	}
	sink, err := s.Create(raft.SnapshotVersionMax, at.Index, at.Term, raft.Configuration{Servers: v.Servers}, v.ServersIndex, peerEncoder{})
	if err != nil {
		return nil, err
	}
	if err := persist(sink); err != nil {
		return nil, errors.Join(err, sink.Cancel())
	}
	if err := sink.Close(); err != nil {
		return nil, err
	}
	stored := &raft.SnapshotMeta{ID: sink.ID(), Index: at.Index, Term: at.Term}
	s.stored.Store(stored)
	return stored, nil
}

// peerEncoder is a stub of raft.Transport for snapshot stores. They use only EncodePeer, to fill in a field of protocol
// version 0.
type peerEncoder struct{ raft.Transport }

func (peerEncoder) EncodePeer(_ raft.ServerID, address raft.ServerAddress) []byte {
	return []byte(address)
}
