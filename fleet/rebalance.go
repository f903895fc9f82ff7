package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// maxReplicas limits a group's voters so that it has room for as many learners, which it needs in order to move to an
// entirely different set of hosts.
const maxReplicas = 15

// Rebalance says what a rebalance changes besides where groups are. A field that is zero stays as the fleet directory
// has it.
type Rebalance struct {
	Policy
	// Replicas is how many every group is to have.
	Replicas int
	// Planned, unless nil, is the plan that the operator has agreed to. The rebalance refuses to make any other change.
	Planned *Relocation
	// OnEvent is called for each step, one call at a time.
	OnEvent func(Event)
}

// PlanRebalance says what [Client.Rebalance] would do, and changes nothing.
func (c *Client) PlanRebalance(ctx context.Context, r Rebalance) (Relocation, error) {
	outset := c.outset(ctx, nil)
	plan, err := c.planRebalance(ctx, r)
	if err == nil {
		plan.outset, plan.Blockers = outset, append(plan.Blockers, c.rivals(ctx)...)
	}
	return plan, err
}

func (c *Client) planRebalance(ctx context.Context, r Rebalance) (Relocation, error) {
	s, err := c.surveySettled(ctx)
	if err != nil {
		return Relocation{}, err
	}
	target, loads, err := s.rebalanced(r)
	if err != nil {
		return Relocation{}, err
	}
	plan := s.relocation(target.all(), nil)
	plan.Accept, plan.Leaders = s.toAcceptForMoves(plan.Placements...), loads
	return plan, nil
}

// Rebalance gives the fleet the layout that a new fleet on the same hosts would have: copysets (cells), within which
// replicas and leaders are spread evenly. It also moves leaders within a cell according to their current load, if that
// clearly relieves the busiest host. It keeps existing cells and replicas where it can, and leaves the application's
// learners alone. Groups serve throughout. If it is interrupted, run it again.
func (c *Client) Rebalance(ctx context.Context, r Rebalance) error {
	outset := c.outset(ctx, &Plan{outset: cmp.Or(r.Planned, &Relocation{}).outset})
	if plan, err := c.planRebalance(ctx, r); err != nil || plan.Blocked() != nil { // check first, so that a refusal leaves the claim untouched
		return cmp.Or(err, plan.Blocked())
	}
	return c.driveSince(ctx, outset, "rebalance", Goal{}, r.OnEvent, func(ctx context.Context, d *driver) error {
		s, err := d.surveySettled(ctx)
		if err != nil {
			return err
		}
		target, loads, err := s.rebalanced(r)
		if err != nil {
			return err
		}
		if r.Planned != nil {
			loads = r.Planned.Leaders
			target.preferAsIn(r.Planned.Placements, s.dir)
		}
		for _, p := range s.relocation(target.all(), nil).Placements {
			if r.Planned != nil && !slices.ContainsFunc(r.Planned.Placements, p.equal) {
				return errNotAsPlanned
			}
		}
		// Record the policy and the number of replicas first, so that a rerun without arguments has the same target.
		if target.Policy != s.dir.Policy || r.Replicas != 0 {
			if _, err := d.submit(ctx, command{Op: opPolicy, holder: d.holder, Policy: target.Policy, Replicas: r.Replicas}); err != nil {
				return err
			}
			if _, err := d.Directory(ctx); err != nil {
				return err
			}
		}
		if err := d.move(ctx, target.all()); err != nil {
			return err
		}
		return d.awaitSpread(ctx, loads)
	})
}

