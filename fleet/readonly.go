package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

// A read-only replica is a learner that the fleet directory records. It is recorded before it is added, and deleted
// before its record is removed, so a controller never mistakes it for another kind of learner. Moves treat it like one
// of the application's learners (learners.go), except that it is never promoted, even if the operator names its host.
// See journal/design/read-only-replicas.md.

// maxReadOnly is how many read-only replicas a group may have. Its leader sends every write to each.
const maxReadOnly = 4

// ReadOnlyHosts returns the hosts that have a read-only replica of a group, in order.
func (d *Directory) ReadOnlyHosts(group afloat.GroupID) []afloat.HostID {
	return slices.DeleteFunc(sortedKeys(d.ReadOnly), func(host afloat.HostID) bool { return !d.isReadOnly(host, group) })
}

func (d *Directory) isReadOnly(host afloat.HostID, group afloat.GroupID) bool {
	_, found := slices.BinarySearch(d.ReadOnly[host], group)
	return found
}

// setReadOnly replaces the list of a host's read-only replicas. d must not be published yet.
func (d *Directory) setReadOnly(host afloat.HostID, groups []afloat.GroupID) {
	all := map[afloat.HostID][]afloat.GroupID{}
	maps.Copy(all, d.ReadOnly)
	if all[host] = slices.Compact(slices.Sorted(slices.Values(groups))); len(groups) == 0 {
		delete(all, host)
	}
	if d.ReadOnly = all; len(all) == 0 {
		d.ReadOnly = nil
	}
}

// strikeOff removes groups from the list of a host's read-only replicas. d must not be published yet.
func (d *Directory) strikeOff(host afloat.HostID, groups ...afloat.GroupID) {
	if recorded := d.ReadOnly[host]; len(recorded) > 0 {
		d.setReadOnly(host, slices.DeleteFunc(slices.Clone(recorded), func(g afloat.GroupID) bool { return slices.Contains(groups, g) }))
	}
}

func (r *registry) addReadOnly(host afloat.HostID, groups []afloat.GroupID) error {
	next := r.Directory.next()
	if _, err := next.member(host); err != nil {
		return err
	}
	next.setReadOnly(host, slices.Concat(next.ReadOnly[host], groups))
	for _, group := range groups {
		switch p, isListed := next.placement(group); {
		case !isListed || group == DirectoryGroup:
			return fmt.Errorf("%w: the application has no group %d", ErrRefused, group)
		case p.Has(host):
			return fmt.Errorf("%w: host %d votes in group %d; take that replica away first, with `afloat group remove-replica`", ErrRefused, host, group)
		case len(next.ReadOnlyHosts(group)) > maxReadOnly:
			return fmt.Errorf("%w: group %d has %d read-only replicas already, which is the limit", ErrRefused, group, maxReadOnly)
		}
	}
	return r.install(next)
}

func (r *registry) removeReadOnly(host afloat.HostID, groups []afloat.GroupID) error {
	next := r.Directory.next()
	next.strikeOff(host, groups...)
	return r.install(next)
}

// AddReadOnly gives a running host read-only replicas of some groups, or with none named, of every group in which it has no vote.
// It returns once they have caught up. It needs protocol level 3.
//
// Such a replica answers reads, and no write waits for it. The fleet rolls and compares it like any other, and never moves it or gives it a vote.
// It is deleted only by [Client.RemoveReadOnly], or when an operator retires its host.
func (c *Client) AddReadOnly(ctx context.Context, host afloat.HostID, groups []afloat.GroupID, onEvent func(Event)) error {
	return c.drive(ctx, fmt.Sprintf("add read-only replicas on host %d", host), Goal{}, onEvent, func(ctx context.Context, d *driver) error {
		dir, err := d.welcome(ctx, Host{ID: host})
		if err != nil {
			return err
		}
		if len(groups) == 0 {
			for _, p := range dir.Groups {
				if !p.Has(host) {
					groups = append(groups, p.Group)
				}
			}
		}
		if len(groups) == 0 {
			return fmt.Errorf("%w: host %d votes in every group", ErrRefused, host)
		}
		return d.addReadOnly(ctx, host, slices.Compact(slices.Sorted(slices.Values(groups))))
	})
}

func (d *driver) addReadOnly(ctx context.Context, host afloat.HostID, groups []afloat.GroupID) error {
	if len(groups) == 0 {
		return nil
	}
	s, err := d.surveyPatiently(ctx)
	if err != nil {
		return err
	}
	var copies []Placement
	for _, group := range groups {
		if p, isListed := s.dir.placement(group); isListed {
			copies = append(copies, p.with(host))
		}
	}
	if err := s.checkKindsLevel("a read-only replica"); err != nil {
		return err
	}
	if err := d.checkRoom(ctx, s, copies); err != nil {
		return err
	}
	if err := d.recordReadOnly(ctx, opAddReadOnly, host, groups); err != nil {
		return err
	}
	way := newHeadway()
	return d.convergeEach(ctx, groups, func(ctx context.Context, p Placement, st afloat.GroupStatus) error {
		i := slices.IndexFunc(st.Members, func(m afloat.MemberStatus) bool { return m.Host == host })
		switch {
		case i < 0:
			return cmp.Or(d.order(ctx, st.Leader, "group/change", order{holder: d.holder, Group: p.Group, Add: []afloat.HostID{host}}), errAgain)
		case st.Members[i].Role != roleLearner:
			return fmt.Errorf("%w: host %d still votes, since a move is unfinished; run `afloat repair`, and then this again", ErrRefused, host)
		case st.Members[i].Healthy:
			return nil
		}
		if r := d.surveyOf(ctx, []afloat.HostID{host}).reports[host]; r != nil {
			return d.awaitLearner(ctx, r, &st, way)
		}
		return fmt.Errorf("host %d does not answer", host)
	})
}

