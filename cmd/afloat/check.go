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

// A running host has long read its files, and another build may read them otherwise. So before a host is stopped, the program
// that is to follow it checks the real arguments and files. See journal/design/checking-before-a-restart.md.

const (
	// checkTimeout bounds a program's check. One that takes longer gives no verdict.
	checkTimeout = 20 * time.Second
	// refusalTime is for how long a refusal holds, since its cause may lie in no file that is watched.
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

// startChecker asks a supervisor's programs whether they could start. It asks one again only once some file has changed.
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
	// This process may have been given more arguments, by a script that stands in for its release.
	c := &startChecker{supervisor: supervisor, args: os.Args[1:], verdicts: map[string]startVerdict{}}
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", os.Getppid()))
	if _, args, found := strings.Cut(strings.TrimSuffix(string(line), "\x00"), "\x00--\x00host\x00"); found {
		c.args = strings.Split("host\x00"+args, "\x00")
	}
	return c
}

// check is [fleet.Options.Check].
func (c *startChecker) check(ctx context.Context, release string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	program, _ := exec.LookPath(c.supervisor.Path(release)) // Reports name a program that is missing.
	v, known := c.verdicts[program]
	if known && v.stamps == stampsOf(v.files) && (v.err == nil || time.Since(v.at) < refusalTime) {
		return v.err
	}
	v = startVerdict{files: append(c.inputFiles(), program)}
	v.stamps = stampsOf(v.files)
	var judged bool
	if judged, v.err = askProgram(ctx, program, c.args); !judged {
		// If that program then fails, the supervisor comes back to this one.
		judged, v.err = askProgram(ctx, "/proc/self/exe", c.args)
	}
	if v.at = time.Now(); judged {
		c.verdicts[program] = v
	}
	return v.err
}

// inputFiles returns those that a start would read now, as far as the arguments can be made out.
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

// askProgram runs only a build of this command, since a script might do anything with the arguments. judged is false if there is no verdict.
func askProgram(ctx context.Context, program string, args []string) (judged bool, refusal error) {
	theirs, err := buildinfo.ReadFile(program)
	if ours, ok := debug.ReadBuildInfo(); err != nil || !ok || theirs.Path != ours.Path {
		return false, nil
	}
	judged, complaint := runCheck(ctx, program, args, "--check")
	if strings.HasPrefix(complaint, "unknown flag: --check") {
		// 4e5f285d reads all of its files before it listens for operators, and opens its store only after that. So it is given an address that is none.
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
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool {        // It must not speak to the supervisor or the door.
		name, _, _ := strings.Cut(setting, "=")
		return slices.Contains([]string{fleet.SupervisorEnv, clientport.Env}, name)
	})
	out, err := cmd.CombinedOutput()
	if _, said, found := strings.Cut("\n"+string(out), "\nError: "); found && cmd.ProcessState.ExitCode() == 1 {
		return true, cmp.Or(strings.TrimSpace(said), err.Error())
	}
	return err == nil, ""
}
