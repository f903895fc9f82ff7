package fleet

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/rehearsal"
)

// Two long checks precede a commit's record: the comparison of all replicas, and the rehearsal of new feature levels.
// Neither changes a state or needs the other's outcome, so they run side by side.

// commitChecks is the outcome of a commit's comparison and rehearsal.
type commitChecks struct {
	// differences are the comparison's reasons against the commit. If there are any, the rehearsal was given up.
	differences []string
	// rehearsal is nil if none was due. unrehearsed is why its outcome blocks the commit.
	rehearsal   *rehearsal.Report
	unrehearsed error
}

// checkCommit runs the comparison, the rehearsal or both. It returns once both have ended, and fails only if ctx ends or
// paused returns an error.
func (c *Client) checkCommit(ctx context.Context, s *survey, r Rollout, compare, rehearse bool, paused func() error) (commitChecks, error) {
	var checks commitChecks
	var rehearsing sync.WaitGroup
	var forked []afloat.GroupID
	wanted, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if rehearse {
		chosen := make(chan []afloat.GroupID, 1)
		choose := func(groups []afloat.GroupID) {
			select {
			case chosen <- groups:
			default:
			}
		}
		rehearsing.Go(func() {
			defer choose(nil)
			checks.rehearsal, checks.unrehearsed = c.rehearseCommit(wanted, s, r, paused, choose)
		})
		// The rehearsal chooses by traffic, and would take the comparison's log entries for that. A replica gives no
		// checksum while it is copied for the rehearsal, so those groups are compared last.
		forked = <-chosen
	}
	var differences []string
	var err error
	if compare {
		if differences, err = c.compareAll(ctx, s, forked, paused); err != nil || len(differences) > 0 {
			giveUp()
			rehearsing.Wait()
			return commitChecks{differences: differences}, err
		}
	}
	rehearsing.Wait()
	return checks, cmp.Or(context.Cause(ctx), paused())
}

// checkPlan completes the plan for `rollout commit` with the comparison and the rehearsal.
func (c *Client) checkPlan(ctx context.Context, s *survey, r Rollout, p *Plan) error {
	checks, err := c.checkCommit(ctx, s, r, true, true, func() error { return nil })
	p.Blockers, p.Rehearsal = checks.differences, checks.rehearsal
	if checks.unrehearsed != nil {
		p.Blockers = append(p.Blockers, checks.unrehearsed.Error())
	}
	if err == nil && len(p.Blockers) == 0 {
		p.agreed = time.Now()
	}
	return err
}

// checkBeforeCommit runs the checks that the plan for `rollout commit` has not made, or has made too long ago. planned
// may be nil.
func (d *driver) checkBeforeCommit(ctx context.Context, s *survey, r Rollout, planned *Plan) error {
	uncompared := planned == nil || time.Since(planned.agreed) > d.patience
	unrehearsed := planned == nil || planned.Rehearsal == nil || planned.agreed.IsZero()
	checks, err := d.checkCommit(ctx, s, r, uncompared, unrehearsed, d.paused)
	if err := cmp.Or(err, notCommitted(checks.differences)); err != nil {
		return err
	}
	if report := checks.rehearsal; report != nil && (checks.unrehearsed == nil || report.Err() != nil) {
		d.emit(Event{Phase: PhaseRehearsed, Detail: report.String()})
	}
	if checks.unrehearsed != nil {
		return fmt.Errorf("%w: %w; nothing was committed", ErrRefused, checks.unrehearsed)
	}
	return nil
}
