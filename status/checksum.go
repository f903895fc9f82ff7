package status

// Checksum is a replica's hash of its state, and of its commands' results, at one index of its group's log. Replicas
// are compared by it.
type Checksum struct {
	Index uint64
	// State is the SHA-256 of what the kind's Checksum wrote, if ByKind is set, and otherwise of what the state machine's Snapshot wrote.
	State  [32]byte
	ByKind bool
	// Results are samples of a running sum over the results of the commands that the replica has run since its state
	// machine was last opened or restored. They are in log order. Every recent command has a sample, and the samples
	// get sparser with age. All replicas keep samples for the same entries.
	Results []ResultMark
}

// ResultMark is the sum of the hashes of a replica's results up to an index. Replicas begin their sums at different
// indexes, so only differences can be compared: two replicas gave the same results between two marks if their sums grew
// by the same amount.
type ResultMark struct {
	Index uint64 `json:"i"`
	Sum   uint32 `json:"s"`
}
