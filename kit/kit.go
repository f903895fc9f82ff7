// Package kit builds a sharded, durable service on Afloat from its rules alone. It provides the storage, idempotency keys,
// time, timers, messages between groups, feeds, routing and backups. docs/building/kit.md is the tutorial, and examples/payments a whole program.
//
// # Keys
//
// All state belongs to some key, such as an account's name. A handler runs at one key, alone and atomically, and reaches only that
// key's state. It affects another key by sending a [Message]. So a service works the same however its keys are spread over groups.
// What must change together belongs under one key, in a [Table] if there is much of it.
//
// # A service
//
// Make one [Service], and declare its parts before any host starts, usually in package variables:
//
//	[NewValue], [NewTable]  what each key stores
//	[NewCommand]            what clients can do, exactly once
//	[NewQuery]              what clients can ask
//	[NewMessage]            what one key can tell another, exactly once and in order
//	[NewTimer]              what happens at a deadline
//	[NewFeed]               what other systems can follow
//	[NewSwitch]             what an operator turns on gradually
//	[NewMigration]          what changes every key's stored data, once
//	[NewInvariant]          what a rehearsal checks before a new level is committed
//
// Each host process calls replay.Main with [Service.Scratch], and then [Start]. Commands and queries go through a [Client], which a host has, and any other process gets from [Dial].
// [Client.Cut] reads all keys at one consistent point, and [WithTraceParent] has a request's trace reach its handlers.
//
// # Rules for handlers
//
// Every replica runs every handler, so a handler must be deterministic. It may use only its arguments and its [Tx]: no [time.Now],
// no random numbers, no order of a Go map, and no variable that changes. A handler that panics stops its group until a fixed build runs.
// A handler may recover from its own panics. If the kit's storage has panicked, the replica stops all the same.
//
// Values, commands and messages are stored as CBOR, by the names of their fields. Their types may hold booleans, numbers, strings,
// [time.Time], slices, arrays, maps, pointers, structs whose fields are all exported, and types that implement [encoding.BinaryMarshaler] and its inverse.
// A field's `cbor` tag names it, or else its `json` tag. Times come back in UTC, and a pointer to a nil or to the zero time comes back as nil.
// A declaration panics for any other type, and for one that would lose a part: a field that is tagged "-", two fields of one name, fields beside an embedded
// time.Time, or a map whose keys are times or pointers. It also panics for a name that another part of the same sort has. Names of parts and of fields are stored, so never change one.
//
// While two builds run side by side, they must do the same. Put new behaviour behind [Tx.Level] or [Command.Since], and tag a new field `cbor:",omitzero"`.
// A replica that meets a name or a field which its build lacks stops, and does not guess. Package machinetest checks one build against another.
package kit

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

// Service is an application: the set of values, commands, messages and other parts that are declared on it. Its
// fields must not change once a part is declared.
type Service struct {
	// Name is the name of the service's kind of state machine. It is stored, so it must never change.
	Name string
	// Level and MinLevel are the highest and lowest application levels that this build supports, as in [statemachine.Kind]. 0 means 1.
	Level, MinLevel uint16
	// KeepIDs is the minimum time for which a command's idempotency key and result are remembered. They may stay for
	// twice as long. The default is 24 hours, and the lowest allowed value is a minute. The value is sent with each
	// command, so any build may change it. See [ExpiringID] for retries that come later.
	KeepIDs time.Duration

	tables, feeds map[string]struct{}
	commands      map[string]commandHandler
	queries       map[string]func(*state.View, []byte) ([]byte, error)
	messages      map[string]messageHandler
	timers        map[string]func(*Tx, string)
	invariants    map[string]*Invariant
	switches      map[string]*Switch
	migrations    map[string]*Migration
	// counted lists the handlers whose runs are counted, in the order of their counters: see newCounter.
	counted []fleet.HandlerRuns
	// inUse is set once a database has been opened for the service.
	inUse atomic.Bool
}

type commandHandler struct {
	check func(payload []byte) error
	run   func(tx *state.Tx, payload []byte) (result []byte, refused bool, err error)
	// level points to what [Command.Since] has set.
	level *uint16
}

type messageHandler struct {
	check func(payload []byte) error
	run   func(tx *state.Tx, payload []byte) error
}

func (s *Service) keepIDs() time.Duration {
	return min(max(cmp.Or(s.KeepIDs, 24*time.Hour), time.Minute), state.MaxKeep)
}

// declare registers a part of a service under a name. It panics if the name is empty or taken, or if the service has
// started.
func declare[T any](s *Service, parts *map[string]T, what, name string, part T) {
	if s.inUse.Load() {
		panic(fmt.Sprintf("kit: the %s %q is declared after its service has started", what, name))
	}
	if _, taken := (*parts)[name]; taken || name == "" {
		panic(fmt.Sprintf("kit: each %s needs a name of its own, and %q is not one", what, name))
	}
	if *parts == nil {
		*parts = map[string]T{}
	}
	(*parts)[name] = part
}

func find[T any](parts map[string]T, what, name string) (T, error) {
	part, found := parts[name]
	if !found {
		return part, fmt.Errorf("this build has no %s %.100q; a build that adds one must keep it behind an application level", what, name)
	}
	return part, nil
}

// rules adapts a Service to [state.Rules].
type rules struct{ *Service }

func (r rules) Command(tx *state.Tx, name string, payload []byte) ([]byte, bool, error) {
	handler, err := find(r.commands, "command", name)
	if err != nil {
		return nil, false, err
	}
	tx.Trace, payload = state.SplitTrace(payload)
	result, refused, err := handler.run(tx, payload)
	tx.MustBeSound()
	return result, refused, err
}

func (r rules) Query(v *state.View, name string, payload []byte) ([]byte, error) {
	handle, err := find(r.queries, "query", name)
	if err != nil {
		return nil, err
	}
	result, err := handle(v, payload)
	v.MustBeSound()
	return result, err
}

func (r rules) HasMessages() bool { return len(r.messages) > 0 }

func (r rules) Message(tx *state.Tx, name string, payload []byte) error {
	handler, err := find(r.messages, "message", name)
	if tx.Trace, payload = state.SplitTrace(payload); err == nil {
		err = handler.run(tx, payload)
	}
	return outcomeOf(tx, err)
}

func (r rules) Timer(tx *state.Tx, name, id string) error {
	handle, err := find(r.timers, "timer", name)
	if err == nil {
		handle(&Tx{tx}, id)
	}
	return outcomeOf(tx, err)
}

// outcomeOf returns the error, if any, with which a handler that cannot refuse stops its replica.
func outcomeOf(tx *state.Tx, err error) error {
	tx.MustBeSound()
	return cmp.Or(err, tx.Err())
}
