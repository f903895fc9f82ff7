package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// ioredis does not connect again to a host that closed an idle connection, and sends each command for that
// host to a master at random. See journal/bugs/service/service-5-one-host-for-a-key.md.
func TestIoredisKeepsAKeysOrderAfterAHostRestartedWhileItWasIdle(t *testing.T) {
	for id := afloat.HostID(1); id <= 3; id++ {
		t.Run(fmt.Sprint("host ", id), func(t *testing.T) {
			r, send := newNodeRig(t, "ioredis")
			r.check(r.Stop(r.ctx, id))
			r.revive(id)
			r.checkPipeline(largePipeline{Prefix: "after", Steps: 1000, Keys: 100}, send)
		})
	}
}

// When its one master has closed an idle connection, ioredis keeps that host's commands until it has read the slots. It then sends
// them to the new master, and later ones by the slots. See journal/bugs/service/service-23-ioredis-changes-connections.md.
func TestIoredisKeepsTheOrderOfCommandsThatItSendsWhileItLooksForItsMaster(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("thirty restarts take half a minute; set AFLOAT_LONG=1")
	}
	r, send := newNodeRig(t, "ioredis")
	// Chance decides which host is its master, and only that one's restart shows it.
	for restart := 0; restart < 30 && !t.Failed(); restart++ {
		id := afloat.HostID(1 + restart%3)
		r.check(r.Stop(r.ctx, id))
		r.revive(id)
		r.checkPipeline(largePipeline{Prefix: fmt.Sprint("after ", restart), Steps: 300, Keys: 30, Gap: 1}, send)
	}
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
