package afloat

import (
	"context"
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/replica"
)

// StartChecksum has every replica compute a checksum of its state at one index, which it returns. Writes
// go on meanwhile. Ask each replica for its own with [Group.Checksum]. Only the leader can do it.
func (g *Group) StartChecksum(ctx context.Context) (index uint64, err error) {
	var marker atomic.Uint64
	err = g.run(ctx, replica.StartChecksum(&marker))
	return marker.Load(), err
}

// Checksum waits for the SHA-256 of what this replica's state machine wrote as a snapshot, at the index that
// [Group.StartChecksum] returned. So equal states give equal checksums only if they give equal snapshots.
// It fails with [ErrBusy] if the replica was busy with a snapshot that it could not give up at that index: start again.
func (g *Group) Checksum(ctx context.Context, index uint64) ([]byte, error) {
	var result atomic.Pointer[replica.StateChecksum]
	if err := g.run(ctx, replica.AwaitChecksum(index, &result)); err != nil {
		return nil, err
	}
	return result.Load().Sum[:], nil
}
