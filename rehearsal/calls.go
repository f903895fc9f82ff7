package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/afloat-raft/afloat"
)

// Trial copies of groups run at the lowest priority, so on a machine with no idle time they hardly run at all, and a
// large fleet always has such a machine. The rehearsal goes on without such a straggler once the other copies of its
// groups have answered. See journal/design/slow-hosts-in-rollouts.md.

const (
	// callsAtOnce bounds the calls in flight.
	callsAtOnce = 256
	// At most one host in stragglerShare may be left behind. It is first given as long again as the other hosts took,
	// and at least leastGrace.
	stragglerShare, leastGrace = 4, 10 * time.Second
)

// callAll sends each host its request, and returns the replies of those that have answered. A host that is still making
// its trial copies of groups is asked again. task is for progress reports, and completes the phrase "hosts have yet
// to". groups has the groups that each host copies, which shows when a straggler can be left behind. If it is nil,
// callAll waits for every host.
func (d *driver) callAll(ctx context.Context, task string, requests map[afloat.HostID]Request, groups map[afloat.HostID][]afloat.GroupID) map[afloat.HostID]Reply {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	type answer struct {
		host  afloat.HostID
		reply Reply
		err   error
	}
	answers, slots := make(chan answer), semaphore.NewWeighted(callsAtOnce)
	for id, req := range requests {
		calls.Go(func() {
			reply, err := d.callUntilLoaded(ctx, slots, id, req)
			answers <- answer{id, reply, err}
			for req.Start != nil && err == nil && sleep(ctx, lease/3) == nil { // Others may take longer to make their forks than a lease lasts.
				_, err = d.Call(ctx, id, Request{Session: req.Session, Round: &round{}})
			}
		})
	}
	replies, pending, began := map[afloat.HostID]Reply{}, maps.Clone(requests), time.Now()
	var deadline time.Time
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for len(pending) > 0 {
		select {
		case a := <-answers:
			if delete(pending, a.host); a.err == nil {
				replies[a.host] = a.reply
			} else if !errors.Is(a.err, errors.ErrUnsupported) {
				d.trouble = a.err
			}
			if deadline.IsZero() && groups != nil && len(pending) <= len(requests)/stragglerShare && covers(replies, pending, groups) {
				deadline = time.Now().Add(max(time.Since(began), leastGrace))
			}
		case now := <-ticker.C:
			if !deadline.IsZero() && now.After(deadline) || d.interruption() != nil {
				cancel()
			} else if d.Waiting != nil {
				first := slices.Min(slices.Collect(maps.Keys(pending)))
				d.Waiting(began, fmt.Errorf("in the rehearsal, %d of %d hosts have yet to %s, such as host %d", len(pending), len(requests), task, first))
			}
		}
	}
	return replies
}

func (d *driver) callUntilLoaded(ctx context.Context, slots *semaphore.Weighted, host afloat.HostID, req Request) (Reply, error) {
	for {
		if err := slots.Acquire(ctx, 1); err != nil {
			return Reply{}, err
		}
		reply, err := d.Call(ctx, host, req)
		if slots.Release(1); err != nil || !reply.Loading {
			return reply, err
		}
		if err := sleep(ctx, pause); err != nil {
			return Reply{}, err
		}
		req = Request{Session: req.Session, Round: &round{}}
	}
}

// covers reports whether each group on the pending hosts has a trial copy on another host that has answered and is
// still running.
func covers(replies map[afloat.HostID]Reply, pending map[afloat.HostID]Request, groups map[afloat.HostID][]afloat.GroupID) bool {
	running := map[afloat.GroupID]bool{}
	for id, reply := range replies {
		for _, group := range groups[id] {
			if f, forked := reply.Forks[group]; forked && f.Ended == "" {
				running[group] = true
			}
		}
	}
	for id := range pending {
		if slices.ContainsFunc(groups[id], func(group afloat.GroupID) bool { return !running[group] }) {
			return false
		}
	}
	return true
}
