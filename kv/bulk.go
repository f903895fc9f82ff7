package kv

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// A fleet has as many proxies as hosts. So no background work of a proxy may reach every host or group, or take time in
// proportion to their number. Two commands make that possible. CLUSTER DIGEST shows whether the topology needs to be
// fetched again. CLUSTER LEADERS returns the leaders and indexes of all the groups on one host, and is sent when the
// first of those groups is used. See journal/design/doors-among-many.md.

var (
	askTopology = Op{words: []string{"CLUSTER", "TOPOLOGY"}}
	askHosts    = Op{words: []string{"CLUSTER", "HOSTS"}}
	askDigest   = Op{words: []string{"CLUSTER", "DIGEST"}}
	askLeaders  = Op{words: []string{"CLUSTER", "LEADERS"}}
)

// hostsDigest returns a hash of the hosts and their addresses.
func (t *Topology) hostsDigest() string {
	var sum uint64
	for id, addr := range t.Hosts {
		sum += xxhash.Sum64String(addr) * (2*uint64(id) + 1)
	}
	return fmt.Sprintf("%016x", sum)
}

// digest returns hostsDigest, followed by a hash of the rest of the topology except the leaders.
func (t *Topology) digest() string {
	data := fmt.Append(make([]byte, 0, 16*len(t.Groups)), t.Added, t.Moves)
	for _, g := range t.Groups {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(g.ID)), uint64(len(g.Members)))
		for _, id := range g.Members {
			data = binary.AppendUvarint(data, uint64(id))
		}
	}
	return fmt.Sprintf("%s%016x", t.hostsDigest(), xxhash.Sum64(data))
}

func (s *Server) replyDigest() []byte {
	if t := s.topology(); t.usable() {
		return redcon.AppendBulkString(nil, t.digest())
	}
	return s.replyNoTopology()
}

// groupNews is one group's part of the reply to CLUSTER LEADERS. Position is the group's position in [Topology.Groups].
// Index is a committed log index, which a new write can use as [afloat.RequestID].After.
type groupNews struct {
	Position int           `json:"position"`
	Leader   afloat.HostID `json:"leader"`
	Index    uint64        `json:"index"`
}

// replyLeaders answers CLUSTER LEADERS. It leaves out the replicas that know no leader, since they may be far behind.
func (s *Server) replyLeaders() []byte {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	held, err := s.groups(ctx)
	t := s.topology()
	if err != nil {
		return resp.Error("TRYAGAIN " + err.Error())
	}
	news := []groupNews{}
	for position, g := range t.Groups {
		i, found := slices.BinarySearchFunc(held, g.ID, func(st afloat.GroupStatus, id afloat.GroupID) int { return cmp.Compare(st.Group, id) })
		if found && held[i].Leader != 0 && held[i].Commit != 0 {
			news = append(news, groupNews{position, held[i].Leader, s.options.Mover.after(g.ID, held[i].Commit)})
		}
	}
	text, _ := json.Marshal(news) // Numbers cannot fail.
	return resp.Bulk(text)
}

// askAround asks a host for the leaders and log indexes of all of its groups (CLUSTER LEADERS), when one of those
// groups is first used and no earlier reply has covered it. Nothing waits for the reply. A write that comes before it
// fetches its group's index by itself, as it also does if the host runs version 0.0.6 and does not know the command.
func (c *Client) askAround(r *groupRoute) {
	if r.askedAbout.Load() || r.askedAbout.Swap(true) {
		return
	}
	host := r.Target()
	if host == nil {
		return
	}
	l := host.Wire().(*link) //nolint:forcetypeassert // the client has no other wire
	if l.askedForLeaders.Swap(true) {
		return
	}
	take := waiterFunc(func(a answer) {
		defer l.askedForLeaders.Store(strings.HasPrefix(a.failure(), "ERR "))
		var news []groupNews
		if a.err() == nil && json.Unmarshal(a.Reply.Value, &news) == nil {
			c.takeNews(news)
		}
	})
	if l.Send(&askLeaders, afloat.RequestID{}, take) != nil {
		l.askedForLeaders.Store(false)
	}
}

// takeNews records the leaders and indexes in a reply to CLUSTER LEADERS. It leaves a group's index alone if the client
// has already heard one from that group.
func (c *Client) takeNews(news []groupNews) {
	groups, now := len(c.Topology().Groups), time.Now()
	for _, n := range news {
		if n.Position < 0 || n.Position >= groups {
			continue
		}
		r := c.routeAt(n.Position, n.Leader)
		if r.askedAbout.Store(true); r.Index() == 0 {
			r.SetIndex(n.Index, now)
		}
	}
}
