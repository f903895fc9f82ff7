package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestARollingRestartChangesAFlag(t *testing.T) {
	config := filepath.Join(t.TempDir(), "host.json")
	s := newShell(t)
	s.check(os.WriteFile(config, []byte(`{}`), 0o644))
	r := s.up(local.Options{HostArgs: []string{"--config", config}})
	load := r.startTraffic()
	changed := func() (n int) {
		for _, h := range r.status().Hosts {
			if h.TrustDisk {
				n++
			}
		}
		return n
	}

	taken, err := net.Listen("tcp", "127.0.0.1:0") // No check beforehand finds that an address is in use.
	r.check(err)
	defer taken.Close()
	r.check(os.WriteFile(config, fmt.Appendf(nil, `{"listen-raft": %q}`, taken.Addr()), 0o644))
	r.says("restart: 0 of 5 hosts are done", "rollout restart", "--dry-run")
	r.refuses("host 1 did not come up", newProgram, r.operatorArgs("rollout restart", "--start-timeout=3s")...)
	load.flows()

	r.check(os.WriteFile(config, []byte(`{"trust-disk": true}`), 0o644))
	r.revive(1)
	r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
	r.statusSays("run `afloat rollout restart` again")
	if n := changed(); n != 1 {
		t.Fatalf("%d hosts were restarted, though the canary failed", n)
	}
	r.says("restart: 1 of 5 hosts are done", "rollout restart")
	if n := changed(); n != 5 {
		t.Fatalf("%d hosts have the new flag", n)
	}
	r.expectFleet("v1", "flat", "", 1)
	load.verify()
}

func TestADeadHostDoesNotHaltARollbackOfTheOthers(t *testing.T) {
	r := newRig(t, local.Options{})
	load := r.startTraffic()
	r.operate("rollout forward")
	r.kill(3)
	r.says("no answer from host 3", "rollout back", "--dry-run")
	r.refuses("every host is back but host 3", newProgram, r.operatorArgs("rollout back", "--patience=8s")...)
	for _, h := range r.status().Hosts {
		if h.ID != 3 && (h.Release != local.Old || h.Authority != "flat") {
			t.Errorf("a host is %+v", h)
		}
	}
	load.flows()
	r.revive(3)
	r.says("Every host is back on v1", "rollout back")
	load.verify()
}
