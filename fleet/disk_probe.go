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

// A follower in idle groups has the whole log, so its leaders consider it healthy even if its disk, or its links to the
// other followers, have failed. So before a host is stopped, its peers must show that they can write to disk, and can
// send each other large packets. A peer that fails says so in its report, and keeps trying until it succeeds.

const (
	probeNote = "probe"
	// recentSync is how long after a sync of the log a disk probe is skipped.
	recentSync = time.Second
	// linkTrialGap is the pause between two of a host's periodic link tests. Each test sends 16 KiB there and back.
	linkTrialGap = 10 * time.Second
)

type diskProbe struct {
	writing singleflight.Group
	failure atomic.Pointer[string]
}

// probeOrder orders a host to test its disk, and its links to some peers.
type probeOrder struct {
	Links []afloat.HostID `json:"links,omitzero"`
}

// probesFor returns a probe order for each peer of a host that has reported and does not count as dead.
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

// probePeers sends the probe orders, and fails if some host has not carried out its order. The test results appear in
// the hosts' next reports.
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

// keepTryingLinks tests this host's links one after another, so that status can show the failure of an idle link. A
// test covers both directions, so only the host with the lower id sends it.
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
		if err := a.host.Storage().SaveNote(probeNote, nil); err != nil && !errors.Is(err, syscall.ENOSPC) { // a full disk is not a failure here: the store has a reserve, and reports that itself
			failure = new(err.Error())
		} else if err := a.host.Storage().Probe(); err != nil {
			failure = new(err.Error())
		}
		a.probe.failure.Store(failure)
		return struct{}{}, nil
	})
}

// diskError returns the error of the last disk probe, or "". After a failure it starts another probe.
func (a *Agent) diskError() string {
	failure := a.probe.failure.Load()
	if failure == nil {
		return ""
	}
	a.writeProbe()
	return *failure
}
