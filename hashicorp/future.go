package hashicorp

import (
	"errors"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// future is a raft.ApplyFuture. Its fields are set before done is closed.
type future struct {
	done     chan struct{}
	err      error
	index    uint64
	response any
}

func newFuture() *future { return &future{done: make(chan struct{})} }

func finished(err error) *future {
	f := newFuture()
	f.finish(err)
	return f
}

func (f *future) finish(err error) {
	f.err = err
	close(f.done)
}

func (f *future) Error() error {
	<-f.done
	return f.err
}

func (f *future) Index() uint64 {
	<-f.done
	return f.index
}

func (f *future) Response() any {
	<-f.done
	return f.response
}

// translate returns hashicorp/raft's equivalent of one of Afloat's errors, if there is one. It does not wrap those
// errors, since programs compare them with ==.
func (r *Raft) translate(err error) error {
	_, notLeader := errors.AsType[*afloat.NotLeaderError](err)
	switch {
	case err == nil:
		return nil
	case r.ctx.Err() != nil:
		return raft.ErrRaftShutdown
	case notLeader:
		return raft.ErrNotLeader
	case r.State() != raft.Leader && (errors.Is(err, afloat.ErrUnknown) || errors.Is(err, afloat.ErrUnavailable)):
		return raft.ErrLeadershipLost
	}
	return err
}
