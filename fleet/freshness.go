package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
)

// A peer can fail at any moment, so a restart is only as safe as its last look is new. Much can come between the two: a host that is slow to
// answer, a terminal that blocks, the directory, the network, a drain. So the driver acts only on a look that has just begun. And an order
// to restart names the host's own clock as of that look, so that the host refuses one that was held up anywhere, whatever other clocks say.
const (
	// freshLook is how old a look may be when the driver gives the order, or runs the command.
	freshLook = 2 * time.Second
	// freshOrder is how old it may be when the host, having checked the claim and drained, obeys.
	freshOrder = 2 * freshLook
)

// processStart is where [Report.Clock] counts from.
var processStart = time.Now()

// stale reports whether a survey is over some age. Only the wall clock counts the time that a machine sleeps.
func (s *survey) stale(age time.Duration) bool {
	return max(time.Since(s.began), time.Since(s.began.Round(0))) > age
}

// checkFresh refuses an order to restart that rests on an old look. The driver then looks again.
func (o order) checkFresh() error {
	if age := time.Since(processStart) - o.Looked; o.Looked != 0 && age > freshOrder {
		return fmt.Errorf("the order rests on a look that is %s old", age.Round(time.Second))
	}
	return nil
}

// lookAgain returns once the last look is fresh, and has found that the host can be spared. With anyway, it takes another in any case.
func (j *hostJob) lookAgain(ctx context.Context, anyway bool) error {
	if !anyway && !j.spared.stale(freshLook) {
		return nil
	}
	return j.untilSpare(ctx, func(s *survey) error {
		if j.report != nil && j.command != nil && s.reports[j.id] != nil && s.reports[j.id].Boot != j.report.Boot {
			return final(fmt.Errorf("host %d has restarted by itself", j.id)) // so it is drained no more
		}
		return nil
	})
}

// spareSilent returns nil if some groups can do without a host that does not answer. It may be serving them all the same.
func (s *survey) spareSilent(host afloat.HostID, groups []Placement) error {
	for _, p := range groups {
		lead := s.leaderOf(p.Group)
		if lead != nil {
			others := slices.DeleteFunc(except(lead.Voters, host), func(id afloat.HostID) bool { return !s.acknowledges(lead, id) })
			if len(others) > len(lead.Voters)/2 || !slices.Contains(lead.Voters, host) {
				continue
			}
		} else if s.idleWithout(host, p) {
			continue
		}
		return fmt.Errorf("host %d does not answer here, but may be running, and %s may need it", host, groupName(p.Group))
	}
	return nil
}

// idleWithout reports whether the hosts of a group that answer have long known no leader, and the silent ones are not serving it
// together with one of them: they are too few, or that one's machine says that nothing listens.
func (s *survey) idleWithout(host afloat.HostID, p Placement) bool {
	answering := slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return s.reports[id] == nil })
	return s.hasNoLeader(p) && !slices.ContainsFunc(answering, func(id afloat.HostID) bool { return !s.givenUp(id, p.Group) }) &&
		(len(p.Hosts)-len(answering) <= len(p.Hosts)/2 || errors.Is(s.down[host], syscall.ECONNREFUSED))
}
