package kv

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
)

// An address can pass to a host of another cluster, which may even take the same password. So a
// client sends no request on a connection until it knows whose host is at the other end. Once for each
// connection is enough, since a server has one host, and a host that has a cluster never takes another.

var errOtherCluster = errors.New("the host belongs to another cluster than the one that this client first reached")

// hostsCluster is 0 while the server has no host, or that has no cluster.
func (s *Server) hostsCluster() afloat.ClusterID {
	if host := s.host.Load(); host != nil {
		return host.ClusterID()
	}
	return 0
}

// replyClusterID refuses while there is none, since the host may yet join any cluster.
func (s *Server) replyClusterID() []byte {
	if id := s.cluster(); id != 0 {
		return redcon.AppendBulkString(nil, id.String())
	}
	return s.replyNoTopology()
}

// recognize returns nil if a new connection leads to the client's cluster. The first one decides which that is.
func (c *Client) recognize(stream net.Conn, in *bufio.Reader) error {
	var theirs afloat.ClusterID
	switch a := exchange(stream, in, "CLUSTER", "ID"); {
	case strings.HasPrefix(a.failure, "ERR unknown subcommand"): // its build is older than that command
	case a.err() != nil:
		return a.err()
	case theirs.UnmarshalText(a.reply.Value) != nil || theirs == 0:
		return fmt.Errorf("%w: the cluster's id cannot be read", errProtocol)
	}
	if theirs == 0 || c.cluster.Load() == 0 {
		// There are no two ids to compare, so the topologies must do.
		a := exchange(stream, in, "CLUSTER", "TOPOLOGY")
		t, err := a.topology()
		if err != nil {
			return err
		}
		if c.topology.CompareAndSwap(nil, t); !t.continues(c.Topology()) {
			return fmt.Errorf("%w, to judge by its hosts and groups", errOtherCluster)
		}
		c.cluster.CompareAndSwap(0, uint64(theirs))
	}
	if ours := afloat.ClusterID(c.cluster.Load()); theirs != 0 && theirs != ours {
		return fmt.Errorf("%w: to %s, and not to %s", errOtherCluster, theirs, ours)
	}
	return nil
}

// continues reports whether t has the groups of an earlier topology, and most of its hosts at the same addresses.
func (t *Topology) continues(earlier *Topology) bool {
	kept := 0
	for id, addr := range earlier.Hosts {
		if t.Hosts[id] == addr {
			kept++
		}
	}
	return len(t.Groups) == len(earlier.Groups) && (2*kept > len(earlier.Hosts) || len(earlier.Hosts) == 0)
}
