package fleet

import (
	"context"
	"errors"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A new build can leave a host before its replicas have been compared, if it crashes and the supervisor falls back to
// the old build. The snapshots and files that it left may be wrong. So a build that follows one whose states were never
// verified withholds its answers to clients. No controller knows of this, so the host compares its replicas itself, and
// rebuilds from peers those that have diverged.

// checkInheritedState compares this host's replicas with their peers, if the previous build left states that were never
// verified. It returns once they may answer.
func (a *Agent) checkInheritedState() {
	if !a.probation.inherits {
		return
	}
	replicas, _ := a.host.Groups(a.ctx) // It fails only if the host is stopping.
	for {
		replicas = slices.DeleteFunc(replicas, func(g afloat.GroupStatus) bool { return !g.OnProbation || a.checkInherited(g.Group) })
		if len(replicas) == 0 {
			break
		}
		a.log.Warn("this host answers nothing from its own state until it has compared the replicas that a build on probation has run", "first_group", replicas[0].Group)
		if sleep(a.ctx, callTimeout) != nil {
			return
		}
	}
	if a.ctx.Err() != nil || a.probation.on.Load() || a.host.EndProbation(a.ctx) != nil {
		return
	}
	a.probation.touched.Store(false)
	a.probation.Lock()
	defer a.probation.Unlock()
	_ = a.saveProbation(probationRecord{Build: a.identity, Passed: true, Withdrawn: true}) // If this fails, the next start checks again.
}

// checkInherited compares with its peers one replica that an unverified build left behind, and reports whether it can
// no longer give a wrong answer. That is so if it matches the others, is quarantined or removed, or is of a state
// machine type that cannot be compared.
func (a *Agent) checkInherited(group afloat.GroupID) bool {
	c, err := a.compareOwn(a.ctx, group, forInheritedState)
	if err != nil || c == nil {
		return err == nil || errors.Is(err, afloat.ErrNoReplica) && a.host.Group(group).Level() == afloat.Level{}
	}
	switch v := c.worst(); {
	case c.state.agreement == incomparable && v.agreement == incomparable:
		return c.complete // Otherwise the missing replicas may be the reference.
	case !slices.Contains(v.dissenters, a.self.ID):
		return true
	case v.agreement == disputed:
		return false
	default:
		ctx, cancel := context.WithTimeout(a.ctx, orderTimeout)
		defer cancel()
		_ = a.host.Group(group).Refill(ctx, v.reference...) // The refill goes on, and the replica answers nothing until it has ended.
		return true
	}
}
