//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat/fleet"
)

// usage is what has been used so far, or by one step.
type usage struct {
	wall, fleetCPU, driverCPU time.Duration
	adminBytes, clientBytes   int64
	dials, connections        int64 // the second is of those that are open at the end
	ordinary, directory       hostCPU
}

// hostCPU has the CPU times of some host processes, by their process ids.
type hostCPU map[int]time.Duration

func (r *rig) cpuOf(hosts []fleet.Host) hostCPU {
	used := hostCPU{}
	for _, h := range hosts {
		if pid, err := r.PID(h.ID); err == nil {
			used[pid] = processCPU(pid)
		}
	}
	return used
}

func (c hostCPU) since(before hostCPU) hostCPU {
	for pid := range c {
		c[pid] -= before[pid]
	}
	return c
}

func (c hostCPU) meanMillis() (mean float64) {
	for _, used := range c {
		mean += 1e3 * used.Seconds() / float64(len(c))
	}
	return mean
}

// measure runs a step, and returns its cost and the number by which that is to be divided.
func (r *rig) measure(do step, timeout time.Duration) (cost usage, shares float64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	before, err := r.used()
	if err != nil {
		return usage{}, 0, err
	}
	began := time.Now()
	n, err := do(r, ctx)
	if err != nil {
		return usage{}, 0, err
	}
	after, err := r.used()
	return usage{
		wall: time.Since(began), fleetCPU: after.fleetCPU - before.fleetCPU, driverCPU: after.driverCPU - before.driverCPU,
		adminBytes: after.adminBytes - before.adminBytes, clientBytes: after.clientBytes - before.clientBytes,
		dials: after.dials - before.dials, connections: after.connections,
		ordinary: after.ordinary.since(before.ordinary), directory: after.directory.since(before.directory),
	}, float64(n), err
}

func (r *rig) used() (usage, error) {
	out, err := r.run(context.Background(), &r.toolCPU, "nft", "-j", "list", "counters")
	if err != nil {
		return usage{}, err
	}
	var listing struct {
		Nftables []struct {
			Counter struct {
				Name  string
				Bytes int64
			}
		}
	}
	if err := json.Unmarshal(out, &listing); err != nil {
		return usage{}, err
	}
	counted := map[string]int64{}
	for _, item := range listing.Nftables {
		counted[item.Counter.Name] = item.Counter.Bytes
	}
	tcp, err := tcpCounters()
	if err != nil {
		return usage{}, err
	}
	all, err := othersCPU()
	return usage{
		dials: tcp["ActiveOpens"], connections: tcp["CurrEstab"] / 2,
		fleetCPU: all - r.driverCPU - r.toolCPU, driverCPU: r.driverCPU, adminBytes: counted["admin"], clientBytes: counted["client"],
		directory: r.cpuOf(r.live[:5]), ordinary: r.cpuOf(r.live[5:10]),
	}, err
}

// tcpCounters returns the kernel's TCP counters for this network namespace.
func tcpCounters() (map[string]int64, error) {
	text, err := os.ReadFile("/proc/net/snmp")
	_, table, _ := strings.Cut(string(text), "\nTcp:")
	names, rest, _ := strings.Cut(table, "\nTcp:")
	values, counters := strings.Fields(rest), map[string]int64{}
	for i, name := range strings.Fields(names) {
		counters[name], _ = strconv.ParseInt(values[i], 10, 64)
	}
	return counters, err
}

// countPorts has the kernel count the packets to and from a range of ports.
func countPorts(name string, first, last int) error {
	_, err := tool("nft", fmt.Sprintf(`add table ip wide; add chain ip wide out { type filter hook output priority 0; }; add counter ip wide %[1]s;
		add rule ip wide out tcp sport %[2]d-%[3]d counter name %[1]s; add rule ip wide out tcp dport %[2]d-%[3]d counter name %[1]s`, name, first, last))
	return err
}

// othersCPU returns the CPU time of every other process that the namespace has or has had.
func othersCPU() (time.Duration, error) {
	var reaped unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_CHILDREN, &reaped); err != nil {
		return 0, err
	}
	total := time.Duration(reaped.Utime.Nano() + reaped.Stime.Nano())
	entries, err := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, _ := strconv.Atoi(entry.Name()); pid > 1 {
			total += processCPU(pid)
		}
	}
	return total, err
}

// processCPU returns the CPU time of a process, and of the children that it has reaped. It is 0 for a process that has
// just been reaped itself.
func processCPU(pid int) time.Duration {
	const schedulerClock, tick = 2, 10 * time.Millisecond
	var own unix.Timespec
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil || unix.ClockGettime(int32(^pid<<3|schedulerClock), &own) != nil { // the id that clock_getcpuclockid(3) gives
		return 0
	}
	total := time.Duration(own.Nano())
	for _, field := range bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])[13:15] { // cutime and cstime
		ticks, _ := strconv.Atoi(string(field))
		total += time.Duration(ticks) * tick
	}
	return total
}
