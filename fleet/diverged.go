package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

// This file keeps the record of the groups whose replicas differ and have not been quarantined. No replica can detect
// that by itself. So a host records the group when its own comparison finds a difference, or when an operator or a
// controller tells it. Whoever finds a difference tells every member. The host includes the group in its reports, also
// after restarts, until a comparison finds all members equal. Status, commits, backups, recoveries and automatic repair
// all read this record.

// divergedNote is the key under which the store saves the list of groups whose replicas differ.
const divergedNote = "diverged"

// divergence has the groups whose replicas a host knows to differ.
type divergence struct {
	saving  longLock
	unsaved bool // the last change could not be saved in the store; guarded by saving
	groups  atomic.Pointer[[]afloat.GroupID]
}

func (a *Agent) loadDiverged() {
	var groups []afloat.GroupID
	data, err := a.host.Storage().Note(divergedNote)
	if err == nil {
		err = json.Unmarshal(data, &groups)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.log.Warn("the list of groups whose replicas differ cannot be read; the other voters keep theirs", "err", err)
	}
	a.diverged.groups.Store(&groups)
}

// noteComparison returns the action by which a host is told whether a group's replicas differ.
func (a *Agent) noteComparison(differ bool) action {
	return func(ctx context.Context, o order) error {
		err := a.recordDifference(ctx, differ, o.Group)
		if !differ {
			err = errors.Join(err, a.withhold(ctx, false, o.Group)) // even after a failure
		}
		return err
	}
}

// recordComparison updates the record from this host's own comparison. settled means that the differing replicas are
// being quarantined.
func (a *Agent) recordComparison(ctx context.Context, c *comparison, settled bool) error {
	switch v := c.worst(); {
	case v.agreement >= disputed && !settled:
		return a.recordDifference(ctx, true, c.group)
	case v.agreement <= incomparable && c.state.agreement == agreed && c.complete && len(c.state.reference) == len(c.builds):
		return a.recordDifference(ctx, false, c.group)
	}
	return nil
}

// recordDifference adds groups to the record of differing groups if differ is true, and otherwise removes them.
func (a *Agent) recordDifference(ctx context.Context, differ bool, groups ...afloat.GroupID) error {
	a.diverged.saving.Lock()
	defer a.diverged.saving.Unlock()
	before := *a.diverged.groups.Load()
	record := slices.DeleteFunc(slices.Clone(before), func(g afloat.GroupID) bool { return slices.Contains(groups, g) })
	if !differ && len(record) == len(before) && !a.diverged.unsaved {
		return nil
	}
	for _, group := range groups {
		g, _ := a.host.Group(group).Status(ctx) // if this fails, the difference counts
		if differ && !a.declaresVaryingSnapshots(g.Kind) {
			record = append(record, group)
			a.log.Error("the replicas of a group differ; see afloat status", "group", group)
		}
	}
	a.diverged.groups.Store(&record)
	data, err := json.Marshal(record)
	if err == nil {
		err = a.host.Storage().SaveNote(divergedNote, data)
	}
	a.diverged.unsaved = err != nil
	return err
}

// reportDiverged adds to r the differing groups that the host still holds, and the state machine types whose snapshots
// may vary.
func (a *Agent) reportDiverged(r *Report, held []afloat.GroupStatus) {
	for i := range a.config.Kinds {
		if kind := &a.config.Kinds[i]; kind.SnapshotsVary {
			r.SnapshotsVary = append(r.SnapshotsVary, kind.Name)
		}
	}
	for _, group := range *a.diverged.groups.Load() {
		i, ok := slices.BinarySearchFunc(held, group, func(g afloat.GroupStatus, id afloat.GroupID) int { return cmp.Compare(g.Group, id) })
		if ok && !slices.Contains(r.SnapshotsVary, held[i].Kind) {
			r.Diverged = append(r.Diverged, group)
		}
	}
}

// checkNotDiverged returns [afloat.ErrPartialBackup] if the host holds a group whose replicas differ, since a restore
// could not tell which replica is right.
func (a *Agent) checkNotDiverged(ctx context.Context) error {
	if len(*a.diverged.groups.Load()) == 0 {
		return nil
	}
	var r Report
	held, err := a.host.Groups(ctx)
	if a.reportDiverged(&r, held); len(r.Diverged) == 0 {
		return err
	}
	return partialForDivergence(r.Diverged)
}

