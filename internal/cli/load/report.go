package load

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/afloat-raft/afloat"
)

// Report is the result of one generator, or of several merged. It survives a round trip through JSON.
type Report struct {
	Started    time.Time `json:"started"`
	Generators int       `json:"generators"`
	// Rate is the requests a second that were offered, outside bursts.
	Rate    float64  `json:"rate"`
	Checks  Checks   `json:"checks"`
	Phases  []*Phase `json:"phases"`
	Seconds []Second `json:"seconds"`
	// FirstFailure is the error of the first request that failed.
	FirstFailure string `json:"first_failure,omitempty"`
	// Behind is how far the generator lagged at the end. What fell due in that time was never sent.
	Behind Millis `json:"behind_ms"`
	// MissedLooks counts the failed polls of the fleet's state, after each of which the last known state was used.
	MissedLooks int `json:"missed_looks"`
}

// Checks is what the checking of answers found.
type Checks struct {
	Answers  int64    `json:"answers"`
	Wrong    int64    `json:"wrong"`
	Examples []string `json:"examples,omitempty"`
	// Of the keys that were written, ReadBack were checked at the end, and Unread could not be.
	ReadBack int `json:"read_back"`
	Unread   int `json:"unread"`
}

// Phase sums up all the time spent in one phase. A request that failed counts as taking the whole timeout.
type Phase struct {
	Name    string    `json:"name"`
	Seconds float64   `json:"seconds"`
	Writes  Histogram `json:"writes"`
	// Touched are the writes to groups with a replica on a host being worked on.
	Touched Histogram `json:"touched"`
	// WorstP99 and WorstTouchedP99 are the p99 in the worst ten seconds, of all writes and of those to groups on hosts
	// being worked on. In a merged report they are the worst generator's.
	WorstP99        Millis    `json:"worst_10s_p99_ms"`
	WorstTouchedP99 Millis    `json:"worst_10s_touched_p99_ms"`
	Reads           Histogram `json:"reads"`
	// Late is how long after they were due the generator sent its requests.
	Late Histogram `json:"late"`
	// Failed counts the requests that got an error. Unknown counts the writes among them that may still have been
	// applied.
	Failed  int64 `json:"failed"`
	Unknown int64 `json:"unknown"`
	// LongestPause is the longest time for which one group, PausedGroup, had a write waiting and completed none.
	LongestPause Millis         `json:"longest_pause_ms"`
	PausedGroup  afloat.GroupID `json:"paused_group"`
	Elections    uint64         `json:"elections"`
}

// Second describes the requests that ended in one second. The percentiles are of writes.
type Second struct {
	// At is in Unix time.
	At           int64  `json:"at"`
	Phase        string `json:"phase"`
	Writes       int64  `json:"writes"`
	Touched      int64  `json:"touched"`
	Reads        int64  `json:"reads"`
	Failed       int64  `json:"failed"`
	P50          Millis `json:"p50_ms"`
	P99          Millis `json:"p99_ms"`
	TouchedP99   Millis `json:"touched_p99_ms"`
	LongestPause Millis `json:"longest_pause_ms"`
	// PausedGroup is the group that had the longest pause.
	PausedGroup afloat.GroupID `json:"paused_group"`
	// Latencies are those of the writes, if Options.SecondHistograms is set.
	Latencies Buckets `json:"latencies_us,omitempty"`
}

func (s Second) String() string {
	text := fmt.Sprintf("%s  %-18s %7d writes %7d reads  p50 %9s  p99 %9s  pause %9s",
		time.Unix(s.At, 0).Format(time.TimeOnly), s.Phase, s.Writes, s.Reads, s.P50, s.P99, s.LongestPause)
	if s.Touched > 0 {
		text += fmt.Sprintf("  touched p99 %9s", s.TouchedP99)
	}
	if s.Failed > 0 {
		text += fmt.Sprintf("  %d failed", s.Failed)
	}
	return text
}

// Err returns an error if some answer was wrong, or the answers could not be checked. A request that failed is not a
// wrong answer: see Total.
func (r *Report) Err() error {
	switch c := r.Checks; {
	case c.Wrong > 0:
		return fmt.Errorf("%d of %d answers were wrong:\n  %s", c.Wrong, c.Answers, strings.Join(c.Examples, "\n  "))
	case c.Unread > 0:
		return fmt.Errorf("%d keys could not be read back, so their writes are not confirmed", c.Unread)
	case c.Answers == 0:
		return fmt.Errorf("no request was answered: %s", cmp.Or(r.FirstFailure, "none was sent"))
	}
	return nil
}

// Total is all the phases together.
func (r *Report) Total() *Phase {
	total := &Phase{Name: "all"}
	for _, p := range r.Phases {
		total.addRequests(p)
		total.Seconds += p.Seconds
		total.Elections += p.Elections
	}
	return total
}

func (r *Report) phase(name string) *Phase {
	at := slices.IndexFunc(r.Phases, func(p *Phase) bool { return p.Name == name })
	if at < 0 {
		at, r.Phases = len(r.Phases), append(r.Phases, &Phase{Name: name})
	}
	return r.Phases[at]
}

