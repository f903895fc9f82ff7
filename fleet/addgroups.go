package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

// Groups are added in three steps. First their initial members are recorded in Directory.Pending, so that a rerun uses
// the same members. Then the controller has each group's first member bootstrap it, and raises it to the feature level
// that the fleet has committed to. Only then do the groups move to Directory.Groups, by which clients are routed. So a
// group that is lost before that held no write.

// AddGroups creates groups in a running fleet until it has total of them, and returns once they are in the directory.
// The new groups take the next ids, have the fleet's initial kind, and go to the copysets (small sets of hosts that
// share groups) with the fewest groups. No existing group is touched.
func (c *Client) AddGroups(ctx context.Context, total int, onEvent func(Event)) error {
	return c.addGroups(ctx, "", total, onEvent, countGroups)
}

func countGroups(dir *Directory) int { return len(dir.Groups) + len(dir.Pending) }

// Grow adds groups as [Client.AddGroups] does, unless total is 0, and then calls spread, which moves data to them. It holds
// the fencing lock throughout, so that no other command changes the fleet meanwhile. Before each of its steps, spread
// must call paused, and return that error: see [Client.PauseRollout].
func (c *Client) Grow(ctx context.Context, total int, spread func(ctx context.Context, paused func() error) error) error {
	if err := checkTotal(total); err != nil {
		return err
	}
	return c.drive(ctx, "grow", Goal{}, nil, func(ctx context.Context, d *driver) error {
		if total > 0 {
			if err := d.foundUpTo(ctx, "", total, countGroups); err != nil {
				return err
			}
		}
		return spread(ctx, d.paused)
	})
}

func checkTotal(total int) error {
	if total < 0 || total >= int(DirectoryGroup) {
		return fmt.Errorf("%w: a fleet has from 0 to %d groups", ErrRefused, DirectoryGroup-1)
	}
	return nil
}

// addGroups bootstraps groups of a kind until count would return total. An empty kind means the fleet's initial kind.
func (c *Client) addGroups(ctx context.Context, kind string, total int, onEvent func(Event), count func(*Directory) int) error {
	if err := checkTotal(total); err != nil {
		return err
	}
	return c.drive(ctx, "add groups", Goal{}, onEvent, func(ctx context.Context, d *driver) error { return d.foundUpTo(ctx, kind, total, count) })
}

func (d *driver) foundUpTo(ctx context.Context, kind string, total int, count func(*Directory) int) error {
	s, err := d.surveyPatiently(ctx)
	if err != nil {
		return err
	}
	if kind == s.dir.Kind {
		kind = ""
	} else if kind != "" {
		if err := s.checkOtherKind(kind); err != nil {
			return err
		}
	}
	planned, err := s.placeNew(min(len(s.dir.Groups)+len(s.dir.Pending)+total-count(s.dir), int(DirectoryGroup)-1))
	if err != nil {
		return err
	}
	if err := notAccepted(s.toAcceptForFounding(slices.Concat(s.dir.Pending, planned))); err != nil {
		return fmt.Errorf("no group was added: %w", err)
	}
	if err := d.checkNeverUsed(ctx, s, planned); err != nil {
		return fmt.Errorf("no group was added: %w", err)
	}
	if err := d.amend(ctx, command{Op: opPlanGroups, Placements: planned, Kind: kind}); err != nil {
		return err
	}
	pending := d.known.Load().Pending
	for done := 0; done < len(pending); done += movesAtOnce {
		d.emit(Event{Phase: PhaseFounding, Done: int64(done), Total: int64(len(pending))})
		batch, ctx := errgroup.WithContext(ctx)
		for _, p := range pending[done:min(done+movesAtOnce, len(pending))] {
			batch.Go(func() error { return d.found(ctx, p) })
		}
		if err := errors.Join(batch.Wait(), d.paused()); err != nil {
			return err
		}
	}
	return d.amend(ctx, command{Op: opAddGroups, Placements: pending})
}

