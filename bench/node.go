package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// order is what the benchmark's main process (the driver) asks of a cluster's process, on its standard input. One field
// is set.
type order struct {
	Leads   bool   `json:",omitempty"`
	Load    *load  `json:",omitempty"`
	Ledgers bool   `json:",omitempty"`
	Read    []int  `json:",omitempty"`
	Memory  bool   `json:",omitempty"`
	Profile string `json:",omitempty"` // goes with Load
}

// report is a process's answer to an order, on its standard output.
type report struct {
	Leads   []int
	Outcome outcome
	Ledgers []ledger
	States  []checksum
	// Usage is of the whole process so far. LiveBytes is its heap and stacks after a collection.
	CPU                                   time.Duration
	PeakRSSBytes, WrittenBytes, LiveBytes int64
	Skipped                               int64
	Switches, Allocations                 int64
	Mirror                                mirrorReport
	Error                                 string
}

// worker carries out the driver's orders: it is a generator on some library, or the floor.
type worker interface {
	leads(group int) bool
	run(load) outcome
	ledgers() []ledger
	read(group int) (checksum, error)
}

func startWorker(o nodeOptions) (worker, error) {
	c, err := findContender(o.System)
	if err != nil {
		return nil, err
	} else if strings.HasPrefix(c.name, floorName) {
		return startFloor(o)
	}
	sys, err := c.start(o)
	return &generator{system: sys, accounts: make([]account, o.Groups+1)}, err
}

// runNode is the life of one process. It ends with its standard input.
func runNode(options string) error {
	var o nodeOptions
	if err := json.Unmarshal([]byte(options), &o); err != nil {
		return err
	}
	answers := json.NewEncoder(os.Stdout)
	os.Stdout = os.Stderr // some libraries log there
	if o.Relaxed {        // This is afloat.RelaxTimers, which older checkouts lack.
		if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0); errno != 0 {
			return errno
		}
	}
	w, err := startWorker(o)
	if err != nil {
		return err
	}
	for orders := json.NewDecoder(os.Stdin); ; {
		var next order
		if err := orders.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var r report
		if err := carryOut(w, o.Groups, next, &r); err != nil {
			r.Error = err.Error()
		}
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			return err
		}
		r.CPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		r.PeakRSSBytes, r.WrittenBytes = usage.Maxrss<<10, usage.Oublock*512
		allocations := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}}
		metrics.Read(allocations)
		r.Switches, r.Allocations = usage.Nvcsw+usage.Nivcsw, int64(allocations[0].Value.Uint64())
		r.Skipped, r.Mirror = skipped.Load(), mirror.report()
		if err := answers.Encode(r); err != nil {
			return err
		}
	}
}

func carryOut(w worker, groups int, o order, r *report) error {
	switch {
	case o.Leads:
		for group := 1; group <= groups; group++ {
			if w.leads(group) {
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
		r.Outcome = w.run(*o.Load)
	case o.Ledgers:
		r.Ledgers = w.ledgers()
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
					if r.States[i], err = w.read(group); err == nil {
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

// generatorTimer is the timerfd of a process's one generator.
var generatorTimer = sync.OnceValue(func() syscall.RawConn {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		log.Fatal(err)
	}
	polled, _ := os.NewFile(uintptr(fd), "timer").SyscallConn() // That fails only for a nil file.
	return polled
})

// sleepUntil wakes the generator through Go's network poller, as a request from a client would. Go's timers wake an
// idle process up to a millisecond late, and a blocking system call would keep Go's monitor thread busy at the library's expense.
func sleepUntil(t time.Time) {
	_ = generatorTimer().Read(func(fd uintptr) (done bool) { // If it ends early, the caller sleeps again.
		wait := time.Until(t)
		if wait > 0 {
			setting := unix.ItimerSpec{Value: unix.NsecToTimespec(wait.Nanoseconds())}
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) //nolint:gosec // a system call takes a pointer
		}
		return wait <= 0
	})
}
