package pebble

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
)

// chunkPrefix begins the key of a chunk: group, blob number, chunk number.
const chunkPrefix = 4

func chunkKey(blob backend.BlobID, n uint64) []byte {
	key := binary.BigEndian.AppendUint64([]byte{chunkPrefix}, uint64(blob.Group))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, blob.Number), n)
}

func (b *instance) AppendChunk(blob backend.BlobID, n int, chunk []byte) error {
	return b.write(func() error { return b.db.Set(chunkKey(blob, uint64(n)), chunk, pebble.Sync) })
}

func (b *instance) DeleteBlob(blob backend.BlobID) error {
	return b.write(func() error { return b.db.DeleteRange(chunkKey(blob, 0), chunkKey(blob, 1<<63), pebble.NoSync) })
}

func (b *instance) Chunk(blob backend.BlobID, n int) (chunk []byte, err error) {
	err = b.use(func() error {
		value, closer, err := b.db.Get(chunkKey(blob, uint64(n)))
		if errors.Is(err, pebble.ErrNotFound) {
			return fmt.Errorf("chunk %d of blob %v: %w", n, blob, backend.ErrNotFound)
		} else if err != nil {
			return classify(err)
		}
		chunk = bytes.Clone(value)
		return closer.Close()
	})
	return chunk, err
}

func (b *instance) Blobs() (blobs []backend.Blob, err error) {
	err = b.use(func() error {
		it, err := b.db.NewIter(&pebble.IterOptions{LowerBound: []byte{chunkPrefix}})
		if err != nil {
			return err
		}
		for valid := it.First(); valid; valid = it.Next() {
			id := backend.BlobID{Group: backend.GroupID(binary.BigEndian.Uint64(it.Key()[1:])), Number: binary.BigEndian.Uint64(it.Key()[9:])}
			if len(blobs) == 0 || blobs[len(blobs)-1].BlobID != id {
				blobs = append(blobs, backend.Blob{BlobID: id})
			}
			blobs[len(blobs)-1].Chunks++
		}
		return classify(it.Close())
	})
	return blobs, err
}
