// Deep measures the refill of one large group whose state is on disk, under load.
//
// Host 1 bootstraps the group on a file of random bytes, and takes writes. Host 2 is then added. Both run in this
// process, and talk over TCP. The program prints how long the refill took, how large the stores and the memory grew,
// and the latency of the writes. It fails if the two files differ.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/bench/caps"
)

var (
	dir        = flag.String("dir", os.TempDir(), "where the hosts keep their data; it needs room for twice the state, or four times with -level 2")
	gigabytes  = flag.Float64("gb", 10, "the size of the state")
	level      = flag.Int("level", 3, "the protocol level, at most the build's own; below 3 the state travels as a stored snapshot")
	rate       = flag.Int("rate", 1250, "writes of 256 bytes a second")
	roundTrip  = flag.Duration("round-trip", 0, "delay every packet by half of this; that needs root, and a network namespace of its own, as from `unshare -n`")
	linkMbit   = flag.Float64("link-mbit", 1000, "the speed of the link, with -round-trip")
	timeLimit  = flag.Duration("timeout", 30*time.Minute, "give up after this long")
	hostLogger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "deep:", err)
		os.Exit(1)
	}
}

func run() error {
	ctx, cancel := context.WithTimeout(context.Background(), *timeLimit)
	defer cancel()
	folder, err := os.MkdirTemp(*dir, "deep")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	defer os.RemoveAll(runtimeDir(folder))
	listenOn, dialTo := "127.0.0.1", "127.0.0.1"
	if *roundTrip > 0 {
		if listenOn, dialTo, err = startLink(*roundTrip/2, *linkMbit*1e6/8); err != nil {
			return err
		}
	}
	var hosts [2]*afloat.Host
	for i := range hosts {
		if hosts[i], err = start(afloat.HostID(i+1), folder, listenOn, dialTo); err != nil {
			return err
		}
		defer hosts[i].Close()
	}
	if err := errors.Join(writeRandom(statePath(folder, 1), int64(*gigabytes*1e9)), hosts[0].Init(ctx)); err != nil {
		return err
	}
	if err := found(ctx, hosts[0]); err != nil {
		return err
	}
	if err := errors.Join(hosts[1].Join(hosts[0].ClusterID()), hosts[1].Accept(ctx)); err != nil {
		return err
	}
	return refill(ctx, hosts)
}

func runtimeDir(folder string) string { return filepath.Join("/dev/shm", filepath.Base(folder)) }

func statePath(folder string, id afloat.HostID) string {
	return filepath.Join(folder, fmt.Sprint("state-", id))
}

func start(id afloat.HostID, folder, listenOn, dialTo string) (*afloat.Host, error) {
	listener, err := net.Listen("tcp", listenOn+":0")
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return afloat.Start(afloat.Config{
		ID: id, Cluster: "deep", Dir: filepath.Join(folder, fmt.Sprint("store-", id)), RuntimeDir: filepath.Join(runtimeDir(folder), fmt.Sprint(id)),
		Listener: listener, Advertise: net.JoinHostPort(dialTo, port),
		Release: afloat.V2(flat.Driver()), Kinds: []afloat.Kind{journalKind(statePath(folder, id))}, Logger: hostLogger,
	})
}

// found bootstraps the group. It returns once the group is at its level, and the store has deleted the first snapshot,
// which has a full copy of the state.
func found(ctx context.Context, host *afloat.Host) error {
	group, err := host.Create(ctx, 1, kindName, 1)
	if err == nil {
		err = group.Upgrade(ctx, afloat.Level{Protocol: min(uint16(*level), host.Supports(kindName).Protocol)})
	}
	for err == nil {
		time.Sleep(100 * time.Millisecond)
		var st afloat.GroupStatus
		if st, err = group.Status(ctx); st.ThinSnapshot && host.Storage().Status().DiskBytes < int64(*gigabytes*1e9/2) {
			return nil
		}
	}
	return err
}

// refill adds host 2 under load, and compares the states.
func refill(ctx context.Context, hosts [2]*afloat.Host) error {
	group := hosts[0].Group(1)
	rest, err := load(group, func() bool { return true }, 3*time.Second)
	if err != nil {
		return err
	}
	var storeBytes int64
	var pullBegan, pullEnded time.Time
	added, began := make(chan error, 1), time.Now()
	go func() { added <- group.AddVoter(ctx, 2, hosts[1].Addr()) }()
	during, err := load(group, func() bool {
		storeBytes = max(storeBytes, hosts[0].Storage().Status().DiskBytes+hosts[1].Storage().Status().DiskBytes)
		if st, _ := hosts[1].Group(1).Status(ctx); st.PulledBytes > 0 {
			pullEnded = time.Now()
		} else if pullEnded.IsZero() {
			pullBegan = time.Now()
		}
		return len(added) == 0
	}, *timeLimit)
	took := time.Since(began)
	if err := errors.Join(err, <-added); err != nil {
		return err
	}
	first, firstErr := sumOf(ctx, group)
	second, secondErr := sumOf(ctx, hosts[1].Group(1))
	if err := errors.Join(firstErr, secondErr); err != nil || !bytes.Equal(first, second) {
		return errors.Join(err, fmt.Errorf("the states have the checksums %x and %x", first, second))
	}
	fmt.Printf("%.1f GB at level %d: refilled in %.1f s, transfer %.1f MB/s, both stores %.0f MB, both hosts' memory %.0f MB; "+
		"p99 and longest write %s at rest, %s meanwhile\n",
		*gigabytes, group.Level().Protocol, took.Seconds(), *gigabytes*1e3/pullEnded.Sub(pullBegan).Seconds(), float64(storeBytes)/1e6,
		caps.NumberAfter("/proc/self/status", "VmHWM:")*1024/1e6, rest, during)
	return nil
}

// load writes at a steady rate until more returns false, and calls more every 10 ms. It returns the p99 and the longest
// latency.
func load(group *afloat.Group, more func() bool, limit time.Duration) (summary string, failure error) {
	var mu sync.Mutex
	var pending sync.WaitGroup
	var latencies []time.Duration
	began := time.Now()
	for n := 0; time.Since(began) < limit && (n%(*rate/100+1) != 1 || more()); n++ {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(*rate))))
		command, sent := make([]byte, 256), time.Now()
		_, _ = rand.Read(command) // It cannot fail.
		pending.Add(1)
		group.Submit(afloat.Request{Command: command}, func(_ afloat.Result, err error) {
			mu.Lock()
			defer mu.Unlock()
			if latencies = append(latencies, time.Since(sent)); failure == nil {
				failure = err
			}
			pending.Done()
		})
	}
	pending.Wait()
	slices.Sort(latencies)
	return fmt.Sprintf("%.1f and %.0f ms", latencies[len(latencies)*99/100].Seconds()*1e3, latencies[len(latencies)-1].Seconds()*1e3), failure
}
