package kit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// MaxCallBytes is the most that a command or a query may take, together with its key and its id. A command with a larger result is refused.
const MaxCallBytes = 1 << 20

const errResultTooLarge = Refusal("the result would take more than 1 MiB")

// Refusal is a handler's rejection of a command or query, such as "insufficient funds". Refusals with the same text
// are equal, so a constant that a handler returns or wraps matches by [errors.Is] in any client. A handler's other
// errors become refusals with their text. Use [errors.As] to tell a refusal, which is final, from a failure to get an
// answer.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// wrappedRefusal is the client's form of a handler's error that wraps a [Refusal] in more text.
type wrappedRefusal struct {
	text    string
	refusal Refusal
}

func (w *wrappedRefusal) Error() string { return w.text }
func (w *wrappedRefusal) Unwrap() error { return w.refusal }

func (c *codec[R]) appendResult(b []byte, result R, err error) []byte {
	if err == nil {
		return c.encode(field.AppendBool(b, false), result)
	}
	refusal, _ := errors.AsType[Refusal](err)
	return append(field.AppendBytes(field.AppendBool(b, true), refusal), err.Error()...)
}

func (c *codec[R]) decodeResult(data []byte, err error) (result R, _ error) {
	if err != nil {
		return result, err
	}
	r := field.NewReader(data)
	if refused := r.Bool(); !refused {
		return c.unmarshal(clientDecoder, r.Rest())
	}
	refusal, text := Refusal(r.Bytes()), string(r.Rest())
	if refusal == "" || string(refusal) == text {
		return result, Refusal(text)
	}
	return result, &wrappedRefusal{text, refusal}
}

// newCall encodes a command or a query. It checks that the payload can be decoded, since a command that cannot would
// stop every replica.
func (c *codec[T]) newCall(name, key, id string, value T) (state.Call, error) {
	payload, err := c.marshal(make([]byte, 0, 48), value)
	if err == nil {
		err = checkCallSize(key, id, payload)
	}
	if err == nil && !c.shape.plain { // A plain shape can always decode what it has encoded.
		err = c.check(payload)
	}
	if err != nil {
		return state.Call{}, fmt.Errorf("%s: %w: %w", name, err, afloat.ErrInvalid)
	}
	return state.Call{Key: key, ID: id, Name: name, Payload: payload}, nil
}

// Command is a kind of write, which takes a C and answers with an R.
type Command[C, R any] struct {
	service  *Service
	name     string
	level    uint16
	commands *codec[C]
	results  *codec[R]
}

// NewCommand declares a kind of write. If the handler returns an error, all that it did is undone, and the client gets a [Refusal].
func NewCommand[C, R any](s *Service, name string, handle func(*Tx, C) (R, error)) *Command[C, R] {
	commands, results, counter := newCodec[C](), newCodec[R](), s.newCounter(commandSort, name)
	c := &Command[C, R]{service: s, name: name, commands: commands, results: results}
	declare(s, &s.commands, "command", name, commandHandler{
		check: commands.check, level: &c.level,
		run: func(tx *state.Tx, payload []byte) ([]byte, bool, error) {
			command, err := commands.decode(payload)
			if err != nil {
				return nil, false, err
			}
			var result R
			var refusal error
			var encoded []byte
			refusingUnencodable(func() {
				if result, refusal = handle(&Tx{tx}, command); refusal == nil {
					refusal = tx.Err()
				}
				encoded = results.appendResult(tx.Buffer(), result, refusal)
			}, func() {
				tx.NeverApplyAgain()
				refusal, encoded = errNoEncoding, results.appendResult(tx.Buffer(), result, errNoEncoding)
			})
			if tx.Count(counter); refusal != nil {
				tx.Count(counter + 1)
			}
			if len(encoded) > MaxCallBytes {
				return results.appendResult(tx.Buffer(), result, errResultTooLarge), true, nil
			}
			return encoded, refusal != nil, nil
		},
	})
	return c
}

// Since declares that the command was introduced at an application level, and returns c. Call it where the command is
// declared. Until a rollout's commit has raised the group to that level, [Command.Do] fails with [afloat.ErrLevel].
func (c *Command[C, R]) Since(level uint16) *Command[C, R] {
	c.level = level
	return c
}

// Do runs the command at a key, and returns once its effect is durable. It retries through elections, restarts, moves
// of slots and overload, so give ctx a deadline.
//
// id is the caller's idempotency key, and must not be empty. For the duration of [Service.KeepIDs], any call with the
// same key and id, from any process, returns the first call's result or refusal, and has no further effect. If its
// command differs, it gets [afloat.ErrIDReused].
//
// After any error other than a [Refusal], the command may have run. So call Do again with the same id, and never with
// a new one. An attempt that is delayed on its way, as by a frozen host, is refused after 30 seconds, so it cannot
// run after its id has been forgotten. Do gives up after an hour, or after half of KeepIDs if that is less.
//
// A call that comes later than KeepIDs after the first runs the command again, unless the id is from [ExpiringID].
func (c *Command[C, R]) Do(ctx context.Context, client *Client, key, id string, command C) (result R, err error) {
	return c.do(ctx, client, key, id, command, nil)
}

