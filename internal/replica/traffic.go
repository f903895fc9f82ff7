package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/status"
)

// This file counts requests, for operators. Nothing in the protocol depends on it.
//
// A shard divides its time into numbered periods, and a rate covers the present period and the one before.
// A replica's counts carry the number of their period, so those of an idle replica expire without anybody visiting it.

const trafficPeriod = 5 * time.Second

type requestCounts struct{ writes, reads uint64 }

// traffic is a shard's state for counting requests.
type traffic struct {
	period         uint64
	present, prior periodStart
	byKind         map[string]*requestCounts
}

// periodStart has the owner's clock, and the host's count of errors, at the start of a period.
type periodStart struct {
	clock  time.Duration
	errors uint64
}

// meter counts one replica's requests. A replica has none until its first request.
type meter struct {
	period         uint64
	present, prior requestCounts
	ofKind         *requestCounts
}

func (s *Shard) advanceTraffic() {
	if t := &s.traffic; s.clock-t.present.clock >= trafficPeriod {
		t.period++
		t.prior, t.present = t.present, periodStart{s.clock, s.config.Gate.totalErrors()}
	}
}

// perSecond turns a count of the last two periods into a rate.
func (s *Shard) perSecond(count uint64) float64 {
	return float64(count) / max(s.clock-s.traffic.prior.clock, time.Second).Seconds()
}

func (m *meter) advanceTo(period uint64) {
	switch period - m.period {
	case 0:
		return
	case 1:
		m.prior = m.present
	default:
		m.prior = requestCounts{}
	}
	m.period, m.present = period, requestCounts{}
}

func (r *replica) countRequests(n requestCounts) {
	t := &r.shard.traffic
	if r.meter == nil {
		if t.byKind[r.kind] == nil {
			t.byKind[r.kind] = new(requestCounts)
		}
		r.meter = &meter{ofKind: t.byKind[r.kind]}
	}
	r.meter.advanceTo(t.period)
	r.meter.present.add(n)
	r.meter.ofKind.add(n)
}

func (c *requestCounts) add(n requestCounts) {
	c.writes += n.writes
	c.reads += n.reads
}

func (r *replica) rates() status.Rates {
	m := r.meter
	if m == nil {
		return status.Rates{}
	}
	m.advanceTo(r.shard.traffic.period)
	return status.Rates{
		WritesPerSecond: r.shard.perSecond(m.prior.writes + m.present.writes),
		ReadsPerSecond:  r.shard.perSecond(m.prior.reads + m.present.reads),
	}
}

// CountRequests adds this shard's writes and reads to c, and sets the errors, which are the whole host's.
func (s *Shard) CountRequests(c *status.Requests) {
	if c.Writes == nil {
		c.Writes, c.Reads, c.Errors = map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	}
	for _, kind := range s.config.Kinds {
		var n requestCounts
		if counted := s.traffic.byKind[kind.Name]; counted != nil {
			n = *counted
		}
		c.Writes[kind.Name] += n.writes
		c.Reads[kind.Name] += n.reads
	}
	for i, cause := range errorCauses {
		c.Errors[cause.name] = s.config.Gate.errors[i].Load()
	}
	c.ErrorsPerSecond = s.perSecond(s.config.Gate.totalErrors() - s.traffic.prior.errors)
}

// errorCauses are the errors that are no fault of the caller's.
var errorCauses = [...]struct {
	name string
	err  error
}{{"busy", ErrBusy}, {"unavailable", ErrUnavailable}, {"disk_full", ErrDiskFull}, {"stopped", ErrStopped}}

// errorCounts has a count for each of errorCauses.
type errorCounts [len(errorCauses)]atomic.Uint64

// causeOf returns the index in errorCauses of the first cause that err matches, or -1.
func causeOf(err error) int {
	for i := 0; err != nil && i < len(errorCauses); i++ {
		if errors.Is(err, errorCauses[i].err) {
			return i
		}
	}
	return -1
}

// CountError counts the error of a request that was made on this host, if it is no fault of the caller's (errorCauses).
// ErrProbation is not counted, since it only sends the reader from a build that is not trusted yet to another host.
// Otherwise every canary host of a rollout would seem to fail.
func (g *Gate) CountError(err error) {
	if i := causeOf(err); i >= 0 && g != nil && !errors.Is(err, ErrProbation) {
		g.errors[i].Add(1)
	}
}

func (g *Gate) totalErrors() (total uint64) {
	for i := 0; g != nil && i < len(errorCauses); i++ {
		total += g.errors[i].Load()
	}
	return total
}

// failRead fails a read whose query has not run, and counts the error.
func (s *Shard) failRead(q *Read, err error) {
	s.config.Gate.CountError(err)
	q.Done(Result{}, err)
}
