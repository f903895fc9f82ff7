package kv

import (
	"time"

	"github.com/afloat-raft/afloat/kv/internal/front"
)

// Stats are the current load of a [Door] or a [Server], and its counters since it was created.
type Stats struct {
	Connections int `json:"connections"`
	// BufferedBytes is the memory that commands and replies take now. MaxBufferedBytes limits it.
	BufferedBytes int64 `json:"buffered_bytes"`
	// These count connections: those that were served, those refused at MaxConnections, and those ended by StallTimeout.
	Accepted uint64 `json:"accepted"`
	Refused  uint64 `json:"refused"`
	Stalled  uint64 `json:"stalled"`
	// These count commands.
	Reads  uint64 `json:"reads"`
	Writes uint64 `json:"writes"`
	// Batches counts the log entries that carried several commands, and BatchedCommands those commands.
	Batches         uint64 `json:"batches"`
	BatchedCommands uint64 `json:"batched_commands"`
	// Errors counts the error replies by their first word, such as UNKNOWN.
	Errors map[string]uint64 `json:"errors"`
	// UnmarkedWriters are the clients of the last hour whose writes were refused with UNSAFE, or would have been
	// without AllowUnmarkedWrites. It has at most the latest 64. A server's list includes the clients that standalone
	// proxies have reported to it.
	UnmarkedWriters []UnmarkedWriter `json:"unmarked_writers,omitempty"`
}

// UnmarkedWriter is a client, identified by its machine and library, that has sent a write which it might send twice.
type UnmarkedWriter struct {
	// Machine is the client's IP address. If another proxy has reported a loopback address, @ and the name of that
	// proxy's machine follow it.
	Machine string `json:"machine"`
	// Library is the name that it gave with CLIENT SETINFO. redis-cli and old libraries give none.
	Library string `json:"library"`
	// Last is the time of its last such write, to within a second.
	Last time.Time `json:"last"`
}

func statsOf(f *front.Front) Stats {
	s := f.Stats()
	stats := Stats{
		Connections: s.Connections, BufferedBytes: s.BufferedBytes, Accepted: s.Accepted, Refused: s.Refused, Stalled: s.Stalled,
		Reads: s.Reads, Writes: s.Writes, Batches: s.Batches, BatchedCommands: s.BatchedCommands, Errors: s.Errors,
	}
	for _, w := range s.UnmarkedWriters {
		stats.UnmarkedWriters = append(stats.UnmarkedWriters, UnmarkedWriter(w))
	}
	return stats
}
