package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// book is the callers' own record of what each account should hold, beside the ledger under test.
type book struct {
	ledger
	inGroup [groups + 1][]int32
	cents   []atomic.Int32
	// peak is the rate of the last phase that was not paced.
	peak float64
}

func nameOf(account int) string {
	return string(strconv.AppendInt(append(make([]byte, 0, 24), "account-"...), int64(account), 10))
}

func newBook(l ledger) *book {
	b := &book{ledger: l, cents: make([]atomic.Int32, *accounts)}
	for account := range *accounts {
		group := groupOf(nameOf(account))
		b.inGroup[group] = append(b.inGroup[group], int32(account))
	}
	return b
}

func (b *book) pay(ctx context.Context, from, to int) error {
	b.cents[from].Add(-1)
	b.cents[to].Add(1)
	return b.transfer(ctx, nameOf(from), nameOf(to), strconv.FormatUint(rand.Uint64(), 36))
}

// skewed draws a number below n. A tenth of the draws fall on the first thousandth, and half on the first eighth.
func skewed(n int) int {
	u := rand.Float64()
	return int(u * u * u * float64(n))
}

// payee draws another account, in the payer's group or else outside it.
func (b *book) payee(from int, within bool) int {
	for group := groupOf(nameOf(from)); ; {
		among := b.inGroup[group]
		if !within {
			among = b.inGroup[(int(group)+rand.IntN(groups-1))%groups+1]
		}
		if to := int(among[skewed(len(among))]); to != from {
			return to
		}
	}
}

// inParallel has each caller repeat a step until the step returns false. Each step has a deadline, as a server's
// requests do.
func inParallel(ctx context.Context, step func(ctx context.Context, caller int) (more bool, err error)) error {
	var all errgroup.Group
	for caller := range *callers {
		all.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, time.Hour)
			defer cancel()
			for more := true; more && err == nil; {
				more, err = step(ctx, caller)
			}
			return err
		})
	}
	return all.Wait()
}

// forEach has the callers share the numbers below n.
func forEach(ctx context.Context, n int, do func(ctx context.Context, i int) error) error {
	var next atomic.Int64
	return inParallel(ctx, func(ctx context.Context, _ int) (bool, error) {
		if i := int(next.Add(1) - 1); i < n {
			return true, do(ctx, i)
		}
		return false, nil
	})
}

// fill opens every account, two with each transfer.
func (b *book) fill(ctx context.Context) error {
	var pairs [][2]int32
	for _, accounts := range &b.inGroup {
		for i := 0; i < len(accounts); i += 2 {
			pairs = append(pairs, [2]int32(accounts[min(i, len(accounts)-2):]))
		}
	}
	rand.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
	return forEach(ctx, len(pairs), func(ctx context.Context, i int) error { return b.pay(ctx, int(pairs[i][0]), int(pairs[i][1])) })
}

// tally is what one caller has done in a phase. It keeps the latency of one transfer in sampleEvery, so that its memory matters little.
type tally struct {
	transfers int
	waits     []wait
	due       time.Time
}

// wait says when in its phase a transfer was due, and how long it took from then.
type wait struct{ due, took time.Duration }

const sampleEvery = 8