// RemoveReadOnly deletes a host's read-only replicas of some groups, or with none named, all of them. The host need not be running.
func (c *Client) RemoveReadOnly(ctx context.Context, host afloat.HostID, groups []afloat.GroupID, onEvent func(Event)) error {
	return c.drive(ctx, fmt.Sprintf("remove read-only replicas from host %d", host), Goal{}, onEvent, func(ctx context.Context, d *driver) error {
		dir := d.known.Load()
		if _, err := dir.member(host); err != nil {
			return err
		}
		for _, group := range groups {
			if p, isListed := dir.placement(group); !isListed || p.Has(host) {
				return fmt.Errorf("%w: host %d votes in group %d, or the fleet has no such group", ErrRefused, host, group)
			}
		}
		going := slices.DeleteFunc(slices.Clone(dir.ReadOnly[host]), func(g afloat.GroupID) bool { return len(groups) > 0 && !slices.Contains(groups, g) })
		err := d.convergeEach(ctx, going, func(ctx context.Context, p Placement, st afloat.GroupStatus) error {
			if !slices.Contains(briefly(&st).Learners, host) {
				return nil
			}
			return cmp.Or(d.order(ctx, st.Leader, "group/change", order{holder: d.holder, Group: p.Group, Remove: []afloat.HostID{host}}), errAgain)
		})
		if err != nil || len(going) == 0 {
			return err
		}
		return d.recordReadOnly(ctx, opRemoveReadOnly, host, going)
	})
}

// handOverReadOnly gives the host with the same read-only replicas as the host old, except in the groups where it
// votes.
func (d *driver) handOverReadOnly(ctx context.Context, old, with afloat.HostID) error {
	dir := d.known.Load()
	return d.addReadOnly(ctx, with, slices.DeleteFunc(slices.Clone(dir.ReadOnly[old]), func(g afloat.GroupID) bool {
		p, _ := dir.placement(g)
		return p.Has(with)
	}))
}

func (d *driver) recordReadOnly(ctx context.Context, op string, host afloat.HostID, groups []afloat.GroupID) error {
	if _, err := d.submit(ctx, command{Op: op, holder: d.holder, Host: Host{ID: host}, Groups: groups}); err != nil {
		return err
	}
	_, err := d.Directory(ctx)
	return err
}

// convergeEach is [driver.converge] for some groups, a batch at a time.
func (d *driver) convergeEach(ctx context.Context, groups []afloat.GroupID, step func(context.Context, Placement, afloat.GroupStatus) error) error {
	for done := 0; done < len(groups); done += movesAtOnce {
		d.emit(Event{Phase: PhaseMoving, Done: int64(done), Total: int64(len(groups))})
		batch, ctx := errgroup.WithContext(ctx)
		for _, group := range groups[done:min(done+movesAtOnce, len(groups))] {
			p, _ := d.known.Load().placement(group)
			batch.Go(func() error { return d.converge(ctx, p, p.Hosts, step) })
		}
		if err := cmp.Or(batch.Wait(), d.paused()); err != nil {
			return err
		}
	}
	return nil
}

// refuseReadOnly returns an error if a host's replica of a group is read-only.
func (d *Directory) refuseReadOnly(host afloat.HostID, group afloat.GroupID) error {
	if !d.isReadOnly(host, group) {
		return nil
	}
	return fmt.Errorf("%w: the replica of group %d on host %d is read-only; `afloat group remove-read-only` deletes it", ErrRefused, group, host)
}

// readOnlyNotices names the hosts with read-only replicas, and any such replica that is no longer a member of its
// group, as after a forced recovery.
func (s *survey) readOnlyNotices() (notices []string) {
	for _, host := range sortedKeys(s.dir.ReadOnly) {
		groups := s.dir.ReadOnly[host]
		notice := fmt.Sprintf("host %d has read-only replicas of %s", host, listed("group", groups))
		missing := slices.DeleteFunc(slices.Clone(groups), func(g afloat.GroupID) bool { return s.leads[g] == nil || slices.Contains(s.leads[g].Learners, host) })
		if len(missing) > 0 {
			notice += fmt.Sprintf(", but is no member of %s; run `afloat group add-read-only --host %d --groups %s`", listed("group", missing), host, commaList(missing))
		}
		notices = append(notices, notice)
	}
	return notices
}
