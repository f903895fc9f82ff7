//go:build known_failures

package e2e

import (
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/afloattest"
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
