//go:build ignore

// Payload puts checked load on the payments example, from a process of its own.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit"
)

type Account struct {
	Cents int64 `json:"cents"`
	Held  int64 `json:"held"`
}
type Payment struct {
	To      string `json:"to"`
	Cents   int64  `json:"cents"`
	Seconds uint32 `json:"seconds,omitzero"`
}

func none(*kit.Tx, Payment) (Account, error) { return Account{}, nil }

var (
	bank     = &kit.Service{Name: "payments", Level: 2}
	transfer = kit.NewCommand(bank, "transfer", none)
	hold     = kit.NewCommand(bank, "hold", none)
	feed     = kit.NewFeed[Payment](bank, "payments")
	balance  = kit.NewQuery(bank, "balance", func(kit.View, struct{}) (Account, error) { return Account{}, nil })

	file     = flag.String("cluster", "", "the cluster file")
	accounts = flag.Int("accounts", 20000, "")
	workers  = flag.Int("workers", 1024, "callers")
	rate     = flag.Float64("rate", 0, "commands a second; 0 is as fast as they are answered")
	length   = flag.Duration("for", 30*time.Second, "")
	hot      = flag.Float64("hot", 0, "share of payments that go to one account")
	hotFrom  = flag.Float64("hot-from", 0, "share of payments that come from one account")
	holds    = flag.Duration("holds", 0, "place holds that all lapse this long after the start")
	holdFor  = flag.Uint("hold-for", 0, "place holds of so many seconds")
	every    = flag.Duration("every", 5*time.Second, "")
	idPad    = flag.Int("id", 0, "further bytes in each id")
	fee      = flag.Int64("fee", 0, "cents that the receiver loses")
	check    = flag.Bool("check", true, "")
	watch    = flag.Bool("undelivered", true, "")
	cuts     = flag.Int("cuts", 0, "only take so many cuts, and leave them open")
	follow   = flag.String("follow", "", "only follow the feed under this name, for -for, and count the events")
	skip     = flag.Bool("skip", false, "call Feed.Skip first")
	settle   = flag.Duration("settle", 2*time.Minute, "")
)

