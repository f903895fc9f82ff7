package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

func (s shell) together(ids []afloat.HostID, do func(afloat.HostID) error) {
	s.Helper()
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error { return do(id) })
	}
	s.check(group.Wait())
}

func (r rig) stopTogether(ids ...afloat.HostID) {
	r.together(ids, func(id afloat.HostID) error { return r.Stop(r.ctx, id) })
}

func (r rig) startAfterReboot(ids ...afloat.HostID) {
	for _, id := range ids {
		r.reboot(id)
	}
	r.together(ids, func(id afloat.HostID) error { return r.Start(r.ctx, id, "") })
}

// saveDisks copies the stores of stopped hosts, and returns a function that puts them back.
func (r rig) saveDisks(ids ...afloat.HostID) (putBack func()) {
	saved := map[afloat.HostID]string{}
	for _, id := range ids {
		saved[id] = filepath.Join(r.TempDir(), "store")
		r.succeeds("cp", "-a", r.data(id), saved[id])
	}
	return func() {
		for id, dir := range saved {
			r.check(os.RemoveAll(r.data(id)))
			r.check(os.Rename(dir, r.data(id)))
		}
	}
}

func anchorArgs(url string, more ...string) []string {
	return append([]string{"--anchor", url, "--drain-timeout", "200ms"}, more...)
}

func TestWithAnAnchorABareMajorityServesAfterPlannedReboots(t *testing.T) {
	e := newShell(t).startEtcd()
	url, _ := e.requireUser()
	r := e.up(local.Options{Groups: 4, HostArgs: anchorArgs(url)})
	load := r.startTraffic()
	r.stopTogether(1, 2, 3, 4, 5)
	backup := filepath.Join(t.TempDir(), "backup")
	e.control(asEtcdRoot, "snapshot", "save", backup)
	began := time.Now()
	r.startAfterReboot(1, 2, 3)
	load.flows()
	t.Logf("every key was written %v after three of five hosts were started", time.Since(began))
	r.startAfterReboot(4, 5)
	r.expectFleet(local.Old, "flat", "", 1)
	r.operate("rollout forward")

	// The hosts serve while etcd is frozen, dead and restored, and they bring it up to date.
	r.check(e.running.signal(syscall.SIGSTOP))
	load.flows()
	e.running.kill()
	r.eventually("every host misses the anchor", func() bool { return strings.Count(r.statusText(), "ANCHOR FAILS") == 5 })
	load.flows()
	r.check(os.RemoveAll(e.dir))
	e.control(append([]any{"snapshot", "restore", backup}, e.memberFlags()...)...)
	e.start()
	r.eventually("every host has the anchor again", func() bool { return !strings.Contains(r.statusText(), "ANCHOR FAILS") })
	r.stopTogether(1, 2, 3, 4, 5)
	r.startAfterReboot(3, 4, 5)
	load.verify()
}

func TestWithAnAnchorOldDisksNeverServe(t *testing.T) {
	for name, c := range map[string]struct {
		hosts []afloat.HostID
		flags []string
	}{
		"vouched for":  {hosts: []afloat.HostID{1, 2, 3}},
		"trusted":      {hosts: []afloat.HostID{1, 2, 3}, flags: []string{"--trust-disk"}},
		"a sole voter": {hosts: []afloat.HostID{1}},
	} {
		t.Run(name, func(t *testing.T) {
			e := newShell(t).startEtcd()
			r := e.up(local.Options{Hosts: len(c.hosts), Groups: 2, HostArgs: anchorArgs(e.url(), c.flags...)})
			client := r.dial()
			r.deposit(client, 100, 100)
			r.stopTogether(c.hosts...)
			putOldBack := r.saveDisks(c.hosts...)
			r.startAfterReboot(c.hosts...)
			r.deposit(client, 1, 101)
			r.stopTogether(c.hosts...)
			putNewBack := r.saveDisks(c.hosts...)

			putOldBack()
			r.startAfterReboot(c.hosts...)
			for _, id := range c.hosts {
				r.refuses("stale", newProgram, r.operatorArgs("host vouch", "--host", id)...)
			}
			r.expectNoBalance(client)

			r.kill(c.hosts...)
			putNewBack()
			r.startAfterReboot(c.hosts...)
			r.deposit(client, 1, 102)
		})
	}
}

func TestWithAnAnchorABareMajorityOfTrustedDisksServesAfterABlackout(t *testing.T) {
	e := newShell(t).startEtcd()
	r := e.up(local.Options{Hosts: 3, Groups: 4, Release: local.New, HostArgs: anchorArgs(e.url(), "--trust-disk")})
	load := r.startTraffic()
	r.kill(1, 2, 3)
	e.running.kill()
	var starting errgroup.Group
	for _, id := range []afloat.HostID{1, 2} {
		r.reboot(id)
		starting.Go(func() error { return r.Start(r.ctx, id, "") })
		r.awaitLine([]string{r.LogFile(id)}, "waiting for the anchor")
	}
	e.start()
	r.check(starting.Wait())
	load.verify()
}

func TestAnAnchorLocksTheBaselineOutUntilTheStoreLeavesIt(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()
	s := newShell(t)
	e := s.startEtcd()
	dir, cluster := s.handMade(1)
	file, self := filepath.Join(dir, "cluster.json"), cluster.Hosts[0]
	host := []any{"host", "--cluster", file, "--id", 1, "--runtime-dir", afloattest.RuntimeDir(t)}
	deposit := func(want int64, program string, flags ...any) process {
		p := s.runIsolated(program, append(host, flags...)...)
		if s.awaitLine([]string{p.log}, "msg=serving"); want == 1 {
			s.succeeds(program, "init", "--cluster", file)
		}
		client, err := kv.Dial(s.ctx, kv.ClientOptions{Addrs: []string{self.Client}})
		s.check(err)
		rig{shell: s}.deposit(client, 1, want)
		client.Close()
		p.stop()
		return p
	}
	deposit(1, earlier[0].Path)
	p := deposit(2, newProgram, "--anchor", e.url())
	s.awaitLine([]string{p.log}, "WARN", "the store now has an anchor", baseline)
	for i := range releases {
		s.refuses("needs a newer release", earlier[i].Path, host...)
		s.refuses("needs a newer release", earlier[i].Path, "store", "rollback", "--data", self.Data)
		s.refuses("needs its anchor", releases[i].Path, host...)
	}
	another := strings.Replace(e.url(), "/afloat?", "/another?", 1)
	s.refuses("has no valid value", newProgram, append(host, "--anchor", another)...)

	s.refuses("either --anchor or --lost", newProgram, "store", "unanchor", "--data", self.Data)
	s.succeeds(newProgram, "store", "unanchor", "--data", self.Data, "--anchor", e.url())
	deposit(3, oldProgram, "--anchor", another)
	s.succeeds(newProgram, "store", "forget", "--data", self.Data)
	s.succeeds(oldProgram, "store", "unanchor", "--data", self.Data, "--anchor", another)
	deposit(4, earlier[1].Path)
}
