package torture

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
)

// Promise names something that a run checks.
type Promise string

// The eight promises, and two more ways to fail.
const (
	Durable      Promise = "P1"
	Linearizable Promise = "P2"
	Gated        Promise = "P3"
	OneBackend   Promise = "P4"
	Available    Promise = "P5"
	Reversible   Promise = "P6"
	CatchesUp    Promise = "P7"
	Once         Promise = "P8"
	// Heals is broken by a host that crashes by itself, or a fleet that stays unhealthy once its faults have ended.
	Heals Promise = "heals"
	// Unchecked means that the torture, or a checker, could not finish.
	Unchecked Promise = "unchecked"
)

var verdicts = []Verdict{
	{Promise: Durable, Says: "a saved write survives"},
	{Promise: Linearizable, Says: "each group is linearizable"},
	{Promise: Gated, Says: "a feature waits for every voter, and is refused whole until then"},
	{Promise: OneBackend, Says: "a store has exactly one complete backend"},
	{Promise: Available, Says: "with one replica down, writes pause for one election at most"},
	{Promise: Reversible, Says: "until the commit, a host can go back on its own data"},
	{Promise: CatchesUp, Says: "an old or empty disk catches up before it votes or answers"},
	{Promise: Once, Says: "a retried write takes effect once"},
	{Promise: Heals, Says: "no host crashes by itself, and the fleet heals"},
}

// The files that a failed run leaves beside the hosts' logs and stores.
const storyFile, pictureFile = "story.txt", "history.html"

// Report is the outcome of a run.
type Report struct {
	Seed     uint64    `json:"seed"`
	OK       bool      `json:"ok"`
	Seconds  float64   `json:"seconds"`
	Verdicts []Verdict `json:"promises"`
	Failures []Failure `json:"failures"`
	// Reached counts the situations that the run got into.
	Reached map[string]int `json:"reached"`
	// LongestPause is the longest that a group completed no write, while P5 applied.
	LongestPause time.Duration `json:"longest_pause_ns"`
	// LongestImpairedPause is the same under a lasting impairment, for writes sent to healthy hosts.
	LongestImpairedPause time.Duration `json:"longest_impaired_pause_ns"`
	// Evidence is the folder that a failed run leaves.
	Evidence string `json:"evidence,omitempty"`
}

// Verdict says how often a promise was put to the test, and whether it held.
type Verdict struct {
	Promise Promise `json:"promise"`
	Says    string  `json:"says"`
	Checks  int     `json:"checks"`
	Broken  bool    `json:"broken"`
}

// Failure is one broken promise.
type Failure struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// Err is nil if every promise held.
func (r *Report) Err() error {
	var errs []error
	for _, f := range r.Failures {
		errs = append(errs, fmt.Errorf("seed %d: %s: %s", r.Seed, f.Promise, f.Detail))
	}
	if r.Evidence != "" {
		errs = append(errs, fmt.Errorf("the picture of the history is %s; beside it are %s, and the hosts' logs and stores",
			filepath.Join(r.Evidence, pictureFile), storyFile))
	}
	return errors.Join(errs...)
}

// WriteText prints the counts and the verdicts.
func (r *Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\nSeed %d ran for %.0f s, and reached:\n", r.Seed, r.Seconds)
	for _, situation := range slices.Sorted(maps.Keys(r.Reached)) {
		fmt.Fprintf(w, "%9d  %s\n", r.Reached[situation], situation)
	}
	fmt.Fprintf(w, "\nThe longest pause with at most one host down was %v, of %v allowed.\n", r.LongestPause, pauseLimit)
	fmt.Fprintf(w, "Under a lasting impairment, through the healthy hosts, it was %v, of %v allowed.\n\n", r.LongestImpairedPause, impairedLimit)
	for _, v := range r.Verdicts {
		outcome := "held"
		if v.Broken {
			outcome = "BROKEN"
		} else if v.Checks == 0 {
			outcome = "not checked"
		}
		fmt.Fprintf(w, "%s\t%s\t%d checks\t%s\n", v.Promise, outcome, v.Checks, v.Says)
	}
	return w.Flush()
}

// record gathers what happens in a run. It is safe for concurrent use.
type record struct {
	began time.Time
	log   io.Writer
	stop  func() // is called at a failure

	mu       sync.Mutex
	story    []event
	reached  map[string]int
	checks   map[Promise]int
	failures []Failure

	longestPause, longestImpairedPause time.Duration
}

type event struct {
	at   time.Duration
	text string
}

func newRecord(log io.Writer, stop func()) *record {
	return &record{began: time.Now(), log: cmp.Or(log, io.Discard), stop: stop, reached: map[string]int{}, checks: map[Promise]int{}}
}

func (r *record) now() time.Duration { return time.Since(r.began) }

func (r *record) tell(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := event{r.now(), fmt.Sprintf(format, args...)}
	r.story = append(r.story, e)
	fmt.Fprintf(r.log, "%7.2fs  %s\n", e.at.Seconds(), e.text)
}

func (r *record) events() []event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.story)
}

// storyText returns the run's events, each with its time of day, so that they can be matched with the hosts' logs.
func (r *record) storyText() (text []byte) {
	for _, e := range r.events() {
		text = fmt.Appendf(text, "%s %7.2fs  %s\n", r.began.Add(e.at).Format("15:04:05.000"), e.at.Seconds(), e.text)
	}
	return text
}

func (r *record) reach(situation string, times int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reached[situation] += times
}

func (r *record) checked(p Promise, times int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checks[p] += times
}

// expect counts a check of a promise, and fails the run unless it holds.
func (r *record) expect(p Promise, holds bool, format string, args ...any) {
	if r.checked(p, 1); !holds {
		r.fail(p, format, args...)
	}
}

func (r *record) fail(p Promise, format string, args ...any) {
	const mostFailures = 20
	detail := fmt.Sprintf(format, args...)
	r.tell("BROKEN %s: %s", p, detail)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.failures) < mostFailures {
		r.failures = append(r.failures, Failure{p, detail})
	}
	r.stop()
}

func (r *record) failed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.failures) > 0
}

func (r *record) paused(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.longestPause = max(r.longestPause, d)
}

func (r *record) pausedImpaired(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.longestImpairedPause = max(r.longestImpairedPause, d)
}

// report returns the run's report. It must be called once everything else has stopped.
func (r *record) report(seed uint64) *Report {
	all := slices.Clone(verdicts)
	for i := range all {
		v := &all[i]
		v.Checks = r.checks[v.Promise]
		v.Broken = slices.ContainsFunc(r.failures, func(f Failure) bool { return f.Promise == v.Promise })
		if v.Checks == 0 && !r.failed() {
			r.fail(Unchecked, "%s was never put to the test", v.Promise)
		}
	}
	return &Report{
		Seed: seed, OK: !r.failed(), Seconds: r.now().Seconds(), Verdicts: all,
		Failures: append([]Failure{}, r.failures...), Reached: r.reached,
		LongestPause: r.longestPause, LongestImpairedPause: r.longestImpairedPause,
	}
}
