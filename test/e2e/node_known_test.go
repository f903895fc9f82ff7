//go:build known_failures

package e2e

import (
	"net"
	"testing"
)

// The client itself writes DEL and MSET behind commands that were issued after them. See journal/bugs/service/service-40-node-redis-sends-del-late.md.
func TestNodeRedisKeepsADeleteAheadOfTheNextCommandForItsKey(t *testing.T) {
	r, _ := newNodeRig(t, "node-redis")
	host, port, _ := net.SplitHostPort(r.ClientAddrs()[0])
	out, err := r.command("node", stockScripts+"/delete.js", host, port).Output()
	if r.check(err); string(out) != "set last\n" {
		t.Errorf("the key holds %q", out)
	}
}
