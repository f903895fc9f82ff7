//go:build known_failures

package e2e

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestAClientOfADoorInsideAHostOutlastsThatHostsRestart(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(1)
	installed := s.install(newProgram)
	args := []any{"host", "--cluster", dir + "/cluster.json", "--id", 1, "--runtime-dir", afloattest.RuntimeDir(t), "--drain-timeout", "100ms"}
	host := installed.start(args...)
	client := s.connect(cluster.Hosts[0].Client, nil)
	client.expect("PING", "+PONG")
	s.check(host.Process.Signal(syscall.SIGTERM))
	s.eventually("the host has ended", func() bool { return !isAlive(host.Process.Pid) })
	installed.start(args...)
	s.connect(cluster.Hosts[0].Client, nil).expect("PING", "+PONG")
	client.expect("PING", "+PONG")
}

func TestADoorWithAPasswordShowsItsMetricsToNoStranger(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 1})
	spare, password := r.spareHost(), t.TempDir()+"/password"
	r.check(os.WriteFile(password, []byte("barley"), 0o600))
	r.install(newProgram).start("door", "--cluster", r.File(), "--listen", spare.Client, "--metrics", spare.Admin, "--password-file", password)
	r.connect(spare.Client, nil).expect("PING", "-NOAUTH")
	if _, page := fetch(http.DefaultClient, "http://"+spare.Admin+"/metrics", ""); strings.Contains(page, "afloat_door_") {
		t.Error("the metrics were served without a credential")
	}
}
