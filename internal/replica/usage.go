package replica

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

// Advances returns how often the shard has advanced a replica. Together with the messages, that is a measure of its work.
func (s *Shard) Advances() int { return s.advances }
