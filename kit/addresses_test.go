package kit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestAClientFollowsTheHostsToTheirNewAddresses(t *testing.T) {
	h := startHosts(t, 3, 1)
	ports, release, err := local.ChoosePorts(0, 3)
	check(t, err)
	t.Cleanup(release)
	for i, old := range h.cluster.Hosts {
		check(t, h.running[old.ID].Close())
		moved := ports.Host(old.ID)
		moved.Zone = old.Zone
		h.cluster.Hosts = slices.Replace(slices.Clone(h.cluster.Hosts), i, i+1, moved)
		h.start(old.ID, h.Service)
		h.await("the client has heard of the address", func() bool {
			must(h.run.Do(h.ctx, h.shop, "key", fmt.Sprint(i), nil))
			known, _ := must(h.shop.admin.Directory(h.ctx)).Host(old.ID)
			return known.Admin == moved.Admin
		})
		h.awaitHealthy()
	}
	must(h.run.Do(h.ctx, h.shop, "key", "last", nil))
}

func TestAClientStartsWhileTheDirectoryIsDown(t *testing.T) {
	h := startHosts(t, 3, 1)
	must(h.run.Do(h.ctx, h.running[1].Client(), "key", "1", []Step{countA}))
	check(t, h.running[2].Close())
	check(t, h.running[3].Close())
	if got, _, err := h.show.Peek(h.ctx, h.dialAs(certs.Client, "till"), "key", Position{}, struct{}{}); err != nil {
		t.Fatalf("a peek gives %v, %v", got, err)
	}
}
