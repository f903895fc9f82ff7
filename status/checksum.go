package status

import "github.com/afloat-raft/afloat/backend"

// Checksum is a replica's hash of its state, and of its commands' results, at one index of its group's log. Replicas
// are compared by it.
type Checksum struct {
	Index uint64
	// State is the SHA-256 of what the kind's Checksum wrote, if ByKind is set, and otherwise of what the state machine's Snapshot wrote.
	// It is zero if a [ChecksumPlan] has asked the replica only for Quick.
	State [32]byte
	// Quick is the XXH3-128 of the same bytes, seeded with Index. It is zero unless a [ChecksumPlan] has asked for it.
	Quick  [16]byte
	ByKind bool
	// Results are samples of a running sum over the results of the commands that the replica has run since its state
	// machine was last opened or restored. They are in log order. Every recent command has a sample, and the samples
	// get sparser with age. All replicas keep samples for the same entries.
	Results []ResultMark
	// Replies are the results that the replica keeps for retries, in no order. Two replicas need not keep the same ones.
	Replies []Reply
}

// Reply is the hash of the result of the command at an index.
type Reply struct {
	Index uint64 `json:"i"`
	Sum   uint32 `json:"s"`
}

// ChecksumPlan says which replicas hash their state for one comparison, and how. A replica that it does not name hashes
// nothing. Versions up to 0.1.0 ignore it, and give a SHA-256, so compare only the kinds of sum that replicas have given.
type ChecksumPlan struct {
	// Quick are the hosts that compute Checksum.Quick, which takes a tenth of the time of a SHA-256. Both are those that
	// compute Checksum.State as well, and so can be compared with either kind.
	Quick, Both []backend.HostID
}

// ResultMark is the sum of the hashes of a replica's results up to an index. Replicas begin their sums at different
// indexes, so only differences can be compared: two replicas gave the same results between two marks if their sums grew
// by the same amount.
type ResultMark struct {
	Index uint64 `json:"i"`
	Sum   uint32 `json:"s"`
}
