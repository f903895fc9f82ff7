package e2e

import (
	"encoding/json"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// These are the changelog's steps: wrap the clients, allow the one that was missed, roll the hosts, and upgrade the doors. Then all goes back.
func TestWrappedStockClientsSeeNoErrorFromTheBaselinesDoorsToTodaysAndBack(t *testing.T) {
	s := shell{t, t.Context()}
	earlier := s.buildBaseline()
	libraries := slices.DeleteFunc(s.supportedLibraries(), func(l library) bool { return !strings.HasPrefix(l.name, "newest") })
	t.Setenv(local.UnmarkedWritesEnv, "allow")
	s = newLoneShell(t)
	supervisor := s.install(earlier[0].Path)
	r := newStockRig(s, local.Options{Hosts: 3, Groups: 4, Releases: []supervise.Release{{Name: local.Old, Path: supervisor.path}, releases[1]}}, false)
	beside := r.openDoorBeside(earlier[1].Path, r.spareHost().Client)
	load := r.startLedger(slices.Concat(r.startWrapped(libraries, beside.addr, "plain"), r.startWrapped(libraries, r.addr, "cluster")), false)
	r.addr = beside.addr
	r.startCallers("go-redis, not wrapped", r.newBareGoRedis("plain"), stockCallers)
	changeDoors := func(ofHosts, ofApplication string) {
		supervisor.replace(ofHosts)
		for _, h := range r.Hosts() {
			r.upgradeDoor(h.ID)
			load.flow()
		}
		beside.replace(ofApplication)
		old := r.awaitPID(beside.pidfile, 0)
		r.check(syscall.Kill(old, syscall.SIGHUP))
		r.eventually("the old door has ended", func() bool { return !isAlive(old) })
		load.flow()
	}

	if plan := r.operate("rollout forward", "--soak", "200ms", "--yes"); !strings.Contains(plan, "doors refuse with UNSAFE") {
		t.Errorf("the plan does not say what will change:\n%s", plan)
	}
	changeDoors(oldProgram, newProgram)
	var listed []fleet.UnsafeClient
	r.eventually("status lists an unmarked writer", func() bool {
		status, _ := r.Fleet().Status(r.ctx)
		listed = status.UnsafeClients
		return len(listed) > 0
	})
	if len(listed) != 1 || listed[0].Library != "go-redis" || !strings.HasPrefix(listed[0].Machine, "127.0.0.1@") {
		t.Errorf("status lists %+v", listed)
	}
	changeDoors(earlier[0].Path, earlier[1].Path)
	r.operate("rollout back", "--soak", "200ms", "--yes")
	r.expectNoProblem()
	for name, failures := range load.verify() {
		t.Errorf("%s got %q", name, failures)
	}
}

func TestLocalUpPrintsARedisCommandThatWritesAndSoDoesTheRefusal(t *testing.T) {
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed; `make test-full` installs it")
	}
	s, dir := newShell(t), t.TempDir()
	s.refuses("refuse or allow", newProgram, "local", "up", "--dir", dir, "--unmarked-writes", "yes")
	t.Cleanup(func() { _ = exec.Command(newProgram, "local", "down", "--dir", dir).Run() })
	said := s.succeeds(newProgram, "local", "up", "--dir", dir, "--hosts", 3, "--groups", 1, "--base-port", 0)
	printed := regexp.MustCompile(`(redis-cli -p \d+).*`).FindStringSubmatch(said)
	says := func(want, line string) {
		t.Helper()
		if got := s.succeeds("sh", "-c", line); !strings.Contains(got, want) {
			t.Errorf("%s printed %q, without %q", line, got, want)
		}
	}
	says("OK", printed[0]+" SET greeting hello")
	says("--user no-resend -a PASSWORD", printed[1]+" SET greeting lost")
	says("hello", printed[1]+" GET greeting")
	s.eventually("status names the client", func() bool {
		out, _ := s.command(newProgram, "status", "--cluster", dir+"/cluster.json").Output()
		return strings.Contains(string(out), "127.0.0.1 with redis-cli")
	})
	var status struct {
		Clients []struct{ Machine string } `json:"unsafe_clients"`
	}
	if s.check(json.Unmarshal([]byte(s.succeeds(newProgram, "status", "--json", "--cluster", dir+"/cluster.json")), &status)); len(status.Clients) != 1 {
		t.Errorf("status has %+v", status)
	}

	s.succeeds(newProgram, "local", "down", "--dir", dir)
	s.succeeds(newProgram, "local", "up", "--dir", dir, "--unmarked-writes", "allow")
	says("OK", printed[1]+" SET greeting allowed")
}

func TestAHostAndALocalClusterKeepAllowingUnmarkedWrites(t *testing.T) {
	s := newShell(t)
	unmarked := func(addr string) {
		c := s.connect(addr, nil)
		_, err := c.Write([]byte("SET k v\r\n"))
		s.check(err)
		if got, _ := c.in.ReadString('\n'); got != "+OK\r\n" {
			t.Errorf("the write got %q", got)
		}
	}
	unmarked(s.up(local.Options{Hosts: 1, Groups: 1, HostArgs: []string{"--unmarked-writes", "allow"}}).ClientAddrs()[0])

	dir := t.TempDir()
	t.Cleanup(func() { _ = exec.Command(newProgram, "local", "down", "--dir", dir).Run() })
	s.succeeds("env", local.UnmarkedWritesEnv+"=allow", newProgram, "local", "up", "--dir", dir, "--hosts", 3, "--groups", 1, "--base-port", 0)
	s.succeeds(newProgram, "local", "down", "--dir", dir)
	s.succeeds(newProgram, "local", "up", "--dir", dir)
	cluster, err := fleet.LoadCluster(dir + "/cluster.json")
	s.check(err)
	unmarked(cluster.Hosts[0].Client)
}
