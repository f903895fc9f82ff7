package kit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/statemachine"
)

// scratchCacheBytes is the cache size of a throwaway copy of a group, on which the next application level is tried. It
// is small, since such copies share the machine's memory with the host.
const scratchCacheBytes = 16 << 20

// Scratch opens a throwaway copy of the service in an empty folder, for rehearsals and `afloat replay`. Pass the
// method itself to replay.Main.
func (s *Service) Scratch(dir string) (afloat.Kind, io.Closer, error) {
	return s.Kind(Storage{Dir: dir, CacheBytes: scratchCacheBytes})
}

// explainer wraps a service's handlers in a rehearsal, which tries the next application level on copies of live groups,
// called forks. While [afloat.Kind.Explain] runs, it reports what each handler does. It needs no lock, because a fork's
// process explains one command at a time.
type explainer struct {
	rules
	// narrator receives the description of what a command's handlers do. It is nil except while [afloat.Kind.Explain]
	// runs.
	narrator statemachine.Narrator
	// migrationSteps counts the migration steps that each throwaway copy of a group has taken.
	migrationSteps map[afloat.StateMachine]int
}

// rehearsedSteps is how many steps of the next application level's migrations are tried on a throwaway copy of a group,
// one after each live entry.
const rehearsedSteps = 16

// explained returns a kind that describes what its handlers do, so that the next application level can be compared with
// the live one on copies of the groups.
func (s *Service) explained(kind afloat.Kind, db *state.DB) afloat.Kind {
	e := &explainer{rules: rules{s}, migrationSteps: map[afloat.StateMachine]int{}}
	kind.OpenDisk = func(_ context.Context, r statemachine.Replica) (statemachine.OnDisk, afloat.Stamp, error) {
		return db.Open(r.Group, e, func(afloat.GroupID, state.Work) {})
	}
	kind.Explain = func(sm afloat.StateMachine, c *afloat.Command, n statemachine.Narrator) error {
		e.narrator = n
		defer func() { e.narrator = nil }()
		if c.Repeated {
			c.Data = asNew(c.Data)
		}
		return sm.Apply(append([]*afloat.Command{c}, e.migrationStep(sm, c)...))
	}
	kind.Rules = slices.Concat(ruleNames(commandSort, s.commands), ruleNames(messageSort, s.messages), ruleNames(timerSort, s.timers))
	for _, name := range s.migrationsUpTo(s.Level)[len(s.migrationsUpTo(max(s.Level, 1)-1)):] {
		kind.Rules = append(kind.Rules, migrationSort+" "+name)
	}
	return kind
}

// asNew returns an entry with the application's commands in an entry that has already run, under other idempotency keys
// and without deadlines. It leaves out all else, such as deliveries and moves.
func asNew(entry []byte) []byte {
	slots := route.Map{Founded: int(state.PurposeOf(entry).Founded)}
	var commands [][]byte
	for call := range state.CommandsIn(entry) {
		call.ID, call.Until = call.ID+" (repeated)", 0
		commands = append(commands, call.Command(slots))
	}
	return state.Pack(slots, commands)
}

// migrationStep returns the entry, if any, with which a throwaway copy of a group at the next application level takes
// one migration step after a live entry. The copy must make up these entries, because no host writes one before the
// rollout is committed.
func (e *explainer) migrationStep(sm afloat.StateMachine, after *afloat.Command) []*afloat.Command {
	next := e.migrationsUpTo(after.Level)[len(e.migrationsUpTo(min(e.narrator.LiveLevel(), after.Level))):]
	if len(next) == 0 || e.migrationSteps[sm] == rehearsedSteps {
		return nil
	}
	e.migrationSteps[sm]++
	step := *after
	step.Data = state.Migrate(route.Map{Founded: int(state.PurposeOf(after.Data).Founded)}, next)
	return []*afloat.Command{&step}
}

func ruleNames[T any](sort string, handlers map[string]T) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(handlers)) {
		names = append(names, sort+" "+name)
	}
	return names
}

func (e *explainer) Command(tx *state.Tx, name string, payload []byte) (result []byte, refused bool, err error) {
	err = e.watch(&Trace{tx: tx, sort: commandSort, name: name, payload: state.Untraced(payload)}, func() ([]byte, error) {
		result, refused, err = e.rules.Command(tx, name, payload)
		return result, err
	})
	return result, refused, err
}

