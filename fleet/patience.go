package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// In a large fleet something is always wrong somewhere, so a controller halts only for a problem that persists. The
// retries in this file never let it skip a safety check.
const (
	// maxTries limits how often a host's steps are started over because the host restarted by itself.
	maxTries = 4
	// restlessFactor times [ClientOptions.Patience] limits a wait in which one transient problem follows another.
	restlessFactor = 10
)

// reportTimeout is how long a controller waits for a host's answer. It can be longer than the timeout of status, which
// must answer quickly.
func (c *Client) reportTimeout() time.Duration { return max(c.timeout, callTimeout) }

// briefOrder sends an order that should finish quickly, with a short timeout. A machine that has lost power never
// replies, and one try must not use up the caller's whole time for retries.
func (d *driver) briefOrder(ctx context.Context, id afloat.HostID, what string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*d.reportTimeout())
	defer cancel()
	return d.order(ctx, id, what, order{holder: d.holder})
}

// lapses maps each group that is failing a check to the time since which it has failed in every poll of the hosts.
type lapses map[afloat.GroupID]time.Time

// overdue runs check on each group, and updates l. It returns the check's error for the groups that have been failing
// for at least patience.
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

// among returns the groups that failed their last check.
func (l lapses) among(groups []Placement) []Placement {
	return slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool { return l[p.Group].IsZero() })
}

// untilSpare waits until the host is safe to stop: one recent poll of the hosts must pass check and show that every
// group can do without the host.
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

// errRelapsed marks a host that came back on its former release, although nothing shows that the new release has
// failed.
var errRelapsed = errors.New("came back")

// setBack reports whether the host has restarted by itself, which may be the only reason why a step failed with err. It
// is false for differing backends, since the new process may not know of the mismatch.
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
