package clientport

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/kv"
)

// statsPoll is how often a host asks a proxy in another process for its statistics.
const statsPoll = 2 * time.Second

// Connections returns how many client connections are open on the port, to the proxy or directly to the host. It does
// not block.
func (p *Port) Connections() int {
	return p.lastDoorStats().Connections + p.Door.Local.Stats().Connections
}

// UnmarkedWriters returns the clients that have sent the proxy or the host a write which might be applied twice. It
// does not block.
func (p *Port) UnmarkedWriters() []kv.UnmarkedWriter {
	return slices.Concat(p.lastDoorStats().UnmarkedWriters, p.Door.Local.Stats().UnmarkedWriters)
}

// lastDoorStats returns the proxy's latest known statistics. It never waits for the proxy's process, which may be
// frozen.
func (p *Port) lastDoorStats() kv.Stats {
	if door := p.door.Load(); door != nil {
		return door.Stats()
	}
	if stats := p.polled.Load(); stats != nil {
		return *stats
	}
	return kv.Stats{}
}

func (p *Port) pollStats(ctx context.Context) {
	for more := true; more; more = pause(ctx, statsPoll) {
		stats, _ := p.DoorStats() // A proxy that does not answer serves nobody, so its statistics are zero.
		p.polled.Store(&stats)
	}
}
