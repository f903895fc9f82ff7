package clientport

import (
	"context"
	"time"
)

// connectionsPoll is how often a host asks a door in another process for its number of connections.
const connectionsPoll = 2 * time.Second

// Connections returns how many are open on the port, to its door or straight to its host. It never waits for the door's process, which may be frozen.
func (p *Port) Connections() int {
	atDoor := int(p.doorConnections.Load())
	if door := p.door.Load(); door != nil {
		atDoor = door.Stats().Connections
	}
	return atDoor + p.Door.Local.Stats().Connections
}

func (p *Port) pollConnections(ctx context.Context) {
	for more := true; more; more = pause(ctx, connectionsPoll) {
		stats, _ := p.DoorStats() // A door that does not answer serves none.
		p.doorConnections.Store(int64(stats.Connections))
	}
}
