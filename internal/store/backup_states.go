package store

import (
	"io"

	"github.com/afloat-raft/afloat/backend"
)

// BackupStates reads a whole backup of the present format, and returns each group's state, tombstones included.
func BackupStates(r io.Reader) ([]backend.State, error) {
	var dst stateLister
	_, err := ReadBackupHeader(r)
	if err == nil {
		err = backend.Import(r, &dst)
	}
	return dst.states, err
}

// stateLister implements only the methods of a backend that an import calls. It keeps only the states.
type stateLister struct {
	backend.Backend
	states []backend.State
}

func (*stateLister) Replicas() ([]backend.Replica, error)          { return nil, nil }
func (*stateLister) Blobs() ([]backend.Blob, error)                { return nil, nil }
func (*stateLister) AppendChunk(backend.BlobID, int, []byte) error { return nil }
func (*stateLister) Sequence() uint64                              { return 0 }
func (*stateLister) Attest() error                                 { return nil }
func (*stateLister) Sync() error                                   { return nil }

func (l *stateLister) Apply(batch backend.Batch) error {
	for i := range batch.Updates {
		if state := batch.Updates[i].State; state != nil {
			l.states = append(l.states, *state)
		}
	}
	return nil
}