// rebalanced returns the directory that a rebalance aims for, and its effect on the leaders' loads. It returns an error
// if the fleet cannot be rebalanced now.
func (s *survey) rebalanced(r Rebalance) (*Directory, *LeaderLoads, error) {
	if groups := s.leaderless(); len(groups) > 0 {
		return nil, nil, fmt.Errorf("%w: no leader: %s; mend that first", ErrRefused, listed("group", groups))
	}
	var hosts []Host
	takes := s.takers()
	for _, h := range s.dir.Hosts {
		if takes(h.ID) {
			hosts = append(hosts, h)
		} else if len(s.dir.HeldBy(h.ID)) > 0 {
			return nil, nil, fmt.Errorf("%w: host %d is down, full, or on a release that the commit left behind; mend it, "+
				"or move its replicas with `afloat repair` or `afloat host remove`", ErrRefused, h.ID)
		} else if s.reports[h.ID] != nil && !s.fit(h.ID) {
			return nil, nil, fmt.Errorf("%w: host %d would get no share, since it is full, or on a release that the commit left behind; "+
				"see `afloat status`, and mend or stop it", ErrRefused, h.ID)
		}
	}
	policy := Policy{CellSize: cmp.Or(r.CellSize, s.dir.Policy.CellSize), Leaders: cmp.Or(r.Leaders, s.dir.Policy.Leaders)}
	target := s.dir.following(policy, r.Replicas)
	switch most := mostWanted(target.all()); {
	case r.Replicas < 0 || (r.Replicas != 0 && r.Replicas < min(3, s.dir.replicas())):
		return nil, nil, fmt.Errorf("%w: fewer than three replicas cannot outvote an old disk", ErrRefused)
	case most > len(hosts):
		return nil, nil, fmt.Errorf("%w: %d replicas of a group need as many hosts, and %d are up; add hosts, or lower --replicas", ErrRefused, most, len(hosts))
	case most > maxReplicas:
		return nil, nil, fmt.Errorf("%w: a group can have at most %d replicas", ErrRefused, maxReplicas)
	}
	if err := policy.Validate(mostWanted(target.Groups)); err != nil {
		return nil, nil, final(err)
	}
	target.rebalance(hosts)
	learners := s.applicationLearners()
	for _, present := range s.dir.all() {
		p := target.slot(present.Group)
		if slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool { return learners[replicaID{id, p.Group}] }) {
			others := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return learners[replicaID{h.ID, p.Group}] })
			if present.Replicas = p.Replicas; len(others) < p.wanted() {
				return nil, nil, fmt.Errorf("%w: %s has too few hosts besides those of the application's learners", ErrRefused, groupName(p.Group))
			}
			*p = newLayout(others, nil).settle(present, others) // settle keeps the group's current hosts
		}
	}
	if policy.Leaders == LeadersConcentrated {
		return target, nil, nil
	}
	return target, s.spreadLoad(target.Groups), nil
}

// preferAsIn gives each group the preferred leader that it has in planned, or else in present, provided that the group
// has the same hosts there. The loads by which leaders are chosen change all the time, and that should not invalidate a
// plan.
func (d *Directory) preferAsIn(planned []Placement, present *Directory) {
	for i, p := range d.Groups {
		agreed, _ := present.placement(p.Group)
		if at := slices.IndexFunc(planned, func(q Placement) bool { return q.Group == p.Group }); at >= 0 {
			agreed = planned[at]
		}
		if len(agreed.Hosts) == len(p.Hosts) && len(except(agreed.Hosts, p.Hosts...)) == 0 {
			d.Groups[i].Hosts = slices.Clone(agreed.Hosts)
		}
	}
}

// following returns the next version of d with a new policy and, unless replicas is 0, a new number of replicas. It
// moves no group.
func (d *Directory) following(policy Policy, replicas int) *Directory {
	next := d.next()
	next.Policy = policy
	if replicas != 0 {
		next.Replicas, next.Own.Replicas = replicas, min(max(replicas, 3), len(d.Hosts))
		for i := range next.Groups {
			next.Groups[i].Replicas = replicas
		}
	}
	return next
}

func mostWanted(groups []Placement) int {
	most := 0
	for _, p := range groups {
		most = max(most, p.wanted())
	}
	return most
}

// rebalance changes the placements in d, which must not be published yet. If a copyset has many hosts and few groups,
// the placements do not reveal which hosts belong to it, so a second pass may choose other hosts. It therefore repeats
// passes until one gives a placement that it has seen before, which is usually the second. A later rebalance then
// arrives at the same placement, and has nothing to do.
func (d *Directory) rebalance(hosts []Host) {
	mostPasses := max(32, 32_000/max(1, len(hosts))) // Forty hosts have needed 60. A large fleet's passes are slow, so it gets fewer.
	var seen [][]Placement
	for range mostPasses {
		now := d.all()
		if slices.ContainsFunc(seen, func(earlier []Placement) bool { return slices.EqualFunc(earlier, now, Placement.equal) }) {
			return
		}
		seen = append(seen, now)
		d.rebalanceOnce(hosts)
	}
}

func (d *Directory) rebalanceOnce(hosts []Host) {
	replicas := mostWanted(d.Groups)
	cells := regroup(hosts, formCells(hosts, d.Policy.CellSize, replicas), d.Groups)
	for cell, members := range assignGroups(cells, d.Groups, replicas) {
		groups := make([]Placement, len(members))
		for i, g := range members {
			groups[i] = d.Groups[g]
		}
		evenOut(cells[cell], groups)
		for i, g := range members {
			d.Groups[g] = groups[i]
		}
	}
	d.Policy.chooseLeaders(hosts, d.Groups)

	home := slices.MaxFunc(cells, func(a, b []Host) int { return overlap(a, d.Own) - overlap(b, d.Own) })
	d.Own = newLayout(hosts, nil).settle(d.Own, home)
}
