// Package statemachine declares what an application implements to be replicated by
// Afloat. Package afloat has an alias for each name here, and docs/guide.md is the tutorial.
package statemachine

import (
	"context"
	"io"

	"github.com/afloat-raft/afloat/backend"
)

// StateMachine is an application's replicated state. Its methods are called one at a
// time, so they need no locks, unless the kind sets [Kind.ConcurrentQueries].
//
// If Apply or Restore returns an error, or any method panics, that one replica stops
// serving. The machine is closed, and after a back-off another is opened and brought up
// to date from the snapshot and the log. So a failed call may leave memory in any state.
type StateMachine interface {
	// Apply runs committed commands in order, and sets their results. It must be
	// deterministic, and the outcome must not depend on where one batch ends and the next
	// begins. The batch is never empty, and is valid only during the call.
	//
	// An error means that this machine has failed, as when its disk does. To refuse a
	// command, which every replica must do alike, say so in that command's result.
	Apply(batch []*Command) error

	// Query answers a read, and changes nothing. An error goes to that reader alone.
	// The context ends when the reader's does. The result must not be changed afterwards.
	Query(ctx context.Context, query []byte) (result []byte, err error)

	// Snapshot captures the state quickly. The function that it returns is called exactly
	// once, while Apply goes on. If that fails, another snapshot is taken later. What it
	// writes must be readable by every build that supports at.Level. If equal states
	// give equal bytes, `afloat group checksum` can compare replicas.
	Snapshot(at Point) (write func(io.Writer) error)

	// Restore replaces the whole state with what Snapshot wrote at that point, on any host.
	// A machine with a disk of its own must come out of a crash with the old state, the new one, or none.
	Restore(at Point, r io.Reader) error
}

// Command is a committed write.
type Command struct {
	// Index is its place in the group's log. Indexes rise, but not always by one.
	Index uint64
	// Level is the group's application level at Index.
	Level uint16
	// Data is what was proposed. Apply must copy whatever it keeps of it.
	Data []byte
	// Result is for Apply to set, and goes to the proposer. It must not be changed afterwards.
	Result []byte
}

// Result is the answer to a write or a read, as its caller gets it.
type Result struct {
	// Data is what the state machine gave.
	Data []byte
	// Index is one that the group had committed when it answered.
	Index uint64
}

// Point is the place in a group's log at which a snapshot was taken.
type Point struct {
	// Index is the last entry that the snapshot covers. That need not be a command.
	Index uint64
	// Level is the group's application level at Index.
	Level uint16
}

// Kind is a kind of state machine. It sets either New or Open.
type Kind struct {
	// Name is stored with each group, so it must never change.
	Name string
	// Level is the highest application level that this build can apply. 0 means 1.
	Level uint16
	// MinLevel is the lowest, so that the code for earlier ones can be deleted. New groups are founded
	// at it. A replica that meets an earlier command or snapshot stops, and changes nothing.
	MinLevel uint16

	// ConcurrentQueries lets Query run beside other queries, Apply and Snapshot, though never
	// beside Restore or Close. A query must then see all of every batch for which Apply has
	// returned. Of a batch in progress it may see the first so many commands, each of them whole.
	// Its context also ends when the request times out, or the machine is to be restored or closed.
	ConcurrentQueries bool

	// New makes an empty state machine.
	New func(backend.GroupID) StateMachine
	// Open is for a state machine that keeps its own state on disk. It also returns the index
	// that the state reflects: that of the last command or snapshot, which the machine must store
	// atomically with it. Commands up to there are not applied again. A machine that finds its files
	// damaged deletes them and returns 0, and is then refilled. After an error, Open is called again later.
	Open func(backend.GroupID) (sm StateMachine, applied uint64, err error)
	// Sync, which needs Open, keeps the state out of Afloat's store. It makes all that was applied
	// or restored durable, and returns the index that Open would now return. The log is then cut. It is
	// called between batches, about every 8 MiB of log, and an error counts as one from Apply.
	//
	// Snapshot is then called only for a replica that needs the state, or for a backup.
	Sync func(sm StateMachine) (applied uint64, err error)
	// Close, if set, is the last call on a state machine. With removed, it must delete what it
	// keeps on disk: the replica has left this host, or has lost the log that goes with it.
	Close func(sm StateMachine, removed bool)
}
