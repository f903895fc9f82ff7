package statemachine

import (
	"context"
	"errors"

	"github.com/afloat-raft/afloat/backend"
)

// OnDisk is a state machine that keeps its own state on disk, as [Kind.OpenDisk] returns it.
type OnDisk interface {
	StateMachine
	// Sync follows the rules of [Kind.Sync].
	Sync(at Point) (Stamp, error)
	// Close follows the rules of [Kind.Close].
	Close(removed bool)
}

// Replica identifies the replica whose state machine [Kind.OpenDisk] is to open.
type Replica struct {
	// Cluster is the cluster's random id.
	Cluster uint64
	Host    backend.HostID
	Group   backend.GroupID
}

// ErrLags may be returned by [Kind.Sync] when some applied commands are not yet durable, as in a database that
// checkpoints in the background. Return it together with the stamp that is durable, which may be zero. The replica
// keeps serving, keeps the log that the files may lack, and calls Sync again an election timeout later.
var ErrLags = errors.New("the state machine has not yet made all of its state durable")

// Bind returns the kind with Open, Sync and Close in place of OpenDisk. A kind without OpenDisk is returned as it is.
// A host does this when it starts, so only a program that drives state machines by itself needs Bind.
func (k Kind) Bind(ctx context.Context, replicaOf func(backend.GroupID) Replica) Kind {
	open := k.OpenDisk
	if open == nil {
		return k
	}
	k.OpenDisk = nil
	k.Open = func(group backend.GroupID) (StateMachine, Stamp, error) { return open(ctx, replicaOf(group)) }
	k.Sync = func(sm StateMachine, at Point) (Stamp, error) { return sm.(OnDisk).Sync(at) }
	k.Close = func(sm StateMachine, removed bool) { sm.(OnDisk).Close(removed) }
	return k
}
