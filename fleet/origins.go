package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

// A forced recovery keeps the replica with the newest log, which is called the survivor. A survivor that has been
// rebuilt has a later incarnation than its old peers. But until that incarnation is recorded, it has acknowledged
// nothing, while they may have. So its host saves the position of the log that it was rebuilt from (its origin), and a
// later recovery ranks it by that.

// Origin describes the log from which a forced recovery rebuilt a group.
type Origin struct {
	// From is the id of the group history (incarnation) that the log belongs to, and Last is where it ended. From is 0
	// if the host saved no such record, as after an import or on an earlier build. Last is then only a bound, and the
	// members are unknown.
	From     afloat.Incarnation `json:"from,string"`
	Last     backend.Position   `json:"last"`
	Voters   []afloat.HostID    `json:"voters,omitempty"`
	Learners []afloat.HostID    `json:"learners,omitempty"`
	// Runs has the id of each new history (incarnation) that a forced recovery told the host to begin from this log,
	// with the replica's last index at that moment.
	Runs map[afloat.Incarnation]uint64 `json:"runs,omitempty"`
}

// isOffRecord reports whether a replica was made its group's only voter by a forced recovery that the fleet directory
// never recorded.
func (d *Directory) isOffRecord(st *afloat.GroupStatus) bool {
	return len(st.Members) == 1 && st.Incarnation.Epoch() != 0 && !slices.Contains(d.Recoveries[st.Group], st.Incarnation)
}

// originOf returns the log by which a replica is ranked in a forced recovery. That is normally its own log, up to the
// position of its state machine's files if it has any. For the survivor of an unrecorded recovery, it is the log that
// the survivor was rebuilt from. noted is the origin that its host saved, or nil.
func (d *Directory) originOf(st *afloat.GroupStatus, noted *Origin) Origin {
	if !d.isOffRecord(st) {
		view, last := briefly(st), cmp.Or(st.Files, backend.Position{Index: st.Last, Term: st.LastTerm})
		return Origin{From: st.Incarnation, Last: last, Voters: view.Voters, Learners: view.Learners}
	}
	presumed := presumedOrigin(st)
	if noted == nil || noted.Runs[st.Incarnation] == 0 {
		return presumed
	}
	origin := *noted
	if noted.Runs[st.Incarnation] != presumed.Last.Index { // the log grew after the note was saved
		origin.From, origin.Last = 0, presumed.Last
	}
	return origin
}

// presumedOrigin infers where a replica's log ended before a forced recovery rebuilt the group from it. The replica's
// membership record (its seat) has the position of the first snapshot after the recovery, which is one index and one
// term past the end of the old log.
func presumedOrigin(st *afloat.GroupStatus) Origin {
	seat := st.Members[0].Seat
	return Origin{Last: backend.Position{Index: max(seat.Index, 1) - 1, Term: max(seat.Term, 1) - 1}}
}

func originNote(group afloat.GroupID) string { return fmt.Sprintf("origin-%d", group) }

// notedOrigin returns this host's saved record of where its replica's log ended before a forced recovery, or nil.
func (a *Agent) notedOrigin(group afloat.GroupID) *Origin {
	origin := new(Origin)
	if data, err := a.host.Storage().Note(originNote(group)); err != nil || json.Unmarshal(data, origin) != nil {
		return nil
	}
	return origin
}

// noteOrigin saves where this host's replica's log ends, before a forced recovery begins the new history next from it.
// It keeps the entries of earlier attempts on the same log, since this attempt may be refused.
func (a *Agent) noteOrigin(ctx context.Context, group afloat.GroupID, next afloat.Incarnation) error {
	st, err := a.host.Group(group).Status(ctx)
	if err != nil {
		return err
	}
	noted := a.notedOrigin(group)
	origin := a.newest().originOf(&st, noted)
	origin.Runs = map[afloat.Incarnation]uint64{next: max(st.Last, st.Files.Index)}
	if noted != nil && noted.From == origin.From && noted.Last == origin.Last {
		maps.Copy(origin.Runs, noted.Runs)
	}
	data, err := json.Marshal(origin)
	if err != nil {
		return err
	}
	return a.host.Storage().SaveNote(originNote(group), data)
}

// publish receives each version of the fleet directory from this host's own replica. It does not block. After a forced
// recovery on this host, it holds the version back until offerChecked has seen that the recovery is finished.
func (a *Agent) publish(dir *Directory) {
	if !a.rebuiltDirectory.Load() {
		a.offer(dir)
		return
	}
	a.unchecked.Store(dir)
	nudge(a.news)
}

