package load

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"encoding/xml"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv"
)

// tape feeds a recorder by a clock of its own. Group 0 is on host 1, and group 1 on host 2.
type tape struct{ *recorder }

func at(ms int) time.Time { return time.UnixMilli(1_000_000 + int64(ms)) }

func ms(n int) Millis { return Millis(time.Duration(n) * time.Millisecond) }

func newTape() tape {
	topology := &kv.Topology{Groups: []kv.Group{{ID: 10, Members: []afloat.HostID{1}}, {ID: 11, Members: []afloat.HostID{2}}}}
	return tape{newRecorder(Options{Timeout: time.Minute, Rate: 1}, func() *kv.Topology { return topology }, at(0))}
}

func (r tape) write(group, due, sent int) (end func(ended int, err error)) {
	s := sample{write: true, group: group, due: at(due)}
	r.begin(&s, at(sent))
	return func(ended int, err error) { r.end(s, err, at(ended)) }
}

func near(got, want Millis) bool { return math.Abs(float64(got-want)) <= float64(want)/500 }

func TestLatencyCountsFromWhenARequestWasDueAndAFailureTakesTheTimeout(t *testing.T) {
	r := newTape()
	r.write(0, 0, 90)(100, nil)
	r.write(0, 200, 200)(201, afloat.ErrBusy)
	p := r.finish(at(300)).Total()
	if !near(p.Writes.Percentile(50), ms(100)) || !near(p.Writes.Percentile(100), ms(60_000)) || !near(p.Late.Percentile(100), ms(90)) {
		t.Errorf("latencies %v and %v, late by %v", p.Writes.Percentile(50), p.Writes.Percentile(100), p.Late.Percentile(100))
	}
}

func TestAPauseLastsWhileAGroupHasAWriteWaitingAndCompletesNone(t *testing.T) {
	r := newTape()
	slow := r.write(0, 0, 0)
	for due := 0; due < 900; due += 100 {
		r.write(0, due, due)(due+100, nil) // so one slow write is not a pause
	}
	slow(950, nil)
	r.write(0, 5000, 5000)(5010, nil) // nor is being idle
	first, second := r.write(1, 6000, 6000), r.write(1, 6200, 6200)
	first(6250, afloat.ErrUnknown) // and giving up does not end one
	second(6300, nil)
	if p := r.finish(at(7000)).Total(); p.LongestPause != ms(300) || p.PausedGroup != 11 || p.Unknown != 1 {
		t.Errorf("group %d paused for %v, and %d writes are unknown", p.PausedGroup, p.LongestPause, p.Unknown)
	}
}

func rollout() *Report {
	r := newTape()
	r.write(0, 10, 10)(11, nil)
	r.book(&Situation{Elections: 40}, at(500))
	r.write(0, 600, 600)(620, nil) // before the work was noticed
	r.write(1, 600, 600)(602, nil)
	r.book(&Situation{Phase: "a<b", Hosts: []afloat.HostID{1}, Elections: 41}, at(1000))
	outlasting := r.write(0, 1400, 1400)
	r.book(&Situation{Elections: 43}, at(1500))
	r.book(nil, at(2000))
	outlasting(2100, nil)
	r.write(0, 2200, 2200)(2201, nil)
	return r.finish(at(2500))
}

func TestWritesAroundTheEdgesOfWorkOnAHostCountAsTouched(t *testing.T) {
	report := rollout()
	rest, work := report.Phases[0], report.Phases[1]
	if rest.Writes.Count() != 2 || rest.Touched.Count() != 0 || rest.Elections != 0 || rest.Seconds != 1.5 {
		t.Errorf("at rest: %d writes, %+v", rest.Writes.Count(), rest)
	}
	if work.Writes.Count() != 3 || work.Touched.Count() != 2 || work.Elections != 3 || work.LongestPause != ms(700) {
		t.Errorf("at work: %d writes, %d touched, %+v", work.Writes.Count(), work.Touched.Count(), work)
	}
	if s := report.Seconds; len(s) != 3 || s[0].Writes != 3 || s[1].Writes != 0 || !near(s[2].TouchedP99, ms(700)) {
		t.Errorf("the seconds are %v", s)
	}
}

func TestReportsMergeThroughJSONByTheirHistograms(t *testing.T) {
	fast := newTape()
	for due := range 995 {
		fast.write(0, due, due)(due+1, nil)
	}
	var reports []*Report
	for _, r := range []*Report{rollout(), fast.finish(at(1000))} {
		r.Checks = Checks{Answers: 10, Wrong: int64(len(reports))}
		text, err := json.Marshal(r)
		must(t, err)
		reports = append(reports, new(Report))
		must(t, json.Unmarshal(text, reports[len(reports)-1]))
	}
	merged := Merge(reports...)
	all := merged.Total()
	if all.Writes.Count() != 1000 || !near(all.Writes.Percentile(99), ms(1)) || !near(all.Writes.Percentile(99.9), ms(20)) {
		t.Errorf("%d writes, p99 %v, p99.9 %v", all.Writes.Count(), all.Writes.Percentile(99), all.Writes.Percentile(99.9))
	}
	if merged.Generators != 2 || all.Elections != 3 || merged.Seconds[0].Writes != 998 || merged.Err() == nil {
		t.Errorf("merged to %+v", merged)
	}
}

