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

// A host's proxy must serve that host's cluster. The addresses in its cluster file may lead to another cluster, as in a
// test restore. So until the proxy knows the cluster's id, it contacts only its own host. It then saves the id in a
// file, so that it can serve through the other hosts if it is started while its own host is down.

var errHostDown = errors.New("the door's own host is down")

// ClusterIDFile returns the file in which a supervised proxy saves its cluster's id, beside its supervisor's state
// file.
func ClusterIDFile(stateFile string) string { return stateFile + ".cluster" }

// aim chooses the cluster that the proxy serves. inherited is the cluster id from the proxy's previous process, or 0.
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

// cluster returns the id of the cluster that the proxy serves, or 0 if that is not known yet.
func (p *process) cluster() afloat.ClusterID { return cmp.Or(p.door.Cluster(), p.Door.Hosts.Cluster) }

// dial connects the proxy to a host. It reaches the proxy's own host through a socket pair, since on the network that
// host's address may lead to another machine. It may be called before p.door is set.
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

// awaitHosts waits until the proxy has reached its cluster, and then saves the cluster's id. It fails only if a
// standalone proxy, which has no host of its own, has the wrong password.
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

// heedCluster handles the cluster id that the host has sent. It replaces the proxy's process if the host belongs to
// another cluster, as after the fleet was emptied and bootstrapped again.
func (p *process) heedCluster(text []byte) {
	var theirs afloat.ClusterID
	if ours := p.cluster(); theirs.UnmarshalText(text) == nil && ours != 0 && theirs != ours {
		p.log.Info("the host belongs to another cluster, so the door starts afresh", "was", ours, "is", theirs)
		p.askUpgrade(upgrade{outdated: true, cluster: theirs})
	}
}
