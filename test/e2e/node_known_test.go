//go:build known_failures

package e2e

import (
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// ioredis writes to a connection that has closed meanwhile, until a write fails. It then sends again first
// the commands that it had not written, and only then the others. See journal/limits/impossible-stock-clients.md.
func TestIoredisKeepsAKeysOrderThoughItStallsWhileAHostRestarts(t *testing.T) {
	r, send := newNodeRig(t, "ioredis")
	r.checkPipelineStalledForARestart(largePipeline{Prefix: "after", Steps: 1000, Keys: 100}, send)
}

// node-redis fails the commands that it has written to the closed connection, and sends the rest on a new one.
// The stall only makes certain that it writes before it has seen the close.
func TestNodeRedisRunsNothingBehindCommandsThatMetAClosingConnection(t *testing.T) {
	r, send := newNodeRig(t, "node-redis")
	r.checkPipelineStalledForARestart(largePipeline{Prefix: "after", Steps: 1000, Keys: 100, Bytes: 10_000}, send)
}

func (r *stockRig) checkPipelineStalledForARestart(p largePipeline, send func(largePipeline) (pipelineResult, error)) {
	p.Stall = filepath.Join(r.TempDir(), "stall")
	r.check(os.WriteFile(p.Stall, nil, 0o600))
	var sending sync.WaitGroup
	defer sending.Wait()
	defer os.Remove(p.Stall)
	sending.Go(func() { r.checkPipeline(p, send) })
	r.check(r.Stop(r.ctx, 1))
	r.revive(1)
}

// The client itself writes DEL and MSET behind commands that were issued after them. See journal/bugs/service/service-40-node-redis-sends-del-late.md.
func TestNodeRedisKeepsADeleteAheadOfTheNextCommandForItsKey(t *testing.T) {
	r, _ := newNodeRig(t, "node-redis")
	host, port, _ := net.SplitHostPort(r.ClientAddrs()[0])
	out, err := r.command("node", stockScripts+"/delete.js", host, port).Output()
	if r.check(err); string(out) != "set last\n" {
		t.Errorf("the key holds %q", out)
	}
}
