package fleet

import (
	"cmp"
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
	// linkTrialGap is the pause between two of a host's regular trials. Each sends 16 KiB there and back.
	linkTrialGap = 10 * time.Second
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

// probePeers gives such orders, and fails if some host has not carried its own out. The outcome is in the hosts' next reports.
func (c *Client) probePeers(ctx context.Context, orders map[afloat.HostID]probeOrder) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+c.timeout)
	defer cancel()
	hosts := sortedKeys(orders)
	errs := make([]error, len(hosts))
	fanOut(len(hosts), func(i int) {
		h, err := c.find(ctx, hosts[i])
		if err == nil {
			err = c.call(ctx, h, callTimeout+c.timeout, "/v1/storage/probe", orders[hosts[i]], nil)
		}
		if err != nil {
			errs[i] = fmt.Errorf("it is not known whether host %d can write, and reach its peers, since it was not tried: %w", hosts[i], err)
		}
	})
	return cmp.Or(errs...)
}

// keepTryingLinks tries one link after another, so that status learns of an idle one that has failed. A probe goes both ways, so the lower id sends it.
func (a *Agent) keepTryingLinks() {
	for last := a.self.ID; sleep(a.ctx, linkTrialGap) == nil; {
		ctx, cancel := context.WithTimeout(a.ctx, callTimeout)
		if last = a.host.TryNextLink(ctx, max(last, a.self.ID)); last == 0 {
			last = a.host.TryNextLink(ctx, a.self.ID)
		}
		cancel()
	}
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
