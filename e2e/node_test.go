package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/local"
)

// ioredis does not connect again to a host that closed an idle connection, and sends each command for that
// host to a master at random. See journal/service-5-one-host-for-a-key.md.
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
