// Kit measures transfers on package kit, and on the bbolt ledger of examples/ledger.
//
// Three hosts in this process hold 64 groups, on the real disk and over loopback. The book is first filled through the log.
// Callers then make transfers with random ids, each waiting for its answer, and the balances are checked against what was acknowledged.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route"
)

const hosts, groups = 3, 64

var (
	system   = flag.String("system", "kit", "kit or bbolt")
	phases   = flag.String("phases", "within", "within, between (for kit alone), or both with a comma")
	accounts = flag.Int("accounts", 1_000_000, "how many accounts the book has")
	callers  = flag.Int("callers", 1024, "how many transfers are under way at once")
	duration = flag.Duration("for", 8*time.Second, "how long each phase lasts")
	cacheMiB = flag.Int64("cache", 32, "the kit's cache on each host, in MiB")
	parent   = flag.String("dir", "", "`folder` for the data (default: the temporary one)")
	profile  = flag.String("cpuprofile", "", "`file` for a profile of the phases")
)

// ledger is a system under test.
type ledger interface {
	start(dir string, config afloat.Config, options fleet.Options) error
	// transfer moves one cent, through the host that leads the payer's group.
	transfer(ctx context.Context, from, to, id string) error
	// settle waits until no money is on its way.
	settle(ctx context.Context) error
	balance(ctx context.Context, name string) (int64, error)
	close()
}

func groupOf(name string) afloat.GroupID {
	return route.Map{Founded: groups}.GroupOf(route.SlotOf(name))
}

func nameOf(account int) string { return "account-" + strconv.Itoa(account) }

func main() {
	flag.Parse()
	slog.SetLogLoggerLevel(slog.LevelError)
	l, known := map[string]ledger{"kit": new(kitLedger), "bbolt": new(boltLedger)}[*system]
	if !known || *accounts < 100*groups {
		log.Fatal("-system must be kit or bbolt, and -accounts at least 6400")
	}
	if err := run(context.Background(), l); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, l ledger) error {
	dir, err := os.MkdirTemp(*parent, "bench-kit-")
	marks, marksErr := os.MkdirTemp("/dev/shm", "bench-kit-")
	defer os.RemoveAll(dir)
	defer os.RemoveAll(marks)
	defer l.close()
	if err = errors.Join(err, marksErr); err == nil {
		err = found(ctx, l, dir, marks)
	}
	b, began := newBook(l), time.Now()
	if err == nil {
		err = b.fill(ctx)
	}
	if err != nil {
		return err
	}
	fmt.Printf("%s: %d accounts filled in %.0f s, %d MiB on a host\n", *system, *accounts, time.Since(began).Seconds(), bytesIn(dir+"/state-1")>>20)
	if *profile != "" {
		f, err := os.Create(*profile)
		if err = errors.Join(err, pprof.StartCPUProfile(f)); err != nil {
			return err
		}
	}
	for phase := range strings.SplitSeq(*phases, ",") {
		if err := b.measure(ctx, phase); err != nil {
			return err
		}
	}
	pprof.StopCPUProfile()
	return b.audit(ctx)
}

func found(ctx context.Context, l ledger, dir, marks string) error {
	cluster := fleet.Cluster{Groups: groups}
	var listeners [hosts][2]net.Listener
	for i := range listeners {
		for j := range listeners[i] {
			var err error
			if listeners[i][j], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
				return err
			}
		}
		cluster.Hosts = append(cluster.Hosts, fleet.Host{ID: afloat.HostID(i + 1), Zone: fmt.Sprint(i), Raft: listeners[i][0].Addr().String(), Admin: listeners[i][1].Addr().String()})
	}
	for i, h := range cluster.Hosts {
		config := afloat.Config{ID: h.ID, Dir: fmt.Sprint(dir, "/store-", h.ID), RuntimeDir: marks, Listener: listeners[i][0]}
		if err := l.start(fmt.Sprint(dir, "/state-", h.ID), config, fleet.Options{Cluster: cluster, Listener: listeners[i][1]}); err != nil {
			return err
		}
	}
	admin, err := fleet.NewClient(cluster, fleet.ClientOptions{})
	if err != nil {
		return err
	}
	plan, err := admin.PlanInit(ctx)
	if err == nil {
		_, err = admin.Init(ctx, plan.Token)
	}
	return err
}

// bytesIn leaves out write-ahead logs.
func bytesIn(dir string) (total int64) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Ext(path) != ".log" {
			total += info.Size()
		}
		return nil
	})
	return total
}

// book is what the callers know.
type book struct {
	ledger
	inGroup [groups + 1][]int
	cents   []atomic.Int64
}

func newBook(l ledger) *book {
	b := &book{ledger: l, cents: make([]atomic.Int64, *accounts)}
	for account := range *accounts {
		group := groupOf(nameOf(account))
		b.inGroup[group] = append(b.inGroup[group], account)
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
		if to := among[skewed(len(among))]; to != from {
			return to
		}
	}
}

// inParallel has so many callers repeat a step until it reports that it was the last. Each has a deadline, as a server's callers do.
func inParallel(ctx context.Context, callers int, step func(ctx context.Context, caller int) (more bool, err error)) error {
	var all errgroup.Group
	for caller := range callers {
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

// fill opens every account, two with each transfer.
func (b *book) fill(ctx context.Context) error {
	var pairs [][]int
	for _, accounts := range &b.inGroup {
		for i := 0; i < len(accounts); i += 2 {
			pairs = append(pairs, accounts[min(i, len(accounts)-2):])
		}
	}
	rand.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
	var next atomic.Int64
	return inParallel(ctx, 16384, func(ctx context.Context, _ int) (bool, error) {
		if i := int(next.Add(1) - 1); i < len(pairs) {
			return true, b.pay(ctx, pairs[i][0], pairs[i][1])
		}
		return false, nil
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure counts the time until the last credit has arrived.
func (b *book) measure(ctx context.Context, phase string) error {
	began, cpu, waits := time.Now(), cpuTime(), make([][]time.Duration, *callers)
	err := inParallel(ctx, *callers, func(ctx context.Context, caller int) (bool, error) {
		from, asked := skewed(*accounts), time.Now()
		err := b.pay(ctx, from, b.payee(from, phase == "within"))
		waits[caller] = append(waits[caller], time.Since(asked))
		return asked.Sub(began) < *duration, err
	})
	answered := time.Now()
	if err = errors.Join(err, b.settle(ctx)); err != nil {
		return err
	}
	took, settling, cpu, all := time.Since(began), time.Since(answered), cpuTime()-cpu, slices.Concat(waits...)
	slices.Sort(all)
	fmt.Printf("%s %s: %.0f transfers/s, %.0f µs of CPU each, p50 %.1f ms, p99 %.1f ms, settled in %.2f s\n", *system, phase, float64(len(all))/took.Seconds(),
		cpu.Seconds()*1e6/float64(len(all)), all[len(all)/2].Seconds()*1e3, all[len(all)*99/100].Seconds()*1e3, settling.Seconds())
	return nil
}

// audit checks the busiest accounts, and a sample of the rest.
func (b *book) audit(ctx context.Context) error {
	for account := 0; account < *accounts; account += 1 + account/300 {
		got, err := b.balance(ctx, nameOf(account))
		if want := b.cents[account].Load(); err != nil || got != want {
			return errors.Join(fmt.Errorf("%s has %d cents, and should have %d", nameOf(account), got, want), err)
		}
	}
	return nil
}
