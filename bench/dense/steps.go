package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// steps are what can be measured. The faults strike the last host, and the first host measures the pauses.
var steps = map[string]func(*fleet) figures{
	"alone": func(f *fleet) figures {
		f.tell(1, order{Do: "create one"})
		return f.tell(1, order{Do: "busy"})
	},
	"create":  func(f *fleet) figures { return figures{"s": seconds(func() { f.tellAll("create") })} },
	"raise":   func(f *fleet) figures { return figures{"s": seconds(func() { f.tellAll("raise") })} },
	"idle":    func(f *fleet) figures { return f.tell(1, order{Do: "idle"}) },
	"busy":    func(f *fleet) figures { return f.tell(1, order{Do: "busy"}) },
	"scatter": func(f *fleet) figures { return f.tellAll("scatter") },
	"switch":  func(f *fleet) figures { return f.watching(func() { f.tell(1, order{Do: "switch"}) }) },
	// A host that has lately been short of processors, as in "create", goes on batching its requests for a while.
	// "rest" waits until that is over.
	"rest": func(*fleet) figures { return figures{"s": seconds(func() { time.Sleep(12 * time.Second) })} },
	"drain": func(f *fleet) figures {
		defer f.tell(f.hosts, order{Do: "undrain"})
		return f.watching(func() { f.tell(f.hosts, order{Do: "drain"}) })
	},
	"freeze": freeze, "kill": kill, "restart": restart, "wipe": wipe, "check": check,
	"blackout": blackout, "init": initFleet, "commit": commit,
	"pebble": func(f *fleet) figures { return figures{"s": seconds(func() { f.tellAll("switch") })} },
}

func seconds(do func()) float64 {
	began := time.Now()
	do()
	return time.Since(began).Seconds()
}

// step runs one step, and prints its figures. Unplanned elections are those that no leader asked for.
func (f *fleet) step(name string) error {
	if name == "freeze" || name == "kill" || name == "drain" {
		f.tellAll("spread")
		time.Sleep(2 * time.Second)
	}
	f.profile(name)
	before := f.tellAll("count")
	result := steps[name](f)
	f.profile("")
	if name != "alone" {
		f.tellAll("await leaders")
		time.Sleep(2 * time.Second)
	}
	if after := f.tellAll("count"); after["boots"] == before["boots"] && name != "idle" {
		result["cpu_s"], result["unplanned_elections"] = after["cpu_s"]-before["cpu_s"], after["unplanned"]-before["unplanned"]
	}
	fmt.Print(name, ":")
	for _, figure := range slices.Sorted(maps.Keys(result)) {
		fmt.Printf(" %s=%.4g", figure, result[figure])
	}
	fmt.Println()
	return f.err()
}

// profile begins host 1's profile of a step, or with "" ends it.
func (f *fleet) profile(step string) {
	o := order{Do: "profile"}
	if step != "" && f.profiles != "" {
		o.Path = filepath.Join(f.profiles, step+".pprof")
	}
	f.tell(1, o)
}

// watching times an event, and has host 1 measure how long groups pause around it.
func (f *fleet) watching(event func()) figures {
	f.tell(1, order{Do: "watch"})
	time.Sleep(time.Second)
	took := seconds(event)
	time.Sleep(time.Second)
	result := f.tell(1, order{Do: "unwatch"})
	result["s"] = took
	return result
}

func freeze(f *fleet) figures {
	frozen := f.processes[f.hosts].Process
	defer func() { f.fail(frozen.Signal(syscall.SIGCONT)) }()
	return f.watching(func() {
		f.fail(frozen.Signal(syscall.SIGSTOP))
		f.tell(1, order{Do: "await leaders", Host: f.hosts})
	})
}

// kill kills the last host and starts it again. It also times how long it takes after the host's return until every
// leader calls all its members healthy.
func kill(f *fleet) figures {
	result := f.watching(func() {
		f.kill(f.hosts)
		f.tell(1, order{Do: "await leaders", Host: f.hosts})
	})
	back := f.watching(func() {
		f.start(f.hosts)
		f.tellAll("await health")
	})
	result["return_s"], result["return_busy_pause_ms"] = back["s"], back["busy_pause_ms"]
	return result
}

// wipe has a host return on an empty disk.
func wipe(f *fleet) figures {
	f.kill(f.hosts)
	f.fail(os.RemoveAll(f.store(f.hosts)))
	f.tell(1, order{Do: "await leaders", Host: f.hosts})
	return f.watching(func() {
		f.start(f.hosts)
		f.tellAll("await health")
	})
}

// restart kills all hosts at once, and times how long it takes from their start until every group has answered a read.
func restart(f *fleet) figures {
	f.each(f.kill)
	return startAgain(f)
}

// blackout is restart with the watermarks gone, as after a reboot.
func blackout(f *fleet) figures {
	f.each(f.kill)
	f.fail(errors.Join(os.RemoveAll(f.marks), os.Mkdir(f.marks, 0o700)))
	return startAgain(f)
}

func startAgain(f *fleet) figures {
	start := seconds(func() { f.each(f.start) })
	f.profile("restart")
	return figures{"start_s": start, "s": start + seconds(func() { check(f) })}
}

func check(f *fleet) figures {
	applied := f.tellAll("read")["applied"]
	if applied < f.acknowledged || applied > f.acknowledged+f.unknown {
		f.fail(fmt.Errorf("the groups have applied %v writes, where %v were acknowledged and %v failed", applied, f.acknowledged, f.unknown))
	}
	return figures{"writes": applied}
}
