package main

// This file runs the stages side by side.

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// What a stage takes unless it says otherwise. The table shows what each did take.
const usualMinutes, usualGiB = 1, 2

// Bounds say how many stages may run at once, and how much memory they may take together.
type bounds struct{ atOnce, coresEach, gib int }

func allowedCores() (cores []int) {
	var allowed unix.CPUSet
	must(unix.SchedGetaffinity(0, &allowed))
	for cpu := range 1024 {
		if allowed.IsSet(cpu) {
			cores = append(cores, cpu)
		}
	}
	return cores
}

// runAll starts the longest stages first. Each has cores that no other stage has, so that none can starve one that judges time.
// A stage that exceeds the bound on memory runs alone.
func runAll(names []string, b bounds, out, tag, seed string) {
	var waiting []stage
	for _, name := range names {
		s := findStage(name)
		s.minutes, s.gib = cmp.Or(s.minutes, usualMinutes), cmp.Or(s.gib, usualGiB)
		waiting = append(waiting, s)
	}
	slices.SortStableFunc(waiting, func(a, b stage) int { return b.minutes - a.minutes })
	cores := allowedCores()
	idle := slices.Collect(slices.Chunk(cores, b.coresEach))
	idle = idle[:max(1, min(b.atOnce, len(cores)/b.coresEach))]

	type place struct {
		cores []int
		gib   int
	}
	ended, running, taken := make(chan place), 0, 0
	for len(waiting) > 0 || running > 0 {
		next := slices.IndexFunc(waiting, func(s stage) bool { return running == 0 || taken+s.gib <= b.gib })
		if next < 0 || len(idle) == 0 {
			p := <-ended
			idle, running, taken = append(idle, p.cores), running-1, taken-p.gib
			continue
		}
		s, p := waiting[next], place{idle[0], waiting[next].gib}
		waiting, idle, running, taken = slices.Delete(waiting, next, next+1), idle[1:], running+1, taken+p.gib
		own := fmt.Sprint(tag, "-", len(waiting)) // cgroups are named after it, and all stages see those
		go func() {
			isolate(s.name, p.cores, out, own, seed)
			ended <- p
		}()
	}
	fmt.Printf("%d stages took %.0f s, up to %d at once\n", len(names), now().Seconds(), len(idle))
}

// isolate runs a stage in namespaces of its own. Its processes, mounts, loop devices and networks end with those.
func isolate(name string, cores []int, out, tag, seed string) {
	dir := filepath.Join(out, name)
	must(os.RemoveAll(dir))
	must(os.Mkdir(dir, 0o755))
	cmd := exec.Command("setpriv", "--pdeathsig", "KILL", "taskset", "-c", strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ","),
		"unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child",
		"bash", "-c", `"$@"; exit $?`, "-", // the shell is the namespace's first process, and reaps orphans
		out+"/rig", "stage", name, out+"/bin", dir, tag, seed)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Run() // the table names a stage that left no result
}

// watchMemory records the most that the stage's disks and processes take together. The page cache is left out, since it gives way.
func (r *run) watchMemory() {
	for ; ; time.Sleep(time.Second) {
		var disks unix.Statfs_t
		must(unix.Statfs("/run", &disks))
		kib := int64(disks.Blocks-disks.Bfree) * disks.Frsize >> 10
		processes, _ := filepath.Glob("/proc/[0-9]*")
		for _, process := range processes {
			kib += residentKiB(int(number(filepath.Base(process))))
		}
		r.locked(func() { r.PeakMiB = max(r.PeakMiB, kib>>10) })
	}
}
