package fleet

import (
	"fmt"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// clockProblems says that timed writes are refused, or that their time is about to jump because most wall clocks show
// another.
func (s *survey) clockProblems() (problems []string) {
	var first status.Clocks
	var timeless []afloat.HostID
	for _, h := range s.dir.Hosts {
		r := s.reports[h.ID]
		if r == nil {
			continue
		}
		if r.Clocks.NoTime != "" {
			timeless = append(timeless, h.ID)
		}
		if c := r.Clocks; c.MostAhead != 0 && (first.MostAhead == 0 || c.FollowsIn < first.FollowsIn) {
			first = c
		}
	}
	if len(timeless) > 0 {
		problems = append(problems, fmt.Sprintf("timed writes are refused on %s: %s", listed("host", timeless), s.reports[timeless[0]].Clocks.NoTime))
	}
	if first.MostAhead != 0 {
		problems = append(problems, fmt.Sprintf("the clocks of most hosts are %s the fleet's time, which will jump to theirs in %v; if they are wrong, set them before that",
			aheadOrBehind(first.MostAhead), first.FollowsIn.Round(time.Minute)))
	}
	return problems
}

// survivorSkew is how far a survivor's clock may be from the operator's. It covers the age of a survey.
const survivorSkew = time.Minute

// checkClock refuses a recovery on a host that would stamp timed writes with a wrong clock. If no other host is left to
// confirm that clock, only the operator's can.
func (s *survey) checkClock(survivor afloat.HostID) error {
	r := s.reports[survivor]
	if r == nil || r.Clocks.Unconfirmed.IsZero() || time.Until(r.Clocks.Unconfirmed).Abs() <= survivorSkew {
		return nil
	}
	return fmt.Errorf("%w: the clock of host %d is %s this machine's, and no other host has told it the time, so timers would fire at the wrong time; set the wrong clock",
		ErrRefused, survivor, aheadOrBehind(time.Until(r.Clocks.Unconfirmed)))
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
