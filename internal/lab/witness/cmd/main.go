// Witness records clients' histories, and checks them. See docs/concepts/promises.md.
//
//	witness record ADDRESS SEED >history    until SIGTERM, then reads everything back; SIGHUP turns the flood on or off
//	witness check MARKS <history
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/internal/lab/witness"
)

// The load and the limits are no flags, so that one run is as hard as the next.
// An election is allowed twice the default timeout, as in Raft with random timers.
var (
	load = witness.Load{
		Think: 30 * time.Millisecond, LargeThink: 20 * time.Second, PipedThink: 300 * time.Millisecond,
		BallastBytes: 100 << 20, FloodGap: 25 * time.Millisecond,
	}
	limits = witness.Limits{Pause: 2 * time.Second, Search: 30 * time.Second}
)

func main() {
	err := errors.New("usage: witness record ADDRESS SEED >history, or witness check MARKS <history")
	switch args := os.Args[1:]; {
	case len(args) == 3 && args[0] == "record":
		err = record(args[1], args[2])
	case len(args) == 2 && args[0] == "check":
		err = check(args[1])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func record(addr, seed string) (err error) {
	if load.Seed, err = strconv.ParseUint(seed, 10, 64); err != nil {
		return err
	}
	load.Addr, load.OnReady = addr, func() { fmt.Fprintln(os.Stderr, "ready") }
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var flooding atomic.Bool
	load.Flooding = flooding.Load
	toggles := make(chan os.Signal, 1)
	signal.Notify(toggles, syscall.SIGHUP)
	go func() {
		for range toggles {
			flooding.Store(!flooding.Load())
		}
	}()
	out := bufio.NewWriter(os.Stdout)
	return errors.Join(witness.Record(ctx, load, out), out.Flush())
}

func check(marksFile string) error {
	file, err := os.Open(marksFile)
	if err != nil {
		return err
	}
	defer file.Close()
	marks, err := witness.ReadMarks(file)
	if err != nil {
		return err
	}
	history, err := witness.ReadHistory(os.Stdin)
	if err != nil {
		return err
	}
	verdict := witness.Check(history, marks, limits)
	if err := verdict.Write(os.Stdout); err != nil {
		return err
	}
	if len(verdict.Broken) > 0 {
		return errors.New("a promise is broken")
	}
	return nil
}
