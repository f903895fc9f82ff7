package fleet

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/afloat-raft/afloat"
)

// Two forced recoveries of one group are rivals if neither knew of the other, as when the directory was restored in
// between. Only clocks have ordered their incarnations, which may even be equal, and both histories may have
// acknowledged writes. So each recovery records its ancestry, which lists the recoveries that it knew of.
//
// A host whose replica belongs to a rival of the last recovery adds a veto to the record: an incarnation above both,
// which no replica has. That stops both histories, on every build, and deletes nothing. The operator then recovers the
// group from the history that should count.
//
// A rival that is in the record, but has no replica, stops nothing, since no host has shown a write of it.

// Ancestry records which earlier recoveries a forced recovery knew of, so that two recoveries that knew nothing of each
// other can be detected. It spreads between the hosts' copies of the fleet directory.
type Ancestry struct {
	Made afloat.Incarnation `json:"made,string"`
	// Name is drawn at random, so two records with the same Made reveal that two recoveries were given the same id.
	Name uint64 `json:"name,string"`
	// Knew identifies, by their epochs, the earlier forced recoveries that this one knew of. It leaves out any that one
	// of those knew of in turn.
	Knew []uint32 `json:"knew,omitempty"`
}

// ancestries lists, for forced recoveries, which earlier ones each knew of. It is sorted by the recovery's id
// (incarnation), and then by name.
type ancestries []Ancestry

func (a Ancestry) compare(b Ancestry) int {
	return cmp.Or(cmp.Compare(a.Made, b.Made), cmp.Compare(a.Name, b.Name))
}

// withAncestries adds to a copy of d the records in more, each of which says what a forced recovery knew of earlier
// ones. It returns d itself if it has them all.
func (d *Directory) withAncestries(more ...Ancestry) *Directory {
	all := slices.SortedStableFunc(slices.Values(slices.Concat(d.Ancestries, more)), Ancestry.compare)
	if all = slices.CompactFunc(all, func(a, b Ancestry) bool { return a.compare(b) == 0 }); len(all) == len(d.Ancestries) {
		return d
	}
	merged := *d
	merged.Ancestries = all
	return &merged
}

// ancestries returns d.Ancestries, or nil if d is nil.
func (d *Directory) ancestries() ancestries {
	if d == nil {
		return nil
	}
	return d.Ancestries
}

func (as ancestries) of(made afloat.Incarnation) ancestries {
	first := sort.Search(len(as), func(i int) bool { return as[i].Made >= made })
	return as[first:sort.Search(len(as), func(i int) bool { return as[i].Made > made })]
}

// knew reports whether the forced recovery made knew of the recovery earlier, directly or through another recovery. A
// recovery with no such record counts as knowing of all earlier ones. It was made by version 0.0.6, or is an entry that
// only stops two conflicting histories (a veto).
func (as ancestries) knew(made, earlier afloat.Incarnation) bool {
	own := as.of(made)
	return made.Replaces(earlier) && (len(own) == 0 || slices.ContainsFunc(own, func(a Ancestry) bool { return as.leadTo(a, earlier) }))
}

func (as ancestries) leadTo(from Ancestry, earlier afloat.Incarnation) bool {
	return slices.ContainsFunc(from.Knew, func(epoch uint32) bool {
		parent := afloat.Incarnation(uint32(from.Made)).Recovered(epoch)
		return parent == earlier || from.Made.Replaces(parent) && as.knew(parent, earlier)
	})
}

// areRivals reports whether replicas of two recorded history ids (incarnations), which may be equal, can come from
// forced recoveries that knew nothing of each other.
func (as ancestries) areRivals(i, j afloat.Incarnation) bool {
	if i == j {
		return len(as.of(i)) > 1
	}
	return !as.knew(max(i, j), min(i, j))
}

// withAncestryOf returns d with a record of which earlier forced recoveries the recovery made knew of, unless an
// earlier run has added it. shown has the history ids (incarnations) of the replicas that the recovery saw.
func (d *Directory) withAncestryOf(group afloat.GroupID, made afloat.Incarnation, shown []afloat.Incarnation) *Directory {
	as, own := d.ancestries(), Ancestry{Made: made, Name: rand.Uint64()}
	if len(as.of(made)) > 0 {
		return d
	}
	for _, known := range slices.Backward(slices.Sorted(slices.Values(slices.Concat(d.Recoveries[group], shown)))) {
		if known.Epoch() != 0 && made.Replaces(known) && !as.leadTo(own, known) {
			own.Knew = append(own.Knew, known.Epoch())
		}
	}
	return d.withAncestries(own)
}

// spreadAncestry sends the list of earlier recoveries that a forced recovery knew of (its ancestry) to the replica that
// it keeps (the survivor) and to the fleet directory's hosts. It runs before the recovery is recorded, so that no host
// learns of the recovery without its ancestry. The directory's log cannot hold ancestries, since a replica on version
// 0.0.6 would drop the field, and so diverge. Only the survivor must get it, and passes it on to any host of the
// directory that lacks it.
func (d *driver) spreadAncestry(ctx context.Context, plan Recovery, made afloat.Incarnation) error {
	dir := d.learn(d.known.Load().withAncestryOf(plan.Group, made, plan.shown()))
	others := slices.DeleteFunc(except(dir.Own.Hosts, plan.Survivor), func(id afloat.HostID) bool { return plan.survey.reports[id] == nil })
	fanOut(len(others), func(i int) { _ = d.tell(ctx, plan.survey, others[i], dir) })
	return d.insist(ctx, d.patience, func() error { return d.tell(ctx, plan.survey, plan.Survivor, dir) })
}

