package fork

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/statemachine"
	"github.com/afloat-raft/afloat/status"
)

// IsThisProcess reports whether [Start] has started this process.
func IsThisProcess() bool { return os.Getenv(variable) != "" }

// Serve runs forks of some kinds until the host closes its pipe. If a fork hangs or takes too much memory, it ends the process.
func Serve(kinds []statemachine.Kind) error {
	requests, replies := gob.NewDecoder(os.NewFile(3, "requests")), gob.NewEncoder(os.NewFile(4, "replies"))
	s := server{kinds: kinds, forks: map[backend.GroupID]*fork{}, guard: startGuard(replies)}
	for {
		var req request
		if err := requests.Decode(&req); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.guard.reply(s.answer(&req)); err != nil {
			return err
		}
	}
}

type server struct {
	kinds []statemachine.Kind
	forks map[backend.GroupID]*fork
	guard *guard
}

// fork is the copy of one group's state machine.
type fork struct {
	group   backend.GroupID
	machine *machine.Machine
	guard   *guard
	// live is the group's real application level.
	live    uint16
	digests map[string]uint64
	// ran has the commands of the present batch, and begun is the step that is running. repeats is [Batch.Repeats].
	ran     []command
	begun   step
	repeats bool
}

func (s *server) answer(req *request) (r Reply) {
	var err error
	s.guard.begin(place{group: req.Group})
	switch f := s.forks[req.Group]; {
	case req.Load != nil:
		err = s.load(req.Group, req.Load)
	case req.Run != nil:
		err = f.run(req.Run, &r)
	case req.Sum:
		r.Checksum, err = Checksum(f.machine)
	default:
		r.Kinds = map[string]Kind{}
		for i := range s.kinds {
			k := &s.kinds[i]
			r.Kinds[k.Name] = Kind{Level: max(k.Level, 1), OnDisk: k.New == nil, Comparable: k.EqualSnapshots || k.Checksum != nil, Rules: k.Rules}
		}
	}
	if stack := machine.StackOf(err); stack != nil {
		_, frames, _ := strings.Cut(string(stack), "\npanic(")
		r.Stopped = s.guard.fault(status.Panicked, fmt.Sprint(errors.Unwrap(err), "\n", topOf(frames, 2)))
	} else if err != nil {
		r.Stopped = s.guard.fault(status.Failed, err.Error())
	}
	return r
}

// Open opens a state machine under a random cluster id. If it met the files of a real replica, it would therefore
// refuse them, and never change or delete them.
func Open(kind *statemachine.Kind, group backend.GroupID) (*machine.Machine, error) {
	cluster := rand.Uint64()
	bound := kind.Bind(context.Background(), func(backend.GroupID) statemachine.Replica {
		return statemachine.Replica{Cluster: cluster, Group: group}
	})
	m := machine.New(&bound, machine.History{Cluster: cluster, Group: group}, new(raft.DefaultLimits()), slog.New(slog.DiscardHandler))
	return m, m.Open()
}

// Checksum hashes a machine's state, as replicas do to compare theirs.
func Checksum(m *machine.Machine) (string, error) {
	write, err := m.CaptureChecksum()
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	err = write(hash)
	return hex.EncodeToString(hash.Sum(nil)), err
}

func (s *server) load(group backend.GroupID, state *State) error {
	kind := &s.kinds[slices.IndexFunc(s.kinds, func(k statemachine.Kind) bool { return k.Name == state.Kind })]
	if kind.New != nil {
		s.guard.allow(state.Header.Size)
	}
	file, err := os.Open(state.File)
	if err != nil {
		return err
	}
	defer file.Close()
	f := &fork{group: group, guard: s.guard, live: state.Header.Levels.Active.App, digests: map[string]uint64{}}
	if f.machine, err = Open(kind, group); err != nil {
		return err
	}
	s.forks[group] = f
	f.machine.Divert(f.apply)
	return f.machine.Restore(&state.Header, file)
}

