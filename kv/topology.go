package kv

import (
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
)

// Slots is the number of hash slots, and so the most groups that a service can have.
const Slots = command.Slots

// Topology says where keys live. The slots are spread evenly over Groups, in
// order, so that list must keep its length and order for the life of the data.
// Everything else in it is a routing hint: a stale one costs time, never an answer.
type Topology struct {
	Groups []Group `json:"groups"`
	// Hosts gives the address on which each host serves clients.
	Hosts map[afloat.HostID]string `json:"hosts"`
}

// Group is one group's place in a Topology.
type Group struct {
	ID      afloat.GroupID  `json:"id"`
	Members []afloat.HostID `json:"members"`
	// Leader is the likeliest leader, or 0.
	Leader afloat.HostID `json:"leader"`
}

// slotRange returns the first and last slot of Groups[i].
func (t *Topology) slotRange(i int) (first, last int) {
	n := len(t.Groups)
	return i * Slots / n, (i+1)*Slots/n - 1
}

// IndexOf returns the position in Groups of the group that holds a slot.
func (t *Topology) IndexOf(slot int) int { return ((slot+1)*len(t.Groups) - 1) / Slots }

func (t *Topology) usable() bool { return t != nil && len(t.Groups) > 0 && len(t.Groups) <= Slots }

// leaderFirst lists the members that have an address, the likeliest leader first.
func (t *Topology) leaderFirst(g Group) []afloat.HostID {
	ids := make([]afloat.HostID, 0, len(g.Members)+1)
	for _, id := range append([]afloat.HostID{g.Leader}, g.Members...) {
		if t.Hosts[id] != "" && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Slot returns a key's slot, as Redis Cluster does: keys with the same
// non-empty {tag} share one.
func Slot[K ~string | ~[]byte](key K) int { return command.Slot(key) }
