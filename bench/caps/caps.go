// Package caps slows the disks and rations the CPU and memory of the hosts of a benchmark.
package caps

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat"
)

// cpuPeriod is the kernel's default, and what a container's CPU limit uses.
const cpuPeriod = 100 * time.Millisecond

// Caps gives each host a slow disk, or all hosts one shared slow disk, and can limit each host's CPU and memory. The
// limits are cgroups of version 1, below this process's own. The kernel enforces a limit in slices of 100 ms, so a
// process that uses up a slice stalls its whole cgroup until the next. The zero value limits nothing.
type Caps struct {
	// disks, cpus and memories hold each host's cgroup, in the order of the ids.
	disks, cpus, memories []string
	// devices are those that are capped, each as "major:minor".
	devices []string
}

// New makes the cgroups for hosts whose data is under dir. Nothing is capped yet.
func New(dir string, hosts int, sharedDisk bool) (*Caps, error) {
	c, disks := &Caps{}, hosts
	if sharedDisk {
		disks = 1
	}
	var diskErr, cpuErr, memoryErr error
	c.disks, diskErr = makeCgroups("blkio", filepath.Base(dir), disks)
	c.cpus, cpuErr = makeCgroups("cpu", filepath.Base(dir), hosts)
	c.memories, memoryErr = makeCgroups("memory", filepath.Base(dir), hosts)
	if err := errors.Join(diskErr, cpuErr, memoryErr, c.AddDevice(dir), c.LimitDisks(1, 0), c.LimitDisks(0, 0)); err != nil {
		_ = c.Remove() // of those that were made
		return &Caps{}, err
	}
	return c, nil
}

func makeCgroups(controller, name string, count int) (groups []string, err error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	_, own, found := strings.Cut(strings.ReplaceAll(string(memberships), ",cpuacct:", ":"), ":"+controller+":")
	if !found {
		return nil, errors.Join(err, fmt.Errorf("there is no cgroup v1 %s controller", controller))
	}
	own, _, _ = strings.Cut(own, "\n")
	for i := range count {
		group := filepath.Join("/sys/fs/cgroup", controller, own, fmt.Sprint(name, "-", i+1))
		if err := os.Mkdir(group, 0o755); err != nil {
			return groups, err
		}
		groups = append(groups, group)
	}
	return groups, nil
}

// Active reports whether anything can be capped.
func (c *Caps) Active() bool { return len(c.disks) > 0 }

// AddDevice makes later limits apply to the device under a folder too. Each device has the whole limit.
func (c *Caps) AddDevice(dir string) error {
	var stat unix.Stat_t
	err := unix.Stat(dir, &stat)
	if err == nil && unix.Major(stat.Dev) != 0 { // a file system in memory has no device
		c.devices = append(c.devices, fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	}
	return err
}

// Join returns shell commands that move the shell into a host's cgroups for disk, CPU and memory.
func (c *Caps) Join(id afloat.HostID) string {
	if !c.Active() {
		return ""
	}
	i := int(id) - 1
	return fmt.Sprintf(strings.Repeat("echo $$ > '%s/cgroup.procs'; ", 3), c.disks[i%len(c.disks)], c.cpus[i], c.memories[i])
}

// LimitDisks caps what every disk reads, and writes, in a second. 0 lifts a cap.
func (c *Caps) LimitDisks(mib, operations int) (err error) {
	limits := map[string]int{"read_bps": mib << 20, "write_bps": mib << 20, "read_iops": operations, "write_iops": operations}
	for _, group := range c.disks {
		for _, device := range c.devices {
			for name, most := range limits {
				file := filepath.Join(group, "blkio.throttle."+name+"_device")
				err = errors.Join(err, os.WriteFile(file, fmt.Appendln(nil, device, most), 0o644))
			}
		}
	}
	return err
}

// LimitCPU gives each host a share of one core. 0 lifts the cap.
func (c *Caps) LimitCPU(cores float64) (err error) {
	quota := int64(cores * float64(cpuPeriod.Microseconds()))
	if quota == 0 {
		quota = -1
	}
	for _, group := range c.cpus {
		err = errors.Join(err, os.WriteFile(filepath.Join(group, "cpu.cfs_quota_us"), fmt.Appendln(nil, quota), 0o644))
	}
	return err
}

// LimitMemory caps a host's memory, its page cache included.
func (c *Caps) LimitMemory(id afloat.HostID, bytes int64) error {
	if !c.Active() {
		return nil
	}
	return os.WriteFile(filepath.Join(c.memories[id-1], "memory.limit_in_bytes"), fmt.Appendln(nil, bytes), 0o644)
}

// Memory returns the bytes that a host's processes hold beside the page cache, and how many of them the kernel has killed for want of memory.
func (c *Caps) Memory(id afloat.HostID) (resident, kills float64) {
	if !c.Active() {
		return 0, 0
	}
	group := c.memories[id-1]
	return NumberAfter(filepath.Join(group, "memory.stat"), "total_rss "), NumberAfter(filepath.Join(group, "memory.oom_control"), "oom_kill ")
}

// Written returns the bytes that the hosts have sent to the disks.
func (c *Caps) Written() (total float64) {
	for _, group := range c.disks {
		for _, device := range c.devices {
			total += NumberAfter(filepath.Join(group, "blkio.throttle.io_service_bytes"), device+" Write")
		}
	}
	return total
}

// NumberAfter returns the number that follows a label in one of the kernel's files, or 0.
func NumberAfter(file, label string) (number float64) {
	text, _ := os.ReadFile(file)
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &number)
	return number
}

// Saturate plays a noisy neighbour, which writes to a host's disk as fast as it can until ctx ends.
func (c *Caps) Saturate(ctx context.Context, id afloat.HostID, file string) error {
	for {
		err := exec.CommandContext(ctx, "sh", "-c", c.Join(id)+`exec dd if=/dev/zero of="$0" bs=1M count=64 conv=notrunc,fsync`, file).Run()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("the neighbour: %w", err)
		}
	}
}

// Remove deletes the cgroups. It waits a little for processes that are still exiting.
func (c *Caps) Remove() (failures error) {
	for _, group := range slices.Concat(c.disks, c.cpus, c.memories) {
		failures = errors.Join(failures, WhileBusy(func() error { return os.Remove(group) }))
	}
	return failures
}

// WhileBusy repeats a step for up to ten seconds, as long as it fails with EBUSY.
func WhileBusy(step func() error) error {
	err := step()
	for tries := 0; errors.Is(err, unix.EBUSY) && tries < 200; tries++ {
		time.Sleep(50 * time.Millisecond)
		err = step()
	}
	return err
}
