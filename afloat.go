// Package afloat is a multi-group Raft library that can be rebuilt while it
// carries traffic: a new binary, a new wire dialect and a new storage backend,
// host by host, and back again until the operator commits.
//
// A process runs one [Host]. It holds one replica each of any number of groups,
// and each replica drives a [StateMachine]. Write to a group with
// [Group.Propose], and read it with [Group.Read], on any host that holds it.
//
// Nothing is founded by starting. A cluster is founded once, with [Host.Init], and
// each group once, with [Host.Create]. After that, hosts are only ever started.
//
// # Guarantees
//
// A write that returns no error was synced by a majority, and takes effect once.
// Every group is linearizable, and no guarantee rests on a clock. A host that
// comes back with an old or empty disk catches up before it votes or answers.
// The known issues in docs/reference/known-issues.md are the cases in which these are still broken. Most
// concern an old disk on a machine that has rebooted, and [Config.AnchorDir] closes those.
//
// # Errors
//
// A failed write matches [ErrNotApplied] or [ErrUnknown]. After the first, the
// same write may simply be sent again. After the second, it may be sent again
// only if it carries a [RequestID]. A [Session] takes care of both.
package afloat

import (
	"errors"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/statemachine"
	"github.com/afloat-raft/afloat/status"
)

type (
	// HostID names a host within its cluster. 0 is nobody.
	HostID = backend.HostID
	// GroupID names a group. It must never be used for a second group.
	GroupID = backend.GroupID
	// Incarnation names one history of a group. It is drawn at random when the group is
	// founded, and changes when it is recovered by force.
	Incarnation = backend.Incarnation
	// Level is a pair of feature levels, Afloat's own and the application's: see [backend.Level].
	Level = backend.Level

	// StateMachine is an application's replicated state: see [statemachine.StateMachine].
	StateMachine = statemachine.StateMachine
	// Command is a committed write: see [statemachine.Command].
	Command = statemachine.Command
	// Point is where in the log a snapshot was taken: see [statemachine.Point].
	Point = statemachine.Point
	// Stamp ties a state machine's own files to one history: see [statemachine.Stamp].
	Stamp = statemachine.Stamp
	// Kind is a kind of state machine: see [statemachine.Kind].
	Kind = statemachine.Kind

	// Result is the answer to a write or a read: see [statemachine.Result].
	Result = statemachine.Result

	// GroupStatus is one replica's view of its group: see [status.Group].
	GroupStatus = status.Group
	// MemberStatus is a member, and what the leader knows of it: see [status.Member].
	MemberStatus = status.Member
	// Role is a member's part in quorums: see [status.Role].
	Role = status.Role
	// Standing is how far a replica's disk is trusted: see [status.Standing].
	Standing = status.Standing
	// Fitness is how well placed a replica is to lead: see [status.Fitness].
	Fitness = status.Fitness
)

// Request is a write.
type Request struct {
	// Command goes to the state machine. It has at most [MaxCommandBytes].
	Command []byte
	// ID, unless zero, makes the write safe to retry.
	ID RequestID
	// Level is the application level that the command needs. 0 means the lowest that the kind supports.
	Level uint16
	// Compress stores and sends the command compressed. It needs protocol level 2.
	//
	// It saves disk and network; how much was not measured. It is off because a group refuses it until its rollout is
	// committed, and small commands gain nothing. Set it after that for large ones, as package kv does from 512 bytes.
	// No journal entry is about it; journal/design/dialect-v2.md has what the same compressor costs on snapshots.
	Compress bool
	// Frees says that the command deletes data and adds none. A full disk takes it, and soon gets the room back.
	//
	// So a full group can be relieved; that is no matter of speed, and was not measured. It is off because the command uses the disk's
	// reserve, and only the caller knows what it does. Set it for deletes alone. See journal/design/space.md.
	Frees bool
	// Timed moves the group's time up to [Group.Now] before the command runs, and the state machine reads it from [Command].Time.
	// It needs protocol level 3.
	//
	// It gives a time that one wrong clock cannot move far. It is off because it adds 8 bytes to the entry, and a round trip to the first write
	// after a quiet second. Set it for commands that start or check a deadline. See journal/design/replicated-time.md.
	Timed bool
}

// RequestID makes a write take effect once, however often it is sent. A [Session]
// fills it in; only a client library that has no [Group] needs to know its fields.
//
// A retry must repeat Client, Seq, After and the command. If a first attempt gets
// ErrTooOld, After was not recent enough: use a new Seq, and that answer's Index.
type RequestID struct {
	// Client is random, and not 0.
	Client uint64
	// Seq numbers that client's requests from 1.
	Seq uint64
	// Done says that no lower Seq will be sent again, which frees their results.
	Done uint64
	// After is a recent Result.Index of the group, seen before the request was first sent.
	After uint64
}

