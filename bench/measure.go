package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// steadyRate is the load at which latency is compared.
	steadyRate = 20_000
	// lightRate is five hosts' share of 150,000 writes a second on 600 machines.
	lightRate = 1250
)

// trial is one cluster's life: each phase in turn, and then the check of every answer.
type trial struct {
	*cluster
	settings
	peak float64
	// deviceBytes is what the disk has taken under this cluster's loads.
	deviceBytes float64
	samples     results
}

// phases are what can be measured, by name. Each gets a load with a length and a size, and the name for its figures.
var phases = map[string]struct {
	measure func(t *trial, name string, l load) error
	load    load
}{
	"idle":        {measure: (*trial).idle},
	"one":         {(*trial).latency, load{Window: 1}},
	"light":       {(*trial).latency, load{Rate: lightRate}},
	"steady":      {(*trial).latency, load{Rate: steadyRate}},
	"steady-zipf": {(*trial).latency, load{Rate: steadyRate, Zipf: true}},
	"read":        {(*trial).latency, load{Window: 1, Reads: true}},
	"reads":       {(*trial).saturate, load{Window: 4096, Reads: true}},
	"peak":        {measure: (*trial).saturate},
	"zipf":        {(*trial).saturate, load{Zipf: true}},
	"overload":    {(*trial).overload, load{Zipf: true}},
	"restart":     {measure: (*trial).restart},
}

func runTrial(e entry, s settings) (samples results, err error) {
	c, err := startCluster(e.contender, e.groups, s.dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.close()) }()
	t := &trial{cluster: c, settings: s}
	if _, err := t.drive(load{For: time.Second / 2, Rate: steadyRate / 2, Bytes: defaultBytes}, ""); err != nil { // to warm up
		return nil, err
	}
	if err := c.caps.LimitDisks(e.contender.diskLimits()); err != nil {
		return nil, err
	}
	for _, p := range e.phases {
		l := phases[p.kind].load
		l.For, l.Bytes = s.duration, p.bytes
		if err := errors.Join(c.settle(), phases[p.kind].measure(t, p.name, l)); err != nil {
			return nil, fmt.Errorf("%s: %w", p.name, err)
		}
	}
	return t.samples, errors.Join(c.caps.LimitDisks(0, 0), c.check())
}

func (t *trial) record(metric string, value float64) {
	t.samples = append(t.samples, sample{t.contender.name, t.groups, metric, value})
}

// totals are one load's, over all five processes.
type totals struct {
	done, failed, starved float64
	skipped, deviceBytes  float64
	switches, allocations float64
	packets, deviceWrites float64
	cpu                   time.Duration
	rssBytes, diskBytes   float64
	mirror                mirrorReport
	latency               *hdr.Histogram
	// failedBy breaks failed down by error, under the names that errorName gives.
	failedBy map[string]float64
}

