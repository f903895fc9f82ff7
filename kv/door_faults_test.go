package kv

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/route/dispatch"
)

// model is what one connection's keys must hold, given that nobody else writes them.
type model map[string]int

// draw returns a random command for one of a few keys in two slots, and the lines of its reply.
func (m model) draw(random *rand.Rand, owner int) (string, []string) {
	key, n := fmt.Sprintf("{%d-%d}%d", owner, random.IntN(2), random.IntN(3)), random.IntN(100)
	old, found := m[key]
	switch op := random.IntN(10); {
	case op < 4:
		m[key] += n
		return fmt.Sprint("INCRBY ", key, " ", n), []string{fmt.Sprint(":", old+n, "\r")}
	case op < 6 && found:
		return "GET " + key, []string{"$", fmt.Sprint(old, "\r")}
	case op < 6:
		return "GET " + key, []string{"$-1"}
	case op == 6 && found:
		delete(m, key)
		return "DEL " + key, []string{":1"}
	case op == 7 && found:
		return "SETNX " + key + " 0", []string{":0"}
	case op == 8 && found:
		m[key] = n
		return fmt.Sprint("SET ", key, " ", n, " IFEQ ", old), []string{"+OK"}
	}
	m[key] = n
	return fmt.Sprint("SET ", key, " ", n), []string{"+OK"}
}

var serviceBuild = afloattest.Build{Release: afloat.V1(flat.Driver()), Kinds: []afloat.Kind{Kind(LevelBatch)}}

// serviceInMemory starts three real hosts, each with all of three groups, for a test on the fake clock.
func serviceInMemory(t *testing.T) (*afloattest.Cluster, *Topology, map[afloat.HostID]*Server) {
	cluster, ids := afloattest.StartInMemory(t, 3, serviceBuild), []afloat.HostID{1, 2, 3}
	topology, servers := &Topology{Hosts: map[afloat.HostID]string{}}, map[afloat.HostID]*Server{}
	ports := map[afloat.HostID]net.Listener{}
	for _, id := range ids {
		ports[id] = inMemory.mustListen(t, "127.0.0.1:0")
		topology.Hosts[id], topology.Groups = ports[id].Addr().String(), append(topology.Groups, Group{ID: afloat.GroupID(id), Members: ids})
		cluster.Create(afloat.GroupID(id), KindName, ids...)
	}
	for _, id := range ids {
		servers[id] = NewServer(cluster.Host(id), ServerOptions{Topology: func() *Topology { return topology }})
		serve(t, servers[id], ports[id])
	}
	return cluster, topology, servers
}

// Hosts are killed and cut off in turn, and the door is replaced, while the groups go from level 2 to 3.
func TestEveryReplyThroughADoorIsRightWhileHostsDieAndFreeze(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, topology, servers := serviceInMemory(t)
		ids := cluster.IDs()
		d := newDoors(t, inMemory, DoorOptions{Hosts: ClientOptions{Addrs: slices.Collect(maps.Values(topology.Hosts))}})

		var stop atomic.Bool
		var replies atomic.Int64
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stop.Store(true)
		for owner := range 4 {
			c := d.terminal()
			_ = c.SetDeadline(time.Time{})
			clients.Go(func() {
				for keys, random := (model{}), rand.New(rand.NewPCG(1, uint64(owner))); !stop.Load(); time.Sleep(100 * time.Millisecond) {
					var sent, want []string
					for range 1 + random.IntN(20) {
						line, reply := keys.draw(random, owner)
						sent, want = append(sent, line), append(want, reply...)
					}
					c.send(sent...).expect(want...)
					replies.Add(int64(len(sent)))
				}
			})
		}
		var batches uint64
		for round := range 12 {
			id := ids[round%3]
			if round%2 == 0 {
				cut(servers[id])
				cluster.Kill(id)
				time.Sleep(3 * time.Second)
				if err := cluster.Start(id, serviceBuild); err != nil {
					t.Fatal(err)
				}
				servers[id].Attach(cluster.Host(id))
			} else {
				cluster.Isolate(id)
				time.Sleep(8 * time.Second)
				cluster.Heal()
			}
			for _, g := range topology.Groups {
				if cluster.WaitHealthy(g.ID, ids...); round == 5 {
					raise := func(ctx context.Context, g *afloat.Group) error {
						return g.Upgrade(ctx, afloat.Level{Protocol: 1, App: LevelBatch})
					}
					if err := cluster.Lead(g.ID, raise); err != nil {
						t.Fatal(err)
					}
				}
			}
			batches += d.current.Stats().Batches
			d.handOver()
		}
		if t.Logf("%d replies, %d batches", replies.Load(), batches); batches == 0 {
			t.Error("no commands shared an entry")
		}
	})
}

// A group remembers 4,096 clients, and each door is one.
func TestEachOf600DoorsWritesToAQuietGroupInOneRoundTrip(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, topology, servers := serviceInMemory(t)
		var clients []*terminal
		for range testenv.Sample(600) {
			_, addr := openDoor(t, inMemory, DoorOptions{Hosts: ClientOptions{Addrs: []string{topology.Hosts[1]}}})
			clients = append(clients, inMemory.terminal(t, addr).send("GET a").expect("$-1"))
		}
		requests := func() (n uint64) {
			time.Sleep(2 * dispatch.FreshFor)
			for _, server := range servers {
				n += server.Stats().Reads + server.Stats().Writes
			}
			return n
		}
		before, sum := requests(), 0
		for range 2 {
			for _, c := range clients {
				sum++
				_ = c.SetDeadline(time.Now().Add(giveUpTime))
				c.send("INCR b").expect(fmt.Sprint(":", sum, "\r"))
			}
			if n := requests() - before; n != uint64(sum) {
				t.Fatalf("%d writes took %d requests", sum, n)
			}
		}
	})
}
