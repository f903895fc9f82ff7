package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// order is what the driver asks of a process, on its standard input. One field is set.
type order struct {
	Leads   bool   `json:",omitempty"`
	Load    *load  `json:",omitempty"`
	Ledgers bool   `json:",omitempty"`
	Read    []int  `json:",omitempty"`
	Memory  bool   `json:",omitempty"`
	Profile string `json:",omitempty"` // goes with Load
}

// report is the answer, on its standard output.
type report struct {
	Leads   []int
	Outcome outcome
	Ledgers []ledger
	States  []checksum
	// Usage is of the whole process so far. LiveBytes is its heap and stacks after a collection.
	CPU                                   time.Duration
	PeakRSSBytes, WrittenBytes, LiveBytes int64
	Skipped                               int64
	Error                                 string
}

// runNode is the life of one process. It ends with its standard input.
func runNode(options string) error {
	var o nodeOptions
	if err := json.Unmarshal([]byte(options), &o); err != nil {
		return err
	}
	answers := json.NewEncoder(os.Stdout)
	os.Stdout = os.Stderr // some libraries log there
	sys, err := contenders[o.System].start(o)
	if err != nil {
		return err
	}
	g := &generator{system: sys, accounts: make([]account, o.Groups+1)}
	for orders := json.NewDecoder(os.Stdin); ; {
		var next order
		if err := orders.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var r report
		if err := g.carryOut(next, &r); err != nil {
			r.Error = err.Error()
		}
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			return err
		}
		r.CPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		r.PeakRSSBytes, r.WrittenBytes = usage.Maxrss<<10, usage.Oublock*512
		r.Skipped = skipped.Load()
		if err := answers.Encode(r); err != nil {
			return err
		}
	}
}

func (g *generator) carryOut(o order, r *report) error {
	switch {
	case o.Leads:
		for group := 1; group < len(g.accounts); group++ {
			if g.system.leads(group) {
				r.Leads = append(r.Leads, group)
			}
		}
	case o.Load != nil:
		if o.Profile != "" {
			f, err := os.Create(fmt.Sprintf("%s.%d.prof", o.Profile, os.Getpid()))
			if err == nil {
				err = pprof.StartCPUProfile(f)
			}
			if err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
		}
		r.Outcome = g.run(*o.Load)
	case o.Ledgers:
		r.Ledgers = g.ledgers()
	case o.Memory:
		debug.FreeOSMemory()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		r.LiveBytes = int64(stats.HeapInuse + stats.StackInuse)
	case o.Read != nil:
		r.States = make([]checksum, len(o.Read))
		var reads errgroup.Group
		reads.SetLimit(64)
		for i, group := range o.Read {
			reads.Go(func() (err error) {
				for range 5 {
					if r.States[i], err = g.system.read(group); err == nil {
						break
					}
					time.Sleep(time.Second)
				}
				return err
			})
		}
		return reads.Wait()
	}
	return nil
}

// sleepUntil asks the kernel directly: Go's timers wake an idle process up to a millisecond late.
func sleepUntil(t time.Time) {
	if wait := time.Until(t); wait > 0 {
		spec := syscall.NsecToTimespec(wait.Nanoseconds())
		_ = syscall.Nanosleep(&spec, nil) // if it ends early, the caller sleeps again
	}
}