// drive shares a load among the leaders, each by the weight of its groups.
func (t *trial) drive(l load, profile string) (totals, error) {
	led, err := t.leaders()
	if err != nil {
		return totals{}, err
	}
	var shares [hosts]float64
	whole := 0.0
	for i := range led {
		for _, group := range led[i] {
			shares[i] += weight(group, l.Zipf)
			whole += weight(group, l.Zipf)
		}
	}
	deviceBefore, writesBefore, packetsBefore := deviceBytes(t.cluster.dir), deviceWrites(t.cluster.dir), packets()
	before, beforeErr := t.askAll(order{})
	loaded, loadErr := t.ask(func(id int) order {
		part := l
		part.Groups, part.Rate = led[id-1], l.Rate*shares[id-1]/whole
		if l.Window == 1 && !slices.Contains(part.Groups, 1) { // There is one client in all, not one for each leader.
			part.Groups = nil
		}
		return order{Load: &part, Profile: profile}
	})
	if err := errors.Join(beforeErr, loadErr); err != nil {
		return totals{}, err
	}
	after, err := t.askAll(order{}) // a process that leads nothing answered the load at once
	if err != nil {
		return totals{}, err
	}
	sum := totals{latency: newLatency(), failedBy: map[string]float64{}, deviceBytes: deviceBytes(t.cluster.dir) - deviceBefore}
	sum.deviceWrites, sum.packets = deviceWrites(t.cluster.dir)-writesBefore, packets()-packetsBefore
	for i, r := range loaded {
		if r.Outcome.StaleReads > 0 {
			return totals{}, fmt.Errorf("WRONG ANSWER: %d reads lacked an acknowledged write", r.Outcome.StaleReads)
		}
		sum.mirror.Looks += after[i].Mirror.Looks - before[i].Mirror.Looks
		sum.mirror.Attached += after[i].Mirror.Attached - before[i].Mirror.Attached
		sum.mirror.Detaches += after[i].Mirror.Detaches - before[i].Mirror.Detaches
		sum.done += float64(r.Outcome.Done)
		sum.failed += float64(r.Outcome.Failed)
		sum.starved += float64(r.Outcome.Starved)
		sum.skipped += float64(after[i].Skipped - before[i].Skipped)
		sum.switches += float64(after[i].Switches - before[i].Switches)
		sum.allocations += float64(after[i].Allocations - before[i].Allocations)
		sum.cpu += after[i].CPU - before[i].CPU
		sum.rssBytes += float64(after[i].PeakRSSBytes)
		sum.diskBytes += float64(after[i].WrittenBytes - before[i].WrittenBytes)
		sum.latency.Merge(hdr.Import(r.Outcome.Latency))
		for text, count := range r.Outcome.FailedBy {
			sum.failedBy[errorName(text)] += float64(count)
		}
	}
	t.deviceBytes += sum.deviceBytes
	return sum, nil
}

// errorName makes one word of an error's first words. Numbers are left out, so that all groups share a name.
func errorName(text string) string {
	const mostWords = 10
	words := strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
	return strings.Join(words[:min(len(words), mostWords)], "-")
}

// recordFailures records how many writes of a load failed, in all and with each error.
func (t *trial) recordFailures(name string, sum totals) {
	t.record(name+"_failed", sum.failed)
	for _, cause := range slices.Sorted(maps.Keys(sum.failedBy)) {
		t.record(name+"_failed:"+cause, sum.failedBy[cause])
	}
}

// recordCosts records what every load has: its CPU, its failures, and how far the mirrors kept up.
func (t *trial) recordCosts(name string, sum totals) {
	t.record(name+"_cpu_us", float64(sum.cpu.Microseconds())/max(1, sum.done))
	t.recordFailures(name, sum)
	if sum.mirror.Looks > 0 {
		t.record(name+"_detaches", float64(sum.mirror.Detaches))
		t.record(name+"_attached_percent", 100*float64(sum.mirror.Attached)/float64(sum.mirror.Looks))
	}
}

func (t *trial) idle(string, load) error {
	time.Sleep(time.Second)
	sum, err := t.drive(load{For: t.duration / 2}, t.profile)
	memory, memoryErr := t.askAll(order{Memory: true})
	var live int64
	for _, r := range memory {
		live += r.LiveBytes
	}
	t.record("idle_cores", sum.cpu.Seconds()/(t.duration/2).Seconds())
	t.record("idle_kb", float64(live)/1000/float64(hosts*t.groups))
	t.record("idle_rss_kb", sum.rssBytes/1000/float64(hosts*t.groups))
	return errors.Join(err, memoryErr)
}

// latencyMetric names a percentile of a phase. Those of the steady load go without its name.
func latencyMetric(phase string, percentile int) string {
	return strings.TrimPrefix(fmt.Sprintf("%s_p%d_ms", phase, percentile), "steady_")
}

