package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
)

// Relocation is the plan of a repair or a rebalance.
type Relocation struct {
	// Placements are the groups that change, as they will be. Copies counts their new replicas.
	Placements []Placement `json:"placements"`
	Copies     int         `json:"copies"`
	// Removals are the replicas that are deleted though the fleet directory does not place them, such as those that an
	// unfinished move has left, by host.
	Removals map[afloat.HostID][]afloat.GroupID `json:"removals,omitempty"`
	// Narrowed are the groups that will be spread over the zones worse than they are now.
	Narrowed []afloat.GroupID `json:"narrowed,omitempty"`
	// Loads has each host whose number of replicas changes.
	Loads []LoadChange `json:"loads"`
	// Leaders is nil unless this is a rebalance, and leaders are to be spread.
	Leaders *LeaderLoads `json:"leaders,omitempty"`
	// Lost are the hosts that do not answer, and whose replicas go to other hosts. Those that are also in Dead are
	// then retired.
	Lost []afloat.HostID `json:"lost,omitempty"`
	Dead []afloat.HostID `json:"dead,omitempty"`
	// DeadInUse were declared dead too, but would still hold replicas. They are retired only if a place for those is found by the time of the repair.
	DeadInUse []afloat.HostID `json:"dead_in_use,omitempty"`
	// Accept are the hosts whose stores an operator must confirm (`afloat host accept`) before the whole plan can be
	// carried out.
	Accept []afloat.HostID `json:"accept,omitempty"`
	// Blockers say what else the plan has to leave undone.
	Blockers []string `json:"blockers,omitempty"`

	whole  bool   // the plan replaces every lost host, which an automatic repair's plan does not
	outset *Claim // the claim as it was when the plan was begun, or nil
}

// LoadChange says how many replicas a host holds before and after a [Relocation].
type LoadChange struct {
	Host   afloat.HostID `json:"host"`
	Before int           `json:"before"`
	After  int           `json:"after"`
}

// relocation returns the plan that takes d to the wanted placements. wanted must cover all groups, in the order of
// [Directory.all].
func (d *Directory) relocation(wanted []Placement) Relocation {
	var r Relocation
	present, z := d.all(), newZoning(d.Hosts)
	for i, p := range wanted {
		if !p.equal(present[i]) {
			r.Placements = append(r.Placements, p)
			r.Copies += len(except(p.Hosts, present[i].Hosts...))
			if z.isNarrow(p.Hosts) && !z.isNarrow(present[i].Hosts) {
				r.Narrowed = append(r.Narrowed, p.Group)
			}
		}
	}
	before, after := newLayout(d.Hosts, present).load, newLayout(d.Hosts, wanted).load
	for i, h := range d.Hosts {
		if before[i] != after[i] {
			r.Loads = append(r.Loads, LoadChange{h.ID, before[i], after[i]})
		}
	}
	return r
}

// relocation is like [Directory.relocation], but also includes the membership changes that earlier commands left
// unfinished, and the removal of learners from the hosts in leaving.
func (s *survey) relocation(wanted []Placement, leaving []afloat.HostID) Relocation {
	r, removals := s.dir.relocation(wanted), replicaSet{}
	for i, placed := range s.dir.all() {
		lead := s.leads[placed.Group]
		if lead == nil || s.isForked(placed) || s.isAt(lead, placed, leaving) {
			continue
		}
		if wanted[i].equal(placed) {
			r.Placements = append(r.Placements, placed)
		}
		for _, host := range except(s.surplus(lead, placed, leaving), wanted[i].Hosts...) {
			removals[replicaID{host, placed.Group}] = true
		}
	}
	r.Removals = removals.byHost()
	if err := cmp.Or(s.checkNotForked(), s.checkTrustedAfterMoves(wanted)); err != nil {
		r.Blockers = append(r.Blockers, err.Error())
	}
	return r
}

