package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/afloat-raft/afloat"
)

// A follower whose groups are quiet has all of the log, so its leaders call it healthy whatever has become of its disk, or of its links to the other
// followers. Before a host is stopped, its peers therefore show that they can write, and can send each other large packets.
// One that cannot says so in its report, and keeps trying until it can.

const (
	probeNote = "probe"
	// recentSync is for how long a sync of the log makes a probe needless.
	recentSync = time.Second
)

type diskProbe struct {
	writing singleflight.Group
	failure atomic.Pointer[string]
}

// probeOrder has a host try its disk, and its links to some peers.
type probeOrder struct {
	Links []afloat.HostID `json:"links,omitzero"`
}

// probesFor returns the orders for the other hosts of a host's groups that have reported, and are not given up for dead.
func (s *survey) probesFor(host afloat.HostID) map[afloat.HostID]probeOrder {
	orders := map[afloat.HostID]probeOrder{}
	for _, p := range append(s.groups(), s.unlistedWithLeaders()...) {
		if !p.Has(host) {
			continue
		}
		others := slices.DeleteFunc(except(p.Hosts, s.dead...), func(id afloat.HostID) bool { return id == host || s.reports[id] == nil })
		for _, id := range others {
			links := orders[id].Links
			orders[id] = probeOrder{append(links, except(except(others, id), links...)...)}
		}
	}
	return orders
}

// probePeers gives such orders. The outcome is in the hosts' next reports. Hosts of 93481c62 take none, but they answer a trial of a link.
func (c *Client) probePeers(ctx context.Context, orders map[afloat.HostID]probeOrder) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+c.timeout)
	defer cancel()
	hosts := sortedKeys(orders)
	fanOut(len(hosts), func(i int) {
		if h, err := c.find(ctx, hosts[i]); err == nil {
			_ = c.call(ctx, h, callTimeout+c.timeout, "/v1/storage/probe", orders[hosts[i]], nil)
		}
	})
}

func (a *Agent) probeDiskAndLinks(o probeOrder) {
	ctx, cancel := context.WithTimeout(a.ctx, callTimeout)
	defer cancel()
	var disk sync.WaitGroup
	disk.Go(a.probeDisk)
	a.host.TryLinks(ctx, o.Links...)
	disk.Wait()
}

func (a *Agent) probeDisk() {
	if a.latency.sinceSync() < recentSync {
		return
	}
	overdue := time.NewTimer(callTimeout)
	defer overdue.Stop()
	select {
	case <-a.writeProbe():
	case <-a.ctx.Done():
	case <-overdue.C:
		a.probe.failure.Store(new("a write has taken over " + callTimeout.String()))
	}
}

func (a *Agent) writeProbe() <-chan singleflight.Result {
	return a.probe.writing.DoChan("", func() (any, error) {
		var failure *string
		if err := a.host.Storage().SaveNote(probeNote, nil); err != nil && !errors.Is(err, syscall.ENOSPC) { // the store has a reserve, and says when it is full
			failure = new(err.Error())
		} else if err := a.host.Storage().Probe(); err != nil {
			failure = new(err.Error())
		}
		a.probe.failure.Store(failure)
		return struct{}{}, nil
	})
}

// diskError says why the last probe failed, and then begins another.
func (a *Agent) diskError() string {
	failure := a.probe.failure.Load()
	if failure == nil {
		return ""
	}
	a.writeProbe()
	return *failure
}

// checkLinksSeen returns an error if a host leads a group whose other voters all run 93481c62. Those try no link, so only
// a leader among them shows whether they reach each other. A driver needs no such check, since it looks again after its drain.
func (s *survey) checkLinksSeen(host afloat.HostID) error {
	triesLinks := func(id afloat.HostID) bool { return s.reports[id] != nil && s.reports[id].Self.ID != 0 }
	for _, group := range sortedKeys(s.leads) {
		if others := except(s.leads[group].Voters, host); s.leads[group].Leader == host && len(others) > 1 && !slices.ContainsFunc(others, triesLinks) {
			return fmt.Errorf("host %d leads %s, and the build on %s cannot show that those reach each other; run `afloat host drain --host %[1]d`, and ask again",
				host, groupName(group), listed("host", others))
		}
	}
	return nil
}
