package kv

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/front"
	"github.com/afloat-raft/afloat/kv/internal/resp"
	"github.com/afloat-raft/afloat/route"
)

// describe answers CLUSTER SLOTS, SHARDS, NODES and MYID. It shows each group as a Redis shard, whose master is the group's leader.
func (t *Topology) describe(subcommand string, self afloat.HostID, resp3 bool) []byte {
	switch subcommand {
	case "SLOTS":
		return t.replySlots()
	case "SHARDS":
		return t.replyShards(resp3)
	case "NODES":
		return redcon.AppendBulkString(nil, clusterNodes(t, self))
	case "MYID":
		return redcon.AppendBulkString(nil, nodeID(self))
	}
	return front.UnknownSubcommand(subcommand)
}

// reply answers CLUSTER TOPOLOGY.
func (t *Topology) reply() []byte {
	text, _ := t.MarshalJSON() // Numbers and strings cannot fail.
	return resp.Bulk(text)
}

func (t *Topology) replySlots() []byte {
	var out []byte
	count := 0
	for i, ranges := range t.ranges() {
		ids := t.leaderFirst(t.Groups[i])
		if len(ids) == 0 {
			continue
		}
		for _, r := range ranges {
			out, count = appendRange(redcon.AppendArray(out, 2+len(ids)), r), count+1
			for _, id := range ids {
				host, port := splitAddress(t.Hosts[id])
				out = redcon.AppendInt(resp.AppendStrings(redcon.AppendArray(out, 3), host), int64(port))
				out = resp.AppendStrings(out, nodeID(id))
			}
		}
	}
	return append(redcon.AppendArray(nil, count), out...)
}

func appendRange(out []byte, r route.Range) []byte {
	return redcon.AppendInt(redcon.AppendInt(out, int64(r.First)), int64(r.Last))
}

func (t *Topology) replyShards(resp3 bool) []byte {
	out := redcon.AppendArray(nil, len(t.Groups))
	for i, ranges := range t.ranges() {
		ids, role := t.leaderFirst(t.Groups[i]), "master"
		out = redcon.AppendArray(resp.AppendStrings(resp.AppendMap(out, 2, resp3), "slots"), 2*len(ranges))
		for _, r := range ranges {
			out = appendRange(out, r)
		}
		out = redcon.AppendArray(resp.AppendStrings(out, "nodes"), len(ids))
		for _, id := range ids {
			host, port := splitAddress(t.Hosts[id])
			out = redcon.AppendInt(resp.AppendStrings(resp.AppendMap(out, 7, resp3), "id", nodeID(id), "port"), int64(port))
			out = redcon.AppendInt(resp.AppendStrings(out, "ip", host, "endpoint", host, "role", role, "replication-offset"), 0)
			out, role = resp.AppendStrings(out, "health", "online"), "replica"
		}
	}
	return out
}

// replyInfo answers CLUSTER INFO. The cluster's state is "fail" if any slots were found to have no quorum.
func replyInfo(failedSlots, nodes, masters int) []byte {
	state := "ok"
	if failedSlots > 0 {
		state = "fail"
	}
	return redcon.AppendBulkString(nil, fmt.Sprintf(
		"cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:%d\r\n"+
			"cluster_known_nodes:%d\r\ncluster_size:%d\r\n", state, Slots, Slots-failedSlots, failedSlots, nodes, masters))
}

var replyInfoUnfounded = redcon.AppendBulkString(nil, "cluster_state:fail\r\ncluster_slots_assigned:0\r\n")

// nodeID formats a host id as the 40 hexadecimal digits that Redis clients expect.
func nodeID(id afloat.HostID) string { return fmt.Sprintf("%040x", uint64(id)) }

func splitAddress(addr string) (host string, port int) {
	host, portText, _ := net.SplitHostPort(addr)
	port, _ = strconv.Atoi(portText)
	return host, port
}

// clusterNodes lists every host as a master, since this format has no way to
// say that a host leads some slots and follows others.
func clusterNodes(t *Topology, self afloat.HostID) string {
	led := map[afloat.HostID][]byte{}
	for i, ranges := range t.ranges() {
		if ids := t.leaderFirst(t.Groups[i]); len(ids) > 0 {
			for _, r := range ranges {
				led[ids[0]] = fmt.Appendf(led[ids[0]], " %d-%d", r.First, r.Last)
			}
		}
	}
	var text strings.Builder
	for _, id := range slices.Sorted(maps.Keys(t.Hosts)) {
		flags := "master"
		if id == self {
			flags = "myself,master"
		}
		host, port := splitAddress(t.Hosts[id])
		fmt.Fprintf(&text, "%s %s:%d@%[3]d %s - 0 0 %d connected%s\n", nodeID(id), host, port, flags, id, led[id])
	}
	return text.String()
}
