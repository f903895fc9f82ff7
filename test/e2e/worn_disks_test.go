package e2e

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// In each round one host goes forward and is killed on the way. Then its snapshots may rot and its disk
// fill, and either release's program takes it back. Large values keep snapshots and reclaiming going.
func TestHostsGoForwardAndBackOnDisksThatFillAndRot(t *testing.T) {
	r := rootShell(t).upOnSmallDisks(700<<20, local.Options{Hosts: 3, Groups: 8, HostArgs: []string{"--keep-log", "256KiB"}})
	load, random := r.startTraffic(), rand.New(rand.NewPCG(1, 2))
	r.overwrite(1000, "--sizes", "4KiB", "--preload", "--for", "1s", "--rate", 100)
	bulk := r.command(newProgram, r.operatorArgs("bench --name k --zipf 0 --mix set=1 --quiet --watch=false --keys 1000 --sizes 4KiB --for 0 --rate 800")...)
	r.check(bulk.Start())
	defer kill(bulk)

	for round := range 12 {
		id := afloat.HostID(1 + round%3)
		rots, fills, program := random.IntN(2) == 0, random.IntN(2) == 0, []string{oldProgram, newProgram}[round%2]
		t.Logf("host %d: rots %v, fills %v, goes back with %s", id, rots, fills, program)
		r.check(r.Start(r.ctx, id, local.New))
		first := r.command(newProgram, r.operatorArgs("storage migrate", "--host", id, "--to", "pebble")...)
		r.check(first.Start())
		load.flows()
		r.check(r.Kill(r.ctx, id))
		kill(first)
		r.revive(id)
		r.operate("storage migrate", "--host", id, "--to", "pebble")
		load.flows()

		r.check(r.Kill(r.ctx, id))
		if rots {
			r.spoilSnapshots(id)
		}
		if fills {
			r.fillDisk(id)
		}
		r.succeeds(program, "store", "rollback", "--allow-stale", "--data", r.data(id))
		r.check(r.Start(r.ctx, id, local.Old))
		load.flows()
		if fills {
			r.check(os.Remove(r.ballast(id)))
		}
		r.check(r.AwaitCaughtUp(r.ctx, id))
		r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
	}
	load.verify()
}

func kill(cmd *exec.Cmd) {
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
}
