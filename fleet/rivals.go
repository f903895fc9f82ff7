package fleet

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/afloat-raft/afloat"
)

// Two recoveries of one group are rivals if neither knew of the other, as when the directory was restored in between. Only clocks have ordered
// their incarnations, which may even be equal, and both histories may have acknowledged writes. So the record says what each recovery knew.
// A host whose replica is of a rival of the last recovery adds a veto: an incarnation above both, which no replica has. That stops
// both histories, on every build, and deletes nothing. The operator then recovers the group from the one that is to count.
//
// A rival that is only remembered stops nothing, since no host has shown a write of it.

// A mark is listed among the reservations. Its low half says which recovery it is about, and in which sense. Its high half is its value.
type markSense string

const (
	// A name is drawn at random for each recovery, so an incarnation with two names was given out twice.
	nameMark markSense = "name"
	// A parent is the epoch of a history that the recovery knew of.
	parentMark markSense = "parent"
)

func (s markSense) of(made afloat.Incarnation, value uint32) afloat.Incarnation {
	return afloat.Incarnation(value)<<32 | afloat.Incarnation(crc32.ChecksumIEEE(fmt.Appendf(nil, "%s %d", s, made)))
}

// ancestry has the values of a record's marks, by their low halves.
type ancestry map[uint32][]uint32

func (d *Directory) ancestry() ancestry {
	a := ancestry{}
	a.add(d.Recoveries[reservations]...)
	return a
}

func (a ancestry) add(marks ...afloat.Incarnation) {
	for _, mark := range marks {
		a[uint32(mark)] = append(a[uint32(mark)], mark.Epoch())
	}
}

func (a ancestry) values(s markSense, made afloat.Incarnation) []uint32 {
	return a[uint32(s.of(made, 0))]
}

// knew reports whether a recovery, or one that it knew of, has known of an earlier one.
// One without a name counts as having known of all. It is a veto, or was made by version 0.0.6.
func (a ancestry) knew(made, earlier afloat.Incarnation) bool {
	if !made.Replaces(earlier) {
		return false
	}
	return len(a.values(nameMark, made)) == 0 || slices.ContainsFunc(a.values(parentMark, made), func(epoch uint32) bool {
		parent := afloat.Incarnation(uint32(made)).Recovered(epoch)
		return parent == earlier || made.Replaces(parent) && a.knew(parent, earlier)
	})
}

// areRivals reports whether replicas of two recorded incarnations, which may be equal, can be of recoveries that knew nothing of each other.
func (a ancestry) areRivals(i, j afloat.Incarnation) bool {
	if i == j {
		return len(a.values(nameMark, i)) > 1
	}
	return !a.knew(max(i, j), min(i, j))
}

// marksOf returns the marks that a recovery lacks. shown are the incarnations of the replicas that it has seen.
// The name comes last, so that a run which is cut off leaves the rest to the next.
func (d *Directory) marksOf(group afloat.GroupID, made afloat.Incarnation, shown []afloat.Incarnation) (marks []afloat.Incarnation) {
	a, name := d.ancestry(), nameMark.of(made, rand.Uint32())
	if len(a.values(nameMark, made)) > 0 {
		return nil
	}
	a.add(name)
	for _, known := range slices.Backward(slices.Sorted(slices.Values(slices.Concat(d.Recoveries[group], shown)))) {
		if known.Epoch() != 0 && made.Replaces(known) && !a.knew(made, known) {
			marks = append(marks, parentMark.of(made, known.Epoch()))
			a.add(marks[len(marks)-1])
		}
	}
	return append(marks, name)
}

// contenders returns the recorded incarnations of a group that are rivals of the last.
func (d *Directory) contenders(a ancestry, group afloat.GroupID) []afloat.Incarnation {
	made := slices.DeleteFunc(slices.Clone(d.Recoveries[group]), d.Recoveries.IsStruck)
	if len(made) == 0 {
		return nil
	}
	last := made[len(made)-1]
	return slices.DeleteFunc(made, func(i afloat.Incarnation) bool { return i != last && !last.Replaces(i) || !a.areRivals(i, last) })
}

// withVetoes adds a veto for each group of which this host has a replica that the record would otherwise give up by the clocks alone.
// It comes before the host acts on a record, so no leader of the other history can have that replica set aside.
func (a *Agent) withVetoes(dir *Directory) *Directory {
	ancestry := dir.ancestry()
	for group, made := range dir.Recoveries {
		if group == reservations {
			continue
		}
		contenders := dir.contenders(ancestry, group)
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

// heedRecord has the host stop the replicas that a directory's record gives up. It returns that directory with this host's vetoes.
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

// rivalry tells the operator to choose, if some hosts' replicas of a group are of rival recoveries. Otherwise it is "".
func (d *Directory) rivalry(group afloat.GroupID, histories map[afloat.HostID]afloat.Incarnation) string {
	a, holders := d.ancestry(), map[afloat.Incarnation][]afloat.HostID{}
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

// checkNoRivals refuses to choose between rivals.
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

// leaderlessRecovered returns the incarnation of each host's replica, for each group without a leader whose recovered replicas have stopped.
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

// gatherVetoes brings the survey's record up to date if a veto may have stopped a group, since that makes no new version of the directory.
func (s *survey) gatherVetoes(ctx context.Context, c *Client) {
	hosts := map[afloat.HostID]bool{}
	for _, histories := range s.leaderlessRecovered() {
		mark(hosts, sortedKeys(histories))
	}
	if len(hosts) > 0 {
		s.dir = c.gatherRecord(ctx, s.dir, sortedKeys(hosts))
	}
}

// rivalries returns a problem for each group that a veto has stopped.
func (s *survey) rivalries() (problems []string) {
	histories := s.leaderlessRecovered()
	for _, group := range sortedKeys(histories) {
		if rivalry := s.dir.rivalry(group, histories[group]); rivalry != "" {
			problems = append(problems, rivalry)
		}
	}
	return problems
}
