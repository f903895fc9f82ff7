package status

// Checksum is what one replica had computed when it came to an index of its group's log.
type Checksum struct {
	Index uint64
	// State is the SHA-256 of what the kind's Checksum wrote, if ByKind is set, and otherwise of what the state machine's Snapshot wrote.
	State  [32]byte
	ByKind bool
	// Results covers the commands that the replica has run since its state machine was last opened or restored. It is in the order of the log.
	// Recent commands all have a mark, and older ones have fewer the older they are. Replicas keep the marks of the same entries.
	Results []ResultMark
}

// ResultMark is the sum of the hashes of a replica's results, up to an entry. Each replica's sum has a start of its own.
// So two replicas gave the same results between two marks if their sums grew by the same amount.
type ResultMark struct {
	Index uint64 `json:"i"`
	Sum   uint32 `json:"s"`
}
