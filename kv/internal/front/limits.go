package front

import (
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/lobby"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// descriptorShare gives clients half of the process's file descriptors at most. The store and the other ports need the rest.
const descriptorShare = 2

// sharedFlights is about how many requests of stock clients are in progress at the groups, over all connections. That
// keeps the hosts busy. More would only queue there until they time out, with an unknown outcome.
const sharedFlights = 16 * maxFlights

// Limits bound the connections of clients, their memory and their requests in progress. A proxy and a host's server
// that run in one process share them.
//
// Requests and read-ahead are shared by one rule: a connection may take more while it has less than a fixed fraction of
// what is still free. Busy connections thus converge on equal shares, and leave one more share free for a newcomer.
// See journal/design/proxy-shares.md.
type Limits struct {
	connections, bytes int
	lobby              *lobby.Lobby
	heldBytes          atomic.Int64
	flights            atomic.Int64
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

// mayStart reports whether a connection that has some requests in progress may start another. Alone, it gets maxFlights.
func (l *Limits) mayStart(flying int) bool {
	return int64(flying)*(sharedFlights/maxFlights-1) < sharedFlights-l.flights.Load()
}

// mayReadAhead reports whether a connection that holds some bytes is within its share of the first three quarters of
// the memory. Alone, it gets connectionBytes.
func (l *Limits) mayReadAhead(held int) bool {
	return 2*int64(held) <= int64(l.bytes-l.bytes/4)-l.heldBytes.Load()
}

// isShort reports whether memory is so short that large pipelines are refused, or soon will be.
func (l *Limits) isShort() bool {
	return !l.hasRoom(resp.MaxCommandBytes+resp.SmallBytes, l.bytes/16)
}

// connectionBytes is the most that one connection may hold.
func (l *Limits) connectionBytes() int { return l.bytes / 4 }