// offerChecked has the host start using the version of the fleet directory that publish has held back, unless it comes
// from an unfinished forced recovery. Such a recovery applies uncommitted entries under the old incarnation. If the old
// history continues after all, it gives the same version number to a different directory.
func (a *Agent) offerChecked() {
	if dir := a.unchecked.Swap(nil); dir != nil {
		st, err := a.host.Group(DirectoryGroup).Status(a.ctx)
		if err == nil && st.Incarnation == dir.Incarnation && isUsable(&st) || a.offered.Load() == nil {
			a.offer(dir)
		}
	}
}

// candidate is a replica that a group could be recovered from.
type candidate struct {
	host      afloat.HostID
	status    *afloat.GroupStatus
	origin    Origin
	offRecord bool
}

// history returns the id of the group history (incarnation) by whose log the replica is ranked for a forced recovery.
func (c *candidate) history() afloat.Incarnation { return cmp.Or(c.origin.From, c.status.Incarnation) }

// doubt is 1 for a replica whose state has not yet been verified against the others (it is on probation), and otherwise
// 0, so that a trusted state is preferred among equal logs.
func (c *candidate) doubt() int {
	if c.status.OnProbation {
		return 1
	}
	return 0
}

func (c *candidate) usable() bool { return isUsable(c.status) }

// mayLack reports whether an earlier forced recovery rebuilt c from a log whose end is unknown, and other is a replica
// from before that recovery whose log may go beyond c's. c may also have served writes before the record of its
// recovery was lost, so neither can be preferred.
func (c *candidate) mayLack(d *Directory, other *candidate) bool {
	return c.origin.From == 0 && d.Recoveries.Replaces(c.status.Group, c.history(), other.history()) && other.goesBeyond(c) &&
		!slices.Contains(d.Recoveries[reservations], other.outrankedBy(c.status.Incarnation))
}

// goesBeyond reports whether c's log has a higher last index or a higher last term than other's. A deposed leader's log
// can be longer, and still be older.
func (c *candidate) goesBeyond(other *candidate) bool {
	return c.origin.Last.Index > other.origin.Last.Index || c.origin.Last.Term > other.origin.Last.Term
}

// outrankedBy returns a marker that a forced recovery records beside run, the id that it reserved for the new history.
// The marker says that the recovery saw c's log, and found it longer than the chosen replica's, but older. Later plans
// then need not know where the chosen replica's log ended. The marker is a checksum with epoch 0, so it replaces no
// history.
func (c *candidate) outrankedBy(run afloat.Incarnation) afloat.Incarnation {
	return afloat.Incarnation(crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d %d %d", run, c.history(), c.origin.Last.Term, c.origin.Last.Index)))
}

// compareLogs is positive if a has the better log to keep. Positions can be compared only within one history.
func (d *Directory) compareLogs(a, b *candidate) int {
	switch group := a.status.Group; {
	case a.history() == b.history():
		return cmp.Or(cmp.Compare(a.origin.Last.Term, b.origin.Last.Term), cmp.Compare(a.origin.Last.Index, b.origin.Last.Index))
	case d.Recoveries.Replaces(group, a.history(), b.history()):
		return 1
	case d.Recoveries.Replaces(group, b.history(), a.history()):
		return -1
	}
	return 0
}

// rank returns the non-empty replicas of a group as candidates for a forced recovery, the best first. Among equal logs
// it prefers the survivor of the latest recovery, then a replica that is not on an unverified new build, and then a
// host that the fleet directory places.
func (s *survey) rank(p Placement, views map[afloat.HostID]afloat.GroupStatus) ([]*candidate, error) {
	var ranked []*candidate
	for _, id := range slices.Concat(slices.Sorted(slices.Values(p.Hosts)), except(sortedKeys(views), p.Hosts...)) {
		st := views[id]
		if st.Last <= 1 { // index 1 is only the initial snapshot of a bootstrap
			continue
		}
		reported := cmp.Or(s.adrift(id, p.Group), &Replica{Incarnation: st.Incarnation})
		c := &candidate{host: id, status: &st, origin: s.dir.originOf(&st, reported.Origin), offRecord: s.dir.isOffRecord(&st)}
		if c.offRecord && reported.Incarnation != st.Incarnation { // so its report has no origin
			return nil, fmt.Errorf("%w: host %d has just rebuilt %s for an earlier run; run this again", ErrRefused, id, groupName(p.Group))
		}
		ranked = append(ranked, c)
	}
	slices.SortStableFunc(ranked, func(a, b *candidate) int {
		if order := s.dir.compareLogs(b, a); order != 0 || a.history() != b.history() {
			return order
		}
		return cmp.Or(cmp.Compare(b.status.Incarnation, a.status.Incarnation), cmp.Compare(a.doubt(), b.doubt()))
	})
	return ranked, nil
}

// firstOf returns the first candidate that passes a test, or nil.
func firstOf(ranked []*candidate, passes func(*candidate) bool) *candidate {
	if i := slices.IndexFunc(ranked, passes); i >= 0 {
		return ranked[i]
	}
	return nil
}
