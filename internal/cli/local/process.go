package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/clientport"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// StopAtOnce is the signal that makes a host stop without transferring its leaderships. Use it when all other hosts
// stop too.
const StopAtOnce = syscall.SIGUSR2

const pollInterval = 10 * time.Millisecond

// lastWordsBytes is how much of the end of a log is searched for the reason why its host stopped.
const lastWordsBytes = 1 << 20

// Start starts a host, and returns when it serves. If release is "", the host keeps its last release. A host that runs
// another release is stopped first, and one that already runs this release is left alone. If the host refuses to start,
// the error has the reason from its log, and a host that was running is restarted on its previous release.
func (c *Cluster) Start(ctx context.Context, id afloat.HostID, release string) error {
	if _, err := c.Host(id); err != nil {
		return err
	}
	if release != "" {
		if _, err := c.setup.program(release); err != nil {
			return err
		}
	}
	wasServing := false
	// A host that was killed a moment ago still counts as running, but never answers.
	for c.Running(id) {
		if c.serves(ctx, id) {
			if release == "" || release == c.Release(id) {
				return nil
			}
			if err := c.Stop(ctx, id); err != nil {
				return err
			}
			wasServing = true
		} else if err := pause(ctx); err != nil {
			return fmt.Errorf("host %d is running but does not serve; see %s: %w", id, c.LogFile(id), err)
		}
	}
	logged, err := c.launch(ctx, id, release)
	if err != nil {
		return err
	}
	if err = c.awaitServing(ctx, id, logged); err == nil || !wasServing || c.Running(id) {
		return err
	}
	if back := c.Start(ctx, id, ""); back != nil {
		return errors.Join(err, back)
	}
	return fmt.Errorf("%w\nHost %d serves again, on release %s", err, id, c.Release(id))
}

// AwaitCaughtUp waits until each of a host's replicas knows a leader, and is known not to be on an old disk. That needs
// a quorum of the other hosts. If the host exits, the error has the reason from its log.
func (c *Cluster) AwaitCaughtUp(ctx context.Context, id afloat.HostID) error {
	for {
		report, err := c.Fleet().Report(ctx, id)
		if err == nil && report.Directory > 0 && len(report.Adrift) == 0 {
			if dir, err := c.Fleet().Directory(ctx); err == nil && report.Replicas.Total >= len(dir.HeldBy(id)) {
				return nil
			}
		}
		if !c.Running(id) {
			log := c.logSince(id, -lastWordsBytes)
			return fmt.Errorf("host %d has stopped: %s", id, reason(log[max(0, strings.LastIndex(log, supervise.CameUp)):]))
		}
		if stopped := pause(ctx); stopped != nil {
			return errors.Join(fmt.Errorf("host %d has not caught up: %w", id, stopped), err)
		}
	}
}

// Release returns the release that a host last came up with.
func (c *Cluster) Release(id afloat.HostID) string {
	name, _ := supervise.Remembered(c.file(id, ".release"))
	return cmp.Or(name, c.setup.Release)
}

