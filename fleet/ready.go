package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/afloat-raft/afloat"
)

// A host is ready while its groups can count on it, so that another of their hosts may be stopped. A follower cannot tell how far
// behind it is, so the host asks its groups' leaders, and judges their reports as the rollout's driver would.

// Anyone may ask, so a verdict stands for at least verdictTime, and for verdictFactor times as long as the host took to list its own replicas.
const verdictTime, verdictFactor = 100 * time.Millisecond, 20

// readiness shares one check among the callers that overlap. Only that check uses the other fields.
type readiness struct {
	checks  singleflight.Group
	verdict error
	expires time.Time
}

// Ready returns nil if each of the host's groups can count on it, and otherwise the reason. It is the answer of /readyz.
func (a *Agent) Ready(ctx context.Context) error {
	if a.ctx.Err() != nil {
		return final(cmp.Or(a.Err(), afloat.ErrStopped))
	}
	if err := a.Waiting(); err != nil {
		return err
	}
	if a.staysDrained.Load() {
		return errors.New("the host is drained, until `afloat host undrain`")
	}
	r := &a.readiness
	select {
	case checked := <-r.checks.DoChan("", func() (any, error) {
		if !time.Now().Before(r.expires) {
			var cost time.Duration
			r.verdict = retry(a.ctx, handoverTime, func() (err error) {
				cost, err = a.checkReady()
				return err
			})
			r.expires = time.Now().Add(max(verdictTime, verdictFactor*cost))
		}
		return nil, r.verdict
	}):
		return checked.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkReady also returns how long the host's own report took.
func (a *Agent) checkReady() (cost time.Duration, err error) {
	e, self, began := a.edition.Load(), a.self.ID, time.Now()
	if _, ok := e.dir.Host(self); !ok {
		return 0, errors.New("the host is not in the directory yet")
	}
	own, err := a.report(a.ctx, false)
	if cost = time.Since(began); err != nil {
		return cost, err
	}
	if own.Replicas.Draining {
		return cost, errors.New("the host is drained, and about to stop")
	}
	local := newSurvey(e.dir)
	local.add(&own)
	leaders := map[afloat.HostID]bool{}
	var groups []Placement
	for _, p := range e.held {
		leader, adrift := a.host.Group(p.Group).Leader(), local.adrift(self, p.Group)
		switch {
		case adrift != nil && (adrift.Standing != standingProven || adrift.Stopped != ""):
			return cost, fmt.Errorf("in %s, host %d %s", groupName(p.Group), self, local.unreliable(adrift, self))
		case leader != 0:
			leaders[leader], groups = true, append(groups, p)
		case p.Group != DirectoryGroup: // The others serve while the directory is down.
			return cost, fmt.Errorf("group %d has no leader", p.Group)
		}
	}
	s := a.client.surveyOf(a.ctx, except(sortedKeys(leaders), self))
	s.add(&own)
	if i := slices.IndexFunc(groups, func(p Placement) bool { return s.leads[p.Group] == nil }); i >= 0 && len(s.down) > 0 {
		return cost, fmt.Errorf("no leader has confirmed that %s can count on this host: %w", groupName(groups[i].Group), s.down[sortedKeys(s.down)[0]])
	}
	return cost, s.countedOn(self, groups)
}
