package raft

import "github.com/afloat-raft/afloat/backend"

// Limits names every size that bounds a message, a queue or a table, in this package and in those above it. Production always runs
// with [DefaultLimits]. The simulator draws much smaller limits, so that short runs reach what happens at each bound. Every field is
// at least 1.
type Limits struct {
	// AppendBytes bounds one append message, unless a single entry is larger.
	AppendBytes int
	// InFlightBytes is how far a leader runs ahead of a follower's acknowledgements.
	InFlightBytes int
	// LoadBytes is how much of the stored log is read at a time, to replay it or to send it to a follower that is behind. Only about
	// that much is then in flight, so that catching up leaves room for other work.
	LoadBytes int
	// Admission control bounds the bytes of writes in flight with windows. WindowBytes is the minimum size of a window
	// that groups share, and the minimum sum of the windows of an event loop's groups. A larger write counts as large.
	// Idle groups may exceed a shared window by OvertakeBytes: see window.go in package replica.
	WindowBytes, OvertakeBytes int
	// LateBytes bounds the entries that an event loop's leaders hold back, for batching, from the followers on one host
	// that their quorums do not need. CalmBatches is how many batches go to every follower at once after a start, and
	// after holding back has delayed a batch. See prompt.go.
	LateBytes, CalmBatches int
	// GraceBytes is how many bytes of entries an event loop's followers still accept from their leaders after the disk
	// has run out of room for any entry.
	GraceBytes int
	// Questions bounds the requests for a read index that a leader holds. It drops any more, and their askers repeat them.
	Questions int

	// Permits bounds how many of an event loop's replicas may campaign, transfer their leadership or be woken at a
	// time. The bound applies to each degree of urgency separately: see permit.go in package replica.
	Permits int
	// SweepReplicas is how many replicas an event loop ticks or reviews before it turns to other work. An event loop
	// with more replicas is called dense: see tick.go in package replica.
	SweepReplicas int

	// ApplyBytes bounds one job of a state machine, so that a hot group takes turns with the others.
	ApplyBytes int
	// Queries bounds the queries that run at once on a state machine that allows several.
	Queries int
	// PutOffBytes bounds the committed entries that a follower chooses not to apply yet, since it must apply them before it can serve
	// as leader. It is at most ApplyBytes, so that one job applies all that was put off.
	PutOffBytes int

	// MinKeepBytes and MaxKeepBytes bound a replica's share of the log that its host keeps.
	MinKeepBytes, MaxKeepBytes int64
	// ChunkBytes is how much of a snapshot one message carries. All hosts must agree on this size, and it must divide
	// backend.ChunkBytes.
	ChunkBytes int64
	// PullChunks bounds the chunks that a snapshot transfer has requested at a time. Each transfer gets one, and a
	// host's transfers from the same peer share the rest, so that their chunks fit the send queue of that peer's
	// connection for bulk data.
	PullChunks int
	// ServedChunks bounds the snapshot chunks that an event loop reads for its peers at a time.
	ServedChunks int

	// Sessions bounds the clients that a group remembers, SessionRecords the requests of
	// one client, and Records the requests of all. These three decide which requests are
	// refused, so all replicas must agree on them: changing one needs a new protocol level.
	Sessions, SessionRecords, Records int
	// ResultBytes bounds the results of requests that a group keeps. Those results are a cache: losing one never changes whether a
	// request runs.
	ResultBytes int
}

// DefaultLimits returns the limits of production.
func DefaultLimits() Limits {
	return Limits{
		AppendBytes:   512 << 10,
		InFlightBytes: 4 << 20,
		LoadBytes:     256 << 10,
		GraceBytes:    64 << 10,
		Questions:     4096,

		Permits:       1024,
		SweepReplicas: 1024,
		LateBytes:     32 << 10,
		CalmBatches:   256,

		WindowBytes:   16 << 10,
		OvertakeBytes: 64 << 10,

		ApplyBytes:  1 << 20,
		Queries:     64,
		PutOffBytes: 256 << 10,

		MinKeepBytes: 256 << 10,
		MaxKeepBytes: 64 << 20,
		ChunkBytes:   backend.ChunkBytes,
		PullChunks:   12,
		ServedChunks: 16,

		Sessions:       4096,
		SessionRecords: 16384,
		Records:        65536,
		ResultBytes:    8 << 20,
	}
}

// These sizes bound how long a piece of work takes.
const (
	// PieceBytes is how much of a snapshot a state machine reads or writes between two chances to yield.
	PieceBytes = 64 << 10
	// WeighBytes bounds how many bytes of a state machine's state are read in each election timeout to measure its
	// size.
	WeighBytes = 1 << 20
)

// These bounds are multiples or fractions of MaxPendingBytes, the limit on the bytes of an event loop's unfinished
// requests.
const (
	// CacheFactor bounds the synced log that stays in memory, as a multiple of MaxPendingBytes.
	CacheFactor = 2
	// UnsyncedFactor bounds the writes that wait for the disk. Each leader may send 1/CreditParts of the remaining
	// room, which is its credit. Beyond DropFactor a follower drops appends, since their leaders have ignored their
	// credit.
	UnsyncedFactor, CreditParts, DropFactor = 2, 4, 8
	// The requests of busy groups share 1/BusyParts of MaxPendingBytes. Groups that each use at most 1/ModestParts
	// get half as much again.
	BusyParts, ModestParts = 2, 1024
	// The disk counts as crowded while more than 1/CrowdedParts of MaxPendingBytes waits to be written.
	CrowdedParts = 128
)