func (r *Request) internal(at time.Time) replica.Request {
	return replica.Request{Command: r.Command, ID: replica.RequestID(r.ID), Level: r.Level, Compress: r.Compress, Frees: r.Frees, Time: at}
}

// Change is a change of membership.
type Change struct {
	// Add makes hosts learners.
	Add []HostID
	// Promote makes learners voters, once they have caught up. It may name hosts in Add.
	Promote []HostID
	// Demote makes voters learners, one at a time, after the rest of the change.
	Demote []HostID
	// Remove takes out voters or learners, and deletes their replicas.
	Remove []HostID
	// Addresses says where members, new or old, can be dialled. They become part of the membership,
	// so every member learns them. A host tries an address from Config.Peers or SetPeer first.
	Addresses map[HostID]string
}

// NotLeaderError refuses what only the leader can do. It matches [ErrNotApplied].
type NotLeaderError struct {
	// Leader is 0 if none is known.
	Leader HostID
}

func (e *NotLeaderError) Error() string { return (*replica.NotLeaderError)(e).Error() }

// Unwrap returns ErrNotApplied.
func (e *NotLeaderError) Unwrap() error { return ErrNotApplied }

// Every error from a write matches one of these two, or is ErrResultLost.
var (
	// ErrNotApplied means that the write has not taken effect, and never will.
	ErrNotApplied = replica.ErrNotApplied
	// ErrUnknown means that the write may have taken effect, or may yet.
	ErrUnknown = replica.ErrUnknown
	// ErrResultLost means that the state machine ran the command earlier, and that its result was not kept.
	// It is no success: the result may have been a refusal, so read the state to learn the outcome.
	ErrResultLost = replica.ErrResultLost
)

// ErrRefused means that this one call had no effect. Without a RequestID that is the same as
// ErrNotApplied. With one, the error matches ErrUnknown instead, since the host cannot
// know what became of earlier calls, unless those must have been refused too.
var ErrRefused = replica.ErrRefused

// These are the reasons for ErrRefused, as is a NotLeaderError.
var (
	// ErrBusy means overload: try again shortly.
	ErrBusy = replica.ErrBusy
	// ErrUnavailable means that no leader, or no quorum, answered in time.
	ErrUnavailable = replica.ErrUnavailable
	// ErrDiskFull means that too few of the group's hosts have room for more data. Reads
	// go on, as do writes with Request.Frees, and the rest resume once there is room. From
	// a read, it means that this host's replica has fallen behind for want of room: ask the leader.
	ErrDiskFull = replica.ErrDiskFull
	// ErrNoReplica means that this host does not hold the group.
	ErrNoReplica = replica.ErrNoReplica
	// ErrLevel means that the request needs a feature level that is not active.
	ErrLevel = replica.ErrLevel
	// ErrTooOld means that the group no longer remembers whether it ran this
	// RequestID, and so will not run it now. It matches ErrUnknown.
	ErrTooOld = replica.ErrTooOld
	// ErrIDReused means that the group has run another command under this RequestID.
	ErrIDReused = replica.ErrIDReused
	// ErrInvalid means that the request could never succeed as it is.
	ErrInvalid = replica.ErrInvalid
	// ErrExists means that the cluster or the group was founded before.
	ErrExists = replica.ErrExists
	// ErrTooManyGroups means that a founder of a new group holds as many replicas as [Config].MaxReplicas allows.
	ErrTooManyGroups = replica.ErrTooManyGroups
	// ErrNoCluster means that this host has neither founded a cluster nor joined one.
	ErrNoCluster = replica.ErrNoCluster
	// ErrStopped means that this replica, or the whole host, has stopped. It also matches
	// the cause. After a failure of the state machine, or ErrStoreDamaged, the replica mends itself.
	ErrStopped = replica.ErrStopped
)

// ErrNotAccepted refuses a founding or a change of voters that would leave no majority of
// them on accepted stores. The error names the hosts. See [Host.Accept].
var ErrNotAccepted = raft.ErrNotAccepted

// ErrUnconfirmed means that [Host.Accept] has accepted the store, but hears no leader of some group that counts on it. That group learns of it once they meet.
var ErrUnconfirmed = errors.New("the store is accepted, but a group that has no leader here may not know of that yet")

// ErrStateDamaged is how a state machine says that its own files cannot be used: see [statemachine.ErrDamaged].
var ErrStateDamaged = statemachine.ErrDamaged

// MaxCommandBytes is the largest command that a group accepts.
const MaxCommandBytes = machine.MaxCommandBytes