func TestTheTableAndThePlotShowEveryPhase(t *testing.T) {
	var text, picture strings.Builder
	must(t, rollout().WriteText(&text))
	must(t, rollout().WriteSVG(&picture))
	must(t, xml.Unmarshal([]byte(picture.String()), new(any)))
	if !strings.Contains(text.String(), "a<b") || !strings.Contains(picture.String(), "a&lt;b") || strings.Contains(picture.String(), "NaN") {
		t.Errorf("%s\n%s", &text, &picture)
	}
}

func TestTheWorkloadHasTheShapeThatWasAskedFor(t *testing.T) {
	o, err := Options{
		Seed: 1, Zipf: 1, Keys: 1000, Accounts: 1 << 30, HotShare: 0.5, HotAccounts: 2, Mix: Mix{Add: 1, Set: 3},
		Sizes: []Size{{100, 9}, {200, 1}}, Burst: Burst{Every: 10 * time.Second, For: time.Second, Factor: 4},
	}.withDefaults()
	must(t, err)
	w, counts := newWorkload(o), map[string]float64{}
	note := func(what string, so bool) {
		if so {
			counts[what]++
		}
	}
	for due := time.Duration(0); due < 200*time.Second; due += w.gap(due) {
		r := w.next()
		note("in bursts", due%(10*time.Second) >= 9*time.Second)
		note("sets", r.kind == set)
		note("large sets", r.size == 200)
		note("sets of the tenth key", r.kind == set && r.index == 9)
		note("hot adds", r.kind == add && r.index < 2)
	}
	for what, want := range map[string]float64{
		"in bursts": 80_000, "sets": 195_000, "large sets": 19_500, "hot adds": 65_000 * (0.5 + 0.5*0.072),
		"sets of the tenth key": 195_000 / 7.49 / 10, // 7.49 is the sum of 1/k up to 1,000
	} {
		if math.Abs(counts[what]/want-1) > 0.06 {
			t.Errorf("%s: %.0f, want about %.0f", what, counts[what], want)
		}
	}
}

func TestValuesAreFreshAndIncompressible(t *testing.T) {
	var packed bytes.Buffer
	w, err := flate.NewWriter(&packed, flate.BestCompression)
	must(t, err)
	v := newValues(1)
	for range 10 {
		_, _ = w.Write(v.make("key", stamp{}, 1000))
	}
	if must(t, w.Close()); packed.Len() < 9800 {
		t.Errorf("10,000 bytes shrank to %d", packed.Len())
	}
}

func BenchmarkSleepLateness(b *testing.B) {
	for name, wait := range map[string]func(time.Duration){"runtime": time.Sleep, "ours": sleep} {
		b.Run(name, func(b *testing.B) {
			var late Histogram
			for b.Loop() {
				due := time.Now().Add(100 * time.Microsecond)
				wait(time.Until(due))
				late.Record(time.Since(due))
			}
			b.ReportMetric(late.Percentile(50).value(), "p50-ms")
			b.ReportMetric(late.Percentile(99).value(), "p99-ms")
		})
	}
}

func TestABadMomentShowsInTheWorstWindowHoweverLongThePhaseIs(t *testing.T) {
	for _, badSecond := range []int{0, 9, 10, 70, 199} {
		r := newTape()
		r.enter(Situation{Phase: "forward", Hosts: []afloat.HostID{1}}, at(0))
		for due := 0; due < 200_000; due += 10 {
			took := 2
			if due/1000 == badSecond && due%1000 < 200 {
				took = 9
			}
			r.write(0, due, due)(due+took, nil)
		}
		p := Merge(r.finish(at(200_000))).Total()
		if !near(p.Touched.Percentile(99), ms(2)) || !near(p.WorstTouchedP99, ms(9)) || !near(p.WorstP99, ms(9)) {
			t.Errorf("bad second %d: p99 is %v in all, and %v and %v in the worst window",
				badSecond, p.Touched.Percentile(99), p.WorstTouchedP99, p.WorstP99)
		}
	}
}

func TestTheWorstWindowIsTenSecondsAndNotOne(t *testing.T) {
	r := newTape()
	for due := 0; due < 30_000; due += 10 {
		took := 2
		if due < 50 { // a twentieth of the first second
			took = 9
		}
		r.write(0, due, due)(due+took, nil)
	}
	if p := r.finish(at(30_000)).Total(); !near(p.WorstP99, ms(2)) {
		t.Errorf("the worst p99 is %v", p.WorstP99)
	}
}
