package fleet

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// Leadership returns to each group's preferred host gradually, in rounds of a quarter of an election timeout.
const (
	// returnsPerRound limits the leadership transfers that a host starts in one round.
	returnsPerRound = 16
	// looksPerRound limits the groups whose preferred leaders a host checks in one round.
	looksPerRound = 256
	// steadyRounds is for how many rounds a preferred leader must have been healthy before it gets a group back. The
	// delay keeps leadership away from a host between its restart and the start of its migration. The delay doubles, up
	// to longestSteadyRounds, each time the host fails within longestSteadyRounds of getting a group back, since each
	// of its crashes would cost an election.
	steadyRounds, longestSteadyRounds = 4, 120
)

// homecoming is what a host remembers of returning one group to its preferred leader.
type homecoming struct {
	// steady counts the consecutive rounds in which this host led and the preferred leader was healthy. wait is how
	// many such rounds are required.
	steady, wait int
	// round is the round in which leadership was last returned, or 0 if this host has led since. failovers is this
	// host's count of failover elections at that time.
	round     int
	failovers uint64
}

// strays is a queue of groups that this host may be leading instead of their preferred leaders. With it, an idle host
// need not scan all of its groups. It is safe for concurrent use.
type strays struct {
	mu     sync.Mutex
	line   []afloat.GroupID
	listed map[afloat.GroupID]bool
}

// watch hooks into events, so that each group is queued when this host becomes its leader.
func (s *strays) watch(events *afloat.Events, self afloat.HostID) {
	s.listed = map[afloat.GroupID]bool{}
	theirs := events.Leader
	events.Leader = func(group afloat.GroupID, leader afloat.HostID, term uint64) {
		if leader == self {
			s.add(group)
		}
		if theirs != nil {
			theirs(group, leader, term)
		}
	}
}

func (s *strays) add(group afloat.GroupID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.listed[group] {
		s.listed[group], s.line = true, append(s.line, group)
	}
}

// next removes and returns the first group in the queue, which must not be empty.
func (s *strays) next() afloat.GroupID {
	s.mu.Lock()
	defer s.mu.Unlock()
	group := s.line[0]
	s.line = s.line[1:]
	delete(s.listed, group)
	return group
}

func (s *strays) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.line)
}

// returnLeaders keeps transferring each group that this host leads to its preferred leader, once that host is healthy.
func (a *Agent) returnLeaders() {
	timeout := cmp.Or(a.config.ElectionTimeout, time.Second)
	groups := map[afloat.GroupID]homecoming{}
	var seen *edition
	var watched []afloat.GroupID // the groups whose preferred leaders were healthy in the last round
	for round := 1; sleep(a.ctx, timeout/4) == nil; round++ {
		e, returned, failovers := a.edition.Load(), 0, sync.OnceValue(a.failovers)
		isStray := func(group afloat.GroupID) bool {
			p, _ := e.dir.placement(group)
			if p.Has(a.self.ID) && p.Hosts[0] != a.self.ID && a.host.Group(group).Leader() == a.self.ID {
				return true
			}
			if groups[group].round == 0 {
				delete(groups, group)
			}
			return false
		}
		for i := 0; e != seen && i < len(e.held); i++ {
			if isStray(e.held[i].Group) {
				a.strays.add(e.held[i].Group)
			}
		}
		seen, watched = e, slices.DeleteFunc(watched, func(group afloat.GroupID) bool { return !isStray(group) })
		for left := a.strays.count(); left > 0 && len(watched) < looksPerRound; left-- {
			if group := a.strays.next(); isStray(group) && !slices.Contains(watched, group) {
				watched = append(watched, group)
			}
		}
		watched = slices.DeleteFunc(watched, func(group afloat.GroupID) bool {
			p, _ := e.dir.placement(group)
			h := groups[group]
			if h.round != 0 && round-h.round > longestSteadyRounds {
				h = homecoming{}
			} else if h.round != 0 && failovers() > h.failovers {
				h.wait = min(2*h.wait, longestSteadyRounds)
			}
			h.round, h.wait = 0, cmp.Or(h.wait, steadyRounds)
			if h.steady++; !a.fitToLead(a.host.Group(group), p.Hosts[0]) {
				h.steady = 0
			} else if h.steady >= h.wait && returned < returnsPerRound {
				h = homecoming{wait: h.wait, round: round, failovers: failovers()}
				if err := a.returnLeader(p, timeout); !errors.Is(err, afloat.ErrInvalid) { // ErrInvalid means that the preferred leader would be much slower, so no transfer began.
					returned++
				}
			}
			if groups[group] = h; h.steady == 0 {
				a.strays.add(group)
			}
			return h.steady == 0
		})
	}
}

func (a *Agent) returnLeader(p Placement, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(a.ctx, limit)
	defer cancel()
	err := a.host.Group(p.Group).TransferUnlessSlower(ctx, p.Hosts[0])
	if err != nil {
		a.log.Debug("leadership could not be returned", "group", p.Group, "to", p.Hosts[0], "err", err)
	}
	return err
}

// failovers counts the elections that this host has started, other than for leadership transfers.
func (a *Agent) failovers() (n uint64) {
	st, _ := a.host.Status(a.ctx) // it fails only if the host is stopping
	for cause, count := range st.Replicas.Elections {
		if cause != "handover" {
			n += count
		}
	}
	return n
}

// yieldWithoutDirectory drains a host that becomes a leader before it has any directory, until it gets one. This can
// happen because leaders refill a new disk even while no host that it can ask for the fleet directory is up. Clients
// that were sent to such a host would not be served.
func (a *Agent) yieldWithoutDirectory() {
	timeout := cmp.Or(a.config.ElectionTimeout, time.Second)
	for a.edition.Load().dir.Version == 0 && sleep(a.ctx, timeout) == nil {
		groups, _ := a.host.Groups(a.ctx) // these calls fail only if the host is stopping, or nobody can take over yet
		st, _ := a.host.Status(a.ctx)
		leads := slices.ContainsFunc(groups, func(g afloat.GroupStatus) bool { return g.Group != DirectoryGroup && g.Leader == a.self.ID })
		if leads && !st.Replicas.Draining && a.edition.Load().dir.Version == 0 {
			ctx, cancel := context.WithTimeout(a.ctx, timeout)
			a.yielding.Store(true)
			_ = a.host.Drain(ctx)
			cancel()
		}
	}
	if a.yielding.Load() {
		_ = a.endBriefDrain(a.ctx)
		a.yielding.Store(false)
	}
}

// fitToLead reports whether a host is a healthy voter that can take over the group. It does not compare applied
// indexes: a leader learns a follower's only a few times a second, so in a busy group the follower always seems far
// behind. Healthy is based on time instead. And a leadership transfer blocks no writes until the successor has applied
// what was committed when the transfer began.
func (a *Agent) fitToLead(g *afloat.Group, host afloat.HostID) bool {
	st, err := g.Status(a.ctx)
	if err != nil {
		return false
	}
	for _, m := range st.Members {
		if m.Host == host {
			return m.Role == roleVoter && m.Healthy && m.Fitness == "fit"
		}
	}
	return false
}
