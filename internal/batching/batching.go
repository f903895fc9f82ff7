// Package batching is the only place that delays a write in order to batch it with others. It decides when a shard
// releases its waiting requests, and when the store syncs their changes: at once while CPU, disk operations and packets
// are plentiful, and otherwise in batches.
//
// Whichever resource runs short, the symptom is stalls: a quota serves everything at once until it is spent, and then
// nothing. When stalls fill enough time to set the 99th percentile, the host releases requests, and syncs, only once in
// each period (scarcity.go). A period is cut short when a peer's batch arrives, which brings hosts that share groups
// into step without any common clock. Their batches then share packets and syncs.
//
// A host also batches while it keeps waiting for a processor, stalls or not (contention.go).
//
// At peak load nothing stalls, but the disk has a queue. New writes would wait in that queue anyway, so they wait here
// instead, where they can be combined into fewer messages.
package batching

import (
	"github.com/afloat-raft/afloat/internal/try"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fullBatch is the number of waiting requests that are released without waiting for more.
	fullBatch = 32
	// fullSyncBytes is the number of bytes that are synced without waiting for more.
	fullSyncBytes = 256 << 10
	// While the disk has a queue, new writes are held until they amount to 1/queueShare of the queued bytes, or for
	// maxQueueWait. They would have waited several times as long in the queue.
	queueShare, maxQueueWait = 4, 25 * time.Millisecond
	// maxPeers is the number of peers above which requests are not held, since a batch would have too few for each peer
	// to be worth the wait.
	maxPeers = 16
)

// Host is what the batchers of one host share, as its shards share its disk and its processors. The zero value is ready.
type Host struct {
	// Starvation returns the factor by which waiting for a processor has lately slowed the process down. If it is nil,
	// the host batches only for stalls.
	Starvation func() float64

	// calmFrom is the time at which batching stops, as an atomic copy of the later of spellEnd and steadyUntil. With it,
	// a host that is not batching takes no lock.
	calmFrom  atomic.Int64
	contended atomic.Bool

	mu sync.Mutex
	scarcity
	// The host batches with at least steadyPeriod until steadyUntil.
	steadyPeriod, steadyUntil time.Duration
	// periodAt is when the current period began. syncAt is the time of the latest sync, which may be in the future, and
	// syncBytes is that sync's size.
	periodAt, syncAt time.Duration
	syncBytes        int
}

func (h *Host) unlock() {
	h.calmFrom.Store(int64(max(h.spellEnd, h.steadyUntil)))
	h.mu.Unlock()
}

// period returns the current batching period, which is 0 while the host is not batching. The caller holds h.mu.
func (h *Host) period(now time.Duration) time.Duration {
	return max(h.scarcity.period(now), h.steadily(now))
}

// Batcher decides when one event loop (shard) releases its waiting requests, and belongs to that loop's goroutine. All
// of a host's batchers must be given the times of one clock.
type Batcher struct {
	host  *Host
	now   time.Duration
	peers int
	// holding means that requests are waiting for the end of the batching period that began at heldIn.
	holding bool
	heldIn  time.Duration
	// writtenAt is when writes were last released, and requestAt when a request last arrived or was committed.
	writtenAt, requestAt time.Duration
	usual                time.Duration // about the median time of a commit
	contention           contention
}

// NewBatcher returns the batcher for one of the host's shards.
func (h *Host) NewBatcher() *Batcher { return &Batcher{host: h} }

// Advance moves the clock.
func (b *Batcher) Advance(now time.Duration) { b.now = now }

// SetPeers says how many hosts this shard shares groups with.
func (b *Batcher) SetPeers(peers int) { b.peers = peers }

func (b *Batcher) calm() bool { return b.now >= time.Duration(b.host.calmFrom.Load()) }

// holdsRequests reports whether requests are held until the next period. A host with many peers holds no requests, but
// still batches its syncs.
func (b *Batcher) holdsRequests() bool { return !b.calm() && b.peers <= maxPeers }

// Period returns the least time between two batches, unless a peer's batch cuts it short. It is 0 while nothing is
// scarce.
func (b *Batcher) Period() time.Duration {
	if !b.holdsRequests() {
		return 0
	}
	b.host.mu.Lock()
	defer b.host.unlock()
	return b.host.period(b.now)
}

