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

// A peer can fail at any moment, so a restart is safe only if the poll of the hosts (survey) that allowed it is recent.
// Much can delay the restart after that survey: a slow host, a blocked terminal, the fleet directory, the network or a
// drain. So the controller acts only on a survey that has just begun. The restart order also carries the host's own
// clock reading from that survey, so the host can refuse an order that was delayed anywhere, whatever other clocks say.
const (
	// freshLook is the maximum age of the hosts' reports that show a restart to be safe, when the controller sends a
	// restart order, or runs the restart command.
	freshLook = 2 * time.Second
	// freshOrder is the maximum age of the hosts' reports that show a restart to be safe, at the moment when the host
	// restarts. It allows time for the host to check the fencing lock and move its leaderships away.
	freshOrder = 2 * freshLook
)

// processStart is the origin of the monotonic clock reading in this host's reports ([Report.Clock]).
var processStart = time.Now()

// stale reports whether this poll of the hosts is older than age. It checks the wall clock too, since the monotonic
// clock stops while a machine is suspended.
func (s *survey) stale(age time.Duration) bool {
	return max(time.Since(s.began), time.Since(s.began.Round(0))) > age
}

// checkFresh refuses a restart order that is based on hosts' reports older than freshOrder, since a peer may have
// failed meanwhile. The controller then polls the hosts again.
func (o order) checkFresh() error {
	if age := time.Since(processStart) - o.Looked; o.Looked != 0 && age > freshOrder {
		return fmt.Errorf("the order rests on a look that is %s old", age.Round(time.Second))
	}
	return nil
}

// lookAgain makes sure that recent reports from the hosts show this one to be safe to stop. It reuses the last reports
// if they are still recent, unless anyway is set.
func (j *hostJob) lookAgain(ctx context.Context, anyway bool) error {
	if !anyway && !j.spared.stale(freshLook) {
		return nil
	}
	return j.untilSpare(ctx, func(s *survey) error {
		if j.report != nil && j.command != nil && s.reports[j.id] != nil && s.reports[j.id].Boot != j.report.Boot {
			return final(fmt.Errorf("host %d has restarted by itself", j.id)) // the restart has ended its drain
		}
		return nil
	})
}

// spareSilent returns nil if the groups can do without a host that does not answer. The check is needed because such a
// host may still be serving them.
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

// idleWithout reports whether a group is certainly not serving with the help of host. All of its answering hosts must
// have been without a leader for a long time. And either the silent hosts are too few for a majority, or host's machine
// refuses connections.
func (s *survey) idleWithout(host afloat.HostID, p Placement) bool {
	answering := slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return s.reports[id] == nil })
	return s.hasNoLeader(p) && !slices.ContainsFunc(answering, func(id afloat.HostID) bool { return !s.givenUp(id, p.Group) }) &&
		(len(p.Hosts)-len(answering) <= len(p.Hosts)/2 || errors.Is(s.down[host], syscall.ECONNREFUSED))
}
