package kv

import (
	"bufio"
	"errors"
	"fmt"
	"net"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// An address can pass to a host of another cluster, which may even take the same password. So a
// client sends no request on a connection until it knows whose host is at the other end. Once for each
// connection is enough, since a server has one host, and a host that has a cluster never takes another.

var errOtherCluster = errors.New("the host belongs to another cluster than the one that this client first reached")

// recognize returns nil if a new connection leads to the client's cluster. Unless the client knows which that is, the first one decides.
func (c *Client) recognize(stream net.Conn, in *bufio.Reader) error {
	var theirs afloat.ClusterID
	switch a := exchange(stream, in, "CLUSTER", "ID"); {
	case a.err() != nil:
		return a.err()
	case theirs.UnmarshalText(a.Reply.Value) != nil || theirs == 0:
		return fmt.Errorf("%w: the cluster's id cannot be read", resp.ErrProtocol)
	}
	c.cluster.CompareAndSwap(0, uint64(theirs))
	if ours := c.clusterID(); theirs != ours {
		return fmt.Errorf("%w: to %s, and not to %s", errOtherCluster, theirs, ours)
	}
	return nil
}

// clusterID returns the client's cluster, or 0 if it has reached none. A host's own door is always of that host's cluster.
func (c *Client) clusterID() afloat.ClusterID {
	if c.local != nil {
		if id := c.local.local.cluster(); id != 0 {
			return id
		}
	}
	return afloat.ClusterID(c.cluster.Load())
}