// Committed notes how long a commit took, from the release of its batch.
func (b *Batcher) Committed(took time.Duration) {
	b.requestAt, b.contention.unanswered = b.now, false
	b.Waited(took)
	if step := b.usual/16 + time.Microsecond; took > b.usual {
		b.usual += step
	} else {
		b.usual -= step
	}
}

// Waited notes a wait that has just ended, such as that of a timer which fired late. A long enough wait counts as a
// stall.
func (b *Batcher) Waited(took time.Duration) {
	if try.Now().NoSpell {
		b.host.mu.Lock()
		b.host.scarcity = scarcity{}
		b.host.unlock()
		return
	}
	if took < 2*b.usual+minStall {
		return
	}
	b.host.mu.Lock()
	defer b.host.unlock()
	b.host.noteStall(b.now, took, b.now-b.requestAt <= time.Second)
}

// Arrived notes new requests.
func (b *Batcher) Arrived(requests int) {
	if requests == 0 {
		return
	}
	if b.requestAt = b.now; b.holdsRequests() {
		b.host.mu.Lock()
		defer b.host.unlock()
		b.host.noteArrivals(b.now, b.now-b.host.periodAt, requests)
	}
}

// Waiting describes a shard's waiting requests, for [Batcher.Release].
type Waiting struct {
	Reads, Writes, WriteBytes int
	// QueuedBytes is the size of the shard's earlier requests, if many of those are queued for the disk.
	QueuedBytes int
	// PeerBatch says that another host's writes have just arrived.
	PeerBatch bool
}

// Release reports whether the waiting reads, and the waiting writes, should be released now. If any are held, the
// caller must call Release again by the deadline.
func (b *Batcher) Release(w Waiting) (reads, writes bool, deadline time.Duration) {
	reads, writes, deadline = b.release(w)
	b.contention.noteWrites(w.Writes, writes)
	return reads, writes, deadline
}

func (b *Batcher) release(w Waiting) (reads, writes bool, deadline time.Duration) {
	if !b.holdsRequests() {
		b.holding = false
	} else if wait, periodEnd := b.awaitPeriod(w.Reads+w.Writes, w.PeerBatch); wait {
		return false, false, periodEnd
	}
	if deadline = b.writtenAt + maxQueueWait; w.WriteBytes*queueShare < w.QueuedBytes && b.now < deadline {
		return true, false, deadline
	}
	b.writtenAt = b.now
	return true, true, 0
}

// awaitPeriod begins the host's next period if that is due. It reports whether the requests must wait until the period ends.
func (b *Batcher) awaitPeriod(requests int, peerBatch bool) (wait bool, end time.Duration) {
	h := b.host
	h.mu.Lock()
	defer h.unlock()
	if !b.holding {
		b.heldIn = h.periodAt
	}
	period, since := h.period(b.now), b.now-h.periodAt
	if requests > 0 && since >= period || peerBatch && since >= period/2 {
		h.periodAt = b.now
	}
	wait = h.periodAt == b.heldIn && requests < fullBatch
	b.holding = wait && requests > 0
	return wait, h.periodAt + period
}

// SyncDelay returns how long the store should wait before it syncs so many more bytes.
func (b *Batcher) SyncDelay(bytes int) time.Duration {
	if b.calm() {
		return 0
	}
	h := b.host
	h.mu.Lock()
	defer h.unlock()
	if b.now > h.syncAt {
		// The first sync of a batching period is delayed a little, so that it also covers the peers' batches that will
		// follow. Those of busy machines take longer to come. Only stalls limit the host to one sync in a period, since
		// a batch that just misses it waits for the next.
		spacing := h.scarcity.period(b.now)
		h.syncAt, h.syncBytes = max(b.now, h.syncAt+spacing, h.periodAt+max(spacing/8, h.steadily(b.now)*try.Now().Linger/16)), 0
	}
	if h.syncBytes += bytes; h.syncBytes >= fullSyncBytes {
		h.syncAt = b.now
	}
	return h.syncAt - b.now
}
