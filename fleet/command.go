package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"text/template"
	"time"

	"github.com/afloat-raft/afloat"
)

// OpenCommand records a run of [Rollout.RestartCommand] that may still stop its host.
//
// Such a command cannot be fenced, since the host cannot refuse it, and it may stall for any time. So a controller
// records the command in the [Claim] before running it, which a superseded controller cannot do. Every later
// controller inherits the record, and restarts neither that host nor its peers.
type OpenCommand struct {
	Driver  string        `json:"driver"`
	Host    afloat.HostID `json:"host"`
	Release string        `json:"release"`
	// Boot identifies the start of the host's process that the command is to stop, or is 0 if the host was down.
	Boot uint64 `json:"boot,string"`
}

// spent reports whether the command has taken effect: the host has restarted, and runs the requested release. A crash
// is not mistaken for that, since it does not change the release.
func (c OpenCommand) spent(s *survey) bool {
	r := s.reports[c.Host]
	return r != nil && r.Boot != c.Boot && r.name() == c.Release
}

func (c OpenCommand) warning() string {
	return fmt.Sprintf("the restart command that %s ran for host %d may yet stop it; wait until that host is on %s, "+
		"or end that driver and its command, and run the rollout with --forget-commands", c.Driver, c.Host, c.Release)
}

// threat returns an error if one of the restart commands could still stop a host of these groups.
func (s *survey) threat(commands []OpenCommand, groups []Placement) error {
	for _, c := range commands {
		if !c.spent(s) && slices.ContainsFunc(groups, func(p Placement) bool { return p.Has(c.Host) }) {
			return errors.New(c.warning())
		}
	}
	return nil
}

// strays returns the restart commands whose controller no longer holds the fencing lock, so that nobody is waiting for
// their outcome.
func (c *Claim) strays() []OpenCommand {
	if c == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Commands), func(open OpenCommand) bool { return c.Held && open.Driver == c.Driver })
}

// closeCommands drops the restart commands for which over is true, and returns the remaining commands of earlier
// controllers. The next heartbeat records the change.
func (d *driver) closeCommands(over func(OpenCommand) bool) []OpenCommand {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.claim.Commands = slices.DeleteFunc(d.claim.Commands, over)
	return slices.DeleteFunc(slices.Clone(d.claim.Commands), func(c OpenCommand) bool { return c.Driver == d.claim.Driver })
}

// commandRestart records the operator's restart command in the fencing lock's state, and runs it. The caller must call
// seen once it sees that the host has restarted.
func (j *hostJob) commandRestart(ctx context.Context, goal Goal, boot uint64) (seen func(), err error) {
	j.mu.Lock()
	open := OpenCommand{Driver: j.claim.Driver, Host: j.id, Release: goal.name(), Boot: boot}
	j.claim.Commands = append(j.claim.Commands, open)
	j.mu.Unlock()
	seen = func() { j.closeCommands(func(c OpenCommand) bool { return c == open }) }

	// Both the safety check and the confirmation that this controller holds the fencing lock must be recent, and either
	// can be slow, so repeat until both are.
	err = retry(ctx, j.patience, func() error {
		if err := j.lookAgain(ctx, j.report == nil); err != nil {
			return final(err)
		}
		if err := j.confirm(ctx); err != nil || !j.spared.stale(freshLook) {
			return err
		}
		return fmt.Errorf("the directory is so slow to confirm the claim that host %d would be restarted on old reports", j.id)
	})
	if err != nil {
		seen()
		j.undrain(ctx)
		return nil, err
	}
	limited, cancel := context.WithTimeout(ctx, j.StartTimeout)
	defer cancel()
	if err := j.runCommand(limited, goal); err != nil {
		if limited.Err() == nil { // after a timeout only the shell was killed, and its children may still act
			seen()
			j.undrain(ctx)
		}
		return nil, fmt.Errorf("host %d %w on %s: %w", j.id, errNotUp, goal.describeProgram(), err)
	}
	return seen, nil
}

// restartFields are what a restart command can use.
type restartFields struct {
	Host
	Release, Build string
}

func parseRestartCommand(text string) (*template.Template, error) {
	if text == "" {
		return nil, nil //nolint:nilnil // there is none
	}
	t, err := template.New("restart command").Parse(text)
	if err == nil {
		err = t.Execute(io.Discard, restartFields{})
	}
	if err != nil {
		return nil, final(err)
	}
	return t, nil
}

// plainWord matches the values from the fleet directory that may be put into a shell command. A host enrols itself in
// the directory, and must not be able to inject commands on the operator's machine that way.
var plainWord = regexp.MustCompile(`^([A-Za-z0-9\[][A-Za-z0-9_.:/@%+=\[\]-]*)?$`)

func (j *hostJob) runCommand(ctx context.Context, goal Goal) error {
	release, build := goal.Program()
	if _, bare, exact := strings.Cut(build, "/"); exact {
		build = bare
	}
	if !strings.Contains(j.RestartCommand, "Build") { // an application may name its builds in any way
		build = ""
	}
	h, _ := j.known.Load().Host(j.id)
	for _, word := range append(h.addresses(), h.Zone, release, build) {
		if !plainWord.MatchString(word) {
			return fmt.Errorf("%q is not safe to put in a command", word)
		}
	}
	if listed, ok := j.cluster.Host(j.id); ok {
		h.Data, h.Pidfile = listed.Data, listed.Pidfile
	}
	var line strings.Builder
	if err := j.command.Execute(&line, restartFields{h, release, build}); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "sh", "-c", line.String()) //nolint:gosec // the operator's own command
	cmd.WaitDelay = time.Second                                // it may leave the host running with its output open
	out, err := cmd.CombinedOutput()
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("`%s`: %w: %s", line.String(), err, bytes.TrimSpace(out[max(0, len(out)-400):]))
	}
	return nil
}
