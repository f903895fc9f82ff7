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

// Leadership goes back to its preferred host a little at a time.
const (
	// returnsPerRound bounds the handovers that a host starts in a quarter of an election timeout.
	returnsPerRound = 16
	// looksPerRound bounds the groups whose preferred leaders it looks at in that time.
	looksPerRound = 256
	// steadyRounds is for how many rounds a host must have been fit. It keeps
	// leadership from a host in the moment between its restart and its copy.
	// That doubles each time that it fails within longestSteadyRounds of getting a group back, since each of its crashes would cost an election.
	steadyRounds, longestSteadyRounds = 4, 120
)

// homecoming is what a host remembers of returning one group to its preferred leader.
type homecoming struct {
	// steady counts the rounds in a row in which this host has led and that one was fit. wait is how many it takes.
	steady, wait int
	// round, unless 0, is that of the last return, and this host has not led since. failovers is how many it had begun by then.
	round     int
	failovers uint64
}

// strays is the line of groups that this host may be leading in their preferred leaders' stead. So a host with very many groups looks at none while it is idle.
// It is safe for concurrent use.
type strays struct {
	mu     sync.Mutex
	line   []afloat.GroupID
	listed map[afloat.GroupID]bool
}

// watch adds each group that a host comes to lead.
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

// next takes the first group out of the line. There must be one.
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

// returnLeaders hands each group that this host leads to its preferred leader, when that is fit.
func (a *Agent) returnLeaders() {
	timeout := cmp.Or(a.config.ElectionTimeout, time.Second)
	groups := map[afloat.GroupID]homecoming{}
	var seen *edition
	var watched []afloat.GroupID // their preferred leaders were fit in the last round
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
				if err := a.returnLeader(p, timeout); !errors.Is(err, afloat.ErrInvalid) { // That one would be much slower, and was only asked.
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

// failovers counts this host's elections that no leader has asked for.
func (a *Agent) failovers() (n uint64) {
	st, _ := a.host.Status(a.ctx) // it fails only if the host is stopping
	for cause, count := range st.Replicas.Elections {
		if cause != "handover" {
			n += count
		}
	}
	return n
}

// yieldWithoutDirectory drains a host that has come to lead a group before it has any directory, until it gets one.
// Its leaders refill a new disk though no host that it can ask is up, and clients that are sent to it would not be served.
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

// fitToLead counts no entries: a leader hears what a follower has applied only a few times a
// second, so in a busy group it always seems far behind. Healthy goes by time instead, and
// the handover holds no write until the successor has applied what was committed at its start.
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
