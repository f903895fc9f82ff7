package backendtest

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat/backend"
)

// checkSharing links a blob into a second instance, and deletes it from one of the two.
func checkSharing(r *rig) error {
	if !r.Driver.SharesBlobs {
		return nil
	}
	id, chunk, other := backend.BlobID{Group: 2, Number: 9}, newWorkload(r.seed).bytes(backend.ChunkBytes), r.beside("other")
	var file backend.BlobFile
	err := r.create(func(b backend.Backend) (err error) {
		sharer, ok := b.(backend.Sharer)
		if !ok {
			return errors.New("the driver says that it shares blobs, but its instance is no backend.Sharer")
		}
		if err := errors.Join(b.AppendChunk(id, 0, chunk), b.AppendChunk(id, 1, chunk)); err != nil {
			return err
		}
		file, err = sharer.BlobFile(id)
		return err
	})
	if err != nil {
		return err
	}
	err = other.create(func(b backend.Backend) error {
		missing := file
		missing.Path += ".missing"
		if err := b.(backend.Sharer).LinkBlob(missing); !errors.Is(err, backend.ErrNotLinked) {
			return fmt.Errorf("linking a file that is missing gave %v, not ErrNotLinked", err)
		}
		return b.(backend.Sharer).LinkBlob(file)
	})
	if err != nil {
		return err
	}
	if r.sim != nil {
		r.sim.PowerLoss()
	}
	loser, keeper := r, other
	if r.seed%2 == 1 {
		loser, keeper = other, r
	}
	err = loser.reopen(func(b backend.Backend) error {
		return errors.Join(b.DeleteBlob(id), b.AppendChunk(id, 0, []byte("other bytes")))
	})
	if err != nil {
		return err
	}
	return keeper.reopen(func(b backend.Backend) error {
		for n := range 2 {
			if got, err := b.Chunk(id, n); err != nil || !bytes.Equal(got, chunk) {
				return fmt.Errorf("chunk %d of a shared blob was lost when the other instance deleted it (%v)", n, err)
			}
		}
		return nil
	})
}