func (p *Phase) notePause(pause Millis, group afloat.GroupID) {
	if pause > p.LongestPause {
		p.LongestPause, p.PausedGroup = pause, group
	}
}

func (p *Phase) addRequests(other *Phase) {
	p.Writes.Merge(&other.Writes)
	p.Touched.Merge(&other.Touched)
	p.WorstP99 = max(p.WorstP99, other.WorstP99)
	p.WorstTouchedP99 = max(p.WorstTouchedP99, other.WorstTouchedP99)
	p.Reads.Merge(&other.Reads)
	p.Late.Merge(&other.Late)
	p.Failed += other.Failed
	p.Unknown += other.Unknown
	p.notePause(other.LongestPause, other.PausedGroup)
}

// Merge combines the reports of generators that ran side by side. The phases'
// percentiles are exact. Those of a single second are the worst generator's.
func Merge(reports ...*Report) *Report {
	all, seconds := &Report{}, map[int64]Second{}
	for _, r := range reports {
		if all.Started.IsZero() || r.Started.Before(all.Started) {
			all.Started = r.Started
		}
		all.Generators += r.Generators
		all.Rate += r.Rate
		all.Behind = max(all.Behind, r.Behind)
		all.MissedLooks += r.MissedLooks
		all.FirstFailure = cmp.Or(all.FirstFailure, r.FirstFailure)
		all.Checks.merge(r.Checks)
		for _, from := range r.Phases {
			p := all.phase(from.Name)
			p.addRequests(from)
			// The generators ran over the same time, and saw the same elections, so these are not summed.
			p.Seconds, p.Elections = max(p.Seconds, from.Seconds), max(p.Elections, from.Elections)
		}
		for _, s := range r.Seconds {
			seconds[s.At] = s.merged(seconds[s.At])
		}
	}
	for _, at := range slices.Sorted(maps.Keys(seconds)) {
		all.Seconds = append(all.Seconds, seconds[at])
	}
	return all
}

func (c *Checks) merge(other Checks) {
	c.Answers += other.Answers
	c.Wrong += other.Wrong
	c.Examples = append(c.Examples, other.Examples...)
	c.ReadBack += other.ReadBack
	c.Unread += other.Unread
}

func (s Second) merged(o Second) Second {
	s.Writes, s.Touched, s.Reads, s.Failed = s.Writes+o.Writes, s.Touched+o.Touched, s.Reads+o.Reads, s.Failed+o.Failed
	s.P50, s.P99, s.TouchedP99 = max(s.P50, o.P50), max(s.P99, o.P99), max(s.TouchedP99, o.TouchedP99)
	s.notePause(o.LongestPause, o.PausedGroup)
	s.Latencies = s.Latencies.plus(o.Latencies)
	return s
}

func (s *Second) notePause(pause Millis, group afloat.GroupID) {
	if pause > s.LongestPause {
		s.LongestPause, s.PausedGroup = pause, group
	}
}

// WriteText writes a table of the phases, and says so if all answers were right. Otherwise Err has the verdict.
func (r *Report) WriteText(w io.Writer) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\tseconds\twrites\tp50\tp99\tp99.9\ttouched p99\ttouched p99.9\tworst 10 s p99\tlongest pause\tread p99\telections\tfailed\tlate p99\t")
	total, rows := r.Total(), slices.Clone(r.Phases)
	if len(rows) != 1 {
		rows = append(rows, total)
	}
	for _, p := range rows {
		fmt.Fprintf(table, "%s\t%.1f\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t\n",
			p.Name, p.Seconds, p.Writes.Count(), cell(&p.Writes, 50), cell(&p.Writes, 99), cell(&p.Writes, 99.9), cell(&p.Touched, 99),
			cell(&p.Touched, 99.9), max(p.WorstP99, p.WorstTouchedP99), p.LongestPause, cell(&p.Reads, 99), p.Elections, p.Failed, cell(&p.Late, 99))
	}
	_ = table.Flush() // a strings.Builder cannot fail
	if total.Failed > 0 {
		fmt.Fprintf(&text, "\n%d requests failed, %d of them writes of unknown outcome. The first: %s\n",
			total.Failed, total.Unknown, r.FirstFailure)
	}
	if r.Behind > Millis(100*time.Millisecond) {
		fmt.Fprintf(&text, "\nThe generator ended %s behind, so the full rate was not offered. Share it among several.\n", r.Behind)
	}
	if r.MissedLooks > 0 {
		fmt.Fprintf(&text, "\nThe fleet's state could not be had %d times, so some requests may be in the wrong phase.\n", r.MissedLooks)
	}
	if r.Err() == nil {
		fmt.Fprintf(&text, "\nAll %d answers were right, and all %d keys written were read back.\n", r.Checks.Answers, r.Checks.ReadBack)
	}
	_, err := io.WriteString(w, text.String())
	return err
}

func cell(h *Histogram, percentile float64) string {
	if h.Count() == 0 {
		return "-"
	}
	return h.Percentile(percentile).String()
}
