package dispatch

import (
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// PingGap is the least time between two pings of a host that has failed or fallen silent.
const PingGap = 100 * time.Millisecond

// Wire carries operations to one host. Its methods never block.
type Wire[O, R any] interface {
	// Send sends an operation, and keeps no pointer to it. After an error, nothing was sent and w is not called.
	// Otherwise w is called once, on another goroutine.
	Send(op *O, id afloat.RequestID, w Waiter[O, R]) error
	// Ping sends any request that the host will answer, to find out whether it is reachable again.
	Ping()
}

// Waiter receives the outcome of an operation that was sent.
type Waiter[O, R any] interface {
	Answered(from *Host[O, R], a Answer[R])
}

// Host is what a client knows of one host's health. All groups share it. Its [Wire] must call [Host.Heard] and [Host.Failed].
type Host[O, R any] struct {
	wire  Wire[O, R]
	epoch time.Time // lets a monotonic time be kept in an atomic integer

	suspect       atomic.Bool
	heard, pinged atomic.Int64 // since epoch
}

// NewHost returns a host that is reached over a wire.
func NewHost[O, R any](wire Wire[O, R]) *Host[O, R] {
	return &Host[O, R]{wire: wire, epoch: time.Now()}
}

// Wire returns what the host is reached over.
func (h *Host[O, R]) Wire() Wire[O, R] { return h.wire }

// Heard notes that the host has answered something.
func (h *Host[O, R]) Heard() {
	h.heard.Store(int64(time.Since(h.epoch)))
	if h.suspect.Load() { // An unconditional store would invalidate the cache line that every sender reads.
		h.suspect.Store(false)
	}
}

// Failed notes that a connection to the host has broken, or could not be made.
func (h *Host[O, R]) Failed() {
	h.pinged.Store(int64(time.Since(h.epoch)))
	h.suspect.Store(true)
}

// Suspect reports whether the host has failed or fallen silent since it last answered.
func (h *Host[O, R]) Suspect() bool { return h.suspect.Load() }

// Usable reports false if the host has failed or fallen silent since it last answered. It pings such a host, at most
// once in each [PingGap], so that the host can recover without any request being risked on it.
func (h *Host[O, R]) Usable() bool {
	if !h.suspect.Load() {
		return true
	}
	now, pinged := time.Since(h.epoch), h.pinged.Load()
	if now-time.Duration(pinged) >= PingGap && h.pinged.CompareAndSwap(pinged, int64(now)) {
		h.wire.Ping()
	}
	return false
}

// untried reports whether the host has neither answered nor failed yet.
func (h *Host[O, R]) untried() bool { return h.heard.Load() == 0 && !h.suspect.Load() }

// silentSince reports whether the host has answered nothing, for any group, since the given time.
func (h *Host[O, R]) silentSince(then time.Time) bool {
	return time.Duration(h.heard.Load()) < then.Sub(h.epoch)
}

// doubt marks the host as suspect if it has answered nothing since the given time.
func (h *Host[O, R]) doubt(since time.Time) {
	if h.silentSince(since) {
		h.suspect.Store(true)
	}
}