func partialForDivergence(groups []afloat.GroupID) error {
	return fmt.Errorf("%w: the replicas' states differ in %s, and this host's may be the wrong one; see `afloat group checksum`",
		afloat.ErrPartialBackup, listed("group", groups))
}

// CheckExport checks a fleet's stopped store for problems that [afloat.ExportStore] cannot know of. Its error matches
// [afloat.ErrPartialBackup] if the store holds a group whose replicas differed when they were last compared, or if
// its host was on probation.
func CheckExport(c afloat.Config) error {
	if err := checkPassed(c); err != nil {
		return err
	}
	return checkUndisputed(c)
}

// CheckKeptExport is [CheckExport] for [afloat.ExportKept]. Outside a rollout, a probation says nothing of a kept
// backend, which the host no longer runs on.
func CheckKeptExport(c afloat.Config) error {
	if dir := readCache(c).dir; dir != nil && dir.Rollout == nil {
		return checkUndisputed(c)
	}
	return CheckExport(c)
}

func checkUndisputed(c afloat.Config) error {
	var groups []afloat.GroupID
	data, err := afloat.ReadNote(c, divergedNote)
	if err != nil || json.Unmarshal(data, &groups) != nil || len(groups) == 0 {
		return nil //nolint:nilerr // as for a running host, a note that cannot be read says nothing
	}
	if store, err := afloat.InspectStore(c); err == nil {
		groups = slices.DeleteFunc(groups, func(group afloat.GroupID) bool {
			return !slices.ContainsFunc(store.Replicas, func(r backend.Replica) bool { return r.Group == group && r.Removed == 0 })
		})
	}
	if len(groups) == 0 {
		return nil
	}
	return partialForDivergence(groups)
}

// diverged returns the groups whose replicas are known to differ, each with the hosts that say so.
func (s *survey) diverged() map[afloat.GroupID][]afloat.HostID {
	groups := map[afloat.GroupID][]afloat.HostID{}
	for id, r := range s.reports {
		for _, group := range r.Diverged {
			groups[group] = append(groups[group], id)
		}
	}
	return groups
}

// divergedWithoutDetail returns the groups that are recorded as differing, but that no host's [Findings] describe.
func (s *survey) divergedWithoutDetail() []afloat.GroupID {
	groups := s.diverged()
	for _, r := range s.reports {
		for group := range r.Findings.Differences {
			delete(groups, group)
		}
	}
	return sortedKeys(groups)
}

// snapshotsVary reports whether one of a group's hosts says that equal states of its state machine need not have equal
// checksums.
func (s *survey) snapshotsVary(p Placement) bool {
	kind := s.dir.Kind
	if lead := s.leaderOf(p.Group); lead != nil {
		kind = lead.Kind
	}
	return slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool {
		return s.reports[id] != nil && slices.Contains(s.reports[id].SnapshotsVary, kind)
	})
}

// tellVoters tells a group's hosts whether a comparison found their replicas equal or different. It ignores errors: one
// voter that remembers a difference is enough, and hosts of version 0.0.5 lack this order.
func (c *Client) tellVoters(ctx context.Context, s *survey, sums Checksums) {
	var hosts []afloat.HostID
	what := "group/differs"
	if sums.Equal {
		what, hosts = "group/agrees", s.diverged()[sums.Group]
	} else if sums.Differ() {
		for _, r := range sums.Replicas {
			if r.Checksum != "" {
				hosts = append(hosts, r.Host)
			}
		}
	}
	fanOut(len(hosts), func(i int) { _ = c.order(ctx, hosts[i], what, order{Group: sums.Group}) })
}

func divergedAdvice(groups []afloat.GroupID) string {
	return fmt.Sprintf("the replicas' states differ in %s; `afloat group checksum` shows which. If a release is at fault, leave it first. "+
		"Then stop a host that is wrong, move its files away, start it, and run that command again. "+
		"If equal states need not give equal snapshots, set Kind.Checksum or Kind.SnapshotsVary", listed("group", groups))
}
