package e2e

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// Only the host that moves is told. The others, and the operator, keep the old cluster file.
func TestAHostReturnsAtAnotherAddressAndInAnotherZone(t *testing.T) {
	b := foundByHand(t)
	moved := b.spareHost()
	flags := []any{"--cluster", b.file, "--id", 3, "--runtime-dir", b.runtime, "--zone", "annex", "--raft", moved.Raft, "--client", moved.Client, "--admin", moved.Admin}
	b.refuses("host 3 is running at", newProgram, append([]any{"host", "--data", moved.Data}, flags...)...)
	b.hosts[2].kill()
	b.spawn(flags...)
	b.awaitHealthy()
	stock := redis.NewClient(&redis.Options{Addr: b.cluster.Hosts[0].Client})
	defer stock.Close()
	b.eventually("clients are sent to the new address", func() bool { return strings.Contains(stock.ClusterNodes(b.ctx).Val(), moved.Client) })

	b.hosts[0].kill()
	b.spawn("--cluster", b.file, "--id", 1, "--runtime-dir", b.runtime)
	if b.awaitHealthy(); !strings.Contains(b.status(), "annex") {
		t.Errorf("status says:\n%s", b.status())
	}
	b.hosts[1].kill() // The groups now need host 3.
	b.add(1, 101)
}
