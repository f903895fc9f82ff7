package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// A fleet whose place a promoted or restored cluster has taken must stop answering: its writes would be lost, and its
// reads stale. A fence makes its hosts refuse all requests to the application's groups. Nothing else changes, so the
// fleet can still be backed up, and the fence can be lifted.
//
// The order travels in the hosts' announcements, and not in the directory's log. So it needs no quorum and no level,
// each host keeps it across restarts, and a host that was away hears of it before it opens a port. It names the cluster
// by its id, since the successor may have the same name and addresses. See journal/design/fencing-a-fleet.md.

// Fencing is an order to fence a fleet, or to lift its fence. The one with the highest stamp holds.
type Fencing struct {
	// Stamp is a time in milliseconds, or else one more than that of the order before.
	Stamp int64 `json:"stamp"`
	// Why says why the fleet is fenced. It is "" in an order that lifts the fence.
	Why string `json:"why,omitempty"`
}

// or returns whichever of two orders holds.
func (f Fencing) or(other Fencing) Fencing {
	if cmp.Or(cmp.Compare(other.Stamp, f.Stamp), cmp.Compare(other.Why, f.Why)) > 0 {
		return other
	}
	return f
}

// fencing returns the order that holds, of all that the hosts have announced.
func (d *Directory) fencing() (latest Fencing) {
	for _, said := range d.Announced {
		latest = latest.or(said.Fencing)
	}
	return latest
}

// fencedProblem is the problem that status reports for a fenced fleet.
func (d *Directory) fencedProblem() string {
	return fmt.Sprintf("the fleet is fenced, and serves no client, because %s; if that was a mistake, run `afloat fence --undo`", d.fencing().Why)
}

type fenceOrder struct {
	Cluster afloat.ClusterID `json:"cluster_id"`
	Fencing
}

func (o fenceOrder) auditText() string {
	if o.Stamp == 0 {
		return ""
	}
	return cmp.Or(o.Why, "the fence is lifted")
}

// fenceReply has the order that holds on a host, and how many cuts archivers have told its process of.
type fenceReply struct {
	Fencing
	Cuts uint64 `json:"cuts"`
}

// serveFence answers once this host has saved the given order, and acts on it. An empty order only asks.
func (a *Agent) serveFence(r *http.Request) (any, error) {
	var o fenceOrder
	if err := readBody(r, maxOrderBytes, &o); err != nil {
		return nil, err
	}
	if o.Cluster == 0 || o.Cluster != a.host.ClusterID() {
		return nil, fmt.Errorf("%w: this host is not of cluster %s", ErrRefused, o.Cluster)
	}
	a.announcing.Lock()
	a.ordered = a.ordered.or(o.Fencing)
	a.announcing.Unlock()
	told, err := a.renewAnnouncement()
	if err != nil {
		return nil, err
	}
	for _, h := range told { // Until its peers hear of this, they ignore this host. refresh retries any that fail.
		go func() { _ = a.client.handAnnouncements(a.ctx, h, a.newest()) }()
	}
	var holds Fencing
	err = a.awaitAdoption(r.Context(), func(adopted *Directory) bool {
		holds = adopted.fencing()
		return holds.or(o.Fencing) == holds
	})
	return fenceReply{holds, a.archive.cuts.Load()}, err
}

// refusal returns what a host with this copy of the directory must refuse.
func (d *Directory) refusal() afloat.Refusal { return d.refusalBy(d.fencing()) }

func (d *Directory) refusalBy(order Fencing) afloat.Refusal {
	if order.Why == "" {
		return afloat.Refusal{}
	}
	r := afloat.Refusal{Why: "this cluster is fenced, because " + order.Why, Except: DirectoryGroup}
	for id, said := range d.Announced {
		if said.Fencing == order {
			r.Informed = append(r.Informed, id)
		}
	}
	return r
}

// heedFence makes this host refuse clients' requests, or stop doing so.
func (a *Agent) heedFence(dir *Directory) {
	a.host.RefuseRequests(dir.refusal())
	switch now, was := dir.fencing().Why, a.edition.Load().dir.fencing().Why; {
	case now == was:
	case now == "":
		a.log.Info("the fleet's fence is lifted")
	default:
		a.log.Error(dir.fencedProblem())
	}
}

// ErrFenceLifted means that a fleet was not fenced, because an operator has lifted its fence since the cause arose.
var ErrFenceLifted = errors.New("an operator has lifted the fence since, so the fleet goes on serving")

// Fence makes the cluster with the given id refuse all writes and reads, until [Client.Unfence]. It waits, for as long
// as it takes, until a majority of each group's hosts has the order. Those tell the others.
func (c *Client) Fence(ctx context.Context, id afloat.ClusterID) error {
	return c.orderFence(ctx, c.cluster, forever, fenceOrder{id, Fencing{Why: "an operator has given it up for another cluster"}})
}

// Unfence lifts the fleet's fence. No archiver brings it back, unless another standby is promoted.
func (c *Client) Unfence(ctx context.Context) error {
	if err := c.insist(ctx, c.patience, func() error { return c.discover(ctx) }); err != nil {
		return err
	}
	return c.orderFence(ctx, c.cluster, c.patience, fenceOrder{Cluster: c.clusterID()})
}

// FenceFormer makes one short attempt to fence the cluster that a backup is of, at the addresses that the backup has.
func (c *Client) FenceFormer(ctx context.Context, saved *archive.Backup) error {
	former, err := clusterOf(saved)
	if err != nil {
		return err
	}
	return c.orderFence(ctx, former, 0, fenceOrder{saved.ClusterID, Fencing{Why: "its backup was restored in its place"}})
}

