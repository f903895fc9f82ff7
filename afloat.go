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
//
// # Errors
//
// A failed write matches [ErrNotApplied] or [ErrUnknown]. After the first, the
// same write may simply be sent again. After the second, it may be sent again
// only if it carries a [RequestID]. A [Session] takes care of both.
package afloat

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/statemachine"
)

type (
	// HostID names a host within its cluster. 0 is nobody.
	HostID = backend.HostID
	// GroupID names a group. It must never be used for a second group.
	GroupID = backend.GroupID
	// Incarnation names one history of a group. It is drawn at random when the group is
	// founded, and changes when it is recovered by force.
	Incarnation = backend.Incarnation
	// Level is a pair of feature levels:
	//
	//	Protocol uint16 // Afloat's own
	//	App      uint16 // the application's
	Level = backend.Level

	// StateMachine is an application's replicated state: see [statemachine.StateMachine].
	StateMachine = statemachine.StateMachine
	// Command is a committed write: see [statemachine.Command].
	Command = statemachine.Command
	// Point is where in the log a snapshot was taken: see [statemachine.Point].
	Point = statemachine.Point
	// Kind is a kind of state machine: see [statemachine.Kind].
	Kind = statemachine.Kind

	// Request is a write:
	//
	//	Command  []byte
	//	ID       RequestID // unless zero, makes it safe to retry
	//	Level    uint16    // the application level that it needs; 0 means 1
	//	Compress bool      // store and send it compressed; needs protocol level 2
	//	Frees    bool      // it deletes data and adds none, so a full disk takes it, and soon gets the room back
	Request = replica.Request
	// RequestID makes a write take effect once, however often it is sent. A [Session]
	// fills it in; only a client library that has no [Group] needs to know its fields:
	//
	//	Client uint64 // random, and not 0
	//	Seq    uint64 // numbers that client's requests from 1
	//	Done   uint64 // no Seq below it will be sent again, which frees their results
	//	After  uint64 // a recent Result.Index of the group, seen before it was first sent
	//
	// A retry must repeat Client, Seq, After and the command. If a first attempt gets
	// ErrTooOld, After was not recent enough: use a new Seq, and that answer's Index.
	RequestID = replica.RequestID
	// Result is an answer:
	//
	//	Data  []byte // what the state machine returned
	//	Index uint64 // one that the group had committed by then
	Result = replica.Result
	// Change is a change of membership:
	//
	//	Add     []HostID // become learners
	//	Promote []HostID // learners that become voters; may name hosts in Add
	//	Remove  []HostID // voters or learners
	Change = raft.Change

	// GroupStatus is one replica's view of its group.
	GroupStatus = replica.Status
	// MemberStatus is a member, and what the leader knows of it.
	MemberStatus = raft.MemberStatus
	// NotLeaderError says that only the leader can do this:
	//
	//	Leader HostID // 0 if none is known
	NotLeaderError = replica.NotLeaderError
)

// Every error from a write matches one of these two, or is ErrResultLost.
var (
	// ErrNotApplied means that the write has not taken effect, and never will.
	ErrNotApplied = replica.ErrNotApplied
	// ErrUnknown means that the write may have taken effect, or may yet.
	ErrUnknown = replica.ErrUnknown
	// ErrResultLost means that the request took effect earlier, but its result was not kept.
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
	// ErrNoCluster means that this host has neither founded a cluster nor joined one.
	ErrNoCluster = replica.ErrNoCluster
	// ErrStopped means that this replica, or the whole host, has stopped. It also matches
	// the cause. After a failure of the state machine, or ErrStoreDamaged, the replica mends itself.
	ErrStopped = replica.ErrStopped
)

// MaxCommandBytes is the largest command that a group accepts.
const MaxCommandBytes = replica.MaxCommandBytes
