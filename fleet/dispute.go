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
// go on probation, so the group answers nothing. Each host records that in its store. A replica leaves the dispute when
// an operator trusts or refills it, or when a later comparison finds it to be right.

// disputedNote is the name under which the store keeps the list of the host's replicas that are in dispute.
const disputedNote = "disputed"

// disputePause is about how often a host compares a disputed group again, since a member that comes back may decide the
// dispute.
const disputePause = 10 * time.Second

// disputes has the groups whose replicas on this host are in dispute. The lock is held while the list changes.
type disputes struct {
	longLock
	groups atomic.Pointer[[]afloat.GroupID]
}

func (d *disputes) read() []afloat.GroupID { return *d.groups.Load() }

// inDispute returns the hosts whose replicas must stop answering because of a dispute. It returns none if all
// dissenters are still on probation, and so answer nothing anyway, and the reference replicas are free of the new
// build. So a faulty canary does not stop the replicas of the old build.
func (c *comparison) inDispute() []afloat.HostID {
	v := c.worst()
	if v.agreement != disputed || len(except(v.dissenters, c.unpassed...)) == 0 && !slices.ContainsFunc(v.reference, c.isTouched) {
		return nil
	}
	return sortedKeys(c.builds)
}

// loadDisputes reads the disputed groups from the store, and puts their replicas on probation. It must be called before
// the host starts.
func (a *Agent) loadDisputes() {
	var groups []afloat.GroupID
	if data, err := afloat.ReadNote(a.config, disputedNote); err == nil && json.Unmarshal(data, &groups) != nil {
		a.log.Warn("the list of replicas that are in dispute cannot be read; their peers will have them compared again")
	}
	a.disputes.groups.Store(&groups)
	a.config.ProbationGroups = slices.Concat(a.config.ProbationGroups, groups)
}

// withhold puts the groups' replicas on probation and records them as disputed if on is true, and otherwise undoes
// both.
func (a *Agent) withhold(ctx context.Context, on bool, groups ...afloat.GroupID) error {
	a.disputes.Lock()
	defer a.disputes.Unlock()
	before := a.disputes.read()
	list := slices.DeleteFunc(slices.Clone(before), func(g afloat.GroupID) bool { return slices.Contains(groups, g) })
	if on {
		list = append(list, groups...)
	}
	if len(list) == len(before) {
		return nil
	}
	for _, group := range groups {
		if err := a.host.Group(group).SetProbation(ctx, on); err != nil && !errors.Is(err, afloat.ErrNoReplica) {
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

// heedDispute begins or ends a dispute according to this host's own comparison. setAside means that this host's replica
// has been quarantined if it diverged.
func (a *Agent) heedDispute(ctx context.Context, c *comparison, setAside bool) error {
	switch v := c.worst(); {
	case len(c.inDispute()) > 0:
		return a.withhold(ctx, true, c.group)
	case !slices.Contains(a.disputes.read(), c.group):
	case v.agreement == diverged && setAside, v.agreement == agreed && a.absentAreSetAside(ctx, c):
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

// keepJudgingDisputes periodically compares each disputed group again, until the agent stops.
func (a *Agent) keepJudgingDisputes() {
	for pause := disputePause; sleep(a.ctx, pause/2+rand.N(pause)) == nil; {
		began := time.Now()
		for _, group := range a.disputes.read() {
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