// contenders returns a group's recorded forced recoveries that conflict with its last one, because neither knew of the
// other.
func (d *Directory) contenders(group afloat.GroupID) []afloat.Incarnation {
	made := slices.DeleteFunc(slices.Clone(d.Recoveries[group]), d.Recoveries.IsStruck)
	if len(made) == 0 {
		return nil
	}
	last := made[len(made)-1]
	return slices.DeleteFunc(made, func(i afloat.Incarnation) bool {
		return i != last && !last.Replaces(i) || !d.ancestries().areRivals(i, last)
	})
}

// withVetoes handles two forced recoveries of a group that knew nothing of each other. If this host's replica would be
// replaced by the other recovery merely because of the clocks, it returns dir with an entry that stops both histories
// (a veto). It runs before the host acts on the list of recoveries, so that no leader of the other history can get that
// replica quarantined.
func (a *Agent) withVetoes(dir *Directory) *Directory {
	for group, made := range dir.Recoveries {
		if group == reservations {
			continue
		}
		contenders := dir.contenders(group)
		if len(contenders) == 0 {
			continue
		}
		if st, err := a.host.Group(group).Status(a.ctx); err == nil && slices.Contains(contenders, st.Incarnation) {
			a.log.Error("two recoveries of the group knew nothing of each other, so both histories are stopped; see `afloat status`", "group", group)
			dir = dir.withRecord(afloat.Recoveries{group: append(slices.Clone(made), dir.latest(group, st.Incarnation).Recovered(0))})
		}
	}
	return dir
}

// heedRecord makes the host stop the replicas that the forced recoveries in dir have replaced. It returns dir with any
// entries that this host adds in order to stop two conflicting recoveries (vetoes).
func (a *Agent) heedRecord(dir *Directory) *Directory {
	if len(dir.Recoveries) == 0 {
		return dir
	}
	if vetoed := a.withVetoes(dir); vetoed != dir {
		dir = vetoed
		a.offer(dir)
	}
	_ = a.host.SetRecoveries(a.ctx, dir.Recoveries) // it fails only if the host is stopping
	return dir
}

// rivalry returns a message that asks the operator to choose a history, if the hosts' replicas of a group belong to
// forced recoveries that knew nothing of each other. Otherwise it returns "".
func (d *Directory) rivalry(group afloat.GroupID, histories map[afloat.HostID]afloat.Incarnation) string {
	a, holders := d.ancestries(), map[afloat.Incarnation][]afloat.HostID{}
	for _, id := range sortedKeys(histories) {
		if i := histories[id]; slices.Contains(d.Recoveries[group], i) && !d.Recoveries.IsStruck(i) {
			holders[i] = append(holders[i], id)
		}
	}
	if len(holders) == 0 {
		return ""
	}
	const advice = "Both may have acknowledged writes, and no clock says which is to count. Stop %s, and run `afloat group recover`"
	all := sortedKeys(holders)
	highest := all[len(all)-1]
	for _, i := range all {
		switch {
		case !a.areRivals(i, highest):
		case i != highest:
			return fmt.Sprintf("two recoveries of %s knew nothing of each other: one is on %s, and the other on %s. "+advice,
				groupName(group), listed("host", holders[i]), listed("host", holders[highest]), "the hosts of the one that you give up")
		case len(holders[i]) > 1:
			return fmt.Sprintf("two recoveries of %s knew nothing of each other, and made the same incarnation, which is on %s. "+advice,
				groupName(group), listed("host", holders[i]), "all of those but the one whose replica you keep")
		}
	}
	return ""
}

// checkNoRivals refuses a forced recovery if the remaining replicas belong to earlier recoveries that knew nothing of
// each other, since only the operator can choose between those.
func (r *Recovery) checkNoRivals(ranked []*candidate) error {
	histories := map[afloat.HostID]afloat.Incarnation{}
	for _, c := range ranked {
		histories[c.host] = c.history()
	}
	if rivalry := r.survey.dir.rivalry(r.Group, histories); rivalry != "" {
		return fmt.Errorf("%w: %s", ErrRefused, rivalry)
	}
	return nil
}

// leaderlessRecovered returns the history id (incarnation) of each host's replica, for each group without a leader
// whose recovered replicas have stopped.
func (s *survey) leaderlessRecovered() map[afloat.GroupID]map[afloat.HostID]afloat.Incarnation {
	histories := map[afloat.GroupID]map[afloat.HostID]afloat.Incarnation{}
	for id, report := range s.reports {
		for i := range report.Adrift {
			if r := &report.Adrift[i]; r.Incarnation.Epoch() != 0 && r.Stopped != "" && s.leads[r.Group] == nil {
				if histories[r.Group] == nil {
					histories[r.Group] = map[afloat.HostID]afloat.Incarnation{}
				}
				histories[r.Group][id] = r.Incarnation
			}
		}
	}
	return histories
}

// gatherVetoes fetches the hosts' lists of forced recoveries, if a host may have stopped a group by adding an entry
// against two conflicting recoveries (a veto). The copy in s may lack that entry, since adding it creates no new
// version of the fleet directory.
func (s *survey) gatherVetoes(ctx context.Context, c *Client) {
	hosts := map[afloat.HostID]bool{}
	for _, histories := range s.leaderlessRecovered() {
		mark(hosts, sortedKeys(histories))
	}
	if len(hosts) > 0 {
		s.dir = c.gatherRecord(ctx, s.dir, sortedKeys(hosts))
	}
}

// rivalries returns a line of status for each group that was stopped because two of its forced recoveries knew nothing
// of each other.
func (s *survey) rivalries() (problems []string) {
	histories := s.leaderlessRecovered()
	for _, group := range sortedKeys(histories) {
		if rivalry := s.dir.rivalry(group, histories[group]); rivalry != "" {
			problems = append(problems, rivalry)
		}
	}
	return problems
}
