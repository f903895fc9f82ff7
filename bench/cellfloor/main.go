// Cellfloor measures the lowest possible cost (the floor) of a fleet. It does the least that five replicas must, on the
// fleet's own machines and ports.
//
// Each five consecutive hosts of the cluster file are a copyset (cell), and each host leads its share of the copyset's
// groups. Once a tick, a host sends the requests that have come to the other four. All five write and sync them, and
// the clients are answered once the leader and two others have. A read takes the same round without the disk. There are
// no terms, heartbeats, snapshots or recovery.
//
// It speaks enough of the Redis service's protocol for `afloat bench --watch=false` to load it and to check its
// answers. One thread does everything, with raw system calls that bypass Go's scheduler, so run it with
// GODEBUG=asyncpreemptoff=1.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"runtime/debug"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kv"
)

const cellSize = 5

func main() {
	file := flag.String("cluster", "", "the cluster `file`")
	id := flag.Uint64("id", 0, "this host's id")
	dir := flag.String("data", "", "a `folder` on the disk under test")
	tick := flag.Duration("tick", 5*time.Millisecond, "a leader sends only at multiples of this on the wall clock")
	flag.Parse()

	cluster, err := fleet.LoadCluster(*file)
	must(err)
	at := slices.IndexFunc(cluster.Hosts, func(h fleet.Host) bool { return h.ID == afloat.HostID(*id) })
	if at < 0 || len(cluster.Hosts)%cellSize != 0 || *tick <= 0 {
		log.Fatal("the cluster file must list this host among a multiple of five, and the tick must be above 0")
	}
	debug.SetGCPercent(-1) // A run of a few minutes then collects nothing.
	debug.SetMemoryLimit(1 << 30)

	self, cell := cluster.Hosts[at], cluster.Hosts[at/cellSize*cellSize:][:cellSize]
	h := newHost(service{id: self.ID, topology: topologyOf(cluster), values: map[string][]byte{}}, *dir, *tick)
	peers := listen(self.Raft)
	for _, earlier := range cell[:at%cellSize] {
		h.addPeer(dial(earlier.Raft))
	}
	for len(h.peers) < cellSize-1 {
		h.addPeer(accept(peers))
	}
	clients := listen(self.Client)
	log.Print("serving")
	h.serve(clients)
}

// topologyOf assigns the groups to the copysets in turn, and each copyset's groups to its hosts, as `afloat init` does.
func topologyOf(cluster fleet.Cluster) []byte {
	topology := kv.Topology{Hosts: map[afloat.HostID]string{}}
	var ids []afloat.HostID
	for _, h := range cluster.Hosts {
		topology.Hosts[h.ID], ids = h.Client, append(ids, h.ID)
	}
	cells := slices.Collect(slices.Chunk(ids, cellSize))
	for i := range cluster.Groups {
		cell := cells[i%len(cells)]
		topology.Groups = append(topology.Groups, kv.Group{ID: afloat.GroupID(i + 1), Members: cell, Leader: cell[i/len(cells)%cellSize]})
	}
	text, err := json.Marshal(topology)
	must(err)
	return text
}

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}
