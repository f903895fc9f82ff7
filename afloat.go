// Package afloat is a multi-group Raft library that can be upgraded while it serves. A cluster moves to a new
// program, wire format and storage engine one host at a time, and can roll back until the operator commits.
//
// A process runs one [Host], which holds replicas of any number of Raft groups. Each replica drives a [StateMachine].
// Write to a group with [Group.Propose] and read it with [Group.Read], on any host that has a replica of it.
//
// [Start] never bootstraps anything, because a host whose volume failed to mount looks like a new one. Bootstrap the
// cluster once with [Host.Init], and each group once with [Host.Create].
//
// Package fleet adds placement, repair and rolling upgrades to a cluster. Package kit builds a whole sharded service
// from business rules, and is the quickest way to start.
//
// # Guarantees
//
// A write that returns no error was synced by a majority, and takes effect once. Every group is linearizable, without
// relying on clocks. A host that comes back with an old or empty disk catches up before it votes or answers.
//
// docs/reference/known-issues.md lists the cases in which these guarantees can still break. Most need an old disk on
// a machine that has rebooted, and [Config.AnchorDir] prevents those.
//
// # Errors
//
// A failed write matches [ErrNotApplied] or [ErrUnknown]. After ErrNotApplied, it is safe to send the write again.
// After ErrUnknown, that is safe only if the write carries a [RequestID]. A [Session] adds ids and retries for you.
//
// # Terms
//
// These go beyond the Raft paper. docs/concepts/glossary.md has the rest.
//
//   - A store is a host's data folder. A backend is the storage engine in it.
//   - During a migration a store has two backends. The host reads from the authority, and also writes to the mirror.
//   - A group's [Level] says which features it may use. It is recorded in the log, and only rises.
//   - Raft assumes that a disk never forgets, and Afloat checks that. A replica is proven if its disk is known to
//     have all that it acknowledged, unproven if the disk may be an old copy, as after a reboot, and stale if the
//     disk is known to be old or empty. Only a proven replica counts fully in a quorum: see [Standing].
//   - An operator accepts a new store ([Host.Accept]) to say that it is on the right volume, and vouches for an
//     unproven one ([Host.Vouch]) to say that it is current.
//   - A replica is on probation while its new build has yet to be compared with the other replicas: see
//     [Config.Probation].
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
	// HostID names a host within its cluster. 0 means no host.
	HostID = backend.HostID
	// GroupID names a group. It must never be used for a second group.
	GroupID = backend.GroupID
	// Incarnation names one history of a group. It is drawn at random when the group is created, and changes with
	// each forced recovery ([Group.Recover]).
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
	// Standing says whether a replica's disk is known to be current, may be an old copy, or is known to be old or
	// empty: see [status.Standing].
	Standing = status.Standing
	// Fitness says how good a leader a replica would be: see [status.Fitness].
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
	// Compress stores and sends the command compressed, which saves disk and network. It needs protocol level 2.
	//
	// It is off by default because a group refuses it until its rollout is committed, and small commands gain
	// nothing. After the commit, set it for large commands, as package kv does from 512 bytes. The gain for commands
	// was not measured; journal/design/dialect-v2.md has the same compressor's cost on snapshots.
	Compress bool
	// Frees marks a command that deletes data and adds none. Such a command is accepted even when the disk is full,
	// so that an application can make room.
	//
	// It is off by default because the command uses the disk's reserve, and only the caller knows what a command
	// does. Set it only for deletes. See journal/design/space.md.
	Frees bool
	// Timed advances the group's replicated time to [Group.Now] before the command runs. The state machine reads that
	// time from [Command].Time. It needs protocol level 3.
	//
	// One wrong clock cannot move this time far. It is off by default because it adds 8 bytes to the entry, and a
	// round trip to the first write after an idle second. Set it for commands that set or check a deadline. See
	// journal/design/replicated-time.md.
	Timed bool

	unhindered bool
}

// RequestID makes a write take effect once, however often it is sent. A [Session] fills it in, so only the author of
// a remote client library needs to know its fields.
//
// A retry must repeat Client, Seq, After and the command. If a first attempt gets [ErrTooOld], After was not recent
// enough. Send the write again with a new Seq, and with After set to the Index of that answer.
type RequestID struct {
	// Client identifies the sender. It is random, and not 0.
	Client uint64
	// Seq numbers the client's requests, starting from 1.
	Seq uint64
	// Done promises that no request with a Seq below it will be sent again, so the group can drop their results.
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

// NotLeaderError is returned by a follower for a call that only the leader can serve. It matches [ErrNotApplied].
type NotLeaderError struct {
	// Leader is the current leader, or 0 if none is known.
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

// ErrRefused means that this one call had no effect. For a write without a [RequestID], the error also matches
// [ErrNotApplied]. For a write with one it matches [ErrUnknown] instead, because an earlier call with the same id may
// have succeeded, unless every such call must have been refused too.
var ErrRefused = replica.ErrRefused

// These errors, and [NotLeaderError], are the reasons for [ErrRefused].
var (
	// ErrBusy means overload: try again shortly.
	ErrBusy = replica.ErrBusy
	// ErrUnavailable means that no leader, or no quorum, answered in time.
	ErrUnavailable = replica.ErrUnavailable
	// ErrDiskFull means that too few of the group's hosts have room for more data. Reads and writes with
	// [Request.Frees] still work, and other writes resume once there is room. From a read, it means that this host's
	// replica has fallen behind because its disk is full, so read from the leader.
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
	// ErrExists means that the cluster or the group has already been bootstrapped, or may have been.
	ErrExists = replica.ErrExists
	// ErrTooManyGroups means that an initial member of a new group already holds [Config].MaxReplicas replicas.
	ErrTooManyGroups = replica.ErrTooManyGroups
	// ErrNoCluster means that this host has neither bootstrapped a cluster nor joined one.
	ErrNoCluster = replica.ErrNoCluster
	// ErrStopped means that this replica, or the whole host, has stopped. The error also matches the cause. If that
	// is a failure of the state machine or [ErrStoreDamaged], the replica repairs itself.
	ErrStopped = replica.ErrStopped
)

// ErrNotAccepted refuses a new group, or a change of voters, unless a majority of the voters would be on stores that an
// operator has confirmed to be on the right volume. The error names the hosts. See [Host.Accept].
var ErrNotAccepted = raft.ErrNotAccepted

// ErrUnconfirmed means that [Host.Accept] has recorded the store as the host's real one, but could not tell one of the
// host's groups, because it hears no leader of that group. The group finds out once the host reaches its leader.
var ErrUnconfirmed = errors.New("the store is accepted, but a group that has no leader here may not know of that yet")

// ErrStateDamaged is how a state machine says that its own files cannot be used: see [statemachine.ErrDamaged].
var ErrStateDamaged = statemachine.ErrDamaged

// MaxCommandBytes is the largest command that a group accepts.
const MaxCommandBytes = machine.MaxCommandBytes
