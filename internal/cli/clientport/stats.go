package clientport

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/kv"
)

// statsPoll is how often a host asks a door in another process for its figures.
const statsPoll = 2 * time.Second

// Connections returns how many are open on the port, to its door or straight to its host. It does not block.
func (p *Port) Connections() int {
	return p.lastDoorStats().Connections + p.Door.Local.Stats().Connections
}

// UnmarkedWriters returns those of the door and of the host. It does not block.
func (p *Port) UnmarkedWriters() []kv.UnmarkedWriter {
	return slices.Concat(p.lastDoorStats().UnmarkedWriters, p.Door.Local.Stats().UnmarkedWriters)
}

// lastDoorStats never waits for the door's process, which may be frozen.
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
		stats, _ := p.DoorStats() // A door that does not answer serves nobody.
		p.polled.Store(&stats)
	}
}
