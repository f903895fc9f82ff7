package e2e

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// A rolling restart goes on as soon as /readyz says 200.
func TestAHostThatHasLostItsDiskIsReadyOnlyOnceAnotherIsSafeToStop(t *testing.T) {
	b := foundByHand(t)
	b.succeeds(newProgram, "bench", "--cluster", b.file, "--preload", "--keys", 1500, "--sizes", "100KiB", "--for", "1s", "--rate", 10, "--quiet")
	b.hosts[2].kill()
	b.check(os.RemoveAll(b.cluster.Hosts[2].Data))
	b.spawn("--cluster", b.file, "--id", 3, "--runtime-dir", afloattest.RuntimeDir(t))
	b.awaitReady(b.cluster.Hosts[2])
	b.succeeds(newProgram, "host", "safe-to-stop", "--cluster", b.file, "--host", 2)
	b.hosts[1].kill()
	b.add(1, 101)
}

func (r rig) awaitLeading(id afloat.HostID, leads bool) {
	r.Helper()
	r.eventually(fmt.Sprintf("it is %v that host %d leads", leads, id), func() bool {
		report, err := r.Fleet().Report(r.ctx, id)
		return err == nil && report.Replicas.Leaderless == 0 && report.Replicas.Draining != leads && (report.Replicas.Leading > 0) == leads
	})
}

func TestADrainLastsUntilAnOperatorEndsIt(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()[1].Path
	r := newRig(t, local.Options{Hosts: 3, Groups: 6})
	load := r.startTraffic()
	r.operate("host drain", "--host", 2, "--lasting")
	for _, restart := range []func(){
		func() { r.kill(2); r.revive(2) },
		func() { r.succeeds(earlier, r.operatorArgs("rollout restart --hosts 2")...) },
		func() { r.operate("rollout forward --hosts 2") },
	} {
		restart()
		load.flows()
		r.awaitLeading(2, false)
		r.refuses("is drained", newProgram, r.operatorArgs("host safe-to-stop --host 1")...)
		if code, body := fetch(http.DefaultClient, "http://"+r.Hosts()[1].Admin+"/readyz", ""); code != http.StatusServiceUnavailable {
			t.Fatalf("/readyz says %d %s", code, body)
		}
	}
	r.succeeds(earlier, r.operatorArgs("host undrain --host 2")...)
	r.awaitLeading(2, true)

	// A driver's own drains end with the restarts that they are for.
	r.operate("rollout forward")
	r.succeeds(earlier, r.operatorArgs("rollout back")...)
	for _, h := range r.Hosts() {
		r.awaitLeading(h.ID, true)
		r.awaitReady(h)
	}
	load.verify()
}

func TestGroupsServeThoughAllTheirHostsStartDrained(t *testing.T) {
	b := foundByHand(t)
	for _, h := range b.cluster.Hosts {
		drain := b.command(newProgram, "host", "drain", "--lasting", "--cluster", b.file, "--host", h.ID)
		b.check(drain.Start()) // The last never ends, since no host is left to lead.
		defer drain.Wait()
		b.eventually("the drain is noted", func() bool { _, err := os.Stat(h.Data + "/notes/drained"); return err == nil })
	}
	b.killAll()
	b.startAll(b.runtime)
	b.awaitAllSay("still drained")
	b.awaitHealthy()
	b.add(1, 101)
}
