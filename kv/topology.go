package kv

import (
	"encoding/json"
	"slices"

	jsonv2 "github.com/go-json-experiment/json"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/route"
)

// Slots is the number of hash slots, and so the most groups that a service can have.
const Slots = command.Slots

// Topology says where keys live. At first the slots are spread evenly, in order, over the groups that the service was
// bootstrapped with. So those groups must keep their number and order for the life of the data. Everything else is a
// routing hint: a stale one costs time, but never gives a wrong answer.
type Topology struct {
	Groups []Group
	// Added is the number of groups at the end of Groups that were added after the bootstrap.
	Added int
	// Moves has the slots that are known to have moved. A server takes them from its [Mover].
	Moves route.Moves
	// Hosts gives the address on which each host serves clients.
	Hosts map[afloat.HostID]string
}

// topologyJSON is a Topology's JSON form. It lists the added groups separately, because a client that knows nothing of
// moves spreads the slots over all of "groups".
type topologyJSON struct {
	Groups []Group                  `json:"groups"`
	Hosts  map[afloat.HostID]string `json:"hosts"`
	Added  []Group                  `json:"added,omitempty"`
	Moves  route.Moves              `json:"moves,omitempty"`
}

// MarshalJSON writes what CLUSTER TOPOLOGY answers.
func (t Topology) MarshalJSON() ([]byte, error) {
	return json.Marshal(topologyJSON{t.Groups[:t.founded()], t.Hosts, t.Groups[t.founded():], t.Moves})
}

// UnmarshalJSON reads what MarshalJSON has written.
func (t *Topology) UnmarshalJSON(text []byte) error {
	var j topologyJSON
	err := jsonv2.Unmarshal(text, &j) // It takes less than half the time of package json, and the list grows with the fleet.
	*t = Topology{Groups: append(j.Groups, j.Added...), Added: len(j.Added), Moves: j.Moves, Hosts: j.Hosts}
	return err
}

// Group is one group's place in a Topology.
type Group struct {
	ID      afloat.GroupID  `json:"id"`
	Members []afloat.HostID `json:"members"`
	// Leader is the likeliest leader, or 0.
	Leader afloat.HostID `json:"leader"`
}

func (t *Topology) founded() int { return len(t.Groups) - t.Added }

// IndexOf returns the position in Groups of the group that holds a slot.
func (t *Topology) IndexOf(slot int) int {
	if id := t.movedTo(slot); id != 0 {
		if i := int(id) - 1; i >= 0 && i < len(t.Groups) && t.Groups[i].ID == id { // A fleet numbers its groups from 1.
			return i
		} else if i := slices.IndexFunc(t.Groups, func(g Group) bool { return g.ID == id }); i >= 0 {
			return i
		}
	}
	return int(route.Map{Founded: t.founded()}.GroupOf(route.Slot(slot))) - 1
}

func (t *Topology) movedTo(slot int) afloat.GroupID { return t.Moves.GroupOf(route.Slot(slot)) }

// ranges returns the slots of each of Groups. A group may have none.
func (t *Topology) ranges() [][]route.Range {
	all := make([][]route.Range, len(t.Groups))
	for first, slot := 0, 1; slot <= Slots; slot++ {
		if i := t.IndexOf(first); slot == Slots || t.IndexOf(slot) != i {
			all[i], first = append(all[i], route.Range{First: route.Slot(first), Last: route.Slot(slot - 1)}), slot
		}
	}
	return all
}

func (t *Topology) usable() bool {
	return t != nil && t.Added >= 0 && t.founded() > 0 && t.founded() <= Slots
}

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
