package state

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// op is the first byte of an entry or a query. It is followed by the number of groups that the fleet was bootstrapped
// with, which fixes the initial division of the slots.
type op byte

const (
	opCommand op = iota + 1
	opTick
	opDeliver
	opForget
	opCut
	opRelease
	opRetain
	opAdvance
	opMove
	opPack
	opSetSwitch
)

// These entries and queries are for cross-group snapshots, data migrations and feed consumers.
const (
	opNewCut op = iota + 32
	opSeek
	opMigrate
	opDropConsumer
	opAtCut   op = 96
	opLastCut op = 97
)

// These operations are read-only queries, and are never written to the log.
const (
	opQuery op = iota + 64
	opQueued
	opUnread
	opMoves
	opSwitch
	opTime
	opWaits
)

func (o op) begin(m route.Map) []byte {
	return field.AppendUint(append(make([]byte, 0, 128), byte(o)), m.Founded)
}

func readOp(r *field.Reader) (_ op, founded uint64) {
	o := op(r.UpTo(0x7f))
	if founded = r.UpTo(route.Slots); founded == 0 {
		r.Fail()
	}
	return o, founded
}

// Call is a command or a query of the application. A query has no ID, Keep or Until.
type Call struct {
	Key, Name string
	Payload   []byte
	// ID is the idempotency key, and Keep is how long it is remembered.
	ID   string
	Keep time.Duration
	// Until is the group's time from which this attempt at a command is refused, in seconds since 1970. With 0 it never is.
	Until uint64
}

func (c *Call) until() uint64 { return c.Until * uint64(time.Second) }

// MaxKeep is the longest that an idempotency key can be remembered.
const MaxKeep = 100 * 365 * 24 * time.Hour

// Command returns the entry that runs the call.
func (c *Call) Command(m route.Map) []byte { return c.appendTo(opCommand.begin(m)) }

// Query returns the query that runs the call.
func (c *Call) Query(m route.Map) []byte { return c.appendTo(opQuery.begin(m)) }

func (c *Call) appendTo(b []byte) []byte {
	b = field.AppendUint(field.AppendBytes(field.AppendBytes(b, c.Key), c.ID), c.Keep/time.Second)
	return append(field.AppendBytes(field.AppendUint(b, c.Until), c.Name), c.Payload...)
}

func readCall(r *field.Reader) Call {
	key, id, keep, until, name := r.Bytes(), r.Bytes(), r.UpTo(uint64(MaxKeep/time.Second)), r.UpTo(math.MaxInt64/uint64(time.Second)), r.Bytes()
	all := string(key) + string(id) + string(name) // The strings share one allocation.
	return Call{
		Key: all[:len(key)], ID: all[len(key) : len(key)+len(id)], Name: all[len(key)+len(id):],
		Keep: time.Duration(keep) * time.Second, Until: until, Payload: r.Rest(),
	}
}

// Tick returns the entry that advances the group's time, and the deadline up to which idempotency keys may be forgotten
// (horizon.go). The group then fires the timers that are due, and forgets the expired keys.
func Tick(m route.Map, h Horizon) []byte {
	return field.AppendUint(field.AppendUint(opTick.begin(m), h.intakes), h.time)
}

// Time returns the query for the time that a group has reached. Its outcome is read by [TimeReached].
func Time(m route.Map) []byte { return opTime.begin(m) }

// TimeReached decodes a group's time, in nanoseconds since 1970. It is 0 if the replica is of version 0.1.0, which does
// not know the query.
func TimeReached(result []byte, err error) (uint64, error) {
	if err == nil && bytes.Equal(result, malformed.result()) {
		return 0, nil
	}
	return Number(result, err)
}

// verdict is the first byte of a result. It says whether the entry or query ran, or why it did not.
type verdict byte

const (
	done verdict = iota
	malformed
	wrongGroup
	idReused
	elsewhere // The group's encoded move.State follows.
	outboxFull
	late // The group's time follows.
	unknownSlots
	closed
	putOff
)

func (v verdict) result() []byte { return []byte{byte(v)} }

// These refusals are not stored under the idempotency key, so the same entry may succeed later.
var (
	// ErrElsewhere means that the group does not serve the slot. Pass the outcome that comes with it to [move.Learn],
	// to find out which group does.
	ErrElsewhere = errors.New("the slot has moved to another group, is moving, or is closed after a forced recovery")
	// ErrOutboxFull refuses an entry that would add to an overfull outbox: see backlog.go.
	ErrOutboxFull = errors.New("too many messages wait for a group that is down or slow")
	// ErrPutOff refuses a command in a [Pack] because the results of the commands before it have reached
	// packResultBytes.
	ErrPutOff = errors.New("the commands before this one in its entry had large results")
	// ErrUnknownSlots refuses a delivery that gives a set of slots only by a hash which the group does not know: see
	// [Deliver].
	ErrUnknownSlots = errors.New("the group knows no slots by that name")
)

// ErrLate refuses an attempt that arrives after its [Call.Until]. Pass the outcome that comes with it to [TimeIn].
var ErrLate = errors.New("the attempt came too late to run")

// TimeIn returns the group's time when it refused an attempt as late.
func TimeIn(outcome []byte) time.Time {
	r := field.NewReader(outcome)
	return time.Unix(0, int64(r.Uint()))
}

var verdictErrors = [...]error{
	malformed:    fmt.Errorf("the entry is none of the kit's: %w", afloat.ErrInvalid),
	wrongGroup:   fmt.Errorf("the fleet was founded with another number of groups: %w", afloat.ErrNoReplica),
	idReused:     fmt.Errorf("the idempotency key was used for another command: %w", afloat.ErrIDReused),
	elsewhere:    ErrElsewhere,
	outboxFull:   ErrOutboxFull,
	late:         ErrLate,
	unknownSlots: ErrUnknownSlots,
	closed:       move.ErrClosed,
	putOff:       ErrPutOff,
}

// Outcome decodes the result of an entry or a query. It returns the answer without its verdict, and an error if the
// group did not run the request. If err is not nil, it returns err.
func Outcome(result []byte, err error) ([]byte, error) {
	switch {
	case err != nil:
		return nil, err
	case len(result) == 0 || int(result[0]) >= len(verdictErrors):
		return nil, errors.New("the group's answer is none of the kit's")
	}
	return result[1:], verdictErrors[result[0]]
}
