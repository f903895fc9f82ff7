package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/cli/local"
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

// anchorArgs gives the hosts a folder for their anchors, on another file system than their stores.
func anchorArgs(t *testing.T, more ...string) []string {
	return append([]string{"--anchor-dir", afloattest.RuntimeDir(t), "--drain-timeout", "200ms"}, more...)
}

func TestWithAnAnchorABareMajorityServesAfterPlannedReboots(t *testing.T) {
	r := newShell(t).up(local.Options{Groups: 4, HostArgs: anchorArgs(t)})
	load := r.startTraffic()
	r.stopTogether(1, 2, 3, 4, 5)
	r.startAfterReboot(1, 2, 3)
	load.flows()
	r.startAfterReboot(4, 5)
	r.expectFleet(local.Old, "flat", "", 1)
	r.operate("rollout forward")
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
			r := newShell(t).up(local.Options{Hosts: len(c.hosts), Groups: 2, HostArgs: anchorArgs(t, c.flags...)})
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

func TestWithAnAnchorABareMajorityServesAfterABlackout(t *testing.T) {
	r := newShell(t).up(local.Options{Hosts: 3, Groups: 4, Release: local.New, HostArgs: anchorArgs(t)})
	load := r.startTraffic()
	r.kill(1, 2, 3)
	r.startAfterReboot(1, 2)
	load.verify()
}
