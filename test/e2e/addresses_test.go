package e2e

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/kv"
)

// Only host 3 is told of its new addresses. The other hosts go on running, and the operator keeps the old cluster file.
func TestClientsFollowAHostToItsNewAddresses(t *testing.T) {
	b := foundByHand(t)
	to := b.spareHost()
	b.hosts[2].kill()
	b.hosts[2] = b.spawn("--cluster", b.file, "--id", 3, "--runtime-dir", b.runtime, "--raft", to.Raft, "--client", to.Client, "--admin", to.Admin)
	for _, asked := range []string{b.cluster.Hosts[0].Client, b.cluster.Hosts[1].Client, to.Client} {
		for sentTo := ""; sentTo != to.Client; time.Sleep(50 * time.Millisecond) {
			client, err := kv.Dial(b.ctx, kv.ClientOptions{Addrs: []string{asked}})
			if err != nil {
				t.Fatalf("%s has host 3 at %q: %v", asked, sentTo, err)
			}
			sentTo = client.Topology().Hosts[3]
			client.Close()
		}
	}
	b.awaitHealthy()
	b.hosts[1].kill()
	b.add(1, 101)
}
