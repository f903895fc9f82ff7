//go:build known_failures

package e2e

import (
	"os"
	"testing"

	"github.com/afloat-raft/afloat/internal/local"
)

// ioredis does not connect again to a host that closed an idle connection, and sends each command for that
// host to another at random. See journal/service-5-one-host-for-a-key.md.
func TestIoredisKeepsAKeysOrderAfterAHostRestartedWhileItWasIdle(t *testing.T) {
	if _, err := os.Stat(stockScripts + "/node_modules/ioredis"); err != nil {
		t.Skip("this needs ioredis; `make test-full` installs it")
	}
	r := newStockRig(newShell(t), local.Options{Hosts: 3}, false)
	send := r.pipelinesOf("ioredis")
	r.checkPipeline(largePipeline{Prefix: "before", Steps: 1000, Keys: 100}, send)
	r.check(r.Stop(r.ctx, 1))
	r.revive(1)
	r.checkPipeline(largePipeline{Prefix: "after", Steps: 1000, Keys: 100}, func(p largePipeline) (pipelineResult, error) {
		result, err := send(p)
		t.Logf("ioredis sent the commands of %d keys to several hosts", len(result.Split))
		return pipelineResult{Replies: result.Replies}, err
	})
}
