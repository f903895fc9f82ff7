package local

import (
	"testing"

	"github.com/afloat-raft/afloat"
)

func TestClustersNeverShareAPortEvenBeforeTheyListen(t *testing.T) {
	owner := map[string]int{}
	for cluster := range 45 {
		hosts := []int{60, 10, 5}[min(cluster/5, 2)]
		p, release, err := ChoosePorts(0, hosts)
		if err != nil {
			t.Fatal(err)
		}
		defer release()
		for id := range afloat.HostID(hosts + 5) {
			h := p.Host(id + 1)
			for _, addr := range []string{h.Client, h.Raft, h.Admin} {
				if other, taken := owner[addr]; taken {
					t.Fatalf("clusters %d and %d both got %s", other, cluster, addr)
				}
				owner[addr] = cluster
			}
		}
	}
}
