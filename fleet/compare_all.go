package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/afloat-raft/afloat"
)

// A commit compares the replicas of every group. Hashing is not rate limited, so each host hashes only a few groups at a
// time, unless they are small. The limit is each host's own: a slow host then delays only its own groups, and is never
// asked for more checksums than it can begin. See journal/design/commit-beside-the-rehearsal.md.

const (
	// largeAtOnce is how many large groups a host is asked to hash at once. A host with one core skips any more, and the
	// group's other replicas then hash for nothing.
	largeAtOnce = 4
	// comparedAtOnce bounds the comparisons in the whole fleet, each of which takes a connection to every replica.
	comparedAtOnce = 1024
)

// sharesOf returns how many small groups may be compared in place of one large group, given the number of groups per
// host. Comparing a small group is mostly waiting for its followers. The hosts can run that many hashes at once: see
// package background.
func sharesOf(groups int) int64 { return int64(min(max(groups/32, 1), 64)) }

// bytesToHash returns a group's weight in the limit on concurrent hashing. That is its estimated size, clamped between
// least and hashedBytes. r may be nil.
func (r *Replica) bytesToHash(least int64) int64 {
	if r == nil || r.ThinSnapshot {
		return hashedBytes
	}
	return min(max(r.SnapshotBytes+r.LogBytes, least), hashedBytes)
}

// compareAll compares the replicas of every group that has a leader, and returns the reasons that block committing the
// rollout. The fleet directory's group is compared only if it is known to differ. The groups in last come after the
// others of their hosts. compareAll stops once paused returns an error.
func (c *Client) compareAll(ctx context.Context, s *survey, last []afloat.GroupID, paused func() error) (reasons []string, err error) {
	groups := slices.DeleteFunc(append(s.groups(), s.unlistedWithLeaders()...), func(p Placement) bool {
		return p.Group == DirectoryGroup && s.diverged()[p.Group] == nil || s.snapshotsVary(p)
	})
	groups = slices.Concat(
		slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool { return slices.Contains(last, p.Group) }),
		slices.DeleteFunc(groups, func(p Placement) bool { return !slices.Contains(last, p.Group) }))
	results := make([]Checksums, len(groups))
	var compared atomic.Int64
	unpaused, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	watching.Go(func() {
		defer stop()
		for paused() == nil && sleep(unpaused, watchGap) == nil {
			c.waiting(s.began, fmt.Errorf("the replicas of %d groups of %d are still to be compared", len(groups)-int(compared.Load()), len(groups)))
		}
	})
	failure := s.hashAll(unpaused, groups, func(ctx context.Context, i int) (err error) {
		if paused() != nil {
			return nil
		}
		defer compared.Add(1)
		if results[i], err = c.compare(ctx, s, groups[i], true); err != nil {
			return fmt.Errorf("the replicas of %s could not be compared: %w", groupName(groups[i].Group), err)
		}
		return nil
	})
	differing := s.diverged()
	for _, sums := range results {
		if sums.Equal {
			delete(differing, sums.Group)
		} else if sums.Differ() {
			differing[sums.Group] = nil
		}
	}
	if len(differing) > 0 {
		reasons = append(reasons, divergedAdvice(sortedKeys(differing)))
	}
	if failure != nil {
		reasons = append(reasons, failure.Error())
	}
	return reasons, cmp.Or(context.Cause(ctx), paused())
}

// hashAll calls compare for each group once all of its hosts have room for it, until a call fails or ctx ends. Groups
// queue at their host with the lowest id, and take room in the order of ids, so that no two wait for each other.
func (s *survey) hashAll(ctx context.Context, groups []Placement, compare func(ctx context.Context, i int) error) error {
	rooms, queues, hosts := map[afloat.HostID]*semaphore.Weighted{}, map[afloat.HostID][]int{}, make([][]afloat.HostID, len(groups))
	for i, p := range groups {
		hosts[i] = slices.Compact(slices.Sorted(slices.Values(p.Hosts)))
		var first afloat.HostID
		for _, id := range hosts[i] {
			if first = cmp.Or(first, id); rooms[id] == nil {
				rooms[id] = semaphore.NewWeighted(largeAtOnce * hashedBytes)
			}
		}
		queues[first] = append(queues[first], i)
	}
	work, ctx := errgroup.WithContext(ctx)
	inFlight, least := semaphore.NewWeighted(comparedAtOnce), hashedBytes/sharesOf(len(groups)/len(s.reports))
	for _, queue := range queues {
		work.Go(func() error {
			for _, i := range queue {
				bytes := s.leads[groups[i].Group].bytesToHash(least)
				if slices.ContainsFunc(hosts[i], func(id afloat.HostID) bool { return rooms[id].Acquire(ctx, bytes) != nil }) || inFlight.Acquire(ctx, 1) != nil {
					break
				}
				work.Go(func() error {
					defer inFlight.Release(1)
					err := compare(ctx, i)
					for _, id := range hosts[i] {
						rooms[id].Release(bytes)
					}
					return err
				})
			}
			return nil
		})
	}
	return work.Wait()
}
