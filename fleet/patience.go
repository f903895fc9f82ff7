package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// In a large fleet something is always wrong somewhere, so a driver halts only
// for a trouble that lasts. Nothing here lets it act on less than the full checks.
const (
	// maxTries is how often a host is taken through its steps, if it keeps restarting by itself.
	maxTries = 4
	// restlessFactor times the patience ends a wait in which one passing trouble follows another.
	restlessFactor = 10
)

// reportTimeout is how long a driver waits for a host's answer. Unlike status, it is in no hurry.
func (c *Client) reportTimeout() time.Duration { return max(c.timeout, callTimeout) }

// briefOrder gives an order that is soon carried out. A machine that has lost
// power says nothing, and one try must not use up all the patience.
func (d *driver) briefOrder(ctx context.Context, id afloat.HostID, what string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*d.reportTimeout())
	defer cancel()
	return d.order(ctx, id, what, order{holder: d.holder})
}

// lapses has the groups that fail a check, each with the time since which it has failed at every look.
type lapses map[afloat.GroupID]time.Time

// overdue takes another look, and returns the error of the groups that have failed for the patience.
func (l lapses) overdue(now time.Time, patience time.Duration, groups []Placement, check func([]Placement) error) error {
	var late []Placement
	for i, p := range groups {
		switch since, lapsed := l[p.Group]; {
		case check(groups[i:i+1]) == nil:
			delete(l, p.Group)
		case !lapsed:
			l[p.Group] = now
		case now.Sub(since) >= patience:
			late = append(late, p)
		}
	}
	if len(late) == 0 {
		return nil
	}
	return check(late)
}

// among returns those of some groups that failed at the last look.
func (l lapses) among(groups []Placement) []Placement {
	return slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool { return l[p.Group].IsZero() })
}

// untilSpare returns once a single survey, which is still fresh, passes a check, and finds that every group can do without the host.
func (j *hostJob) untilSpare(ctx context.Context, check func(*survey) error) error {
	l := lapses{}
	return retry(ctx, restlessFactor*j.patience, func() error {
		s := j.look(ctx)
		unfit := check(s)
		spare := func(groups []Placement) error {
			if unfit != nil {
				return unfit
			}
			if err := j.spare(s, groups); err != nil || !s.stale(freshLook) {
				return err
			}
			return fmt.Errorf("host %d is not restarted on old reports, and %s took over %s to give theirs", j.id, listed("host", j.circle), freshLook)
		}
		err := spare(j.held)
		if err == nil {
			j.spared = s
		}
		if err != nil && !isFinal(err) {
			if lasting := l.overdue(time.Now(), j.patience, j.held, spare); lasting != nil {
				return final(lasting)
			}
		}
		return err
	})
}

// errRelapsed marks a host that is on its former release, though nothing says that the new one has failed.
var errRelapsed = errors.New("came back")

// setBack reports whether the host has restarted by itself, which may be all that made a step fail.
// Backends that differ are never put down to that: the new process may not know of them.
func (j *hostJob) setBack(ctx context.Context, err error) bool {
	switch {
	case errors.Is(err, errRelapsed):
		return true
	case j.report == nil, errors.Is(err, errNotUp), errors.Is(err, afloat.ErrMismatch), errors.Is(err, ErrSuperseded):
		return false
	}
	return j.await(ctx, []afloat.HostID{j.id}, func(s *survey) error {
		if r := s.reports[j.id]; r != nil && r.Boot == j.report.Boot {
			return final(err)
		}
		if len(s.dead) > 0 {
			return final(err)
		}
		return s.down[j.id]
	}) == nil
}
