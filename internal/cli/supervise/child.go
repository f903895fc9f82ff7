package supervise

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/fleet"
)

// CameUp is the log message for a host that has come up, after which its release is saved.
const CameUp = "the host came up"

// ending says how one run of a host ended.
type ending struct {
	cameUp  bool
	next    Release // the release that it asked to be restarted on, if any
	again   bool    // it asked for a fresh start
	unfit   bool    // it said that only another release can open the store
	retired bool    // it said that it is retired
	killed  bool    // by somebody else's SIGKILL, other than the kernel's for lack of memory
	stuck   bool    // it had come up and asked to be restarted, and was killed since it did not exit
	said    string  // why it could not start, if it has said that
	err     error   // nil if it exited with status 0
}

// run starts a release, and waits for it to exit. A release that is on trial is killed if it does not come up in time.
// Any other is not, since there is no release to fall back to. A host that has asked to be restarted is killed if it
// does not exit in time. failed names the release that failed last, if any.
func (o *Options) run(ctx context.Context, r Release, onTrial bool, failed string) ending {
	forMemory := sync.OnceValue(o.watchOOM())
	defer forMemory()
	cmd, pipe, err := o.start(ctx, r, failed)
	if err != nil {
		return ending{err: fmt.Errorf("start release %s: %w", r.Name, err)}
	}
	defer pipe.Close()
	stopNoting := o.insist("cannot write the pidfile", func() error { return o.notePID(cmd.Process.Pid) })
	o.Logger.Info("started the host", "release", r.Name, "pid", cmd.Process.Pid)

	if onTrial {
		_ = pipe.SetReadDeadline(time.Now().Add(o.UpTimeout)) // a pipe always takes a deadline
	}
	var end ending
	late := errors.Is(o.listen(pipe, r, &end), os.ErrDeadlineExceeded)
	if late {
		_ = cmd.Process.Kill() // fails only if it has exited
	}
	stopNoting()
	_ = cmd.Wait() // ProcessState has the outcome, without ctx's error mixed in

	status, _ := cmd.ProcessState.Sys().(syscall.WaitStatus)
	killed := status.Signaled() && status.Signal() == syscall.SIGKILL
	switch {
	case late && end.cameUp:
		end.stuck, end.err = true, fmt.Errorf("release %s did not exit within %v", r.Name, o.StopTimeout)
		o.Logger.Error("the host was killed", "err", end.err)
	case late:
		end.err = fmt.Errorf("release %s did not serve within %v", r.Name, o.UpTimeout)
	case killed && forMemory():
		end.err = fmt.Errorf("release %s was killed for lack of memory", r.Name)
	case !cmd.ProcessState.Success():
		end.killed = killed
		end.err = fmt.Errorf("release %s ended with %v", r.Name, cmd.ProcessState)
	case o.PIDFile != "" && end.next == Release{}:
		end.err = o.removePID()
	}
	return end
}

// start starts the host's process, and returns it with the pipe on which it reports to the supervisor.
func (o *Options) start(ctx context.Context, r Release, failed string) (*exec.Cmd, *os.File, error) {
	var more Additions
	if o.Prepare != nil {
		var err error
		if more, err = o.Prepare(ctx, o.retired); err != nil {
			return nil, nil, err
		}
	}
	ours, theirs, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer theirs.Close()
	cmd := exec.CommandContext(ctx, r.Path, o.Args...)
	cmd.Env = slices.Concat(os.Environ(), more.Env, []string{fleet.SupervisorEnv + "=" + o.names(), fleet.SupervisorFailedEnv + "=" + failed, fleet.SupervisorFailureEnv + "=" + o.failure})
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdout, os.Stderr, []*os.File{theirs}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = o.StopTimeout
	o.files[r.Name] = o.fileOf(r).Now()
	files, _ := json.Marshal(o.files) //nolint:errchkjson // plain values
	cmd.Env = append(cmd.Env, fleet.SupervisorFilesEnv+"="+string(files))
	installation, _ := json.Marshal(o.installation()) // Strings cannot fail.
	cmd.Env = append(cmd.Env, fleet.SupervisorRunningEnv+"="+r.Name, fleet.SupervisorInstallationEnv+"="+string(installation),
		fmt.Sprint(fleet.SupervisorGuessedEnv, "=", o.guessed))
	if err := cmd.Start(); err != nil {
		return nil, nil, errors.Join(err, ours.Close())
	}
	return cmd, ours, nil
}

// listen records the host's messages in end, until the host exits or the pipe's deadline passes.
func (o *Options) listen(pipe *os.File, r Release, end *ending) error {
	stopRemembering := func() {}
	defer func() { stopRemembering() }()
	lines := bufio.NewScanner(pipe)
	for lines.Scan() {
		if name, ok := strings.CutPrefix(lines.Text(), fleet.SupervisorNext); ok {
			if end.next, ok = o.installed(name); !ok {
				o.Logger.Error("the host asked for a release that is not installed", "release", name)
				end.next = r
			}
			_ = pipe.SetReadDeadline(time.Now().Add(o.StopTimeout))
		} else if text, ok := strings.CutPrefix(lines.Text(), fleet.SupervisorError); ok {
			end.said = text
		} else if lines.Text() == fleet.SupervisorAgain {
			end.again = true
		} else if lines.Text() == fleet.SupervisorUnfit {
			end.unfit = true
		} else if lines.Text() == fleet.SupervisorRetired {
			end.retired = true
		} else if lines.Text() == fleet.SupervisorUp {
			end.cameUp = true
			_ = pipe.SetReadDeadline(time.Time{})
			stopRemembering()
			stopRemembering = o.insist("cannot remember the release", func() error { return o.remember(r) })
			o.Logger.Info(CameUp, "release", r.Name)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		_, err := io.Copy(io.Discard, pipe)
		return err
	}
	return lines.Err()
}
