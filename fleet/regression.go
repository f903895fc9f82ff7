package fleet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat"
)

// A build can compute the right state, and still serve badly. So in a forward rollout, the controller compares the
// latency and failures of the finished hosts with those of the untouched hosts. One host can be unlucky, and so can one
// moment. The rollout therefore halts only if most finished hosts are far worse, in two periods in a row. A period
// lasts at least [ClientOptions.Patience]. Hosts that are being worked on are left out.

// ErrRegression means that the hosts which a rollout has moved serve much worse than the rest.
var ErrRegression = errors.New("the hosts that were rolled serve much worse than the rest")

const (
	// fewestWrites is how many batches and failures a host must have counted in a period for its numbers to be used.
	fewestWrites = 200
	// A latency is far worse if it is slowerFactor times as long, and longer by a margin that users would notice.
	slowerFactor             = 3
	medianMargin, tailMargin = 5 * time.Millisecond, 50 * time.Millisecond
	// A share of failed writes is far worse if it is failingFactor times as large, and larger by failingMargin.
	failingFactor, failingMargin = 10, 0.01
)

// service has the commit latencies and the failed writes of some hosts in one period.
type service struct {
	commits Histogram
	failed  uint64
}

func (s service) writes() uint64       { return s.commits.Count() + s.failed }
func (s service) failedShare() float64 { return float64(s.failed) / float64(s.writes()) }

// worseThan says in what way s is far worse than rest, or returns "".
func (s service) worseThan(rest service) string {
	if s.failedShare() > failingFactor*rest.failedShare()+failingMargin {
		return fmt.Sprintf("%.1f%% of writes failed, against %.1f%%", 100*s.failedShare(), 100*rest.failedShare())
	}
	for _, limit := range []struct {
		share  float64
		margin time.Duration
	}{{0.5, medianMargin}, {0.99, tailMargin}} {
		if own, others := s.commits.Quantile(limit.share), rest.commits.Quantile(limit.share); own > slowerFactor*others+limit.margin {
			return fmt.Sprintf("the p%.0f of commits was %v, against %v", 100*limit.share, own.Round(10*time.Microsecond), others.Round(10*time.Microsecond))
		}
	}
	return ""
}

// regression compares the finished hosts with the untouched hosts, over the time between two polls of the fleet. It
// returns [ErrRegression] if most finished hosts were far worse.
func regression(before, after *survey, ends *Ends) error {
	var rest service
	done := map[afloat.HostID]service{}
	for id, now := range after.reports {
		then := before.reports[id]
		if then == nil || then.Boot != now.Boot {
			continue
		}
		own := service{now.Latency.Commit.Since(then.Latency.Commit), now.FailedWrites - then.FailedWrites}
		if then.at(ends.To) && now.at(ends.To) {
			done[id] = own
		} else if start := ends.start(id); then.at(start) && now.at(start) {
			rest = service{rest.commits.Plus(own.commits), rest.failed + own.failed}
		}
	}
	var judged, worse []afloat.HostID
	for _, id := range sortedKeys(done) {
		if min(done[id].writes(), rest.writes()) >= fewestWrites {
			if judged = append(judged, id); done[id].worseThan(rest) != "" {
				worse = append(worse, id)
			}
		}
	}
	if 2*len(worse) <= len(judged) {
		return nil
	}
	return final(fmt.Errorf("%w: %s; on host %d, %s; if %s is at fault, run `afloat rollout back`",
		ErrRegression, listed("host", worse), worse[0], done[worse[0]].worseThan(rest), ends.To))
}

// periods is the controller's state for detecting that upgraded hosts serve worse than the others, in consecutive
// measuring periods.
type periods struct {
	mu longLock
	// start has the hosts' reports from the start of the present measuring period, or is nil.
	start *survey
	// lastWasWorse means that the upgraded hosts served far worse than the others in the previous period.
	lastWasWorse bool
}

// checkService ends the present measuring period, if that is long enough, and returns an error if it is the second in a
// row in which the upgraded hosts served far worse than the others.
func (r *roller) checkService(ctx context.Context) error {
	p := &r.periods
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.course.action != actionForward || r.course.ends == nil || r.NoCompare || p.start != nil && time.Since(p.start.began) < r.patience {
		return nil
	}
	before := p.start
	if p.start = r.Client.surveyOf(ctx, r.known.Load().hostIDs()); before == nil {
		return nil
	}
	err := regression(before, p.start, r.course.ends)
	if err != nil && p.lastWasWorse {
		return err
	}
	p.lastWasWorse = err != nil
	return nil
}
