package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/afloat-raft/afloat/bench/caps"
)

const (
	scarceCores      = 0.15
	scarceOperations = 500
	// meanBurstFactor is the factor by which the bursts of rig.offer raise its average rate.
	meanBurstFactor = 1.1
)

// cost measures what a write costs at 250 a second for each host: with resources to spare,
// with little CPU, and with few disk operations. Each host has one thread, as on a machine of one core.
func cost(r *rig) error {
	s := r.wide()
	s.release, s.prelude = newRelease, "export GOMAXPROCS=1"
	return inTurn(
		func() error { return r.up(s) }, r.offer(wideWrites), r.priced("spare"),
		func() error {
			if !r.caps.Active() {
				return fmt.Errorf("%w: the rest needs cgroups", errSkipped)
			}
			return r.caps.LimitCPU(scarceCores)
		},
		r.priced("cpu"),
		func() error { return errors.Join(r.caps.LimitCPU(0), r.caps.LimitDisks(r.diskMiB, scarceOperations)) },
		r.priced("iops"),
	)
}

// priced is a steady phase that also notes the hosts' CPU, packets and syncs for each write.
// The reads' share is charged to the writes. Syncs are counted afterwards, since counting them costs CPU.
func (r *rig) priced(phase string) func() error {
	return func() error {
		const burstPeriod = 5 * time.Second
		if err := r.sleep(min(r.duration, burstPeriod)); err != nil { // for the hosts to adapt
			return err
		}
		start, cpu, packets := time.Now(), r.cpuSeconds(), r.peerPackets()
		if err := r.hold(phase, r.duration); err != nil {
			return err
		}
		writesPerSecond := wideWrites * meanBurstFactor
		writes := writesPerSecond * time.Since(start).Seconds()
		r.note(phase+"_cpu_us", 1e6*(r.cpuSeconds()-cpu)/writes)
		r.note(phase+"_packets", (r.peerPackets()-packets)/writes)
		r.note(phase+"_syncs", r.syncsDuring(burstPeriod)/(writesPerSecond*burstPeriod.Seconds()))
		return nil
	}
}

func (r *rig) pids() (pids []string) {
	for _, h := range r.cluster.hosts() {
		if pid, err := r.cluster.pid(h.ID); err == nil {
			pids = append(pids, strconv.Itoa(pid))
		}
	}
	return pids
}

// cpuSeconds returns how long all the hosts' threads have run, by the scheduler's exact count.
func (r *rig) cpuSeconds() (total float64) {
	for _, pid := range r.pids() {
		threads, _ := filepath.Glob("/proc/" + pid + "/task/*/schedstat")
		for _, thread := range threads {
			total += caps.NumberAfter(thread, "") / 1e9
		}
	}
	return total
}

var segmentsOut = regexp.MustCompile(`\bsegs_out:(\d+)`)

// peerPackets returns the TCP segments, bare acknowledgements included, that were sent on
// the open connections between hosts. It is NaN if ss is not installed.
func (r *rig) peerPackets() (total float64) {
	var filter []string
	for _, h := range r.cluster.hosts() {
		filter = append(filter, "src "+h.Raft, "dst "+h.Raft)
	}
	sockets, err := output("ss", "-tinH", strings.Join(filter, " or "))
	if err != nil {
		fmt.Fprintln(os.Stderr, "mainjob: packets cannot be counted:", err)
		return math.NaN()
	}
	for _, match := range segmentsOut.FindAllStringSubmatch(sockets, -1) {
		count, _ := strconv.ParseFloat(match[1], 64)
		total += count
	}
	return total
}

// syncsDuring counts the hosts' calls of fsync and fdatasync for a while. It is NaN if perf is not installed.
func (r *rig) syncsDuring(d time.Duration) (total float64) {
	counts, err := output("perf", "stat", "-x,", "-e", "syscalls:sys_enter_fdatasync,syscalls:sys_enter_fsync",
		"-p", strings.Join(r.pids(), ","), "sleep", fmt.Sprint(d.Seconds()))
	if err != nil {
		fmt.Fprintln(os.Stderr, "mainjob: syncs cannot be counted:", err)
		return math.NaN()
	}
	for line := range strings.Lines(counts) {
		first, _, _ := strings.Cut(line, ",")
		count, _ := strconv.ParseFloat(first, 64)
		total += count
	}
	return total
}