// covers reports whether a plan changes a group, or retires one of its hosts. A nil plan covers every group.
func (r *Relocation) covers(p Placement) bool {
	return r == nil || slices.ContainsFunc(slices.Concat(r.Dead, r.DeadInUse), p.Has) ||
		slices.ContainsFunc(r.Placements, func(planned Placement) bool { return planned.Group == p.Group })
}

// finishes reports whether the plan allows finishing a group's unfinished membership change by removing the members in
// surplus.
func (r *Relocation) finishes(p Placement, surplus []afloat.HostID) bool {
	return r.covers(p) || len(surplus) > 0 && len(except(surplus, slices.Concat(r.Dead, r.DeadInUse)...)) == 0
}

// gives reports whether the plan lets a host take new replicas. A plan that has not yet found a place for a dead host's
// replicas allows any host.
func (r *Relocation) gives(host afloat.HostID) bool {
	return r == nil || len(r.DeadInUse) > 0 || len(r.Loads) == 0 && len(r.Dead) > 0 ||
		slices.ContainsFunc(r.Loads, func(l LoadChange) bool { return l.Host == host && l.After > l.Before })
}

func unplannedChange(groups []afloat.GroupID) string {
	return fmt.Sprintf("left alone, since the plan did not foresee their change: %s; run this again, for a new plan", listed("group", groups))
}

// over returns the placements of all groups in dir, with the plan's changes applied.
func (r Relocation) over(dir *Directory) []Placement {
	next := dir.next()
	for _, p := range r.Placements {
		*next.slot(p.Group) = p
	}
	return next.all()
}

// Blocked says what the plan has to leave undone, or returns nil.
func (r Relocation) Blocked() error {
	errs := []error{notAccepted(r.Accept)}
	for _, blocker := range r.Blockers {
		errs = append(errs, errors.New(blocker))
	}
	return errors.Join(errs...)
}

// String describes the plan, beginning with the hosts that gain the most replicas.
func (r Relocation) String() string {
	const mostListed = 20
	var b strings.Builder
	fmt.Fprintf(&b, "%d groups change, and %d replicas are copied\n", len(r.Placements), r.Copies)
	loads := slices.Clone(r.Loads)
	slices.SortStableFunc(loads, func(a, b LoadChange) int { return (b.After - b.Before) - (a.After - a.Before) })
	for _, l := range loads[:min(len(loads), mostListed)] {
		fmt.Fprintf(&b, "  host %d: from %d replicas to %d\n", l.Host, l.Before, l.After)
	}
	if len(loads) > mostListed {
		fmt.Fprintf(&b, "  and %d more hosts\n", len(loads)-mostListed)
	}
	if r.Leaders != nil {
		b.WriteString(r.Leaders.String())
	}
	for _, host := range sortedKeys(r.Removals) {
		fmt.Fprintf(&b, "  host %d: loses its replicas of %s, which the directory does not place there\n", host, listed("group", r.Removals[host]))
	}
	if len(r.Narrowed) > 0 {
		fmt.Fprintf(&b, "  spread over the zones worse than now: %s\n", listed("group", r.Narrowed))
	}
	if len(r.Dead) > 0 {
		fmt.Fprintf(&b, "  retired for good: %s\n", listed("host", r.Dead))
	}
	if len(r.DeadInUse) > 0 {
		fmt.Fprintf(&b, "  retired for good if all their replicas find a place: %s\n", listed("host", r.DeadInUse))
	}
	if silent := except(r.Lost, slices.Concat(r.Dead, r.DeadInUse)...); len(silent) > 0 {
		fmt.Fprintf(&b, "  not answering, and free to return as spares: %s\n", listed("host", silent))
	}
	if err := r.Blocked(); err != nil {
		fmt.Fprintf(&b, "blocked: %s\n", strings.ReplaceAll(err.Error(), "\n", "\nblocked: "))
	}
	return b.String()
}