// launch starts a host's supervisor, and returns the length that its log had before.
//
// The log is locked before it becomes the supervisor's output. The host inherits the lock, so it is held exactly as
// long as either process lives. That shows whether the process id in a pidfile still belongs to this cluster.
func (c *Cluster) launch(ctx context.Context, id afloat.HostID, release string) (logged int64, err error) {
	log, err := os.OpenFile(c.LogFile(id), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	for syscall.Flock(int(log.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		if err := pause(ctx); err != nil {
			return 0, fmt.Errorf("host %d is being started by somebody else: %w", id, err)
		}
	}
	if logged, err = log.Seek(0, io.SeekEnd); err != nil {
		return 0, err
	}
	cmd, err := c.command(id, cmp.Or(release, c.Release(id)))
	if err != nil {
		return 0, err
	}
	cmd.Stdout, cmd.Stderr = log, log
	if c.tied {
		if cmd.Stdin, err = tie(); err != nil {
			return 0, err
		}
	}
	if err := cmd.Start(); err != nil {
		return 0, fmt.Errorf("start host %d: %w", id, err)
	}
	go cmd.Wait() //nolint:errcheck // only to reap it, should we outlive it
	return logged, os.WriteFile(c.file(id, ".supervisor"), fmt.Appendln(nil, cmd.Process.Pid), 0o644)
}

// tie returns the read end of a pipe that reaches EOF when this process exits, since nothing else closes its write end.
var tie = sync.OnceValues(func() (*os.File, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	var ends [2]int
	if err := syscall.Pipe(ends[:]); err != nil {
		return nil, err
	}
	syscall.CloseOnExec(ends[0])
	syscall.CloseOnExec(ends[1])
	return os.NewFile(uintptr(ends[0]), "tie"), nil
})

func (c *Cluster) command(id afloat.HostID, release string) (*exec.Cmd, error) {
	program, err := c.setup.program(release)
	if err != nil {
		return nil, err
	}
	args := []string{
		"supervise", "--revive=false", fmt.Sprint("--tied=", c.tied), "--start", release,
		"--state", c.file(id, ".release"), "--pidfile", c.file(id, ".pid"),
	}
	for _, r := range c.setup.Releases {
		args = append(args, "--release", r.Name+"="+r.Path)
	}
	args = append(args, "--", "host", "--cluster", c.foundingFile(), "--id", fmt.Sprint(id))
	if h, _ := c.Host(id); int(id) > c.setup.Founders {
		args = append(args, "--zone", h.Zone, "--data", h.Data, "--raft", h.Raft, "--client", h.Client, "--admin", h.Admin)
		for _, earlier := range c.Hosts()[c.setup.Founders : id-1] { // the file lists only the founders, which may all be retired
			args = append(args, "--join", earlier.Admin)
		}
	}
	cmd := exec.Command(program, slices.Concat(args, c.setup.HostArgs, c.setup.ArgsByHost[id])...)
	// Hosts that each believe they have the whole machine waste it on idle spinning.
	share := fmt.Sprint("GOMAXPROCS=", max(2, runtime.NumCPU()/len(c.Hosts())))
	cmd.Env = slices.Concat([]string{share, UnmarkedWritesEnv + "=" + c.setup.Unmarked}, os.Environ(), c.setup.Env, []string{KeepDoorEnv + "=" + c.doorFile(id, "")})
	cmd.Dir = c.Dir
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd, nil
}

func (c *Cluster) awaitServing(ctx context.Context, id afloat.HostID, logged int64) error {
	for {
		log := c.logSince(id, logged)
		// Check the log too, since an unrelated process on the same ports could be answering.
		if strings.Contains(log, supervise.CameUp) && c.serves(ctx, id) {
			return nil
		}
		if !c.Running(id) {
			why := reason(c.logSince(id, logged))
			if strings.Contains(why, clientport.ErrNoDoor.Error()) {
				log := readSince(c.DoorLogFile(id), -lastWordsBytes)
				why = reason(log[max(0, strings.LastIndex(log, "\nError: ")):])
			}
			return fmt.Errorf("host %d did not start: %s", id, why)
		}
		if err := pause(ctx); err != nil {
			return fmt.Errorf("host %d does not serve yet; see %s: %w", id, c.LogFile(id), err)
		}
	}
}

func (c *Cluster) serves(ctx context.Context, id afloat.HostID) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_, err := c.Fleet().Report(ctx, id)
	return err == nil
}

func (c *Cluster) logSince(id afloat.HostID, offset int64) string {
	return readSince(c.LogFile(id), offset)
}

// readSince returns a file's contents from offset on. A negative offset counts from the end.
func readSince(path string, offset int64) string {
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	if offset < 0 {
		offset, _ = f.Seek(offset, io.SeekEnd) // 0 if the log is shorter
	}
	b, _ := io.ReadAll(io.NewSectionReader(f, offset, 16<<20))
	return string(b)
}

// reason extracts the host's panic or final error from its log. It cuts off the supervisor's own error, which follows.
func reason(log string) string {
	for _, marker := range []string{"\npanic: ", "\nError: "} {
		if _, words, ok := strings.Cut("\n"+log, marker); ok {
			words, _, _ = strings.Cut(words, "\nError: ")
			words, _, _ = strings.Cut(words, "\ntime=")
			return strings.TrimSpace(words)
		}
	}
	return "it exited without a word"
}

// Running tells whether the host, or its supervisor, is alive.
func (c *Cluster) Running(id afloat.HostID) bool { return isLocked(c.LogFile(id), syscall.LOCK_SH) }

// isLocked reports whether flock with the mode how fails on a log, which means that a process still has it as its
// output.
func isLocked(path string, how int) bool {
	log, err := os.Open(path)
	if err != nil {
		return false
	}
	defer log.Close()
	if err := syscall.Flock(int(log.Fd()), how|syscall.LOCK_NB); err != nil {
		return true
	}
	_ = syscall.Flock(int(log.Fd()), syscall.LOCK_UN) // unlock explicitly, since a forked child may hold the descriptor
	return false
}

// PID returns the process id of a running host.
func (c *Cluster) PID(id afloat.HostID) (int, error) { return c.readPID(id, ".pid") }

func (c *Cluster) readPID(id afloat.HostID, suffix string) (int, error) {
	pid := pidIn(c.file(id, suffix))
	if pid <= 1 || !c.Running(id) {
		return 0, fmt.Errorf("host %d is not running", id)
	}
	return pid, nil
}

// pidIn returns the process id in a file, or 0 if the file holds no number.
func pidIn(path string) int {
	b, _ := os.ReadFile(path)
	pid, _ := strconv.Atoi(strings.TrimSpace(string(b)))
	return pid
}

// Signal sends a signal to a host, and not to its supervisor.
func (c *Cluster) Signal(id afloat.HostID, sig syscall.Signal) error {
	pid, err := c.PID(id)
	if err != nil {
		return err
	}
	return syscall.Kill(pid, sig)
}

// Stop has a host transfer its leaderships and exit, and returns once it is gone. It does nothing if the host is down.
// The host's proxy keeps serving.
func (c *Cluster) Stop(ctx context.Context, id afloat.HostID) error {
	return c.end(ctx, id, syscall.SIGTERM, syscall.SIGCONT)
}

// Kill is kill -9, and returns once the host is gone. It stays down until it is started.
func (c *Cluster) Kill(ctx context.Context, id afloat.HostID) error {
	// Kill the host first, so that its supervisor reaps it. The host may be between two releases, so the supervisor
	// must be stopped too.
	_ = c.Signal(id, syscall.SIGKILL)
	return c.end(ctx, id, StopAtOnce, syscall.SIGTERM)
}

// end signals a host and its supervisor, which form a process group, until both are gone.
func (c *Cluster) end(ctx context.Context, id afloat.HostID, signals ...syscall.Signal) error {
	if _, err := c.Host(id); err != nil {
		return err
	}
	for signalled := 0; c.Running(id); {
		if group, err := c.readPID(id, ".supervisor"); err == nil && group != signalled {
			signalled = group
			for _, sig := range signals {
				if err := syscall.Kill(-group, sig); err != nil && !errors.Is(err, syscall.ESRCH) {
					return fmt.Errorf("signal host %d: %w", id, err)
				}
			}
		}
		if err := pause(ctx); err != nil {
			return fmt.Errorf("host %d has not stopped yet; see %s: %w", id, c.LogFile(id), err)
		}
	}
	return removeFiles(c.file(id, ".supervisor"))
}

func pause(ctx context.Context) error {
	select {
	case <-time.After(pollInterval):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func removeFiles(paths ...string) error {
	var errs []error
	for _, path := range paths {
		errs = append(errs, os.RemoveAll(path))
	}
	return errors.Join(errs...)
}
