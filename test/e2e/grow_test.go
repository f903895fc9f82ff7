package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/move"
)

// tallies has one writer for each key, which demands that every answer is the last plus one.
type tallies struct {
	shell
	stop         func()
	acknowledged [48]atomic.Int64
}

func (s shell) count(increments ...func(key string, want int64) (int64, error)) *tallies {
	var writers sync.WaitGroup
	writing, stop := context.WithCancel(s.ctx)
	c := &tallies{shell: s, stop: func() { stop(); writers.Wait() }}
	s.Cleanup(c.stop)
	for i := range c.acknowledged {
		writers.Go(func() {
			for want := int64(1); writing.Err() == nil; want++ {
				if sum, err := increments[i%len(increments)](fmt.Sprint("counter-", i), want); err != nil || sum != want {
					s.Errorf("counter %d is %d (%v), want %d", i, sum, err, want)
					return
				}
				c.acknowledged[i].Store(want)
			}
		})
	}
	return c
}

// flow waits until every counter has gone on, and returns what they have reached.
func (c *tallies) flow() (sums []int64) {
	for i := range c.acknowledged {
		sums = append(sums, c.acknowledged[i].Load()+3)
		c.eventually("every counter goes on", func() bool { return c.Failed() || c.acknowledged[i].Load() >= sums[i] })
	}
	return sums
}

// eachFiller calls f for each of the keys that give the slots some size.
func (s shell) eachFiller(f func(key string, value []byte) error) {
	var all errgroup.Group
	all.SetLimit(512)
	for i := range 20000 {
		all.Go(func() error { return f(fmt.Sprint("filler-", i), []byte(strings.Repeat(fmt.Sprint(i%10), i%700))) })
	}
	s.check(all.Wait())
}

func (s shell) mustHaveFillers(client *kv.Client) {
	s.eachFiller(func(key string, want []byte) error {
		if got, found, err := client.Get(s.ctx, key); err != nil || !found || string(got) != string(want) {
			return fmt.Errorf("%s is %.20q, %v, %v", key, got, found, err)
		}
		return nil
	})
}

func dialHostItself(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err == nil {
		_, err = io.WriteString(conn, kv.DirectMark)
	}
	return conn, err
}

// The six hosts are two cells, so slots also go to hosts that their giver is not on.
func TestTheServiceGrowsUnderLoadAndKills(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 6, Zones: 3, Replicas: 3, Groups: 2, Release: local.New})
	client, door := r.dial(), goredis.Wrap(redis.NewClient(&redis.Options{Addr: r.ClientAddrs()[0], MaxRetries: -1, DisableIdentity: true, ReadTimeout: -1}))
	t.Cleanup(func() { door.Close() })
	r.eachFiller(func(key string, value []byte) error { return client.Set(r.ctx, key, value) })
	payOnce := func() {
		for i := range 64 {
			if sum, err := door.Do(r.ctx, "ONCE", 77, i+1, 0, 0, "INCRBY", fmt.Sprint("once-", i), i).Int(); err != nil || sum != i {
				t.Fatalf("payment %d gives %d, %v", i, sum, err)
			}
		}
	}
	payOnce()
	c := r.count(
		func(key string, _ int64) (int64, error) { return client.IncrBy(r.ctx, key, 1) },
		func(key string, want int64) (int64, error) {
			if before, err := door.Get(r.ctx, key).Int64(); want > 1 && (err != nil || before != want-1) {
				return before, err
			}
			return door.Incr(r.ctx, key).Result()
		})

	if said := r.operate("grow", "--groups", 5, "--dry-run"); !strings.Contains(said, "Groups to found: 3") || r.status().Groups.Total != 2 {
		t.Fatalf("a dry run says %s", said)
	}
	r.refuses("not confirmed", newProgram, r.operatorArgs("grow", "--groups", 5)...)
	r.refuses("has 2 groups", newProgram, r.operatorArgs("grow", "--groups", 1, "--yes")...)
	r.refuses("group 9 has 0", newProgram, r.operatorArgs("grow", "--split", 9, "--yes")...)
	growth, err := kv.NewGrowth(r.ctx, r.Fleet())
	r.check(err)
	for _, groups := range []int{3, 5, 8} {
		c.flow()
		grow := r.command(newProgram, r.operatorArgs("grow", "--groups", groups, "--yes")...)
		r.check(grow.Start())
		var struck afloat.GroupID
		r.eventually("a move has begun", func() bool {
			layout, _ := growth.Survey(r.ctx)
			for group, s := range layout {
				if s.Out.Phase != move.Idle || len(layout) == groups {
					struck = group
				}
			}
			return struck != 0
		})
		replicas, err := r.Fleet().Replicas(r.ctx, struck)
		r.check(err)
		grow.Process.Kill()
		grow.Wait()
		for id, st := range replicas {
			if st.Leader == id {
				r.check(r.Kill(r.ctx, id))
				c.flow()
				r.revive(id)
			}
		}
		t.Log(r.operate("grow", "--groups", groups, "--yes"))
		payOnce()
	}
	t.Log(r.operate("grow", "--split", 1, "--yes"))
	c.flow()
	c.stop()
	payOnce()
	r.mustHaveFillers(r.dial())
	for _, addr := range r.ClientAddrs() {
		host := redis.NewClient(&redis.Options{Addr: addr, Dialer: dialHostItself})
		r.eventually("every host shows the slots of nine groups", func() bool {
			shards, _ := host.ClusterShards(r.ctx).Result()
			ranges, _ := host.ClusterSlots(r.ctx).Result() //nolint:staticcheck // stock clients still route by it
			slots := 0
			for _, r := range ranges {
				slots += r.End - r.Start + 1
			}
			return len(shards) == 9 && len(shards[8].Slots) > 0 && slots == kv.Slots
		})
		host.Close()
	}
	for group := range 9 {
		r.operate("group checksum", "--group", group+1)
	}
}