func (t *trial) latency(name string, l load) error {
	sum, err := t.drive(l, t.profile)
	if err != nil {
		return err
	}
	t.record(latencyMetric(name, 50), float64(sum.latency.ValueAtQuantile(50))/1000)
	t.record(latencyMetric(name, 99), float64(sum.latency.ValueAtQuantile(99))/1000)
	t.recordCosts(name, sum)
	t.record(name+"_switches", sum.switches/max(1, sum.done))
	t.record(name+"_packets", sum.packets/max(1, sum.done))
	t.record(name+"_device_writes", sum.deviceWrites/max(1, sum.done))
	t.record(name+"_allocations", sum.allocations/max(1, sum.done))
	return nil
}

func (t *trial) saturate(name string, l load) error {
	l.Window = cmp.Or(t.window, l.Window, min(cmp.Or(t.contender.window, defaultWindow), windowBytes/l.Bytes))
	if err := t.outlastBurst(name, l); err != nil {
		return err
	}
	sum, err := t.drive(l, t.profile)
	if err != nil {
		return err
	}
	t.peak = sum.done / t.duration.Seconds()
	t.record(name, t.peak)
	if t.recordCosts(name, sum); l.Reads {
		return nil
	}
	t.record(name+"_disk_gib", folderBytes(t.cluster.dir)/(1<<30))
	t.record(name+"_rss_gib", sum.rssBytes/(1<<30))
	copies := max(1, sum.done*hosts)
	t.record(name+"_skipped_percent", 100*sum.skipped/copies)
	logged := max(1, copies-sum.skipped) * float64(l.Bytes)
	t.record(name+"_bytes_a_byte", sum.diskBytes/logged)
	t.record(name+"_device_bytes_a_byte", sum.deviceBytes/logged)
	return nil
}

// outlastBurst runs a load until the disk's allowance for bursts is used up, so that later figures show its sustained
// speed. It records the first seconds as the burst. It gives up on a contender so slow that the disk is not what limits
// it.
func (t *trial) outlastBurst(name string, l load) error {
	const sliceLength, mostSlices = 5 * time.Second, 12
	l.For = sliceLength
	all := totals{failedBy: map[string]float64{}}
	for slice := 0; slice < mostSlices && !l.Reads && t.deviceBytes < t.burstGB*1e9; slice++ {
		sum, err := t.drive(l, "")
		if err != nil {
			return err
		}
		if slice == 0 {
			t.record(name+"_burst", sum.done/sliceLength.Seconds())
		}
		all.failed += sum.failed
		for cause, count := range sum.failedBy {
			all.failedBy[cause] += count
		}
		if sum.deviceBytes*mostSlices < t.burstGB*1e9 {
			break
		}
	}
	if all.failed > 0 {
		t.recordFailures(name+"_burst", all)
	}
	return nil
}

// overload offers three times the last peak, most of it to a few hot groups.
func (t *trial) overload(_ string, l load) error {
	l.Rate = 3 * t.peak
	sum, err := t.drive(l, t.profile)
	if err != nil {
		return err
	}
	t.record("overload_offered", (sum.done+sum.failed)/t.duration.Seconds()/t.peak)
	t.record("overload_goodput", sum.done/t.duration.Seconds()/t.peak)
	t.recordFailures("overload", sum)
	t.record("overload_rss_gib", sum.rssBytes/(1<<30))
	t.record("overload_starved", sum.starved)
	return nil
}

// restart kills a process, and times it from its start until it has answered a read of every group.
func (t *trial) restart(string, load) error {
	written, err := t.askOne(hosts, order{Ledgers: true})
	if err != nil {
		return err
	}
	t.departed = append(t.departed, written)
	t.kill(hosts)
	var all []int
	for group := 1; group <= t.groups; group++ {
		all = append(all, group)
	}
	began := time.Now()
	if err = t.start(hosts); err == nil {
		_, err = t.askOne(hosts, order{Read: all})
	}
	t.record("restart_s", time.Since(began).Seconds())
	return err
}
