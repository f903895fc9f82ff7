// Package try switches between variants for an experiment. It is never merged.
package try

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

type Variant struct {
	Name                                                                  string
	Period                                                                time.Duration
	Linger                                                                time.Duration // sixteenths of the period
	Old, NoSpell, Inline, Churn, Partner, Off, Free, One, Two, Lane, Tick bool
}

var current atomic.Pointer[Variant]
var Usual, Period, Rounds, RoundTime atomic.Int64

func Now() *Variant { return current.Load() }

func parse(name string) *Variant {
	v := &Variant{Name: name, Linger: 4}
	for _, w := range strings.Split(name, "+") {
		switch {
		case w == "fiber":
			v.Partner = true
		case w == "old":
			v.Old = true
		case w == "nospell":
			v.NoSpell = true
		case w == "inline":
			v.Inline = true
		case w == "churn":
			v.Churn = true
		case w == "off":
			v.Off = true
		case w == "free":
			v.Free = true
		case w == "one":
			v.One = true
		case w == "two":
			v.Two = true
		case w == "lane":
			v.Lane = true
		case w == "tick":
			v.Tick = true
		case strings.HasPrefix(w, "p"):
			n, _ := strconv.Atoi(w[1:])
			v.Period = time.Duration(n) * time.Millisecond
		case strings.HasPrefix(w, "l"):
			n, _ := strconv.Atoi(w[1:])
			v.Linger = time.Duration(n)
		}
	}
	return v
}

func init() {
	current.Store(parse(os.Getenv("TRY")))
	file := os.Getenv("TRY_FILE")
	if file == "" || len(os.Args) < 2 || os.Args[1] != "host" {
		return
	}
	go func() {
		for {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			now := time.Now().Unix()
			var ran, waited int64
			threads, _ := filepath.Glob("/proc/self/task/*")
			for _, t := range threads {
				var r, w int64
				text, _ := os.ReadFile(t + "/schedstat")
				fmt.Sscan(string(text), &r, &w)
				ran, waited = ran+r, waited+w
			}
			var u syscall.Rusage
			syscall.Getrusage(0, &u)
			fmt.Fprintln(os.Stderr, "TRY", now, "="+Now().Name, ran, waited, u.Nvcsw, u.Nivcsw, Rounds.Load(), RoundTime.Load(), Usual.Load(), Period.Load())
			text, _ := os.ReadFile(file)
			if names := strings.Fields(string(text)); len(names) > 0 {
				if name := names[now/16%int64(len(names))]; name != Now().Name {
					current.Store(parse(name))
				}
			}
		}
	}()
}
