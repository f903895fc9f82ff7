package main

import (
	"cmp"
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/clientport"
	"github.com/afloat-raft/afloat/kv"
)

// A running host read its configuration files long ago, and another build may read them differently. So before a host
// is stopped, the program that will replace it checks the real arguments and files. See
// journal/design/checking-before-a-restart.md.

const (
	// checkTimeout limits a program's check. A check that takes longer gives no verdict.
	checkTimeout = 20 * time.Second
	// refusalTime is how long a failed check is cached. It must expire, since its cause may not be in any watched file.
	refusalTime = 10 * time.Second
)

// check is `afloat host --check`. It opens no store and no port.
func (s *hostSettings) check(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.config.Logger = slog.New(slog.DiscardHandler)
	if err := s.resolve(); err != nil {
		return err
	}
	if _, _, err := s.doorOptions(ctx); err != nil {
		return err
	}
	s.config.Kinds = []afloat.Kind{kv.Kind(serviceLevel)}
	return fleet.Check(s.config, fleet.Options{Cluster: s.cluster, Join: s.join, Self: s.self, Listen: s.listenAdmin})
}

// startChecker asks a supervisor's programs whether they could start. It caches each answer until one of the input
// files changes.
type startChecker struct {
	supervisor *fleet.Supervisor
	args       []string

	mu       sync.Mutex
	verdicts map[string]startVerdict // by the program's path
}

type startVerdict struct {
	err    error
	at     time.Time
	files  []string
	stamps string
}

func newStartChecker(supervisor *fleet.Supervisor) *startChecker {
	// Prefer the arguments on the supervisor's command line, since a wrapper script for this release may have added
	// others.
	c := &startChecker{supervisor: supervisor, args: os.Args[1:], verdicts: map[string]startVerdict{}}
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", os.Getppid()))
	if _, args, found := strings.Cut(strings.TrimSuffix(string(line), "\x00"), "\x00--\x00host\x00"); found {
		c.args = strings.Split("host\x00"+args, "\x00")
	}
	return c
}

// check returns an error if the program of a release could not start with this host's arguments and files. It
// implements [fleet.Options.Check].
func (c *startChecker) check(ctx context.Context, release string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	program, _ := exec.LookPath(c.supervisor.Path(release)) // A missing program is reported elsewhere.
	v, known := c.verdicts[program]
	if known && v.stamps == stampsOf(v.files) && (v.err == nil || time.Since(v.at) < refusalTime) {
		return v.err
	}
	v = startVerdict{files: append(c.inputFiles(), program)}
	v.stamps = stampsOf(v.files)
	var judged bool
	if judged, v.err = askProgram(ctx, program, c.args); !judged {
		// The program gave no verdict, so check this one instead. The supervisor falls back to it if that program
		// fails.
		judged, v.err = askProgram(ctx, "/proc/self/exe", c.args)
	}
	if v.at = time.Now(); judged {
		c.verdicts[program] = v
	}
	return v.err
}

// inputFiles returns the files that a starting host would read now, as far as the arguments can be parsed.
func (c *startChecker) inputFiles() []string {
	s, _ := readHostArgs(c.args[1:])
	files := []string{s.configFile, s.clusterFile, s.passwordFile, s.passwordFile + ".next"}
	if s.cluster.Certs != "" {
		inFolder, _ := filepath.Glob(filepath.Join(fleet.HostCerts(s.cluster.Certs, s.config.ID), "*"))
		files = append(files, inFolder...)
	}
	return files
}

func stampsOf(files []string) string {
	var stamps strings.Builder
	for _, file := range files {
		if info, err := os.Stat(file); err == nil {
			fmt.Fprintln(&stamps, file, info.Size(), info.ModTime().UnixNano(), info.Mode())
		}
	}
	return stamps.String()
}

// askProgram runs a program's check. It runs only a build of this same command, since a script might do anything with
// the arguments. judged is false if there is no verdict.
func askProgram(ctx context.Context, program string, args []string) (judged bool, refusal error) {
	theirs, err := buildinfo.ReadFile(program)
	if ours, ok := debug.ReadBuildInfo(); err != nil || !ok || theirs.Path != ours.Path {
		return false, nil
	}
	judged, complaint := runCheck(ctx, program, args, "--check")
	if strings.HasPrefix(complaint, "unknown flag: --check") {
		// Version 0.0.6 (4e5f285d) has no --check. It reads all of its files before it opens the admin port, and opens
		// its store only after that. So it is given an invalid admin address, and passes if it fails on that.
		judged, complaint = runCheck(ctx, program, args, "--listen-admin=check")
		if strings.Contains(complaint, "listen for operators") {
			complaint = ""
		}
	}
	if complaint == "" {
		return judged, nil
	}
	return true, errors.New(complaint)
}

func runCheck(ctx context.Context, program string, args []string, flag string) (judged bool, complaint string) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, append(slices.Clip(args), flag)...) //nolint:gosec // the supervisor's own program and arguments
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool {        // The check must not contact the supervisor or the proxy.
		name, _, _ := strings.Cut(setting, "=")
		return slices.Contains([]string{fleet.SupervisorEnv, clientport.Env}, name)
	})
	out, err := cmd.CombinedOutput()
	if _, said, found := strings.Cut("\n"+string(out), "\nError: "); found && cmd.ProcessState.ExitCode() == 1 {
		return true, cmp.Or(strings.TrimSpace(said), err.Error())
	}
	return err == nil, ""
}
