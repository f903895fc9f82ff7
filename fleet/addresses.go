package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A host uses the addresses that it was started with, and announces them to the fleet if they are new. The safety of
// writes never depends on an address: every connection names the cluster and host that it is meant for, and each
// group's log records which store is that host's.

// movedTo returns the entry h with the addresses of given, as far as other machines can use them (see newAddress).
func (h Host) movedTo(given Host) Host {
	h.Raft, h.Client, h.Admin = newAddress(h.Raft, given.Raft), newAddress(h.Client, given.Client), newAddress(h.Admin, given.Admin)
	return h
}

// relocated returns this host's directory entry with the addresses and zone that the host was started with. A loopback
// address counts as real if the cluster file puts the whole fleet on loopback, as in a trial run on one machine.
func (a *Agent) relocated(listed Host) Host {
	file := a.options.Cluster
	filed, _ := file.Host(a.self.ID)
	if !isLoopback(listed.Raft) && filed.Raft == a.self.Raft && len(a.options.Join) == 0 && !slices.ContainsFunc(file.Hosts, func(h Host) bool { return !isLoopback(h.Raft) }) {
		listed.Raft, listed.Client, listed.Admin = filed.Raft, filed.Client, filed.Admin
	}
	listed.Zone = cmp.Or(a.self.Zone, listed.Zone)
	return listed.movedTo(a.self)
}

// withPeers returns the given peer addresses plus those of the fleet directory's other hosts. A starting host needs
// them to ask its peers whether its store is an old copy.
func withPeers(given map[afloat.HostID]string, dir *Directory, self afloat.HostID) map[afloat.HostID]string {
	peers := maps.Collect(maps.All(given))
	for _, h := range dir.Hosts {
		if h.ID != self {
			peers[h.ID] = h.Raft
		}
	}
	return peers
}

// newAddress returns given, unless other machines could not reach the host there, as with a wildcard or loopback
// address. It then keeps listed.
func newAddress(listed, given string) string {
	ip, _ := netip.ParseAddr(hostName(given)) // a name gives the zero value
	if hostName(given) == "" || ip.IsUnspecified() || isLoopback(given) && !isLoopback(listed) {
		return listed
	}
	return given
}

func isLoopback(address string) bool {
	ip, _ := netip.ParseAddr(hostName(address))
	return ip.IsLoopback() || hostName(address) == "localhost"
}

// refuseTwin returns an error if another process answers under this host's id, at the address that the fleet directory
// lists. boot identifies this start of the process ([Report.Boot]), or 0 if it has not started its host yet.
func (a *Agent) refuseTwin(listed Host, boot uint64) error {
	var r Report
	if a.client.call(a.ctx, listed, a.client.timeout, "/v1/report", nil, &r) != nil || r.Boot == boot {
		return nil //nolint:nilerr // silence is what a host leaves behind when it moves
	}
	return fmt.Errorf("%w: host %d is running at %s; stop it there if it is to move, or else give this one another id", ErrRefused, listed.ID, listed.Admin)
}

// filedElsewhere returns a host's entry in the cluster file, and whether its admin address differs from h's. Either
// address may be out of date.
func (c *Client) filedElsewhere(h Host) (Host, bool) {
	filed, ok := c.cluster.Host(h.ID)
	return filed, ok && filed.Admin != h.Admin
}

// route returns the addresses at which to call a host. An operator's client keeps using the cluster file's address
// while the host answers there, since a restored directory lists the addresses of the lost machines.
func (c *Client) route(to Host) Host {
	if _, answers := c.answerAsFiled.Load(to.ID); answers {
		to, _ = c.cluster.Host(to.ID)
	}
	return to
}

// follow returns a host's entry in the cluster file, unless the host is silent there, and has announced other addresses.
func (c *Client) follow(ctx context.Context, filed Host) Host {
	if _, answers := c.answerAsFiled.Load(filed.ID); answers || c.known.Load() != nil {
		return filed
	}
	_, err := c.reportOf(ctx, filed, c.timeout, "")
	if c.noteRoute(filed, err); err == nil {
		return filed
	}
	if dir, err := c.newestOf(ctx, aFewOf(c.cluster.Hosts)); err == nil && dir.hasMoved(filed.ID) {
		filed, _ = c.learn(dir).Host(filed.ID)
	}
	return filed
}

// noteRoute records, after a request for a host's report, whether the host answers at the cluster file's address.
func (c *Client) noteRoute(to Host, err error) {
	if filed, ok := c.cluster.Host(to.ID); err != nil {
		c.answerAsFiled.Delete(to.ID)
	} else if ok && filed.Admin == to.Admin && c.ownCluster == nil {
		c.answerAsFiled.Store(to.ID, true)
	}
}

// misaddressed returns the hosts that run at other addresses than the newest copy of the fleet directory lists.
func (s *survey) misaddressed() []afloat.HostID {
	return slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		listed, isMember := s.dir.Host(id)
		return !isMember || listed.movedTo(s.reports[id].Self) == listed
	})
}