// placeNew chooses hosts for the groups up to total that are neither in the fleet directory nor pending. It uses only
// hosts that are up and have room, and keeps each group within one copyset if the zones allow it. It leaves out the
// hosts whose builds are not admitted, if some group would otherwise lack trusted voters.
func (s *survey) placeNew(total int) ([]Placement, error) {
	takes := s.takers()
	planned, err := s.placeNewOn(takes, total)
	untrusted := s.checkTrustedNow(planned)
	if err != nil || untrusted == nil {
		return planned, err
	}
	if planned, err = s.placeNewOn(func(id afloat.HostID) bool { return takes(id) && s.reports[id].trustsNewReplicas() }, total); err != nil {
		return nil, fmt.Errorf("%w: no group was added: %w", ErrRefused, untrusted)
	}
	return planned, nil
}

func (s *survey) placeNewOn(takes func(afloat.HostID) bool, total int) ([]Placement, error) {
	dir, groups := s.dir, slices.Concat(s.dir.Groups, s.dir.Pending)
	known := len(groups)
	if err := s.checkUnused(afloat.GroupID(max(known, total))); err != nil || total <= known {
		return nil, err
	}
	replicas := dir.replicas()
	hosts := slices.DeleteFunc(slices.Clone(dir.Hosts), func(h Host) bool { return !takes(h.ID) })
	if !dir.founded() || replicas == 0 || len(hosts) < replicas {
		return nil, fmt.Errorf("%w: a new group needs a founded fleet, and %d hosts that are up and have room", ErrRefused, replicas)
	}
	cellOf := cellsOf(groups)
	empty := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return cellOf[h.ID] != 0 })
	best := zoneSpread(hosts, replicas)
	var cells []*layout
	for _, cell := range slices.Concat(presentCells(hosts, groups), formCells(empty, dir.Policy.CellSize, replicas)) {
		if slices.Equal(zoneSpread(cell, replicas), best) {
			cells = append(cells, newLayout(cell, groups))
		}
	}
	if len(cells) == 0 {
		cells = append(cells, newLayout(hosts, groups))
	}
	for len(groups) < total {
		groups = append(groups, placeGroup(cells, afloat.GroupID(len(groups)+1), replicas))
	}
	if dir.Policy.Leaders == LeadersConcentrated {
		concentrateLeaders(dir.Hosts, groups)
	} else {
		spreadLeaders(groups, func(i int) bool { return i >= known })
	}
	return groups[known:], nil
}

// checkUnused returns an error if a host already holds a group with one of the new ids up to last, and is not a pending
// member of that group. That can happen because a directory that was restored from a backup has forgotten the groups
// that were added since, or that they have served and moved.
func (s *survey) checkUnused(last afloat.GroupID) error {
	for _, id := range s.dir.hostIDs() {
		report := s.reports[id]
		if report == nil {
			continue
		}
		held := slices.Clone(report.Unrouted)
		for _, r := range slices.Concat(report.Led, report.Adrift) {
			held = append(held, r.Group)
		}
		for _, group := range held {
			if group > afloat.GroupID(len(s.dir.Groups)) && group <= last &&
				!slices.ContainsFunc(s.dir.Pending, func(p Placement) bool { return p.Group == group && p.Has(id) }) {
				return fmt.Errorf("%w: host %d holds a group %d that the directory does not place there, as after a restore of the directory; "+
					"to add one of that number would give it a second history", ErrRefused, id, group)
			}
		}
	}
	return nil
}

// checkNeverUsed extends checkUnused to the application's own groups that appear in no report, because they were
// dissolved or their hosts are silent. It runs before the new groups are recorded, since a pending group cannot be
// withdrawn.
func (c *Client) checkNeverUsed(ctx context.Context, s *survey, planned []Placement) error {
	if len(planned) == 0 {
		return nil
	}
	if unseen := s.silentWithUnlisted(); len(unseen) > 0 {
		return fmt.Errorf("%w: no answer from %s, where a group that the directory does not list may have one of the new numbers; start or retire them", ErrRefused, listed("host", unseen))
	}
	hosts := sortedKeys(s.reports)
	errs := make([]error, len(hosts))
	fanOut(len(hosts), func(i int) {
		errs[i] = c.order(ctx, hosts[i], "group/unused", order{Group: planned[0].Group, Last: planned[len(planned)-1].Group})
	})
	return cmp.Or(errs...)
}

