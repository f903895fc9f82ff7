package kit

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

// The database has a volume of its own, so the store's stays empty.
func TestAFullDatabaseRefusesCommandsServesQueriesAndLetsItsHostsRestart(t *testing.T) {
	h := startHosts(t, 3, 2)
	h.volumes = map[afloat.HostID]disk.FS{}
	restart := func() {
		for _, host := range h.cluster.Hosts {
			check(t, h.running[host.ID].Close())
			h.start(host.ID, h.Service)
		}
	}
	var volumes []*disk.Sim
	for _, host := range h.cluster.Hosts {
		volumes = append(volumes, disk.NewSim(1))
		h.volumes[host.ID] = volumes[len(volumes)-1]
		check(t, h.running[host.ID].Close())
		h.start(host.ID, h.Service)
		h.awaitHealthy()
	}
	done := 0
	count := func() error {
		ctx, cancel := context.WithTimeout(h.ctx, 2*time.Second)
		defer cancel()
		_, err := h.run.Do(ctx, h.shop, "key", fmt.Sprint(done), []Step{countA})
		if err == nil {
			done++
		}
		return err
	}
	h.await("some commands have run", func() bool { return count() == nil && done >= 20 })
	h.await("each host has reserved space", func() bool {
		for _, host := range h.cluster.Hosts {
			if volumes[host.ID-1].Used() < 128<<10 {
				return false
			}
		}
		return true
	})
	for _, volume := range volumes {
		volume.SetCapacity(volume.Used())
	}
	h.await("commands are refused", func() bool { return errors.Is(count(), afloat.ErrDiskFull) })
	restart()
	if got := must(h.show.Ask(h.ctx, h.shop, "key", struct{}{})).Notes["a"]; got != done && got != done+1 {
		t.Fatalf("%d commands were answered, and the count is %d", done, got)
	}
	for _, volume := range volumes {
		volume.SetCapacity(1 << 30)
	}
	h.await("commands run again", func() bool { return count() == nil })
}
