// Package replay runs the log in a backup through two builds of an application, and finds the first command on which
// they differ. It needs no cluster, so it can be run before any rollout.
//
// Each build runs as a separate process, which is started with the single argument [Argument], and then calls [Main] or
// [Serve]. [Compare] starts the two, and is what `afloat replay` runs. A host whose program imports this package starts
// that program in the same way, to run the copies of groups in a rehearsal.
package replay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/fork"
)

// Argument is the one argument with which [Compare], or a host that rehearses, starts a program.
const Argument = fork.Argument

// request is one line of JSON to a program. The first names the backup. Each later one asks for a group's outcome at an index.
// Builds of different ages exchange these, so no field may change its meaning.
type request struct {
	Backup string          `json:"backup,omitempty"`
	Group  backend.GroupID `json:"group,omitempty"`
	Index  uint64          `json:"index,omitempty"`
	// Apply is a request of its own, which needs no earlier one: it asks the program to apply an archive's log
	// (apply.go). The reply has Applied.
	Apply *timeline.Job `json:"apply,omitempty"`
}

type reply struct {
	Error string `json:"error,omitempty"`
	// Groups answers the first request. It has the groups of the kinds that the program knows.
	Groups []Group `json:"groups,omitempty"`
	outcome
	// Command is the command at the requested index, if that entry has one.
	Command []byte `json:"command,omitempty"`
	// Runs and Steps are as in [Group].
	Runs  map[string]int `json:"runs,omitempty"`
	Steps []string       `json:"steps,omitempty"`

	Applied *afloat.GroupBackup `json:"applied,omitempty"`
	// Behind confirms that of the job, which a program of version 0.1.0 ignores.
	Behind bool `json:"behind,omitempty"`
}

// outcome is what a build has computed from a group's snapshot, and its log up to some entry.
type outcome struct {
	// State is the checksum of the state, and Results is the sum of the hashes of all results so far.
	State   string `json:"state,omitempty"`
	ByKind  bool   `json:"by_kind,omitempty"`
	Results uint32 `json:"results,omitempty"`
	// Failure, unless "", says why the state machine has not reached that entry.
	Failure string `json:"failure,omitempty"`
}

// Group is the result of replaying one group.
type Group struct {
	Group backend.GroupID `json:"group"`
	// The backup has a snapshot of the entries up to Snapshot, and the log from there to Last.
	Snapshot uint64 `json:"snapshot"`
	Last     uint64 `json:"last"`
	// Runs counts the runs of each of the kind's rules in that log. It has 0 for a declared rule that has not run.
	Runs map[string]int `json:"runs,omitempty"`
	// Uncompared says what could not be compared, and why. It is usually "".
	Uncompared string `json:"uncompared,omitempty"`
	// Difference is "" if the builds agree. Otherwise it says how they differ at the entry at Index, whose command is
	// Command. If Index equals Snapshot, they differ as soon as they have restored the snapshot.
	Difference string `json:"difference,omitempty"`
	Index      uint64 `json:"index,omitempty"`
	Command    []byte `json:"command,omitempty"`
	// Steps describes the rules that Command has run, if the kind has an Explain function.
	Steps []string `json:"steps,omitempty"`
}

// Compare replays each group in a backup through two programs, which write their messages to stderr. backup is the file
// of a host's backup, the folder of a fleet's, or one group's file in such a folder. For a host's backup, each program
// keeps a copy in [os.TempDir] meanwhile.
func Compare(ctx context.Context, backup, oldProgram, newProgram string, stderr io.Writer) ([]Group, error) {
	var builds pair
	for i, program := range []string{oldProgram, newProgram} {
		p, err := start(ctx, program, stderr)
		if err != nil {
			return nil, err
		}
		defer p.stop()
		builds[i] = p
	}
	opened, err := builds.ask(request{Backup: backup})
	if err != nil {
		return nil, err
	}
	groups := opened[0].Groups
	if len(groups) == 0 {
		return nil, fmt.Errorf("%s has no group of a kind that %s knows", backup, oldProgram)
	}
	for i := range groups {
		g := &groups[i]
		if !slices.ContainsFunc(opened[1].Groups, func(other Group) bool { return other.Group == g.Group }) {
			g.Difference, g.Index = "the new build does not know the group's kind", g.Snapshot
		} else if err := builds.compare(g); err != nil {
			return nil, fmt.Errorf("group %d: %w", g.Group, err)
		}
	}
	return groups, nil
}

