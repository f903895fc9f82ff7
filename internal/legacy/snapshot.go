package legacy

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// snapshotConverter stores a snapshot of the first format, whose session table has no hashes of commands.
// It holds the table and one chunk in memory. The state machine's bytes pass through unchanged.
type snapshotConverter struct {
	dst backend.Backend
	// unread is how many of the old snapshot's bytes are still to come.
	unread int64
	// pending has the bytes that are not stored yet. Until converted is set, they are the beginning of the old
	// snapshot.
	pending   []byte
	converted bool

	size int64
	sum  hash.Hash
}

func newSnapshotConverter(dst backend.Backend, size int64) *snapshotConverter {
	return &snapshotConverter{dst: dst, unread: size, sum: sha256.New()}
}

func (s *snapshotConverter) add(blob backend.BlobID, chunk []byte) error {
	s.pending, s.unread = append(s.pending, chunk...), s.unread-int64(len(chunk))
	if !s.converted {
		if size, n := binary.Uvarint(s.pending); s.unread > 0 && size > uint64(len(s.pending)-n) {
			return nil
		}
		r := field.NewReader(s.pending)
		table, err := convertSessions(r.Bytes())
		if err != nil {
			return fmt.Errorf("%w: the snapshot's session table: %w", backend.ErrDamaged, err)
		}
		s.pending, s.converted = append(field.AppendBytes(nil, table), r.Rest()...), true
	}
	for len(s.pending) >= backend.ChunkBytes || s.unread == 0 && len(s.pending) > 0 {
		next := s.pending[:min(len(s.pending), backend.ChunkBytes)]
		if err := s.dst.AppendChunk(blob, int(s.size/backend.ChunkBytes), next); err != nil {
			return err
		}
		s.sum.Write(next)
		s.pending, s.size = s.pending[len(next):], s.size+int64(len(next))
	}
	return nil
}

// describe sets a header's size and checksum to those of the converted snapshot.
func (s *snapshotConverter) describe(header *backend.Snapshot) {
	header.Size, header.Sum = s.size, [sha256.Size]byte(s.sum.Sum(nil))
}

// convertSessions gives each record of a session table the hash 0, which matches any command.
func convertSessions(old []byte) (table []byte, _ error) {
	r := field.NewReader(old)
	number := func() uint64 {
		n := r.Uint()
		table = field.AppendUint(table, n)
		return n
	}
	count := func() int {
		n := r.Count(1)
		table = field.AppendUint(table, n)
		return n
	}
	number() // the highest index that is forgotten
	for range count() {
		_, _, _, _ = number(), number(), number(), number() // the client, done, the highest forgotten index and the last
		for range count() {
			_, _ = number(), number() // the seq and the index
			table = append(table, 0)
			if hasResult := number() == 1; hasResult {
				table = field.AppendBytes(table, r.Bytes())
			}
		}
	}
	return table, r.End()
}
