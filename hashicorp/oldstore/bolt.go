package oldstore

import (
	"encoding/binary"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"
	"go.etcd.io/bbolt"

	"github.com/afloat-raft/afloat/hashicorp"
)

// Bolt reads the file of raft-boltdb, v1 or v2, at path. snapshots is the folder that was given to raft.NewFileSnapshotStore.
// The file has no checksums on its entries, so a changed byte inside a command goes unnoticed.
func Bolt(path, snapshots string) func() (hashicorp.OldStore, error) {
	return func() (hashicorp.OldStore, error) {
		d, err := openDatabase(path)
		if err != nil {
			return nil, err
		}
		return &boltStore{database: d, fileSnapshots: fileSnapshots(snapshots)}, nil
	}
}

// logBucket has each entry in MessagePack, under its big-endian index.
const logBucket = "logs"

// boltStore reads raft-boltdb's file directly, because raft-boltdb v2.3.1 does not build together with hashicorp/raft
// v1.8.0.
type boltStore struct {
	database
	fileSnapshots
	format codec.MsgpackHandle
}

func (s *boltStore) LastIndex() (last uint64, err error) {
	err = s.view(logBucket, func(b *bbolt.Bucket) error {
		if key, _ := b.Cursor().Last(); key != nil {
			last = binary.BigEndian.Uint64(key)
		}
		return nil
	})
	return last, err
}

func (s *boltStore) GetLog(index uint64, log *raft.Log) error {
	return s.view(logBucket, func(b *bbolt.Bucket) error {
		value := b.Get(binary.BigEndian.AppendUint64(nil, index))
		if value == nil {
			return raft.ErrLogNotFound
		}
		return codec.NewDecoderBytes(append([]byte(nil), value...), &s.format).Decode(log)
	})
}
