//go:build known_failures

package fleet

import (
	"context"
	"net"
	"testing"
	"time"
)

// A first installation with one slip: the Raft ports of hosts 5 and 6 cannot be reached. Their admin ports answer.
func TestAnInitThatCannotFoundSomeGroupEnds(t *testing.T) {
	f := newFleet(t, 6, 2, 3)
	for _, h := range f.file.Hosts {
		config := f.config(h.ID, "v1")
		if h.ID == 5 || h.ID == 6 {
			config.Listen = net.JoinHostPort(f.ip, "0")
		}
		a, err := Start(config, Options{Cluster: f.file})
		f.must(err)
		f.agents[h.ID] = a
	}
	ctx, cancel := context.WithTimeout(f.ctx, 25*time.Second)
	defer cancel()
	_, err := f.newClient(ClientOptions{Patience: 2 * time.Second}).Init(ctx)
	if ctx.Err() != nil {
		t.Fatalf("with a patience of 2s it still waits after 25s: %v", err)
	}
}