func (a *Agent) refuseUsed(ctx context.Context, o order) error {
	used, err := a.host.FirstUsed(ctx, o.Group, min(o.Last, DirectoryGroup-1))
	if used != 0 {
		return fmt.Errorf("%w: a group %d has been founded before, so the fleet's groups cannot go beyond %d", ErrRefused, used, used-1)
	}
	return err
}

// amend submits a command that changes placements, and rereads the fleet directory. It does nothing if the command has
// no placements.
func (d *driver) amend(ctx context.Context, cmd command) error {
	if len(cmd.Placements) == 0 {
		return nil
	}
	cmd.holder = d.holder
	if _, err := d.submit(ctx, cmd); err != nil {
		return err
	}
	_, err := d.Directory(ctx)
	return err
}

// found bootstraps a pending group, and returns once the group has a leader and is at the feature level that the fleet
// has committed to.
func (d *driver) found(ctx context.Context, p Placement) error {
	err := d.insist(ctx, d.patience, func() error {
		st, err := d.leaderOf(ctx, p.Group, p.Hosts)
		if err != nil {
			brief, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			if err = d.order(brief, p.Hosts[0], "group/create", order{holder: d.holder, Group: p.Group}); err == nil {
				st, err = d.leaderOf(ctx, p.Group, p.Hosts)
			}
		}
		if commit := d.known.Load().Commit; err != nil || commit == nil || st.Level.Covers(commit.level(st.Kind)) {
			return err
		}
		brief, cancel := context.WithTimeout(ctx, 2*d.reportTimeout())
		defer cancel()
		return errors.Join(errors.New("it is not at the committed level"), d.order(brief, st.Leader, "upgrade", order{holder: d.holder, Group: p.Group}))
	})
	if err != nil {
		return fmt.Errorf("group %d is not founded, which takes all of %s; start them, and run this again: %w",
			p.Group, listed("host", p.Hosts), err)
	}
	return nil
}

// replicasOf returns the status of this host's replica of a group, or of all its replicas if group is 0.
func (a *Agent) replicasOf(ctx context.Context, group afloat.GroupID) ([]afloat.GroupStatus, error) {
	if group == 0 {
		return a.host.Groups(ctx)
	}
	st, err := a.host.Group(group).Status(ctx)
	if err != nil {
		return nil, err
	}
	return []afloat.GroupStatus{st}, nil
}

// createPending bootstraps a pending group on this host. It confirms with a linearizable read of the fleet directory
// that the group is new, instead of trusting the order.
func (a *Agent) createPending(ctx context.Context, o order) error {
	if _, err := a.head(ctx); err != nil {
		return err
	}
	dir := a.newest()
	i := slices.IndexFunc(dir.Pending, func(p Placement) bool { return p.Group == o.Group })
	if i < 0 {
		return fmt.Errorf("%w: the directory has no group %d that is still to be founded", ErrRefused, o.Group)
	}
	a.meetPeers(dir)
	return a.create(ctx, dir.Pending[i], dir.KindOf(o.Group))
}

// planGroups records in Directory.Pending the new groups that are about to be bootstrapped. It takes only placements
// whose ids continue the numbering, since any others come from a repeated command.
func (r *registry) planGroups(placements []Placement, kind string) error {
	next := r.Directory.next()
	next.Pending = slices.Clone(next.Pending)
	for _, p := range placements {
		if int(p.Group) == len(next.Groups)+len(next.Pending)+1 {
			p.Founded = false
			next.Pending = append(next.Pending, p)
			next.noteKind(p.Group, kind)
		}
	}
	return r.install(next)
}

// addGroups puts the pending groups into service, up to the last group in placements.
func (r *registry) addGroups(placements []Placement) error {
	next := r.Directory.next()
	for len(placements) > 0 && len(next.Pending) > 0 && next.Pending[0].Group <= placements[len(placements)-1].Group {
		p := next.Pending[0]
		p.Founded = true
		next.Groups, next.Pending = append(next.Groups, p), next.Pending[1:]
		next.Added++
	}
	return r.install(next)
}