// pair is the old build and the new one.
type pair [2]*process

func (p pair) ask(req request) (replies [2]reply, err error) {
	var both errgroup.Group
	for i := range p {
		both.Go(func() (err error) {
			replies[i], err = p[i].ask(req)
			return err
		})
	}
	err = both.Wait()
	return replies, err
}

// compare compares the builds at the end of a group's log. If they differ there, it bisects the log to find the first
// entry at which they do.
func (p pair) compare(g *Group) error {
	end, err := p.ask(request{Group: g.Group, Index: g.Last})
	if err != nil {
		return err
	}
	if end[0].Failure != "" {
		return errors.New("the old build fails: " + end[0].Failure)
	}
	if g.Runs = end[0].Runs; end[0].outcome == end[1].outcome {
		return nil
	}
	// Run the old build again. Whatever it does not reproduce itself cannot be held against the new build.
	again, err := p[0].ask(request{Group: g.Group, Index: g.Last})
	if err != nil {
		return err
	}
	states, results := again.State == end[0].State && end[0].ByKind == end[1].ByKind, again.Results == end[0].Results
	if !results {
		g.Uncompared = "the old build gives other results each time"
	} else if !states {
		g.Uncompared = "the old build writes another snapshot each time, or only one build has a Kind.Checksum"
	}
	difference := func(at [2]reply) string {
		switch {
		case at[1].Failure != "":
			return "the new build fails: " + at[1].Failure
		case states && at[0].State != at[1].State:
			return "the states differ"
		case results && at[0].Results != at[1].Results:
			return "the results differ"
		}
		return ""
	}
	if difference(end) == "" {
		return nil
	}
	g.Index = g.Last
	for low := g.Snapshot; low < g.Index; {
		middle := low + (g.Index-low)/2
		at, err := p.ask(request{Group: g.Group, Index: middle})
		if err != nil {
			return err
		}
		if difference(at) == "" {
			low = middle + 1
		} else {
			g.Index, end = middle, at
		}
	}
	g.Difference, g.Command, g.Steps = difference(end), end[0].Command, end[0].Steps
	return nil
}

// process is a program that runs [Serve].
type process struct {
	cmd     *exec.Cmd
	in      io.WriteCloser
	replies *json.Decoder
}

func start(ctx context.Context, program string, stderr io.Writer, environment ...string) (*process, error) {
	cmd := exec.CommandContext(ctx, program, Argument)
	cmd.Stderr, cmd.Env = stderr, append(cmd.Environ(), environment...)
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	cmd.Cancel, cmd.WaitDelay = in.Close, stopTime // The end of its input lets the program delete its copy of the backup.
	return &process{cmd, in, json.NewDecoder(out)}, cmd.Start()
}

// stopTime is how long a program has to end by itself once the comparison is cancelled.
const stopTime = 5 * time.Second

func (p *process) ask(req request) (r reply, err error) {
	if err = json.NewEncoder(p.in).Encode(req); err == nil {
		err = p.replies.Decode(&r)
	}
	switch {
	case err != nil:
		return r, fmt.Errorf("%s gives no answer; it must call replay.Serve when it is started with %s, which no build up to 4e5f285d does: %w", p.cmd.Path, Argument, err)
	case r.Error != "":
		return r, fmt.Errorf("%s: %s", p.cmd.Path, r.Error)
	}
	return r, nil
}

func (p *process) stop() {
	_ = p.in.Close()
	_ = p.cmd.Wait() // Whatever has gone wrong has shown in a reply.
}