// ErrArchivedElsewhere means that a promotion has left a fleet alone, since it may be a drill from a copy of the archive.
var ErrArchivedElsewhere = errors.New("it still stores cuts in another archive, so this may be a drill from a copy")

// FencePromoted is [Client.FenceFormer] for a promotion, which has fenced the archive at the given time. It stands in for
// an archiver that has died. So if the hosts answer, it first watches them for three times the gap between two cuts: a
// live archiver either fences them, or goes on because the archive that was fenced is not its own.
func (c *Client) FencePromoted(ctx context.Context, saved *archive.Backup, promoted time.Time, gap time.Duration) error {
	former, err := clusterOf(saved)
	if err != nil {
		return err
	}
	order, to := promotionOrder(saved.ClusterID, promoted), c.clientOf(former, saved.ClusterID)
	defer to.Close()
	first := map[afloat.HostID]uint64{}
	for began := time.Now(); time.Since(began) < 3*gap+answerWait && ctx.Err() == nil; _ = sleep(ctx, answerWait/4) {
		replies, errs := to.tellAll(ctx, former.Hosts, fenceOrder{Cluster: order.Cluster})
		for i, h := range former.Hosts {
			if errs[i] != nil {
				continue
			} else if replies[i].Stamp >= order.Stamp {
				return c.orderFence(ctx, former, 0, order)
			}
			if cuts, seen := first[h.ID]; !seen || replies[i].Cuts < cuts {
				first[h.ID] = replies[i].Cuts
			} else if replies[i].Cuts >= cuts+2 { // One may be from just before the fence.
				return ErrArchivedElsewhere
			}
		}
		if len(first) == 0 {
			return fmt.Errorf("no host of cluster %s answers, or its build cannot be fenced: %w", order.Cluster, errs[0])
		}
	}
	return c.orderFence(ctx, former, 0, order)
}

func clusterOf(saved *archive.Backup) (Cluster, error) {
	var dir Directory
	err := json.Unmarshal(saved.Directory, &dir)
	if err == nil && len(dir.Hosts) == 0 {
		err = errors.New("the backup names no host")
	}
	return Cluster{Name: dir.Cluster, Hosts: dir.Hosts}, err
}

// clientOf returns a client with the same credential that speaks only to the cluster with the given id.
func (c *Client) clientOf(cluster Cluster, id afloat.ClusterID) *Client {
	to := newClient(cluster, c.credential, ClientOptions{Timeout: c.timeout, OnWait: c.onWait})
	to.ownCluster = func() afloat.ClusterID { return id }
	return to
}

func (c *Client) tellAll(ctx context.Context, hosts []Host, o fenceOrder) ([]fenceReply, []error) {
	replies, errs := make([]fenceReply, len(hosts)), make([]error, len(hosts))
	fanOut(len(hosts), func(i int) { errs[i] = c.call(ctx, hosts[i], 2*answerWait, "/v1/fence", o, &replies[i]) })
	return replies, errs
}

// promotionOrder returns the order that follows from an archive's fence. Its stamp is the fence's time, so that it is
// the same whoever sends it, and never outranks an operator's later order.
func promotionOrder(id afloat.ClusterID, promoted time.Time) fenceOrder {
	return fenceOrder{id, Fencing{Stamp: promoted.UnixMilli(), Why: "a standby was promoted from its archive at " + promoted.UTC().Format(time.RFC3339)}}
}

// orderFence sends an order to the hosts of a cluster until enough have it, or it has failed for patience. An order
// without a stamp gets one above all that the hosts know of.
func (c *Client) orderFence(ctx context.Context, cluster Cluster, patience time.Duration, o fenceOrder) error {
	to := c.clientOf(cluster, o.Cluster)
	defer to.Close()
	if known := c.known.Load(); known.revision().cluster == o.Cluster {
		to.learn(known)
	}
	try := func() error {
		err := to.discover(ctx)
		dir := to.known.Load()
		if err != nil { // Not wrapped, since a refusal by a stranger at an old address must not end the wait.
			return fmt.Errorf("no host of cluster %s answers: %s", o.Cluster, err.Error())
		} else if dir.revision().cluster != o.Cluster {
			return fmt.Errorf("no host of cluster %s answers", o.Cluster)
		}
		if o.Stamp == 0 {
			o.Stamp = max(time.Now().UnixMilli(), dir.fencing().Stamp+1)
		}
		return to.sendFence(ctx, dir, o)
	}
	if patience == 0 {
		return try()
	}
	return to.insist(ctx, patience, try)
}

// sendFence sends an order to every host. It succeeds if a majority of each group's hosts has it: any quorum then has a
// host that helps no peer which has not heard.
func (c *Client) sendFence(ctx context.Context, dir *Directory, o fenceOrder) error {
	holds, errs := c.tellAll(ctx, dir.Hosts, o)
	var silent, tooOld []afloat.HostID
	for i, h := range dir.Hosts {
		switch {
		case errors.Is(errs[i], errNoEndpoint):
			tooOld = append(tooOld, h.ID)
		case errs[i] != nil:
			silent = append(silent, h.ID)
		case holds[i].Why == "" && o.Why != "":
			return final(ErrFenceLifted)
		case holds[i].Why != "" && o.Why == "":
			return final(fmt.Errorf("the fleet was fenced again, because %s", holds[i].Why))
		}
	}
	for _, p := range dir.all() {
		if 2*len(except(p.Hosts, silent...)) <= len(p.Hosts) {
			return fmt.Errorf("%s of cluster %s must still be told: %s", listed("host", silent), o.Cluster, cmp.Or(errs...).Error())
		}
	}
	if len(tooOld) > 0 && o.Why != "" {
		return final(fmt.Errorf("the build of %s cannot be fenced, so stop that by hand", listed("host", tooOld)))
	}
	return nil
}
