package kv

import (
	"bufio"
	"errors"
	"fmt"
	"net"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// An address can be reused by a host of another cluster, which may even accept the same password. So a client sends no
// request on a connection until it has checked the cluster id of the host at the other end. Once for each connection is
// enough, since a server has one host, and a host never changes its cluster.

var errOtherCluster = errors.New("the host belongs to another cluster than the one that this client first reached")

// recognize checks that a new connection leads to the client's cluster. If the client has no cluster yet, it adopts
// that of the connection.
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

// clusterID returns the client's cluster, or 0 if it has reached none. A proxy that runs inside a host always has that
// host's cluster.
func (c *Client) clusterID() afloat.ClusterID {
	if c.local != nil {
		if id := c.local.local.cluster(); id != 0 {
			return id
		}
	}
	return afloat.ClusterID(c.cluster.Load())
}
