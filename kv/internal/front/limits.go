package front

import (
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/lobby"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// descriptorShare gives clients half of the process's file descriptors at most. The store and the other ports need the rest.
const descriptorShare = 2

// Limits bound the connections and the memory of clients. A proxy and a host's server that run in one process share
// them.
type Limits struct {
	connections, bytes int
	lobby              *lobby.Lobby
	heldBytes          atomic.Int64
}

// NewLimits returns limits on the number of connections, and on the bytes of commands and replies that they hold
// together.
func NewLimits(connections, bytes int) *Limits {
	return &Limits{connections: connections, bytes: bytes, lobby: lobby.New(connections, descriptorShare)}
}

// hasRoom reports whether a connection that holds some bytes may take more. The more the connection would hold, the
// more of the shared memory it must leave free. So a few stalled clients leave room for the largest command, and many
// still leave room for small ones. Concurrent callers may exceed the limit, by one command each.
func (l *Limits) hasRoom(held, bytes int) bool {
	limit := l.bytes
	switch {
	case held+bytes > resp.MaxCommandBytes+resp.SmallBytes:
		limit -= limit / 4
	case held+bytes > resp.SmallBytes:
		limit -= limit / 16
	}
	return l.heldBytes.Load()+int64(bytes) <= int64(limit)
}

// isShort reports whether memory is so short that large pipelines are refused, or soon will be.
func (l *Limits) isShort() bool {
	return !l.hasRoom(resp.MaxCommandBytes+resp.SmallBytes, l.bytes/16)
}

// connectionBytes is the most that one connection may hold.
func (l *Limits) connectionBytes() int { return l.bytes / 4 }
