package fleet

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// This file keeps a backup or a cut from leaving out one of the application's own groups, which the fleet directory does
// not list. If all of a group's hosts are down, or have lost their stores, only their announcements show that it exists.

// announcedGroups returns the groups outside the directory that hosts have announced, each with one of those hosts.
func (d *Directory) announcedGroups() map[afloat.GroupID]afloat.HostID {
	groups := map[afloat.GroupID]afloat.HostID{}
	for _, h := range d.Hosts {
		for _, group := range d.Announced[h.ID].Unlisted {
			if d.lacks(group) {
				groups[group] = h.ID
			}
		}
	}
	return groups
}

// checkAnnounced fails if some host has announced a group that no host reports, unless that is saved or dissolved.
func (b *backupRun) checkAnnounced(ctx context.Context) error {
	reported, announced := b.survey.unlistedGroups(), b.survey.dir.announcedGroups()
	for _, group := range sortedKeys(announced) {
		if reported[group] == nil && b.saved[group].Group == 0 && !b.isDissolved(ctx, sortedKeys(b.survey.reports), group) {
			return fmt.Errorf("no host that answers has the application's own group %d, which host %d has held; start its hosts, "+
				"or if it is gone on purpose, say so with `afloat group remove-replica --group %[1]d --host %[2]d`", group, announced[group])
		}
	}
	return nil
}

// unseenGroups returns the application's own groups that a cut must have, although no host that has paused holds them.
func (a *archiver) unseenGroups(ctx context.Context, at *instant, dir *Directory, last *timeline.Cut) (groups []afloat.GroupID) {
	find := func() []afloat.GroupID {
		groups := sortedKeys(dir.announcedGroups())
		// A host of version 0.0.6 announces only some of its groups.
		if slices.ContainsFunc(sortedKeys(at.absent), func(id afloat.HostID) bool { return dir.Announced[id].HoldsUnlisted }) {
			for _, g := range last.Groups {
				groups = append(groups, g.Group)
			}
		}
		return slices.DeleteFunc(groups, func(group afloat.GroupID) bool { return !dir.lacks(group) || at.ends[group] != nil })
	}
	vanished := slices.ContainsFunc(last.Groups, func(g timeline.Group) bool { return dir.lacks(g.Group) && at.ends[g.Group] == nil })
	if vanished || len(at.absent) > 0 || len(find()) > 0 { // Announcements change within a version of the directory.
		asking, cancel := context.WithTimeout(ctx, answerWait)
		defer cancel()
		dir = a.learn(dir.withAnnouncementsOf(a.hear(asking, a.addressIn(dir, afloat.HostID(a.favourite.Load())), question{base: dir}).dir))
	}
	groups = find()
	slices.Sort(groups)
	present := except(dir.hostIDs(), sortedKeys(at.absent)...)
	return slices.DeleteFunc(slices.Compact(groups), func(group afloat.GroupID) bool { return a.isDissolved(ctx, present, group) })
}

// isDissolved reports whether one of the hosts has seen a group dissolved.
func (c *Client) isDissolved(ctx context.Context, hosts []afloat.HostID, group afloat.GroupID) bool {
	var dissolved atomic.Bool
	fanOut(len(hosts), func(i int) {
		req := backupRequest{Group: group}
		if h, err := c.find(ctx, hosts[i]); err == nil && c.call(ctx, h, answerWait, "/v1/backup/dissolved", req, &req) == nil && req.Dissolved {
			dissolved.Store(true)
		}
	})
	return dissolved.Load()
}

func (a *Agent) readDissolved(ctx context.Context, req *backupRequest) (err error) {
	req.Dissolved, err = a.host.HasSeenDissolved(ctx, req.Group)
	return err
}
