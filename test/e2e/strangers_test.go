package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A second cluster is founded while the first one's volumes are away, so the two have one name, and the same ids and
// addresses. The first is then started on other ports, as in a restore drill, and dials the second's hosts.
func TestAStrangerClusterIsRefusedAndReportedAndStopsNothing(t *testing.T) {
	b := foundByHand(t)
	volumes := b.unmountAll()
	b.startAll(b.runtime)
	b.found("--cluster", b.file)
	b.awaitHealthy()
	b.add(1, 1)

	var strangers []process
	for i, h := range b.cluster.Hosts {
		spare := b.spareHost()
		strangers = append(strangers, b.spawn("--cluster", b.file, "--id", h.ID, "--runtime-dir", b.runtime, "--data", filepath.Join(volumes[i]+".away", "store"),
			"--listen-raft", spare.Raft, "--listen-client", spare.Client, "--listen-admin", spare.Admin))
	}
	const notice = "strangers from another cluster of the same name were refused by hosts 1, 2, 3"
	b.eventually("status reports the strangers", func() bool { return strings.Contains(b.status(), notice) })
	b.add(1, 2)
	for _, p := range strangers {
		p.kill()
	}
	b.awaitHealthy()
	admin := "http://" + b.cluster.Hosts[0].Admin
	_, metrics := fetch(http.DefaultClient, admin+"/metrics", "")
	_, console := fetch(http.DefaultClient, admin+"/console/data/fleet", "")
	if !strings.Contains(b.status(), notice) || !strings.Contains(console, notice) ||
		strings.Contains(metrics, "\nafloat_stranger_refusals_total 0\n") || !strings.Contains(metrics, "\nafloat_replicas_stopped 0\n") {
		t.Fatalf("once the strangers have gone, status says:\n%s\nthe console: %s\nand the metrics:\n%s", b.status(), console, metrics)
	}
	b.add(1, 3)

	// The first cluster has come to no harm either.
	b.killAll()
	for _, volume := range volumes {
		b.check(os.RemoveAll(volume))
		b.check(os.Rename(volume+".away", volume))
	}
	b.startAll(b.runtime)
	b.awaitHealthy()
	b.add(1, 101)
}
