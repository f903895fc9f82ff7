package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// A dispute is a difference between a group's replicas in which it is unknown which are wrong. All of the replicas then
// stop answering clients (probation). Each host records that in its store. A replica leaves the dispute when an
// operator trusts it or has it rebuilt from a peer, or when a later comparison finds it to be right.

// disputedNote is the name under which the store keeps the list of the host's replicas that differ from their peers,
// where it is unknown which are wrong.
const disputedNote = "disputed"

// disputePause is about how often a host compares a group again whose replicas differ with no way to tell which are
// wrong. A member that comes back may decide that.
const disputePause = 10 * time.Second

// disputes has the groups whose replicas on this host differ from their peers, where it is unknown which are wrong.
// The lock of [hostProbation] is held while the list changes.
type disputes struct {
	groups atomic.Pointer[[]afloat.GroupID]
}

func (d *disputes) read() []afloat.GroupID { return *d.groups.Load() }

// inDispute returns the hosts whose replicas must stop answering, because the replicas differ and it is unknown which
// are wrong. It returns none if the dissenting replicas are all on probation, and so answer nothing anyway, and the
// others are untouched by the new build. So a faulty canary does not stop the replicas of the old build. Nor do results
// that differ, perhaps by chance, if the old build's state is not in doubt: it answers as it always has.
func (c *comparison) inDispute() []afloat.HostID {
	v := c.worst()
	if v.agreement != disputed || len(except(v.dissenters, c.unpassed...)) == 0 && (c.ends == nil || !slices.ContainsFunc(v.reference, c.isTouched)) {
		return nil
	}
	if c.differsOnlyInResults() {
		return v.dissenters
	}
	return sortedKeys(c.builds)
}

// differsOnlyInResults reports whether two builds gave different results, while nothing puts the old build's state in
// doubt.
func (c *comparison) differsOnlyInResults() bool {
	return c.results.agreement == disputed && (c.state.agreement == agreed || c.varies && !slices.ContainsFunc(c.results.reference, c.isTouched))
}

// loadDisputes reads from the store the groups whose replicas differ with no way to tell which are wrong, and keeps
// this host's replicas of them from answering. It must be called before the host starts.
func (a *Agent) loadDisputes() {
	var groups []afloat.GroupID
	if data, err := afloat.ReadNote(a.config, disputedNote); err == nil && json.Unmarshal(data, &groups) != nil {
		a.log.Warn("the list of replicas that are in dispute cannot be read; their peers will have them compared again")
	}
	a.disputes.groups.Store(&groups)
	a.config.ProbationGroups = slices.Concat(a.config.ProbationGroups, groups)
}

// withhold, if on is true, keeps this host's replicas of the groups from answering clients, and records that they may
// be wrong. If on is false, it undoes both.
func (a *Agent) withhold(ctx context.Context, on bool, groups ...afloat.GroupID) error {
	a.probation.Lock()
	defer a.probation.Unlock()
	before := a.disputes.read()
	list := slices.DeleteFunc(slices.Clone(before), func(g afloat.GroupID) bool { return slices.Contains(groups, g) })
	if on {
		list = append(list, groups...)
	}
	if len(list) == len(before) {
		return nil
	}
	for _, group := range groups {
		if err := a.applyProbation(ctx, a.probation.read().Trust, list, group); err != nil {
			return err
		}
	}
	a.disputes.groups.Store(&list)
	data, err := json.Marshal(list)
	if err != nil {
		return err
	}
	return a.host.Storage().SaveNote(disputedNote, data)
}

func (a *Agent) obeyWithhold(on bool) action {
	return func(ctx context.Context, o order) error { return a.withhold(ctx, on, o.Group) }
}

// heedDispute stops or resumes the answers of a group's replicas, according to whether this host's comparison found a
// difference in which it is unknown who is wrong. setAside means that this host's replica has been quarantined if it
// diverged.
func (a *Agent) heedDispute(ctx context.Context, c *comparison, setAside bool) error {
	switch v := c.worst(); {
	case slices.Contains(c.inDispute(), a.self.ID):
		return a.withhold(ctx, true, c.group)
	case !slices.Contains(a.disputes.read(), c.group):
	case v.agreement == diverged && setAside, (v.agreement == agreed || c.varies && c.results.agreement == agreed) && a.absentAreSetAside(ctx, c):
		return a.withhold(ctx, false, c.group)
	}
	return nil
}

// absentAreSetAside reports whether every member that was missing from a comparison has been quarantined, and so cannot
// still have a different state.
func (a *Agent) absentAreSetAside(ctx context.Context, c *comparison) bool {
	own, err := a.host.Group(c.group).Status(ctx)
	return err == nil && !slices.ContainsFunc(own.Members, func(m afloat.MemberStatus) bool {
		if c.builds[m.Host] != "" && !slices.Contains(c.unpassed, m.Host) || c.complete {
			return false
		}
		var theirs afloat.GroupStatus
		h, err := a.client.find(ctx, m.Host)
		return err != nil || a.client.call(ctx, h, callTimeout, fmt.Sprint("/v1/groups/", c.group), nil, &theirs) != nil || theirs.Diverged == ""
	})
}

// keepJudgingDisputes periodically compares again each group whose replicas differ with no way to tell which are wrong,
// until the agent stops. That includes those in which this host's replica goes on answering.
func (a *Agent) keepJudgingDisputes() {
	for pause := disputePause; sleep(a.ctx, pause/2+rand.N(pause)) == nil; {
		began := time.Now()
		for _, group := range a.findings.unsettled(a.disputes.read()) {
			if _, err := a.compareOwn(a.ctx, group, onPatrol); errors.Is(err, afloat.ErrNoReplica) && a.host.Group(group).Level() == (afloat.Level{}) {
				_ = a.withhold(a.ctx, false, group) // The next pass tries again.
			}
		}
		pause = min(max(disputePause, soakIdleFactor*time.Since(began)), defaultCompareInterval)
	}
}

// tellEach sends each host an order about a group. It ignores errors, so a host that is down, or whose build lacks the
// order, is skipped.
func (c *Client) tellEach(ctx context.Context, by holder, hosts []afloat.HostID, what string, group afloat.GroupID) {
	fanOut(len(hosts), func(i int) { _ = c.order(ctx, hosts[i], what, order{holder: by, Group: group}) })
}