// measure runs one phase and prints its figures. Its time lasts until the last credit has arrived. In every phase but
// "within" and "between", transfers fall due at half of the last peak, whether or not earlier ones were answered, and
// their latency counts from then.
func (b *book) measure(ctx context.Context, phase string, duration time.Duration) error {
	if b.peak == 0 && phase != "within" && phase != "between" {
		return errors.New("the first phase must be within or between")
	}
	var event func(context.Context) error
	if processes, apart := b.ledger.(*processLedger); apart {
		event = map[string]func(context.Context) error{"rollout": processes.rollOut, "kills": processes.killEach}[phase]
	}
	if inProcess, ok := b.ledger.(*kitLedger); ok && phase == "audits" {
		event = func(ctx context.Context) error { return inProcess.auditFor(ctx, duration) }
	}
	paced, before := phase == "paced" || event != nil, usageNow()
	var ending errgroup.Group
	var lasts atomic.Int64
	lasts.Store(int64(duration))
	began := time.Now()
	if event != nil {
		lasts.Store(math.MaxInt64)
		ending.Go(func() error {
			defer func() { lasts.Store(int64(time.Since(began))) }()
			return event(ctx)
		})
	} else if phase != "within" && phase != "between" && phase != "paced" {
		return fmt.Errorf("%s has no phase %q", *system, phase)
	}
	tallies := make([]tally, *callers)
	gap := time.Duration(2 * float64(*callers) / b.peak * float64(time.Second))
	for i := range tallies {
		tallies[i].due = began.Add(time.Duration(rand.Float64() * float64(gap)))
	}
	err := inParallel(ctx, func(ctx context.Context, caller int) (bool, error) {
		t, from, asked := &tallies[caller], skewed(*accounts), time.Now()
		if paced {
			time.Sleep(t.due.Sub(asked))
			asked, t.due = t.due, t.due.Add(gap)
		}
		if int64(asked.Sub(began)) >= lasts.Load() {
			return false, nil
		}
		err := b.pay(ctx, from, b.payee(from, phase != "between"))
		if t.transfers++; (t.transfers+caller)%sampleEvery == 0 {
			t.waits = append(t.waits, wait{asked.Sub(began), time.Since(asked)})
		}
		return true, err
	})
	answered := time.Now()
	if err = errors.Join(err, ending.Wait(), b.settle(ctx)); err != nil {
		return err
	}
	took, settling, after := time.Since(began), time.Since(answered), usageNow()
	var all tally
	for _, t := range tallies {
		all.transfers, all.waits = all.transfers+t.transfers, append(all.waits, t.waits...)
	}
	n := float64(all.transfers)
	if !paced {
		b.peak = n / took.Seconds()
	}
	fmt.Printf("%s %s: %.0f transfers/s for %.0f s, %.1f µs of CPU and %.0f bytes written each, %s, settled in %.2f s\n",
		*system, phase, n/took.Seconds(), took.Seconds(), (after.cpu-before.cpu).Seconds()*1e6/n, float64(after.writtenBytes-before.writtenBytes)/n,
		describe(all.waits, time.Duration(lasts.Load())), settling.Seconds())
	if *stretch > 0 {
		printStretches(all.waits)
	}
	return nil
}

// printStretches prints the latencies for each stretch of a phase's time. The waits must be sorted by how long they
// took.
func printStretches(waits []wait) {
	stretches := map[time.Duration][]time.Duration{}
	for _, w := range waits {
		stretches[w.due.Truncate(*stretch)] = append(stretches[w.due.Truncate(*stretch)], w.took)
	}
	fmt.Printf("each %v, thousands of transfers/p99 in ms:", *stretch)
	for _, from := range slices.Sorted(maps.Keys(stretches)) {
		took := stretches[from]
		fmt.Printf(" %d/%d", len(took)*sampleEvery/1000, took[(len(took)-1)*99/100].Milliseconds())
	}
	fmt.Println()
}

func describe(waits []wait, lasted time.Duration) string {
	slices.SortFunc(waits, func(a, b wait) int { return cmp.Compare(a.took, b.took) })
	inLastQuarter := 0
	for _, w := range waits {
		if w.due >= lasted*3/4 {
			inLastQuarter += sampleEvery
		}
	}
	ms := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].took.Seconds() * 1e3 }
	return fmt.Sprintf("%.0f/s in the last quarter, p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, longest %.0f ms",
		4*float64(inLastQuarter)/lasted.Seconds(), ms(0.5), ms(0.99), ms(0.999), ms(1))
}

// audit checks every balance.
func (b *book) audit(ctx context.Context) error {
	return forEach(ctx, *accounts, func(ctx context.Context, account int) error {
		got, err := b.balance(ctx, nameOf(account))
		if want := int64(b.cents[account].Load()); err != nil || got != want {
			return errors.Join(fmt.Errorf("%s has %d cents, and should have %d", nameOf(account), got, want), err)
		}
		return nil
	})
}
