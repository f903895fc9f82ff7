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

// A recovery keeps the replica with the newest log. A rebuilt survivor has a later incarnation than its old peers, but until that is on
// record it has acknowledged nothing, and they may have. So its host notes what it was rebuilt from, and it is ranked by that.

// Origin describes the log from which a forced recovery rebuilt a group.
type Origin struct {
	// From is the log's history, and Last is where it ended. From is 0 if the host has no note, as after an import or on an earlier build.
	// Last is then only a bound, and the members are unknown.
	From     afloat.Incarnation `json:"from,string"`
	Last     backend.Position   `json:"last"`
	Voters   []afloat.HostID    `json:"voters,omitempty"`
	Learners []afloat.HostID    `json:"learners,omitempty"`
	// Runs has each incarnation that a recovery told the host to make from this log, with the replica's last index at
	// that moment.
	Runs map[afloat.Incarnation]uint64 `json:"runs,omitempty"`
}

// isOffRecord reports whether a replica is the survivor of a recovery that was never recorded.
func (d *Directory) isOffRecord(st *afloat.GroupStatus) bool {
	return len(st.Members) == 1 && st.Incarnation.Epoch() != 0 && !slices.Contains(d.Recoveries[st.Group], st.Incarnation)
}

// originOf returns the log that a replica counts for. That is its own, as far as its state machine's files have come, unless it is off the record. noted may be nil.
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

// presumedOrigin goes by a survivor's seat, which has the position of its first snapshot. That is one index and one term past all that it had.
func presumedOrigin(st *afloat.GroupStatus) Origin {
	seat := st.Members[0].Seat
	return Origin{Last: backend.Position{Index: max(seat.Index, 1) - 1, Term: max(seat.Term, 1) - 1}}
}

func originNote(group afloat.GroupID) string { return fmt.Sprintf("origin-%d", group) }

// notedOrigin returns what noteOrigin has last saved for a group, or nil.
func (a *Agent) notedOrigin(group afloat.GroupID) *Origin {
	origin := new(Origin)
	if data, err := a.host.Storage().Note(originNote(group)); err != nil || json.Unmarshal(data, origin) != nil {
		return nil
	}
	return origin
}

// noteOrigin precedes the rebuilding of this host's replica. It keeps the earlier runs on the same log, since this one may be refused.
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

// publish takes each version of the directory from this host's own replica. It does not block.
func (a *Agent) publish(dir *Directory) {
	if !a.rebuiltDirectory.Load() {
		a.offer(dir)
		return
	}
	a.unchecked.Store(dir)
	nudge(a.news)
}

// offerChecked drops a version that comes from an unfinished recovery. That applies entries which were not committed, under the old
// history's name. If the old history goes on after all, it gives the same version to another directory.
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

// history returns the one whose log the candidate counts for.
func (c *candidate) history() afloat.Incarnation { return cmp.Or(c.origin.From, c.status.Incarnation) }

// doubt is 1 for a replica on probation, so that among equal logs a trusted state goes first.
func (c *candidate) doubt() int {
	if c.status.OnProbation {
		return 1
	}
	return 0
}

func (c *candidate) usable() bool { return isUsable(c.status) }

// mayLack reports whether the origin of a survivor is unknown, and a replica of an earlier history may have gone beyond it.
// The survivor may then have served too, before its record was lost, so neither can be preferred.
func (c *candidate) mayLack(d *Directory, other *candidate) bool {
	return c.origin.From == 0 && d.Recoveries.Replaces(c.status.Group, c.history(), other.history()) && other.goesBeyond(c) &&
		!slices.Contains(d.Recoveries[reservations], other.outrankedBy(c.status.Incarnation))
}

// goesBeyond reports whether a log looks newer than another by its index or its term. That of a deposed leader may, and yet be older.
func (c *candidate) goesBeyond(other *candidate) bool {
	return c.origin.Last.Index > other.origin.Last.Index || c.origin.Last.Term > other.origin.Last.Term
}

// outrankedBy returns the mark that a run leaves beside its reservation, if it has found this log older than its survivor's though it goes
// beyond that. Later plans then need no note of the survivor's. The mark is a checksum with epoch 0, so it replaces no incarnation.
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

// rank returns the replicas that hold anything, the best first. Among equal logs, the survivor of the latest run goes first, and then a host that is placed.
func (s *survey) rank(p Placement, views map[afloat.HostID]afloat.GroupStatus) ([]*candidate, error) {
	var ranked []*candidate
	for _, id := range slices.Concat(slices.Sorted(slices.Values(p.Hosts)), except(sortedKeys(views), p.Hosts...)) {
		st := views[id]
		if st.Last <= 1 { // index 1 is only the snapshot that a founding begins with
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
