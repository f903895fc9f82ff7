package clientport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/cli/handoff"
	"github.com/afloat-raft/afloat/kv"
)

// A host's door must serve that host's cluster. The addresses of its cluster file may lead to another, as in a restore drill.
// So until the door knows the cluster's id, it asks only its own host. It then keeps the id in a file, with which
// it can serve through the other hosts when it is started while its own is down.

var errHostDown = errors.New("the door's own host is down")

// ClusterIDFile returns where a supervised door remembers its cluster: beside its supervisor's state file.
func ClusterIDFile(stateFile string) string { return stateFile + ".cluster" }

// aim chooses the cluster to serve. inherited is the predecessor's, or 0.
func (p *process) aim(inherited afloat.ClusterID) {
	hosts := &p.Door.Hosts
	if hosts.Cluster = inherited; p.Name == "" {
		return
	}
	if text, err := os.ReadFile(p.ClusterIDFile); err == nil && inherited == 0 {
		_ = hosts.Cluster.UnmarshalText(bytes.TrimSpace(text)) // if the file is damaged, the host is asked
	}
	if hosts.Dial = p.dial; hosts.Cluster == 0 {
		hosts.Addrs = []string{p.Door.Self}
	}
}

// cluster returns the id of the cluster that the door serves, or 0 while that is open.
func (p *process) cluster() afloat.ClusterID { return cmp.Or(p.door.Cluster(), p.Door.Hosts.Cluster) }

// dial reaches the door's own host without the network, on which its address may lead elsewhere.
// It may be called before p.door is set.
func (p *process) dial(ctx context.Context, addr string) (net.Conn, error) {
	knowsCluster := p.Door.Hosts.Cluster != 0 || p.reached.Load()
	switch {
	case addr != p.Door.Self, p.callers.recipient() == nil && knowsCluster:
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	case p.callers.recipient() == nil:
		return nil, errHostDown
	}
	ours, theirs, err := handoff.Pair()
	if err != nil {
		return nil, err
	}
	p.callers.giveDirect(theirs)
	return ours, nil
}

// awaitHosts notes when the door has reached its cluster. It fails only if a door beside an application has the wrong password.
func (p *process) awaitHosts(ctx context.Context) error {
	for {
		err := p.door.Ready(ctx)
		if err == nil {
			break
		}
		if errors.Is(err, kv.ErrAuth) && p.Name == "" {
			return fmt.Errorf("reach the hosts: %w; give theirs with --host-password-file", err)
		}
		if !pause(ctx, clusterPoll) {
			return nil
		}
	}
	p.reached.Store(true)
	p.log.Info("the door has reached the hosts", "cluster", p.cluster())
	text := fmt.Appendln(nil, p.cluster())
	if old, _ := os.ReadFile(p.ClusterIDFile); p.ClusterIDFile != "" && !bytes.Equal(old, text) {
		if err := disk.ReplaceFile(disk.OS(), p.ClusterIDFile, text); err != nil {
			p.log.Warn("cannot remember the cluster's id, so the next door will wait for its host", "err", err)
		}
	}
	return nil
}

// heedCluster replaces the door if its host belongs to another cluster, as after the fleet was emptied and initialized again.
func (p *process) heedCluster(text []byte) {
	var theirs afloat.ClusterID
	if ours := p.cluster(); theirs.UnmarshalText(text) == nil && ours != 0 && theirs != ours {
		p.log.Info("the host belongs to another cluster, so the door starts afresh", "was", ours, "is", theirs)
		p.askUpgrade(upgrade{outdated: true, cluster: theirs})
	}
}
