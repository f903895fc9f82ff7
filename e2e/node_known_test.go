//go:build known_failures

package e2e

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat/internal/local"
)

// ioredis does not connect again to a host that closed an idle connection, and sends each command for that
// host to another at random. See journal/service-5-one-host-for-a-key.md.
func TestIoredisKeepsAKeysOrderAfterAHostRestartedWhileItWasIdle(t *testing.T) {
	r, send := newNodeRig(t, "ioredis")
	r.check(r.Stop(r.ctx, 1))
	r.revive(1)
	r.checkPipeline(largePipeline{Prefix: "after", Steps: 1000, Keys: 100}, send)
}

// It writes to a connection that has closed meanwhile, and then sends each of those commands to a host at random.
func TestIoredisKeepsAKeysOrderThoughItStallsWhileAHostRestarts(t *testing.T) {
	r, send := newNodeRig(t, "ioredis")
	r.checkPipelineStalledForARestart(largePipeline{Prefix: "after", Steps: 1000, Keys: 100}, send)
}

// It fails the commands that it has written to the closed connection, and sends the rest on a new one.
// The stall only makes certain that it writes before it has seen the close.
func TestNodeRedisRunsNothingBehindCommandsThatMetAClosingConnection(t *testing.T) {
	r, send := newNodeRig(t, "node-redis")
	r.checkPipelineStalledForARestart(largePipeline{Prefix: "after", Steps: 1000, Keys: 100, Bytes: 10_000}, send)
}

// newNodeRig returns three hosts, and a client that has used them all.
func newNodeRig(t *testing.T, library string) (*stockRig, func(largePipeline) (pipelineResult, error)) {
	if _, err := os.Stat(stockScripts + "/node_modules/ioredis"); err != nil {
		t.Skip("this needs the Node clients; `make test-full` installs them")
	}
	r := newStockRig(newShell(t), local.Options{Hosts: 3}, false)
	send := r.pipelinesOf(library)
	r.checkPipeline(largePipeline{Prefix: "before", Steps: 1000, Keys: 100}, send)
	return r, send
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
