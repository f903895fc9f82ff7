package fleet

import (
	"context"
	"errors"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A build can leave a host before anyone has compared its replicas: it crashes, and the supervisor falls back on the old one. Its snapshots
// and files may be wrong. So a build that follows one which never passed holds its own answers back, as on probation. No driver knows of that,
// so the host compares its replicas by itself, and refills those that have diverged.

// checkInheritedState returns once the host's replicas may answer.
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

// checkInherited reports whether a replica can give no wrong answer: it matches the others, is set aside or gone, or is of a kind that cannot be compared.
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
