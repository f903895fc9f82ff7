package kv

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/front"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

const (
	// shownDoors is how many doors a cluster client is told of, and triedDoors how many are tried for that.
	shownDoors, triedDoors = 3, 8
	// doorDialTime is how long another door may take to accept a connection, and doorCheckLife how long that finding is used.
	doorDialTime, doorCheckLife = time.Second, time.Second
)

func (d doorBackend) Cluster(subcommand string, from front.Asker) []byte {
	ctx, cancel := context.WithTimeout(d.client.life, time.Second)
	defer cancel()
	switch err := d.Ready(ctx); {
	case subcommand == "INFO" && err != nil:
		return replyInfoUnfounded
	case subcommand == "INFO":
		nodes := 1
		if d.options.AtHosts {
			nodes = min(len(d.client.Topology().Hosts), shownDoors)
		}
		return replyInfo(d.checkQuorum(), nodes, 1)
	case err != nil:
		return resp.Error("CLUSTERDOWN " + err.Error())
	case subcommand == "ID" && d.Door.Cluster() == 0:
		return resp.Error("CLUSTERDOWN the door does not know its cluster yet")
	case subcommand == "ID":
		return redcon.AppendBulkString(nil, d.Door.Cluster().String())
	case subcommand == "TOPOLOGY": // A Go client asks for this, and then goes to the hosts by itself.
		d.client.refresh(ctx)
		return d.client.Topology().reply()
	}
	t, self := d.shard(from)
	return t.describe(subcommand, self, from.RESP3)
}

// checkQuorum returns how many slots were found to have no quorum.
func (d *Door) checkQuorum() int {
	t := d.client.Topology()
	return d.quorum.run(t, func(ctx context.Context, group int) bool {
		first, _ := t.slotRange(group)
		_, err := d.client.Do(ctx, readNear(t, first, indexPrefix))
		return err == nil
	})
}

// shard returns what a cluster client is shown: one shard with all the slots, whose nodes are doors. Every door names
// the same master to the same machine, so a client has one way for all its commands, and changes it only if that door is gone.
func (d *Door) shard(from front.Asker) (t *Topology, self afloat.HostID) {
	own := cmp.Or(d.options.Self, from.Local.String())
	doors := []string{own}
	if d.options.AtHosts {
		machine, _ := splitAddress(from.Remote.String())
		rank := func(door string) uint64 { return xxhash.Sum64String(door + " " + machine) }
		ranked := slices.SortedFunc(maps.Values(d.client.Topology().Hosts), func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
		open := d.doors.open(ranked[:min(len(ranked), triedDoors)], own)
		if !slices.Contains(open, own) {
			open = append(open, own)
		}
		doors = open[:min(len(open), shownDoors)]
	}
	idOf := func(door string) afloat.HostID { return afloat.HostID(xxhash.Sum64String(door) | 1) }
	t = &Topology{Groups: make([]Group, 1), Hosts: map[afloat.HostID]string{}}
	for _, door := range doors {
		t.Hosts[idOf(door)], t.Groups[0].Members = door, append(t.Groups[0].Members, idOf(door))
	}
	return t, idOf(own)
}

// doorCheck remembers which other doors accept connections.
type doorCheck struct {
	mu    sync.Mutex
	found map[string]doorFinding
}

type doorFinding struct {
	at     time.Time
	isOpen func() bool // It waits for the dial.
}

// open returns the first shownDoors of addrs that accept connections. The door at own is taken to.
func (c *doorCheck) open(addrs []string, own string) (open []string) {
	// All are dialled ahead of need, so that several dead ones cost the time of one.
	checks := make([]func() bool, len(addrs))
	for i, addr := range addrs {
		if addr != own {
			checks[i] = c.check(addr)
		}
	}
	for i, addr := range addrs {
		if len(open) < shownDoors && (addr == own || checks[i]()) {
			open = append(open, addr)
		}
	}
	return open
}

func (c *doorCheck) check(addr string) func() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f, ok := c.found[addr]; ok && time.Since(f.at) < doorCheckLife {
		return f.isOpen
	}
	isOpen := sync.OnceValue(func() bool {
		socket, err := net.DialTimeout("tcp", addr, doorDialTime)
		return err == nil && socket.Close() == nil
	})
	go isOpen()
	if c.found == nil {
		c.found = map[string]doorFinding{}
	}
	c.found[addr] = doorFinding{time.Now(), isOpen}
	return isOpen
}
