package replay

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/fork"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/statemachine"
)

// Serve runs some kinds' state machines for [Compare], until its input ends. Give it the process's standard input and output.
// A kind that keeps files of its own must be given an empty folder under [os.TempDir]. If a host has started the process, it runs a rehearsal's forks.
func Serve(kinds []statemachine.Kind, in io.Reader, out io.Writer) error {
	if fork.IsThisProcess() {
		return fork.Serve(kinds)
	}
	draft, err := disk.NewDraft(os.TempDir(), "afloat-replay-")
	if err != nil {
		return err
	}
	defer draft.Close()
	s := server{kinds: kinds, scratch: draft.Path}
	defer s.close()
	for requests := json.NewDecoder(in); requests.More(); {
		var req request
		if err := requests.Decode(&req); err != nil {
			return err
		}
		var r reply
		switch {
		case req.Apply != nil:
			r.Applied, r.Behind = new(afloat.GroupBackup), req.Apply.Behind
			*r.Applied, err = s.apply(req.Apply)
		case req.Backup != "":
			r.Groups, err = s.open(req.Backup)
		default:
			r, err = s.replay(req.Group, req.Index)
		}
		if err != nil {
			r = reply{Error: err.Error()}
		}
		if err := json.NewEncoder(out).Encode(r); err != nil {
			return err
		}
	}
	return nil
}

type server struct {
	kinds   []statemachine.Kind
	scratch string
	sources map[backend.GroupID]source
	// store is nil unless the backup is a host's.
	store io.Closer
}

func (s *server) close() {
	if s.store != nil {
		_ = s.store.Close() // It is only a copy.
	}
}

func (s *server) kind(name string) *statemachine.Kind {
	if i := slices.IndexFunc(s.kinds, func(k statemachine.Kind) bool { return k.Name == name }); i >= 0 {
		return &s.kinds[i]
	}
	return nil
}

func (s *server) open(path string) (groups []Group, err error) {
	var dir string
	if folder, only := fleetBackupAt(path); folder != "" {
		s.sources, err = openFleetBackup(folder, only)
	} else if dir, err = os.MkdirTemp(s.scratch, ""); err == nil { // The backend locks its own folder.
		s.sources, s.store, err = openHostBackup(path, dir)
	}
	for _, group := range slices.Sorted(maps.Keys(s.sources)) {
		if from := s.sources[group]; s.kind(from.kind) != nil {
			groups = append(groups, Group{Group: group, Snapshot: from.header.Index, Last: from.last})
		}
	}
	return groups, err
}

// replay restores a new state machine from a group's snapshot, and applies the log up to an index. It treats the whole
// log as committed, since a backup does not say how much of it is.
func (s *server) replay(group backend.GroupID, index uint64) (r reply, err error) {
	from := s.sources[group]
	kind := s.kind(from.kind)
	if kind == nil || index > from.last {
		return r, fmt.Errorf("cannot replay entry %d of group %d", index, group)
	}
	state, err := from.open()
	if err != nil {
		return r, err
	}
	defer state.Close()
	m, err := fork.Open(kind, group)
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, m.Close(true)) }()
	r.ByKind, r.Runs = kind.Checksum != nil, map[string]int{}
	for _, rule := range kind.Rules {
		r.Runs[rule] = 0
	}
	m.Divert((&counter{kind: kind, reply: &r, last: index}).apply)
	err = m.Restore(&from.header, state)
	for err == nil && m.Applied() < index && !m.IsDissolved() {
		var entries []backend.Entry
		if entries, err = from.entries(m.Applied()+1, index); err != nil {
			return r, err
		}
		if last := &entries[len(entries)-1]; last.Index == index && machine.IsCommand(last) {
			_, r.Command, _ = machine.DecodeRequest(last) // A malformed request has no command.
		}
		err = m.Apply(entries, nil)
	}
	if err == nil {
		r.State, err = fork.Checksum(m)
	}
	if marks := m.Results(); len(marks) > 0 {
		r.Results = marks[len(marks)-1].Sum
	}
	if err != nil {
		r.Failure = err.Error()
	}
	return r, nil
}

// counter counts the runs of a kind's rules for a reply, and describes those of the last entry. It implements [statemachine.Narrator].
type counter struct {
	kind    *statemachine.Kind
	reply   *reply
	last    uint64
	running *statemachine.Command
}

// mostSteps is the most runs of rules that a reply describes for one entry.
const mostSteps = 8

func (c *counter) apply(sm statemachine.StateMachine, batch []*statemachine.Command) error {
	if c.kind.Explain == nil {
		c.reply.Runs["command"] += len(batch)
		return sm.Apply(batch)
	}
	for _, c.running = range batch {
		if err := c.kind.Explain(sm, c.running, c); err != nil {
			return err
		}
	}
	return nil
}

func (c *counter) LiveLevel() uint16        { return c.running.Level }
func (c *counter) End(statemachine.Outcome) {}

func (c *counter) Begin(rule, key, input string) {
	if c.reply.Runs[rule]++; c.running.Index == c.last && len(c.reply.Steps) < mostSteps {
		c.reply.Steps = append(c.reply.Steps, fmt.Sprintf("%s %.200s", rule, fork.Describe(key, input)))
	}
}
