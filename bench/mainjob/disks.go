package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat"
)

const blkioRoot = "/sys/fs/cgroup/blkio"

// disks makes one device look like a slow disk for each host, or one for all. Each
// is a cgroup v1 below our own. The kernel hands out a cap in slices of 100 ms, so
// whoever overruns one stalls the whole group until the next.
type disks struct {
	root   string // "" if nothing is capped
	device string
	shared bool
	groups []string
}

func newDisks(dir string, hosts int, shared bool) (*disks, error) {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return &disks{}, err
	}
	memberships, err := os.ReadFile("/proc/self/cgroup")
	_, own, found := strings.Cut(string(memberships), ":blkio:")
	if !found {
		return &disks{}, errors.Join(err, errors.New("there is no cgroup v1 blkio controller"))
	}
	own, _, _ = strings.Cut(own, "\n")
	d := &disks{
		root:   filepath.Join(blkioRoot, own, filepath.Base(dir)),
		device: fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)), shared: shared,
	}
	if shared {
		hosts = 1
	}
	for id := range afloat.HostID(hosts) {
		d.groups = append(d.groups, d.groupOf(id+1))
		err = errors.Join(err, os.Mkdir(d.groupOf(id+1), 0o755))
	}
	if err = errors.Join(err, d.limit(1, 0), d.limit(0, 0)); err != nil {
		_ = d.remove() // of those that were made
		return &disks{}, err
	}
	return d, nil
}

func (d *disks) groupOf(id afloat.HostID) string {
	if d.shared {
		id = 1
	}
	return fmt.Sprint(d.root, "-", id)
}

// limit caps what every disk reads, and writes, in a second. 0 lifts a cap.
func (d *disks) limit(mib, operations int) (err error) {
	for _, group := range d.groups {
		for name, most := range map[string]int{"read_bps": mib << 20, "write_bps": mib << 20, "read_iops": operations, "write_iops": operations} {
			file := filepath.Join(group, "blkio.throttle."+name+"_device")
			err = errors.Join(err, os.WriteFile(file, fmt.Appendln(nil, d.device, most), 0o644))
		}
	}
	return err
}

// written returns the bytes that have reached the disks.
func (d *disks) written() (total float64) {
	for _, group := range d.groups {
		counts, _ := os.ReadFile(filepath.Join(group, "blkio.throttle.io_service_bytes"))
		_, rest, _ := strings.Cut(string(counts), d.device+" Write")
		var bytes float64
		_, _ = fmt.Sscan(rest, &bytes)
		total += bytes
	}
	return total
}

// wrap returns a program that moves to the disk of the host that its --id names,
// and then becomes the given one. So even a host's recovery is capped.
func (d *disks) wrap(program, dir string) (string, error) {
	if d.root == "" {
		return program, nil
	}
	id := "$word"
	if d.shared {
		id = "1"
	}
	script := fmt.Appendf(nil, `#!/bin/sh
for word; do
	[ "$flag" = --id ] && echo $$ > '%s'-%s/cgroup.procs
	flag=$word
done
exec '%s' "$@"
`, d.root, id, program)
	path := filepath.Join(dir, filepath.Base(program))
	return path, os.WriteFile(path, script, 0o755) //nolint:gosec // it must be executable
}

// saturate is a neighbour that writes to a host's disk as fast as it can, until ctx ends.
func (d *disks) saturate(ctx context.Context, id afloat.HostID, file string) error {
	join := ""
	if d.root != "" {
		join = fmt.Sprintf("echo $$ > '%s/cgroup.procs'; ", d.groupOf(id))
	}
	for {
		err := exec.CommandContext(ctx, "sh", "-c", join+`exec dd if=/dev/zero of="$0" bs=1M count=64 conv=notrunc,fsync`, file).Run()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("the neighbour: %w", err)
		}
	}
}

func (d *disks) remove() (err error) {
	for _, group := range d.groups {
		err = errors.Join(err, os.Remove(group))
	}
	return err
}

// evict drops a folder's files from the page cache, so that reading them costs what it would on a small machine.
func evict(dir string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if f, err := os.Open(path); err == nil { // files come and go
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			f.Close()
		}
		return nil
	})
}
