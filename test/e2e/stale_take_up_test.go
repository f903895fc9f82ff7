package e2e

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// crashedFleet is a fleet on Pebble whose hosts are all killed under load.
type crashedFleet struct {
	rig
	acknowledged map[string]int64
}

// crashOnPebble leaves every mirror incomplete.
func crashOnPebble(t *testing.T, hosts, groups int) crashedFleet {
	f := crashedFleet{newRig(t, local.Options{Hosts: hosts, Groups: groups}), map[string]int64{}}
	f.operate("rollout forward", "--yes")
	f.awaitDualWriting()
	f.each(func(id afloat.HostID) { f.operate("storage pause", "--host", id) }) // so that every mirror is sure to lack a write
	f.statusSays("narrowed")
	f.eventually("status says that every mirror is detached", func() bool { return strings.Count(f.statusText(), "mirror detached") == hosts })
	client := f.dial()
	for i := range 200 {
		key := fmt.Sprint("balance-", i%50)
		n, err := client.IncrBy(f.ctx, key, 1)
		f.check(err)
		f.acknowledged[key] = n
	}
	load := f.command(newProgram, f.operatorArgs("bench --quiet --watch=false --for 0 --rate 200")...)
	f.check(load.Start())
	defer kill(load)
	for key := range f.acknowledged {
		n, err := client.IncrBy(f.ctx, key, 1)
		f.check(err)
		f.acknowledged[key] = n
	}
	f.killAll()
	return f
}

func (f crashedFleet) each(do func(afloat.HostID)) {
	for _, h := range f.Hosts() {
		do(h.ID)
	}
}

// killAll sends every host SIGKILL at once.
func (f crashedFleet) killAll() {
	var kills errgroup.Group
	f.each(func(id afloat.HostID) { kills.Go(func() error { return f.Kill(f.ctx, id) }) })
	f.check(kills.Wait())
}

func (f crashedFleet) awaitDualWriting() {
	f.eventually("every mirror is attached", func() bool {
		for _, h := range f.status().Hosts {
			if !h.Storage.MirrorAttached {
				return false
			}
		}
		return true
	})
}

func (f crashedFleet) startAll(release string) {
	f.each(func(id afloat.HostID) { f.check(f.Start(f.ctx, id, release)) })
}

func (f crashedFleet) rollBackAll(program string, flags ...any) {
	f.each(func(id afloat.HostID) {
		f.succeeds(program, append([]any{"store", "rollback", "--data", f.data(id)}, flags...)...)
	})
}

func (f crashedFleet) expectEveryWrite() {
	client := f.dial()
	for key, want := range f.acknowledged {
		if got, _, err := client.Get(f.ctx, key); err != nil || string(got) != fmt.Sprint(want) {
			f.Fatalf("%s reads %q (%v), and %d was acknowledged", key, got, err, want)
		}
	}
}

// No disk is harmed, so whatever the operator does next must leave every acknowledged write.
func TestAFleetGoesBackAfterACrash(t *testing.T) {
	t.Parallel()
	t.Run("the old program refuses, and the new one does it", func(t *testing.T) {
		f := crashOnPebble(t, 3, 1)
		f.each(func(id afloat.HostID) {
			before := f.fingerprint(f.data(id))
			f.refuses("--allow-stale", oldProgram, "store", "rollback", "--data", f.data(id))
			if !maps.Equal(before, f.fingerprint(f.data(id))) {
				t.Fatalf("the refusal changed the store of host %d", id)
			}
		})
		f.rollBackAll(newProgram)
		f.startAll(local.Old)
		f.expectEveryWrite()
	})
	t.Run("a stale take-up is undone at once", func(t *testing.T) {
		f := crashOnPebble(t, 3, 1)
		f.rollBackAll(oldProgram, "--allow-stale")
		f.rollBackAll(newProgram, "--to", "pebble")
		f.startAll(local.New)
		f.expectEveryWrite()
	})
	t.Run("a stale take-up is undone after the new release has run on it", func(t *testing.T) {
		f := crashOnPebble(t, 3, 1)
		f.rollBackAll(oldProgram, "--allow-stale")
		f.startAll(local.New)
		f.eventually("the hosts have looked at what they keep", func() bool { return strings.Count(f.statusText(), "have not caught up") == 3 })
		f.killAll()
		f.rollBackAll(newProgram, "--to", "pebble")
		f.startAll(local.New)
		f.expectEveryWrite()
	})
}

func TestAStaleTakeUpOfAMajorityIsUndone(t *testing.T) {
	f := crashOnPebble(t, 5, 4)
	f.rollBackAll(oldProgram, "--allow-stale")
	f.startAll(local.Old)
	f.statusSays("afloat store rollback --to pebble")
	f.killAll()
	f.refuses("--lose-writes", oldProgram, "store", "discard", "--data", f.data(1))
	if out := f.succeeds(oldProgram, "store", "inspect", "--data", f.data(1)); !strings.Contains(out, "the former authority in") {
		t.Fatalf("the store does not say what it keeps:\n%s", out)
	}
	f.rollBackAll(newProgram, "--to", "pebble")
	f.startAll(local.New)
	f.expectEveryWrite()
	f.expectFleet("v2", "pebble", "flat", 1)
}

func TestAMinorityThatWasTakenUpStaleCatchesUpAndThenLetsItsFormerAuthorityGo(t *testing.T) {
	f := crashOnPebble(t, 3, 4)
	f.succeeds(oldProgram, "store", "rollback", "--data", f.data(3), "--allow-stale")
	f.startAll(local.New)
	f.expectEveryWrite()
	f.eventually("Pebble is a mirror again", func() bool { return f.status().Hosts[2].Mirror == "pebble" })
}
