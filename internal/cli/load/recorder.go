package load

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv"
)

// sample is the timing of one request.
type sample struct {
	write      bool
	group      int // its position in the topology
	due, ended time.Time
	late       time.Duration
	pause      time.Duration // how long its group had completed no write when it ended
	err        error
}

// recorder turns samples into a report.
//
// Work on a host is noticed only some time after it began. So a sample is added to the report (booked) only after the
// next poll of the fleet. It counts as touched, meaning that its group has a replica on a host being worked on, if the
// poll before or after it says so. Otherwise the first and worst moments of the work would count as rest.
type recorder struct {
	timeout  time.Duration
	topology func() *kv.Topology

	secondHistograms bool

	// mu guards waiting and pending. It is the only lock that a request waits for.
	mu      sync.Mutex
	waiting []waitingWrites
	pending []sample

	booking   sync.Mutex
	spare     []sample
	situation Situation
	counting  bool      // a first count of elections has been seen
	booked    time.Time // everything that ended before this is in the report
	touches   []touch
	report    *Report
	windows   map[*Phase]*windows
	second    openSecond
	announced int // how many of the report's seconds book has returned
}

// waitingWrites counts one group's writes in flight. since is the time from which the group has completed none of them.
type waitingWrites struct {
	count int
	since time.Time
}

// touch is the last time that a group had a replica on a host being worked on.
type touch struct {
	until time.Time
	phase *Phase
}

// windows track the worst ten seconds of one phase, for all writes and for those to groups with a replica on a host
// being worked on.
type windows struct{ writes, touched worstWindow }

// openSecond is a Second that is still being filled.
type openSecond struct {
	Second
	writes, touched Histogram
}

func newRecorder(o Options, topology func() *kv.Topology, now time.Time) *recorder {
	return &recorder{
		timeout: o.Timeout, topology: topology, waiting: make([]waitingWrites, kv.Slots), touches: make([]touch, kv.Slots), // The service may grow.
		booked: now, report: &Report{Started: now, Generators: 1, Rate: o.Rate}, windows: map[*Phase]*windows{},
		second: openSecond{Second: Second{At: now.Unix(), Phase: Rest}}, secondHistograms: o.SecondHistograms,
	}
}

