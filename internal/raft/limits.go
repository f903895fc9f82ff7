package raft

import "github.com/afloat-raft/afloat/backend"

// Limits names every size that bounds a message, a queue or a table, in this package
// and in package replica. Production always runs with [DefaultLimits]. The simulator
// draws much smaller ones, so that short runs reach what happens at each bound.
// Every field is at least 1.
type Limits struct {
	// AppendBytes bounds one append message, unless a single entry is larger.
	AppendBytes int
	// InFlightBytes is how far a leader runs ahead of a follower's acknowledgements.
	InFlightBytes int
	// LoadBytes is how much of the stored log to read at a time, to replay it or for a follower
	// that is behind. Only about that much is in flight, so that catching up stays gentle.
	LoadBytes int
	// WindowBytes is the least that a shared window comes down to, and those of a shard's groups all together. A write is
	// large if it is more than that. Idle groups may pass a shared window by OvertakeBytes: see window.go in package replica.
	WindowBytes, OvertakeBytes int
	// GatherBytes is about as much as it pays to gather for one message.
	GatherBytes int
	// GraceBytes is how much a shard still takes from its leaders once its disk has no room for any entry.
	GraceBytes int
	// Questions bounds the ReadIndex requests that a leader holds. Askers repeat theirs.
	Questions int

	// ApplyBytes bounds one job of a state machine, so that a hot group takes turns with the others.
	ApplyBytes int
	// Queries bounds those that run at once on a state machine that allows several.
	Queries int
	// PutOffBytes bounds what a follower has yet to apply by choice, which it must before it can lead.
	// It is at most ApplyBytes, so that one job applies all that was put off.
	PutOffBytes int

	// MinKeepBytes and MaxKeepBytes bound a replica's share of the log that its host keeps.
	MinKeepBytes, MaxKeepBytes int64
	// ChunkBytes is how much of a snapshot one message carries. All hosts must agree on
	// it, and it must divide backend.ChunkBytes.
	ChunkBytes int64
	// ServedChunks bounds the snapshot chunks that a shard reads for its peers at a time.
	ServedChunks int

	// Sessions bounds the clients that a group remembers, SessionRecords the requests of
	// one client, and Records the requests of all. These three decide which requests are
	// refused, so all replicas must agree on them: changing one needs a new protocol level.
	Sessions, SessionRecords, Records int
	// ResultBytes bounds the results that a group keeps. They are a cache: losing one
	// never changes whether a request runs.
	ResultBytes int
}

// DefaultLimits returns the limits of production.
func DefaultLimits() Limits {
	return Limits{
		AppendBytes:   512 << 10,
		InFlightBytes: 4 << 20,
		LoadBytes:     256 << 10,
		GatherBytes:   64 << 10,
		GraceBytes:    64 << 10,
		Questions:     4096,

		WindowBytes:   16 << 10,
		OvertakeBytes: 64 << 10,

		ApplyBytes:  1 << 20,
		Queries:     64,
		PutOffBytes: 256 << 10,

		MinKeepBytes: 256 << 10,
		MaxKeepBytes: 64 << 20,
		ChunkBytes:   backend.ChunkBytes,
		ServedChunks: 16,

		Sessions:       4096,
		SessionRecords: 16384,
		Records:        65536,
		ResultBytes:    8 << 20,
	}
}

// Sizes of work that are set against time.
const (
	// PieceBytes is how much of a snapshot a state machine reads or writes between two chances to yield.
	PieceBytes = 64 << 10
	// WeighBytes bounds the state that is weighed again and again, in an election timeout.
	WeighBytes = 1 << 20
)

// These bounds are multiples or fractions of a shard's MaxPendingBytes.
const (
	// CacheFactor bounds the synced log that stays in memory.
	CacheFactor = 2
	// UnsyncedFactor bounds the writes that wait for the disk. Each leader's credit is 1/CreditParts of
	// what is left of that. Beyond DropFactor, a follower drops appends, whose leaders have ignored their credit.
	UnsyncedFactor, CreditParts, DropFactor = 2, 4, 8
	// Busy groups share 1/BusyParts for their requests. The rest is for groups that each ask for 1/ModestParts at most.
	BusyParts, ModestParts = 2, 1024
	// The disk is crowded while more than 1/CrowdedParts waits for it.
	CrowdedParts = 128
)
