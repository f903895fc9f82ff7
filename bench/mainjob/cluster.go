package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/afloat-raft/afloat"
)

// The names of the two releases that `make build` builds.
const oldRelease, newRelease = "v1", "v2"

var programs = map[string]string{oldRelease: "afloat-v1", newRelease: "afloat"}

// cluster drives `afloat local` and the operator's commands. It uses only the
// programs' command lines, so it can measure the programs of another commit.
type cluster struct {
	// bin holds the programs, and dir is the folder of `afloat local`.
	bin, dir string
}

// host is what the cluster file says of a host.
type host struct {
	ID           afloat.HostID
	Raft, Client string
}

// status is the part of `afloat status --json` that the scenarios read.
type status struct {
	Healthy bool
	Groups  struct{ Displaced int }
	Hosts   []hostStatus
}

type hostStatus struct {
	ID                      afloat.HostID
	Up                      bool
	Boot, Authority, Mirror string
	Replicas                struct{ Elections map[string]uint64 }
	Storage                 struct {
		Stage          string
		DirtyGroups    int     `json:"dirty_groups"`
		MirrorLagBytes int64   `json:"mirror_lag_bytes"`
		MirrorDetaches float64 `json:"mirror_detaches"`
		SwitchHoldNS   float64 `json:"switch_hold_ns"`
	}
}

func (s status) host(id afloat.HostID) hostStatus {
	for _, h := range s.Hosts {
		if h.ID == id {
			return h
		}
	}
	return hostStatus{}
}

// follow runs a command of the new release, and passes on each line as it is printed.
func (c cluster) follow(ctx context.Context, onLine func(string), args ...any) error {
	var words []string
	for _, arg := range args {
		words = append(words, fmt.Sprint(arg))
	}
	cmd := exec.CommandContext(ctx, filepath.Join(c.bin, programs[newRelease]), words...)
	cmd.Env = append(os.Environ(), "AFLOAT_CLUSTER="+filepath.Join(c.dir, "cluster.json"))
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	var last string
	lines := bufio.NewScanner(out)
	for lines.Buffer(nil, 16<<20); lines.Scan(); {
		last = lines.Text()
		onLine(last)
	}
	if err = cmd.Wait(); ctx.Err() != nil {
		return fmt.Errorf("afloat %s %s, at %q: %w", words[0], words[1], last, ctx.Err())
	} else if err != nil {
		return fmt.Errorf("afloat %s %s: %w: %s", words[0], words[1], err, bytes.TrimSpace(complaint.Bytes()))
	}
	return nil
}

func (c cluster) run(ctx context.Context, args ...any) error {
	return c.follow(ctx, func(string) {}, args...)
}

// local runs a subcommand of `afloat local`.
func (c cluster) local(ctx context.Context, verb string, args ...any) error {
	return c.run(ctx, append([]any{"local", verb, "--dir", c.dir}, args...)...)
}

func (c cluster) status(ctx context.Context) (s status, err error) {
	var text []byte
	if err := c.follow(ctx, func(line string) { text = append(text, line...) }, "status", "--json"); err != nil {
		return s, err
	}
	return s, json.Unmarshal(text, &s)
}

// hosts returns none until `afloat local up` has written the cluster file.
func (c cluster) hosts() []host {
	var file struct{ Hosts []host }
	text, _ := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
	_ = json.Unmarshal(text, &file)
	return file.Hosts
}

// data returns the folder of a host's store.
func (c cluster) data(id afloat.HostID) string { return filepath.Join(c.dir, fmt.Sprint("host-", id)) }

// log returns all that a host has logged.
func (c cluster) log(id afloat.HostID) []byte {
	log, _ := os.ReadFile(c.data(id) + ".log") // it has none before its first start
	return log
}

// lastError returns the line with which a host's log says why it ended.
func (c cluster) lastError(id afloat.HostID) string {
	_, words, _ := strings.Cut(string(c.log(id)), "\nError: ")
	words, _, _ = strings.Cut(words, "\n")
	return words
}

func (c cluster) pid(id afloat.HostID) (int, error) {
	text, err := os.ReadFile(c.data(id) + ".pid")
	if pid, _ := strconv.Atoi(strings.TrimSpace(string(text))); pid > 1 {
		return pid, nil
	}
	return 0, fmt.Errorf("host %d is not running: %w", id, err)
}

func (c cluster) signal(id afloat.HostID, s syscall.Signal) error {
	pid, err := c.pid(id)
	if err != nil {
		return err
	}
	return syscall.Kill(pid, s)
}

// kill is kill -9, and returns once the host and its supervisor are gone.
func (c cluster) kill(ctx context.Context, id afloat.HostID) error {
	if err := c.signal(id, syscall.SIGKILL); err != nil {
		return err
	}
	return c.local(ctx, "stop", "--host", id)
}

// wrap writes a script that stands in for a release's program. When it is run as a
// host, it first runs that host's prelude, which may join cgroups and add flags.
// So even a host's recovery is capped, whoever has started it.
func (c cluster) wrap(release string) (string, error) {
	script := fmt.Appendf(nil, `#!/bin/sh
if [ "$1" = host ]; then
	for word; do
		[ "$flag" = --id ] && id=$word
		flag=$word
	done
	. '%s'$id.sh
fi
exec '%s' "$@"
`, filepath.Join(c.dir, "host-"), filepath.Join(c.bin, programs[release]))
	path := filepath.Join(c.dir, programs[release])
	return path, os.WriteFile(path, script, 0o755) //nolint:gosec // it must be executable
}

// setPrelude gives the shell commands that run before a host starts, and its further flags.
func (c cluster) setPrelude(id afloat.HostID, commands, flags string) error {
	return os.WriteFile(c.data(id)+".sh", fmt.Appendf(nil, "%s\nset -- \"$@\" %s\n", commands, flags), 0o644)
}
