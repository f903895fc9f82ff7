package fleet

import (
	"fmt"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// clockProblems warns that the time of timed writes is about to jump, because most wall clocks show another.
func (s *survey) clockProblems() []string {
	var first status.Clocks
	for _, r := range s.reports {
		if c := r.Clocks; c.MostAhead != 0 && (first.MostAhead == 0 || c.FollowsIn < first.FollowsIn) {
			first = c
		}
	}
	if first.MostAhead == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the clocks of most hosts are %s the fleet's time, which will jump to theirs in %v; if they are wrong, set them before that",
		aheadOrBehind(first.MostAhead), first.FollowsIn.Round(time.Minute))}
}

// clockNotices names the hosts whose wall clocks are wrong.
func (s *survey) clockNotices() []string {
	var hosts []afloat.HostID
	var worst time.Duration
	for _, h := range s.dir.Hosts {
		if r := s.reports[h.ID]; r != nil && r.Clocks.OwnAhead != 0 {
			if hosts = append(hosts, h.ID); r.Clocks.OwnAhead.Abs() > worst.Abs() {
				worst = r.Clocks.OwnAhead
			}
		}
	}
	if len(hosts) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the clock is off on %s, up to %s the fleet's time; check the time service there", listed("host", hosts), aheadOrBehind(worst))}
}

func aheadOrBehind(ahead time.Duration) string {
	by := ahead.Abs().Round(time.Second / 10)
	if ahead < 0 {
		return fmt.Sprint(by, " behind")
	}
	return fmt.Sprint(by, " ahead of")
}