func (r *recorder) begin(s *sample, now time.Time) {
	s.late = now.Sub(s.due)
	if !s.write {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	w := &r.waiting[s.group]
	if w.count++; w.count == 1 && s.due.After(w.since) {
		w.since = s.due
	}
}

func (r *recorder) end(s sample, err error, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.ended, s.err = now, err
	if s.write {
		w := &r.waiting[s.group]
		w.count--
		s.pause = now.Sub(w.since)
		if err == nil { // giving up on a write does not end a pause
			w.since = now
		}
	}
	r.pending = append(r.pending, s)
}

func (r *recorder) missedLook() {
	r.booking.Lock()
	defer r.booking.Unlock()
	r.report.MissedLooks++
}

// enter adds the samples so far to the report under the previous phase of work on the fleet, and switches to the phase
// s. Unlike a poll, it gives the exact time of the change.
func (r *recorder) enter(s Situation, now time.Time) {
	r.booking.Lock()
	defer r.booking.Unlock()
	phase := r.bookUnder(r.situation.Phase, r.situation.Hosts, now)
	r.change(s, phase)
}

// book adds the pending samples to the report. look is the latest poll of the fleet, or nil. It returns the seconds
// that have ended since the last call.
func (r *recorder) book(look *Situation, now time.Time) []Second {
	r.booking.Lock()
	defer r.booking.Unlock()
	before, after := r.situation, *cmp.Or(look, &r.situation)
	name := after.Phase
	if len(after.Hosts) == 0 && len(before.Hosts) > 0 {
		name = before.Phase
	}
	phase := r.bookUnder(name, slices.Concat(before.Hosts, after.Hosts), now)
	if look != nil {
		r.change(after, phase)
	}
	ended := r.report.Seconds[r.announced:]
	r.announced = len(r.report.Seconds)
	return ended
}

func (r *recorder) change(to Situation, during *Phase) {
	if from := r.situation.Elections; r.counting && to.Elections > from {
		during.Elections += to.Elections - from
	}
	r.counting = true
	to.Hosts, to.Elections = slices.Clone(to.Hosts), max(to.Elections, r.situation.Elections)
	r.situation = to
}

func (r *recorder) bookUnder(name string, hosts []afloat.HostID, now time.Time) *Phase {
	r.mu.Lock()
	samples := r.pending
	r.pending, r.spare = r.spare[:0], samples
	r.mu.Unlock()

	phase := r.report.phase(cmp.Or(name, Rest))
	if now.After(r.booked) {
		phase.Seconds += now.Sub(r.booked).Seconds()
		r.booked = now
	}
	if len(hosts) > 0 {
		for i, g := range r.topology().Groups {
			if slices.ContainsFunc(g.Members, func(id afloat.HostID) bool { return slices.Contains(hosts, id) }) {
				r.touches[i] = touch{until: now, phase: phase}
			}
		}
	}
	for _, s := range samples {
		r.advance(s.ended, phase)
		r.add(s, phase)
	}
	r.advance(now, phase)
	return phase
}

func (r *recorder) add(s sample, phase *Phase) {
	// A write that is still in flight when a host of its group has been dealt with counts toward that phase all the
	// same.
	last := r.touches[s.group]
	touched := last.phase != nil && !last.until.Before(s.due)
	if touched {
		phase = last.phase
	}
	latency := s.ended.Sub(s.due)
	if s.err != nil {
		// However quickly it was refused, a failure must not improve a percentile.
		latency = max(latency, r.timeout)
		phase.Failed++
		r.second.Failed++
		r.report.FirstFailure = cmp.Or(r.report.FirstFailure, s.err.Error())
	}
	phase.Late.Record(s.late)
	if !s.write {
		phase.Reads.Record(latency)
		r.second.Reads++
		return
	}
	if s.err != nil && !notApplied(s.err) {
		phase.Unknown++
	}
	phase.Writes.Record(latency)
	r.second.writes.Record(latency)
	if r.windows[phase] == nil {
		r.windows[phase] = &windows{}
	}
	r.windows[phase].writes.record(s.ended, latency)
	if touched {
		r.windows[phase].touched.record(s.ended, latency)
		phase.Touched.Record(latency)
		r.second.touched.Record(latency)
	}
	if r.secondHistograms {
		r.second.Latencies.record(latency)
	}
	group := r.topology().Groups[s.group].ID
	phase.notePause(Millis(s.pause), group)
	r.second.notePause(Millis(s.pause), group)
}

// advance closes the seconds that ended before now.
func (r *recorder) advance(now time.Time, phase *Phase) {
	for r.second.At < now.Unix() {
		r.closeSecond()
	}
	r.second.Phase = phase.Name
}

func (r *recorder) closeSecond() {
	s := &r.second
	s.Writes, s.P50, s.P99 = s.writes.Count(), s.writes.Percentile(50), s.writes.Percentile(99)
	s.Touched, s.TouchedP99 = s.touched.Count(), s.touched.Percentile(99)
	r.report.Seconds = append(r.report.Seconds, s.Second)
	s.Second = Second{At: s.At + 1, Phase: s.Phase}
	s.writes.reset()
	s.touched.reset()
}

func (r *recorder) finish(now time.Time) *Report {
	r.booking.Lock()
	defer r.booking.Unlock()
	r.bookUnder(r.situation.Phase, r.situation.Hosts, now)
	r.closeSecond()
	for phase, w := range r.windows {
		phase.WorstP99, phase.WorstTouchedP99 = w.writes.p99(), w.touched.p99()
	}
	report := r.report
	report.Phases = slices.DeleteFunc(report.Phases, func(p *Phase) bool { return p.Late.Count() == 0 && p.Elections == 0 })
	r.report, r.announced = &Report{}, 0 // a late Enter must not change what was returned
	return report
}
