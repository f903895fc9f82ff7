package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/afloat-raft/afloat"
)

// readiness caches whether this host's groups can count on it, for /readyz. Tools that restart one host after another
// continue as soon as /readyz returns 200, so it must not do so before [Client.SafeToStop] would count on this host.
//
// Only the leaders know whether the host has caught up. They are asked until they have confirmed it once. They are
// asked again after any problem of the host's own, if it lacks a committed entry, as after a freeze, or if it has lost
// or regained a link, and always while it is on probation. So probing a healthy host costs its peers nothing.

type readiness struct {
	// countedOn is nil until the leaders have confirmed that the host is caught up. It then lists the peers that the
	// host could not reach at that time.
	countedOn atomic.Pointer[[]afloat.HostID]
	asking    singleflight.Group
}

// Ready returns nil if each of the host's groups can count on it, and otherwise the reason. It is the answer of /readyz.
func (a *Agent) Ready(ctx context.Context) error {
	verdict := make(chan error, 1)
	go func() { verdict <- a.ready() }()
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ready fails unless the host is in the fleet directory, knows a leader for each of its application groups, and can be
// counted on.
func (a *Agent) ready() error {
	ctx, cancel := context.WithTimeout(a.ctx, callTimeout) // not the probe's context, which may expire before a silent peer's timeout
	defer cancel()
	r, err := a.serving(ctx)
	if known := a.readiness.countedOn.Load(); err != nil || !r.keepsUp() || known != nil && !slices.Equal(r.Unreachable, *known) {
		a.readiness.countedOn.Store(nil)
	}
	if err != nil || a.readiness.countedOn.Load() != nil && len(r.Withheld) == 0 {
		return err
	}
	_, err, _ = a.readiness.asking.Do("", func() (any, error) {
		err := a.askIfCountedOn(ctx)
		if err == nil && r.keepsUp() {
			a.readiness.countedOn.Store(&r.Unreachable)
		}
		return struct{}{}, err
	})
	return err
}

// keepsUp reports whether a host knows of no reason why its leaders should not count on it.
func (r *Report) keepsUp() bool { return len(r.Adrift) == 0 && r.Replicas.Behind == 0 }

// serving makes the readiness checks that need no other host.
func (a *Agent) serving(ctx context.Context) (Report, error) {
	if a.ctx.Err() != nil {
		return Report{}, final(cmp.Or(a.Err(), afloat.ErrStopped))
	}
	if err := a.Waiting(); err != nil {
		return Report{}, err
	}
	dir := a.edition.Load().dir
	if _, ok := dir.Host(a.self.ID); !ok {
		return Report{}, errors.New("the host is not in the directory yet")
	}
	r, err := a.report(ctx, false)
	switch {
	case err != nil:
		return r, err
	case dir.isLate(&r) && dir.leftBehind(&r):
		return r, errors.New("the host is on a release or a backend that the commit has left behind")
	case r.OnProbation && !r.Trust.Admitted && !a.awaitsController(dir): // Nothing else keeps the build from the next host.
		return r, errors.New("the host runs a new build, whose replicas have not matched the others yet")
	case r.StaysDrained:
		return r, errors.New("the host is drained, until `afloat host undrain`")
	case r.Replicas.Draining:
		return r, errors.New("the host is drained")
	case r.Storage.DiskFull:
		return r, errors.New("the host's disk is full")
	case r.DiskError != "":
		return r, errors.New("the host's disk takes no writes")
	}
	for _, p := range dir.Groups {
		if p.Has(a.self.ID) && a.host.Group(p.Group).Leader() == 0 {
			return r, fmt.Errorf("group %d has no leader", p.Group)
		}
	}
	return r, nil
}

// askIfCountedOn surveys the host's peers, and returns nil if its groups can count on it. It skips a group without a
// leader, unless clients are routed to that group.
func (a *Agent) askIfCountedOn(ctx context.Context) error {
	held, err := a.host.Groups(ctx)
	if err != nil {
		return err
	}
	s, self, circle := newSurvey(a.edition.Load().dir), a.self.ID, map[afloat.HostID]bool{}
	for _, p := range s.dir.HeldBy(self) {
		mark(circle, p.Hosts)
	}
	for i := range held {
		mark(circle, briefly(&held[i]).Voters)
	}
	s.ask(ctx, a.client, slices.DeleteFunc(slices.Clone(s.dir.Hosts), func(h Host) bool { return !circle[h.ID] }), a.client.timeout)
	groups := slices.DeleteFunc(append(s.groups(), s.unlistedWithLeaders()...), func(p Placement) bool {
		return !p.Has(self) || p.Group == DirectoryGroup && s.leads[p.Group] == nil
	})
	for _, p := range groups {
		if cut := s.missedBy(self, s.leads[p.Group]); len(cut) > 0 {
			return fmt.Errorf("the host is not connected to %s", listed("host", cut))
		}
		if s.reports[self] != nil && s.reports[self].withholds(p.Group) && len(s.trustedWithout(self, p.Group, p.Hosts)) < min(2, len(p.Hosts)-1) {
			return fmt.Errorf("the host is on probation, and %s has fewer than two voters that may lead", groupName(p.Group))
		}
	}
	if len(groups) == 0 {
		return nil
	}
	return s.countedOn(self, groups)
}

// missedBy returns the healthy voters that a host cannot reach, if it would reach no majority after one more voter
// stopped. Otherwise it returns nil. lead may be nil.
func (s *survey) missedBy(host afloat.HostID, lead *Replica) []afloat.HostID {
	if lead == nil {
		return nil
	}
	cut := slices.DeleteFunc(slices.Clone(lead.Voters), func(other afloat.HostID) bool { return !s.isCut(host, other) || s.unreliable(lead, other) != "" })
	if len(lead.Voters)-len(cut)-1 > len(lead.Voters)/2 {
		return nil
	}
	return cut
}