func TestAStockClusterClientFollowsMovesWithoutADoor(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 6, Zones: 3, Replicas: 3, Groups: 1, Release: local.New})
	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: r.ClientAddrs(), Username: "no-resend", Password: "any", Dialer: dialHostItself, MaxRedirects: 100, ReadTimeout: -1})
	t.Cleanup(func() { stock.Close() })
	c := r.count(func(key string, _ int64) (int64, error) { return stock.Incr(r.ctx, key).Result() })
	c.flow()
	r.operate("grow", "--groups", 4, "--yes")
	c.flow()
	c.stop() // The test's context ends before its cleanups run, and would fail a write that is under way.
}

func TestGrowingIsRefusedBeforeTheCommit(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 2})
	if r.refuses("afloat rollout commit", newProgram, r.operatorArgs("grow", "--groups", 4, "--yes")...); r.status().Groups.Total != 2 {
		t.Error("groups were added")
	}
}

func TestABackupThatOverlapsMovesHasEachSlotOnce(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 24, Release: local.New})
	client, backups := r.dial(), t.TempDir()
	r.eachFiller(func(key string, value []byte) error { return client.Set(r.ctx, key, value) })
	c := r.count(func(key string, _ int64) (int64, error) { return client.IncrBy(r.ctx, key, 1) })
	before := c.flow()
	growth, err := kv.NewGrowth(r.ctx, r.Fleet())
	r.check(err)
	// The backup stands still when half of the groups are saved, and each group meanwhile gives half of its slots to the next.
	_, err = r.Fleet().BackupFleet(r.ctx, backups, func(p fleet.CopyProgress) {
		if p.Groups != 12 {
			return
		}
		var plan move.Plan
		layout, err := growth.Survey(r.ctx)
		for group := range layout {
			plan.Moves = append(plan.Moves, layout.Halve(group, group+1)...)
		}
		plan.Add = []afloat.GroupID{25}
		if err := errors.Join(err, growth.Run(r.ctx, plan, nil)); err != nil {
			t.Error(err)
		}
	})
	r.check(err)
	c.stop()

	dir, drill := r.handMade(3)
	for _, h := range drill.Hosts {
		r.spawn("--cluster", dir+"/cluster.json", "--id", h.ID, "--runtime-dir", afloattest.RuntimeDir(t))
	}
	r.succeeds(newProgram, "restore", "--cluster", dir+"/cluster.json", "--from", backups, "--yes")
	restored, err := kv.Dial(r.ctx, kv.ClientOptions{Addrs: []string{drill.Hosts[0].Client}})
	r.check(err)
	defer restored.Close()
	admin, err := fleet.NewClient(drill, fleet.ClientOptions{})
	r.check(err)
	defer admin.Close()
	growth, err = kv.NewGrowth(r.ctx, admin)
	r.check(err)
	layout, err := growth.Settled(r.ctx)
	r.check(err)
	slots := 0
	for group := range layout {
		slots += layout.Count(group)
	}
	if slots != kv.Slots || len(layout) != 25 {
		t.Fatalf("the %d restored groups have %d slots", len(layout), slots)
	}
	r.mustHaveFillers(restored)
	for i, least := range before {
		if sum, err := restored.IncrBy(r.ctx, fmt.Sprint("counter-", i), 0); err != nil || sum < least {
			t.Errorf("the restored counter %d is %d (%v), and was %d before the backup", i, sum, err, least)
		}
	}
}