func (f *fork) run(b *Batch, r *Reply) error {
	var expected []command
	if b.Level != 0 {
		if err := gob.NewDecoder(bytes.NewReader(b.Expected)).Decode(&expected); err != nil {
			return err
		}
	}
	f.repeats = b.Repeats
	first, _ := slices.BinarySearchFunc(b.Entries, b.After+1, func(e backend.Entry, index uint64) int { return cmp.Compare(e.Index, index) })
	err := f.machine.Apply(b.Entries[:first], nil)
	if f.ran = nil; err == nil && first < len(b.Entries) && f.machine.Level().App < b.Level {
		f.guard.begin(place{group: f.group, rule: "raising the level"})
		err = f.machine.Raise(b.Level)
	}
	if err == nil {
		err = f.machine.Apply(b.Entries[first:], nil)
	}
	for _, c := range f.ran {
		for i := range c.Steps {
			s := &c.Steps[i]
			f.digests[s.Rule] = xxhash.Sum64(fmt.Appendf(nil, "%d %q %q", f.digests[s.Rule], s.Result, s.Effects))
		}
		if b.Level != 0 {
			r.compare(f.group, stepsAt(expected, c.Index), c)
		}
	}
	if r.Digests = f.digests; b.Level != 0 || err != nil {
		return err
	}
	var steps bytes.Buffer
	err = gob.NewEncoder(&steps).Encode(f.ran)
	r.Steps = steps.Bytes()
	return err
}

func stepsAt(commands []command, index uint64) []step {
	if i, found := slices.BinarySearchFunc(commands, index, func(c command, index uint64) int { return cmp.Compare(c.Index, index) }); found {
		return commands[i].Steps
	}
	return nil
}

// apply runs the commands one at a time, so that a fault can be put down to one.
func (f *fork) apply(sm statemachine.StateMachine, batch []*statemachine.Command) error {
	explain := f.machine.Kind().Explain
	if explain == nil {
		explain = explainBytes
	}
	for _, c := range batch {
		f.guard.begin(place{group: f.group, index: c.Index})
		f.ran, c.Repeated = append(f.ran, command{Index: c.Index}), f.repeats
		if err := explain(sm, c, f); err != nil {
			return err
		}
	}
	f.guard.begin(place{group: f.group})
	return nil
}

// explainBytes is the default for a kind without an Explain function. It reports each command as one step, described by
// its raw bytes.
func explainBytes(sm statemachine.StateMachine, c *statemachine.Command, n statemachine.Narrator) error {
	n.Begin("command", "", fmt.Sprintf("%.400q", c.Data))
	err := sm.Apply([]*statemachine.Command{c})
	if err == nil && c.Requests == nil { // Replicas need not agree on the result of a command that runs alone.
		n.End(statemachine.Outcome{Result: fmt.Sprintf("%q", c.Result)})
	}
	return err
}

// LiveLevel implements [statemachine.Narrator], as Begin and End do.
func (f *fork) LiveLevel() uint16 { return f.live }

func (f *fork) Begin(rule, key, input string) {
	f.begun = step{Rule: rule, Key: clip(key), Input: clip(Describe(key, input))}
	f.guard.begin(place{group: f.group, index: f.ran[len(f.ran)-1].Index, rule: rule, input: f.begun.Input})
}

func (f *fork) End(o statemachine.Outcome) {
	s, c := f.begun, &f.ran[len(f.ran)-1]
	s.Result = clip(o.Result)
	for _, line := range o.Effects {
		s.Effects = append(s.Effects, clip(line))
	}
	for _, line := range o.Broken {
		s.Broken = append(s.Broken, clip(line))
	}
	c.Steps = append(c.Steps, s)
	f.guard.begin(place{group: f.group, index: c.Index})
}

// Describe formats a step's key and input for a report.
func Describe(key, input string) string {
	if key == "" {
		return input
	}
	return strings.TrimSuffix(fmt.Sprintf("at %q, %s", key, input), ", ")
}

// maxTextBytes bounds each text of a step.
const maxTextBytes = 400

// clip shortens a long text. The result includes a hash of the whole text, so that different texts stay different.
func clip(text string) string {
	if len(text) <= maxTextBytes {
		return text
	}
	return fmt.Sprintf("%s... (%d bytes, hash %x)", strings.ToValidUTF8(text[:maxTextBytes], ""), len(text), xxhash.Sum64String(text))
}