func (e *explainer) Message(tx *state.Tx, name string, payload []byte) error {
	return e.watch(&Trace{tx: tx, sort: messageSort, name: name, payload: state.Untraced(payload)}, func() ([]byte, error) {
		return nil, e.rules.Message(tx, name, payload)
	})
}

func (e *explainer) Timer(tx *state.Tx, name, id string) error {
	return e.watch(&Trace{tx: tx, sort: timerSort, name: name, payload: must(encoder.Marshal(id))}, func() ([]byte, error) { return nil, e.rules.Timer(tx, name, id) })
}

func (e *explainer) Migration(tx *state.Tx, name string) error {
	return e.watch(&Trace{tx: tx, sort: migrationSort, name: name}, func() ([]byte, error) { return nil, e.rules.Migration(tx, name) })
}

// watch runs a handler. If a command is being explained, it also checks the invariants, and reports the handler's
// effects to the narrator. run returns a result only for a command's handler.
func (e *explainer) watch(step *Trace, run func() ([]byte, error)) error {
	if e.narrator == nil {
		_, err := run()
		return err
	}
	e.narrator.Begin(step.sort+" "+step.name, step.Key(), readable(step.payload))
	watch := &state.Watch{LiveLevel: e.narrator.LiveLevel()}
	step.tx.Watch = watch
	result, err := run()
	if step.tx.Watch = nil; err != nil {
		return err
	}
	var told statemachine.Outcome
	refused := false
	if result != nil {
		told.Result, refused = readableResult(result)
	}
	if !refused {
		step.effects = netEffects(watch.Effects)
		for _, effect := range step.effects {
			told.Effects = append(told.Effects, readableEffect(effect))
		}
		for _, name := range slices.Sorted(maps.Keys(e.invariants)) {
			if err := e.invariants[name].check(step); err != nil {
				told.Broken = append(told.Broken, fmt.Sprintf("%s: %v", name, err))
			}
		}
	}
	e.narrator.End(told)
	return nil
}

// netEffects reduces a handler's effects to the final state of each row and timer, so that the order and number of its
// writes do not matter. Messages and events are all kept.
func netEffects(all []state.Effect) (net []state.Effect) {
	slices.SortStableFunc(all, func(a, b state.Effect) int {
		if a.Verb != b.Verb || a.Verb >= state.Sends {
			return cmp.Compare(a.Verb, b.Verb)
		}
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	for _, e := range all {
		if e.Verb >= state.Sends {
			e.Value = state.Untraced(e.Value)
		}
		if last := len(net) - 1; last >= 0 && e.Verb < state.Sends && net[last].Verb == e.Verb && net[last].Name == e.Name && net[last].ID == e.ID {
			net[last].Value = e.Value
		} else {
			net = append(net, e)
		}
	}
	return slices.DeleteFunc(net, func(e state.Effect) bool { return e.Verb == state.Stores && bytes.Equal(e.Before, e.Value) })
}

// readable returns a value in CBOR's diagnostic notation, which looks like JSON.
func readable(value []byte) string {
	text, err := cbor.Diagnose(value)
	if err != nil && value != nil { // A string may hold bytes that are no UTF-8.
		return fmt.Sprintf("%q", value)
	}
	return text
}

func readableResult(result []byte) (_ string, refused bool) {
	r := field.NewReader(result)
	if !r.Bool() {
		return readable(r.Rest()), false
	}
	r.Bytes()
	return fmt.Sprintf("the refusal %q", r.Rest()), true
}

func readableEffect(e state.Effect) string {
	named := e.Name
	if e.ID != "" {
		named = fmt.Sprintf("%s %q", e.Name, e.ID)
	}
	switch {
	case e.Verb == state.Sends:
		return fmt.Sprintf("sends %s to %q: %s", e.Name, e.ID, readable(e.Value))
	case e.Verb == state.Publishes:
		return fmt.Sprintf("publishes in %s: %s", e.Name, readable(e.Value))
	case e.Verb == state.Stores && e.Value == nil:
		return "deletes " + named
	case e.Verb == state.Stores:
		return fmt.Sprintf("stores %s: %s", named, readable(e.Value))
	case e.Value == nil:
		return "stops " + named
	}
	return fmt.Sprintf("sets %s to %s", named, time.Unix(0, int64(binary.BigEndian.Uint64(e.Value))).UTC().Format(time.RFC3339Nano))
}
