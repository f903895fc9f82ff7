package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
)

// Recovery is the plan for a group whose majority is gone for good.
type Recovery struct {
	Group afloat.GroupID `json:"group"`
	// Survivor has the best replica that is left. Its log ends at Last, and it knows that Commit was committed.
	Survivor afloat.HostID `json:"survivor"`
	Standing string        `json:"standing"`
	Last     uint64        `json:"last"`
	Commit   uint64        `json:"commit"`
	// Others answer too, and will be copied afresh from the survivor. Lost do not answer.
	Others []afloat.HostID `json:"others"`
	Lost   []afloat.HostID `json:"lost"`
}

// String says what would be kept, and what may be lost.
func (r Recovery) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s would be rebuilt from host %d (%s), whose log ends at entry %d.\n", groupName(r.Group), r.Survivor, r.Standing, r.Last)
	fmt.Fprintf(&b, "May be lost: every write after entry %d, even if it was acknowledged. Nothing that is left can say how many there were.\n", r.Last)
	if r.Last > r.Commit {
		fmt.Fprintf(&b, "Entries %d to %d will take effect, though they may never have been acknowledged.\n", r.Commit+1, r.Last)
	}
	if len(r.Lost) > 0 {
		fmt.Fprintf(&b, "Given up: %s. They must never return with their disks, or the group may split in two: retire them with `afloat host remove`.\n",
			listed("host", r.Lost))
	}
	return b.String()
}

// PlanRecovery is the dry run of [Client.Recover]. It refuses if the group could do without one.
func (c *Client) PlanRecovery(ctx context.Context, group afloat.GroupID) (Recovery, error) {
	s, err := c.surveyAll(ctx)
	if err != nil {
		return Recovery{}, err
	}
	p, ok := s.dir.placement(group)
	if !ok {
		return Recovery{}, fmt.Errorf("%w: the fleet has no group %d", ErrRefused, group)
	}
	views := c.views(ctx, group, p.Hosts)
	r, sound := Recovery{Group: group}, 0
	for _, id := range p.Hosts {
		st, ok := views[id]
		switch {
		case s.reports[id] == nil:
			r.Lost = append(r.Lost, id)
			continue
		case ok && st.Stopped == "" && !st.Founding && st.Last > 0:
			if st.Standing != standingStale {
				sound++
			}
			if best := views[r.Survivor]; r.Survivor == 0 || cmp.Or(cmp.Compare(st.LastTerm, best.LastTerm), cmp.Compare(st.Last, best.Last)) > 0 {
				r.Survivor, r.Standing, r.Last, r.Commit = id, st.Standing, st.Last, st.Commit
			}
		}
		r.Others = append(r.Others, id)
	}
	r.Others = except(r.Others, r.Survivor)
	switch lead := s.leads[group]; {
	case lead != nil && len(lead.Voters) == 1 && len(p.Hosts) > 1: // an earlier run was cut off
		r.Survivor, r.Others = lead.Leader, except(p.Hosts, append(r.Lost, lead.Leader)...)
	case lead != nil:
		return r, fmt.Errorf("%w: %s has a leader, host %d, so it needs no recovery", ErrRefused, groupName(group), lead.Leader)
	case r.Survivor == 0:
		return r, fmt.Errorf("%w: no replica of %s is left; restore one of its hosts from a backup first", ErrRefused, groupName(group))
	case sound > len(p.Hosts)/2:
		return r, fmt.Errorf("%w: a majority of %s is up, so nothing need be lost; mend the network, or vouch for its hosts", ErrRefused, groupName(group))
	}
	return r, nil
}

// Recover carries out a plan, unless things have changed since it was made. It
// is a last resort: it can lose acknowledged writes. If the directory needs it
// too, recover that first. Afterwards, add replicas until there are enough.
func (c *Client) Recover(ctx context.Context, plan Recovery) error {
	now, err := c.PlanRecovery(ctx, plan.Group)
	if err != nil {
		return err
	}
	if now.Survivor != plan.Survivor || !slices.Equal(now.Lost, plan.Lost) {
		return fmt.Errorf("%w: hosts have come or gone since the plan was made; plan again", ErrRefused)
	}
	rebuild := func() error { return c.order(ctx, plan.Survivor, "group/recover", order{Group: plan.Group}) }
	if plan.Group == DirectoryGroup {
		// The survivor may lag behind a copy that some host holds, so the newest copy is put back.
		newest := c.known.Load().next()
		if err := rebuild(); err != nil {
			return err
		}
		if err := c.endClaim(ctx); err != nil {
			return err
		}
		if _, err := c.submit(ctx, command{Op: opAdopt, Directory: newest}); err != nil {
			return err
		}
	}
	return c.drive(ctx, "recover "+groupName(plan.Group), Goal{}, nil, func(ctx context.Context, d *driver) error {
		if plan.Group != DirectoryGroup {
			if err := rebuild(); err != nil {
				return err
			}
		}
		// The survivor is recorded alone first, so that whatever follows is an ordinary change.
		p := Placement{Group: plan.Group, Hosts: []afloat.HostID{plan.Survivor}}
		if err := d.moveBatch(ctx, []Placement{p}); err != nil {
			return err
		}
		p.Hosts = slices.Concat(p.Hosts, now.Others)
		return d.moveBatch(ctx, []Placement{p})
	})
}

// endClaim waits for no lease: a survivor that lagged may have brought back a claim that was long since taken over.
func (c *Client) endClaim(ctx context.Context) error {
	for {
		h, err := c.head(ctx)
		if err == nil {
			_, err = c.swapClaim(ctx, h.Claim, Claim{Driver: driverName(), Action: "recover " + groupName(DirectoryGroup)})
		}
		if !errors.Is(err, ErrClaimed) { // which means that a beat came between
			return err
		}
	}
}