// do implements Do. Unless at is nil, it also stores there the position at which the command was answered.
func (c *Command[C, R]) do(ctx context.Context, client *Client, key, id string, command C, at *Position) (result R, err error) {
	// The call is limited, so that no attempt is made after the group has forgotten the id of an earlier call.
	limit, began := c.service.longestCall(), time.Now()
	if deadline, has := ctx.Deadline(); !has || deadline.Sub(began) > limit {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	call, err := c.call(key, id, command)
	if err != nil {
		return result, err
	}
	defer func() { err = replica.OfOneAttempt(err) }() // An earlier call may have had the same id.
	slots, err := client.groups.Map(ctx)
	if err != nil {
		return result, err
	}
	call.Payload, call.Keep = traced(ctx, call.Payload), min(call.Keep+limit, state.MaxKeep)
	mayHaveRun, life := false, c.service.lifetimeOf(id)
	return c.results.decodeResult(client.atKey(ctx, slots, key, afloat.ErrUnknown, func(to destination) ([]byte, error) {
		group, now := to.group, time.Now()
		if now.Round(0).Sub(began) > limit { // The context does not count the time for which this machine was suspended.
			return nil, fmt.Errorf("the call has lasted for %v: %w", limit, afloat.ErrUnknown)
		}
		call.Until = max(call.Until, life.bound(client.clocks.until(group, now, limit)))
		answer, err := client.laneTo(laneID{group, c.level, at != nil}, slots).write(ctx, call.Command(slots), to.generation)
		if at != nil {
			*at = Position{group, answer.Index}
		}
		if outcome, refusal := state.Outcome(answer.Data, err); errors.Is(refusal, state.ErrLate) {
			client.clocks.heard(group, state.TimeIn(outcome))
			if err := life.check(state.TimeIn(outcome)); err != nil {
				return nil, err
			}
		} else if mayHaveRun && errors.Is(err, afloat.ErrNotApplied) {
			// ErrNotApplied holds for this attempt only, and an earlier attempt may still be on its way. So the refusal
			// is kept as text, where errors.Is cannot find it.
			return nil, errors.Join(ctx.Err(), fmt.Errorf("%w, since an earlier attempt may run; a later one got: %s", afloat.ErrUnknown, err.Error()))
		}
		mayHaveRun = call.Until != alwaysLate
		return answer.Data, err
	}))
}

// Request returns what [Command.Do] would write in a fleet of one group, except that it is one attempt, which is valid at any time.
// It is for package machinetest, and panics if the command is invalid.
func (c *Command[C, R]) Request(key, id string, command C) afloat.Request {
	return must(c.request(route.Map{Founded: 1}, key, id, command))
}

func (c *Command[C, R]) request(slots route.Map, key, id string, command C) (afloat.Request, error) {
	call, err := c.call(key, id, command)
	return afloat.Request{Command: call.Command(slots), Level: c.level, Timed: true}, err
}

func (c *Command[C, R]) call(key, id string, command C) (state.Call, error) {
	call, err := c.commands.newCall(c.name, key, id, command)
	if id == "" {
		err = fmt.Errorf("%s needs an id, so that it can be retried safely: %w", c.name, afloat.ErrInvalid)
	}
	call.Keep = min(c.service.keepIDs()+attemptLife, state.MaxKeep)
	return call, err
}

// Query is a kind of read, which takes a Q and answers with an R.
type Query[Q, R any] struct {
	name    string
	queries *codec[Q]
	results *codec[R]
}

// NewQuery declares a kind of read. Its handlers run beside each other and beside writes. An error reaches the client as a [Refusal].
func NewQuery[Q, R any](s *Service, name string, handle func(View, Q) (R, error)) *Query[Q, R] {
	queries, results := newCodec[Q](), newCodec[R]()
	declare(s, &s.queries, "query", name, func(v *state.View, payload []byte) ([]byte, error) {
		query, err := queries.decode(payload)
		if err != nil {
			return nil, err
		}
		result, refusal := handle(queryView{v}, query)
		var encoded []byte
		refusingUnencodable(func() { encoded = results.appendResult(make([]byte, 0, 48), result, refusal) },
			func() { encoded = results.appendResult(nil, result, errNoEncoding) })
		return encoded, nil
	})
	return &Query[Q, R]{name, queries, results}
}

// Ask runs the query at a key. It is linearizable: it sees every command at that key that was answered before the
// call. It retries through elections and restarts, so give ctx a deadline.
func (q *Query[Q, R]) Ask(ctx context.Context, client *Client, key string, query Q) (result R, err error) {
	return q.ask(ctx, client, key, query, client.groups.Read)
}

func (q *Query[Q, R]) ask(ctx context.Context, client *Client, key string, query Q,
	read func(context.Context, afloat.GroupID, []byte) ([]byte, error),
) (result R, err error) {
	slots, err := client.groups.Map(ctx)
	if err != nil {
		return result, err
	}
	call, err := q.queries.newCall(q.name, key, "", query)
	if err != nil {
		return result, err
	}
	return q.results.decodeResult(client.atKey(ctx, slots, key, afloat.ErrNotApplied, func(to destination) ([]byte, error) {
		return unlessMoved(ctx, client, slots, to, func(ctx context.Context) ([]byte, error) { return read(ctx, to.group, call.Query(slots)) })
	}))
}
