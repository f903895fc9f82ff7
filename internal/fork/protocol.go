// Package fork runs copies (forks) of groups' state machines in a separate process, which is the host's program started
// again.
//
// It owns both ends of the pipes to that process. It assumes that the program calls replay.Serve when it is started
// with [Argument]. It guarantees that the process is given nothing but a state, entries and a scratch folder, and that
// it ends if a command hangs or takes too much memory.
//
// A rehearsal has two such processes on a host. The control stays at the live application level. The trial runs the
// same commands at the next level, and compares its steps with the control's.
package fork

import (
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/status"
)

// Argument is the one argument with which the program is started.
const Argument = "serve-replay"

// variable is set in the environment of a fork's process. Its pipes are files 3 and 4, so that the application may print what it likes.
const variable = "AFLOAT_FORK"

// Linked is set by package replay. A program that lacks that package cannot know the argument, and is never started with it.
var Linked atomic.Bool

// request has one of Load, Run and Sum set, or none to ask for the program's kinds. Both ends of the pipe are the same
// build, so these types may change freely.
type request struct {
	Group backend.GroupID
	Load  *State
	Run   *Batch
	Sum   bool
}

// State describes a file with a full snapshot of a group.
type State struct {
	Kind, File string
	Header     backend.Snapshot
}

// Batch is the next part of a group's log.
type Batch struct {
	Entries []backend.Entry
	// Repeats means that the entries' commands have already run on this state: see [statemachine.Command.Repeated].
	Repeats bool
	// After is the index after which the rehearsal begins. Entries up to it only bring the fork's state up to date.
	After uint64
	// Level is the application level at which the trial runs the later entries. It is 0 for the control.
	Level uint16
	// Expected is the control's [Reply.Steps] for the same entries.
	Expected []byte
}

// Reply answers any request.
type Reply struct {
	// Kinds has the kinds of state machine that the program knows, by name.
	Kinds map[string]Kind
	// Steps has the control's steps, encoded so that the host need only pass them on to the trial.
	Steps []byte
	// Findings has what the trial found in this batch alone.
	Findings
	// Digests has a hash of all of the group's steps so far, by rule. Checksum is that of its state, if it was asked for.
	Digests  map[string]uint64
	Checksum string
	// Stopped, unless nil, is why the group's fork has ended.
	Stopped *status.Fault
}

// Kind is what a rehearsal needs to know of a kind of state machine.
type Kind struct {
	Level  uint16
	OnDisk bool
	// Comparable means that the kind promises equal checksums for equal states.
	Comparable bool
	Rules      []string
}
