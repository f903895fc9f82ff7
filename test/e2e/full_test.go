package e2e

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/lab/torture/faulty"
)

// This disk refuses every byte, however much of the reserve is given up.
func TestAFullDiskIsNamedInStatusAndCostsNeitherItsHostNorAWrite(t *testing.T) {
	faults := t.TempDir()
	r := newRig(t, local.Options{Hosts: 3, Groups: 2, Releases: faultyReleases, ArgsByHost: map[afloat.HostID][]string{3: {"--faults", faults}}})
	load := r.startTraffic()
	panel := faulty.PanelOf(faults, 3)
	r.check(panel.Give(faulty.Orders{Full: true, Only: "/flat-"}))
	r.eventually("the host finds its disk full", func() bool { return r.storage(3).DiskFull })
	load.flows()
	r.says("its disk is full", "status", "--json")
	r.check(panel.Give(faulty.Orders{}))
	r.eventually("the host has room again", func() bool { return !r.storage(3).DiskFull })
	r.check(r.AwaitCaughtUp(r.ctx, 3))
	r.check(r.Kill(r.ctx, 1))
	load.verify()
}
