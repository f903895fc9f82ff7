package replica

import (
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Usage is what a shard holds of all that is bounded. At rest it is zero, so
// anything else at rest is a leak.
type Usage struct {
	// Writes are with the store.
	Writes int
	// Places are taken in the scheduler, or waited for.
	Places int
	// Chunks are being read for peers.
	Chunks int
	// Leaving counts the deleted replicas whose state machine is not closed yet.
	Leaving                     int
	PendingBytes, UnsyncedBytes int
}

// Usage returns what the shard holds now.
func (s *Shard) Usage() Usage {
	return Usage{
		Writes: len(s.syncing), Places: s.scheduler.Count(), Chunks: s.serving, Leaving: len(s.leaving),
		PendingBytes: s.pendingBytes, UnsyncedBytes: s.unsyncedBytes,
	}
}

// CheckIdle is for tests, after a Flush. It advances each replica that is idle and waits
// for no time to pass, and returns an error if that sends, saves or starts anything.
func (s *Shard) CheckIdle() (err error) {
	for _, r := range s.ordered {
		// Compaction follows the state of the whole disk, so watchRoom looks for that, idle or not.
		if !r.alive() || !r.idle() || r.idleUntil <= s.nextBeat || r.mayTrim() || r.nextCapture() != captureNothing {
			continue
		}
		running := r.running
		r.advance()
		s.host.Outbox.Drain(func(_ backend.HostID, sent []raft.Message) {
			err = fmt.Errorf("group %d was idle, and had a %v to send", r.group, sent[0].Type)
		})
		if err == nil && (len(s.next.receipts) > 0 || r.running != running || !r.alive()) {
			err = fmt.Errorf("group %d was idle, and had %d writes to save and %d jobs to start", r.group, len(s.next.receipts), r.running-running)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
