package replica

import (
	"math"
	"time"

	"github.com/afloat-raft/afloat/internal/batching"
)

// Intake holds a shard's new requests until its Batcher releases them, so that they share messages and syncs.
type Intake struct {
	Shard   *Shard
	Batcher *batching.Batcher

	proposals []*Proposal
	reads     []Read
	bytes     int // the total size of proposals
}

// Take must be called in each iteration of the event loop, with the requests that have arrived. peerBatch means that
// entries from a peer have arrived too. It returns the time on the batcher's clock by which it must be called again.
func (in *Intake) Take(proposals []*Proposal, reads []Read, peerBatch bool) (againAt time.Duration) {
	in.proposals, in.reads = append(in.proposals, proposals...), append(in.reads, reads...)
	in.Batcher.Arrived(len(proposals) + len(reads))
	for _, p := range proposals {
		in.bytes += p.Bytes()
	}
	readsLeave, writesLeave, deadline := in.Batcher.Release(batching.Waiting{
		Reads: len(in.reads), Writes: len(in.proposals), WriteBytes: in.bytes, PeerBatch: peerBatch, QueuedBytes: in.Shard.QueuedBytes(),
	})
	if in.release(readsLeave, writesLeave); len(in.proposals)+len(in.reads) == 0 {
		return math.MaxInt64
	}
	return deadline
}

// ReleaseAll gives the shard every request that waits.
func (in *Intake) ReleaseAll() { in.release(true, true) }

func (in *Intake) release(reads, writes bool) {
	if writes {
		for _, p := range in.proposals {
			in.Shard.Propose(p)
		}
		in.proposals, in.bytes = emptied(in.proposals), 0
	}
	if reads {
		for _, q := range in.reads {
			in.Shard.Read(q)
		}
		in.reads = emptied(in.reads)
	}
}
