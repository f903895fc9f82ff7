package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// Hosts are upgraded from 1 to 5, so in every true mix host 1 is new and host 5 old.
func TestEveryMixOfReleasesServesUnderEitherLeaderWithAReplicaDown(t *testing.T) {
	r := newRig(t, local.Options{Groups: 1, HostArgs: []string{"--keep-log", "2KiB"}})
	load := r.startTraffic()
	for upgraded := range afloat.HostID(6) {
		if upgraded > 0 {
			r.check(r.Start(r.ctx, upgraded, local.New))
		}
		for i, ends := range [][2]afloat.HostID{{1, 5}, {5, 1}} {
			t.Logf("%d hosts are new, and host %d leads", upgraded, ends[0])
			backend := "flat"
			if upgraded > 0 && i == 0 {
				backend = "pebble"
			}
			r.exercise(load, ends[0], ends[1], backend)
		}
	}
	load.verify()
}

// exercise takes group 1 through a transfer, a removal, a snapshot install, both
// kinds of read and an election, all with host 3 down. Meanwhile host 1 migrates.
func (r rig) exercise(load *traffic, leader, follower afloat.HostID, backend string) {
	r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
	r.check(r.Kill(r.ctx, 3))
	migrated := r.begin("storage migrate", "--host", 1, "--to", backend)
	r.operate("group transfer", "--group", 1, "--host", leader)
	r.operate("group remove-replica", "--group", 1, "--host", follower)
	r.eventually("the old replica is gone", func() bool { return r.replica(follower).Last == 0 })
	r.eventually("only a snapshot can bring a new one up", func() bool { return r.replica(leader).First > 2 })
	r.operate("group add-replica", "--group", 1, "--host", follower)
	if st := r.replica(follower); st.Leader != leader || st.Snapshot == 0 {
		r.Fatalf("the new replica is %+v; want a snapshot from host %d", st, leader)
	}

	for _, id := range []afloat.HostID{leader, follower} {
		want := fmt.Sprint("read on host ", id, " in term ", r.replica(id).Term)
		r.check(load.client.Set(r.ctx, "latest", []byte(want)))
		if got := r.readOn(id, "latest"); got != want {
			r.Fatalf("got %q; want %q", got, want)
		}
	}

	if out, err := migrated(); err != nil {
		r.Fatalf("the migration ended with %v:\n%s", err, out)
	}
	r.check(r.Kill(r.ctx, leader)) // the three that are left include the new replica
	load.flows()
	r.revive(leader)
	r.revive(3)
}

// replica returns a host's view of group 1, or zero if it has none.
func (r rig) replica(id afloat.HostID) (st afloat.GroupStatus) {
	groups, err := r.Fleet().Groups(r.ctx, id)
	r.check(err)
	if i := slices.IndexFunc(groups, func(g afloat.GroupStatus) bool { return g.Group == 1 }); i >= 0 {
		st = groups[i]
	}
	return st
}

// readOn reads from one host's own replica, whether or not that leads. It asks again only if the host has redirected the
// read, and was on probation just before.
func (r rig) readOn(id afloat.HostID, key string) string {
	client := hostClient(&redis.Options{Addr: r.Hosts()[id-1].Client, PoolSize: 1, ReadTimeout: patience})
	defer client.Close()
	r.check(client.ReadOnly(r.ctx).Err())
	var got *redis.StringCmd
	r.eventually("the host's probation ends", func() bool {
		withheld := r.replica(id).OnProbation
		got = client.Get(r.ctx, key)
		return !withheld || !redis.HasErrorPrefix(got.Err(), "MOVED")
	})
	r.check(got.Err())
	return got.Val()
}
