package replica

// Usage is how much a shard holds of each bounded resource. An idle shard holds none, so any other value on an idle
// shard is a leak.
type Usage struct {
	// Writes counts the batches that the store has not synced yet.
	Writes int
	// Places counts the places in the background scheduler that are taken or waited for.
	Places int
	// Chunks counts the snapshot chunks that are being read for peers.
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

// Advances returns how often the event loop has processed a replica. Together with the messages, that is a measure of
// its work.
func (s *Shard) Advances() int { return s.advances }