func main() {
	flag.Parse()
	ctx := context.Background()
	cluster, err := fleet.LoadCluster(*file)
	must(err)
	c, err := kit.Dial(ctx, cluster)
	must(err)
	if *follow != "" {
		if *skip {
			must(feed.Skip(ctx, c, *follow))
		}
		ctx, cancel := context.WithTimeout(ctx, *length)
		defer cancel()
		n := 0
		err := feed.Follow(ctx, c, *follow, func(events []kit.Event[Payment]) error { n += len(events); return nil })
		if fmt.Println(n, "events;", err); ctx.Err() == nil {
			os.Exit(1)
		}
		return
	}
	if *cuts > 0 {
		for range *cuts {
			t := time.Now()
			_, err := c.Cut(ctx)
			fmt.Println("cut", time.Since(t), err)
		}
		return
	}
	time.AfterFunc(*length+*settle+3*time.Minute, func() { fmt.Println("GAVE UP"); os.Exit(3) })
	prefix := strconv.FormatUint(rand.Uint64N(1<<24), 36) + "-"
	name := func(i int) string { return prefix + strconv.Itoa(i) }
	want := make([]atomic.Int64, *accounts)
	var errs, pending atomic.Int64
	var lastErr atomic.Value
	do := func(cmd *kit.Command[Payment, Account], key, id string, p Payment) (Account, bool) {
		pending.Add(1)
		defer pending.Add(-1)
		for {
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			a, err := cmd.Do(ctx, c, key, id, p)
			cancel()
			if err == nil || errors.As(err, new(kit.Refusal)) {
				return a, err == nil
			}
			errs.Add(1)
			lastErr.Store(err.Error())
			time.Sleep(50 * time.Millisecond)
		}
	}
	each := func(n int, f func(int)) {
		var next atomic.Int64
		var wg sync.WaitGroup
		for range min(*workers, 512) {
			wg.Go(func() {
				for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
					f(i)
				}
			})
		}
		wg.Wait()
	}
	drain := func() {
		for t := time.Now(); ; time.Sleep(300 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
			n, err := c.Undelivered(ctx)
			cancel()
			if err == nil && n == 0 {
				fmt.Printf("all delivered after %.1f s\n", time.Since(t).Seconds())
				return
			}
			if time.Since(t) > *settle {
				fmt.Println("NOT DELIVERED", n, err)
				os.Exit(4)
			}
		}
	}
	t := time.Now()
	each(*accounts, func(i int) {
		do(transfer, "mint", name(i), Payment{To: name(i), Cents: 1e9})
		want[i].Store(1e9)
	})
	fmt.Printf("funded in %.1f s, errors %d %v\n", time.Since(t).Seconds(), errs.Swap(0), lastErr.Load())
	if *watch {
		drain()
	} else {
		time.Sleep(3 * time.Second)
	}

	type sample struct {
		key, id string
		p       Payment
		a       Account
	}
	var mu sync.Mutex
	var took []time.Duration
	var samples []sample
	var longest time.Duration
	var undelivered, total, refused, issued atomic.Int64
	start, pad := time.Now(), strings.Repeat("x", *idPad)
	cmd := transfer
	if *holds > 0 || *holdFor > 0 {
		cmd = hold
	}
	var wg sync.WaitGroup
	for range *workers {
		wg.Go(func() {
			z := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 1)), 1.01, 50, uint64(*accounts-1))
			for time.Since(start) < *length {
				if *rate > 0 {
					due := start.Add(time.Duration(float64(issued.Add(1)) / *rate * 1e9))
					if due.Sub(start) > *length {
						return
					}
					if time.Since(due) > time.Second { // A backlog of more than a second is dropped.
						issued.Store(int64(time.Since(start).Seconds() * *rate))
					}
					time.Sleep(time.Until(due))
				}
				from, to := int(z.Uint64()), int(z.Uint64())
				if rand.Float64() < *hot {
					to = 0
				}
				if rand.Float64() < *hotFrom {
					from = 1
				}
				p, id := Payment{To: name(to), Cents: 2 + rand.Int64N(9), Seconds: uint32(*holdFor)}, strconv.FormatUint(rand.Uint64(), 36)+pad
				if *holds > 0 {
					p.Seconds = uint32(max(0, time.Until(start.Add(*holds))) / time.Second)
				}
				t := time.Now()
				a, ok := do(cmd, name(from), id, p)
				d := time.Since(t)
				if !ok {
					refused.Add(1)
				} else if cmd == transfer {
					want[from].Add(-p.Cents)
					want[to].Add(p.Cents - *fee)
				}
				n := total.Add(1)
				mu.Lock()
				longest = max(longest, d)
				if took = append(took, d); ok && (n%2000 == 0 || d > time.Second && len(samples) < 20000) {
					samples = append(samples, sample{name(from), id, p, a})
				}
				mu.Unlock()
			}
		})
	}
	done := make(chan struct{})
	go func() { wg.Wait(); close(done) }()
	go func() {
		for *watch {
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			n, err := c.Undelivered(ctx)
			if cancel(); err != nil {
				undelivered.Store(-1)
			} else {
				undelivered.Store(int64(n))
			}
			time.Sleep(*every / 2)
		}
	}()
	for tick, running := time.Tick(*every), true; running; {
		select {
		case <-done:
			running = false
		case <-tick:
			mu.Lock()
			l := took
			took = nil
			mu.Unlock()
			slices.Sort(l)
			q := func(f float64) int64 {
				if len(l) == 0 {
					return -1
				}
				return l[int(f*float64(len(l)-1))].Milliseconds()
			}
			e, why := errs.Swap(0), ""
			if e > 0 {
				why = fmt.Sprintf("%.150s", lastErr.Load())
			}
			fmt.Printf("%s t=%3.0f %7.0f/s p50 %d p99 %d max %d ms, waiting %d, undelivered %d, errors %d %s\n", time.Now().Format("15:04:05"), time.Since(start).Seconds(),
				float64(len(l))/every.Seconds(), q(.5), q(.99), q(1), pending.Load(), undelivered.Load(), e, why)
		}
	}
	fmt.Println("answered", total.Load(), "refused", refused.Load())
	fmt.Println("longest", longest.Milliseconds(), "ms")
	if !*check {
		return
	}
	drain()
	var wrong atomic.Int64
	each(len(samples), func(i int) {
		s := samples[i]
		if a, _ := do(cmd, s.key, s.id, s.p); a != s.a && wrong.Add(1) < 5 {
			fmt.Println("WRONG repeat", s, a)
		}
	})
	var held atomic.Int64
	each(*accounts, func(i int) {
		a, err := balance.Ask(ctx, c, name(i), struct{}{})
		must(err)
		if held.Add(a.Held); a.Cents != want[i].Load() && wrong.Add(1) < 5 {
			fmt.Println("WRONG balance", name(i), a.Cents, want[i].Load())
		}
	})
	fmt.Println("checked", *accounts, "balances and", len(samples), "repeats; wrong", wrong.Load(), "held", held.Load())
	if wrong.Load() > 0 {
		os.Exit(1)
	}
}

func must(err error) {
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
}
