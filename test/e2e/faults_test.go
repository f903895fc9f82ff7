package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// onBothReleases keeps so little log that snapshots are taken and sent throughout.
func onBothReleases(t *testing.T, test func(rig, *traffic)) {
	t.Parallel()
	for _, release := range []string{local.Old, local.New} {
		t.Run(release, func(t *testing.T) {
			r := newRig(t, local.Options{Release: release, HostArgs: []string{"--keep-log", "2KiB"}})
			load := r.startTraffic()
			test(r, load)
			load.verify()
		})
	}
}

func TestKillingEachHostAndThenAllLosesNoWrite(t *testing.T) {
	onBothReleases(t, func(r rig, load *traffic) {
		for _, h := range r.Hosts() {
			r.check(r.Kill(r.ctx, h.ID))
			load.flows()
			r.revive(h.ID)
		}
		for _, h := range r.Hosts() {
			r.check(r.Signal(h.ID, syscall.SIGKILL))
		}
		// A killed process is not a lost disk, so a bare majority is enough to go on.
		for _, h := range r.Hosts()[:3] {
			r.check(r.Start(r.ctx, h.ID, ""))
		}
	})
}

func TestAFrozenHostGivesNoStaleAnswerWhenItWakes(t *testing.T) {
	onBothReleases(t, func(r rig, load *traffic) {
		r.check(r.Signal(1, syscall.SIGSTOP))
		load.flows()
		r.check(r.Signal(1, syscall.SIGCONT))
	})
}

func TestWipedAndRestoredHostsHealByThemselves(t *testing.T) {
	onBothReleases(t, func(r rig, load *traffic) {
		const wiped, restored = 1, 2
		backup := filepath.Join(r.TempDir(), "backup")
		r.check(r.Kill(r.ctx, restored))
		r.check(os.CopyFS(backup, os.DirFS(r.data(restored))))
		r.revive(restored)
		load.flows()

		r.check(r.Kill(r.ctx, wiped))
		r.check(r.Kill(r.ctx, restored))
		r.check(os.RemoveAll(r.data(wiped)))
		r.check(os.RemoveAll(r.data(restored)))
		r.check(os.Rename(backup, r.data(restored)))
		r.revive(wiped)
		r.revive(restored)
		if st := r.status(); st.Hosts[wiped-1].Authority != st.Hosts[4].Authority {
			r.Errorf("the wiped host did not come back on its fleet's backend: %+v", st.Hosts)
		}

		// From here on there is no quorum without both of them.
		r.check(r.Kill(r.ctx, 4))
		r.check(r.Kill(r.ctx, 5))
	})
}

// Hosts 1 to 3 alone have a write. Host 3 then goes back to a disk without it, and
// with hosts 4 and 5 makes a majority that plain Raft would let forget the write.
func TestARestoredHostDoesNotOutvoteAnAcknowledgedWrite(t *testing.T) {
	r := newRig(t, local.Options{Groups: 1})
	client, backup := r.dial(), filepath.Join(t.TempDir(), "backup")
	r.check(client.Set(r.ctx, "balance", []byte("old")))
	r.check(r.Stop(r.ctx, 3))
	r.check(os.CopyFS(backup, os.DirFS(r.data(3))))
	r.revive(3)
	r.check(r.Stop(r.ctx, 4))
	r.check(r.Stop(r.ctx, 5))
	r.check(client.Set(r.ctx, "balance", []byte("new")))

	for id := range afloat.HostID(3) {
		r.check(r.Kill(r.ctx, id+1))
	}
	r.check(os.RemoveAll(r.data(3)))
	r.check(os.Rename(backup, r.data(3)))
	for _, id := range []afloat.HostID{3, 4, 5} {
		r.check(r.Start(r.ctx, id, ""))
	}
	r.expectNoBalance(client)

	r.check(r.Start(r.ctx, 1, ""))
	if value, _, err := client.Get(r.ctx, "balance"); err != nil || string(value) != "new" {
		t.Fatalf("read %q, %v; want the last write", value, err)
	}
}
