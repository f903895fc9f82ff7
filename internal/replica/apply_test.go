package replica

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// The write and the read are in the same job as what stands in their way.
func TestAJobThatCannotApplyAWriteAnswersNeitherItNorALaterRead(t *testing.T) {
	for name, tc := range map[string]struct {
		before      func(*replica)
		write, read error
	}{
		"the group has ended": {
			func(r *replica) { r.shard.Run(1, Dissolve(), func() error { return nil }, func(error) {}) }, ErrNoReplica, ErrNoReplica,
		},
		"an entry is missing": {func(r *replica) {
			_ = r.machine.Restore(&backend.Snapshot{Position: backend.Position{Index: r.applied - 1}, Levels: r.node.Levels()}, nil)
		}, ErrUnknown, ErrStopped},
	} {
		t.Run(name, func(t *testing.T) {
			c, machine := newRecordingTrio(t)
			c.holdOnly(raft.MsgAppendReply)
			tc.before(c.replica(1))
			c.settle()
			write, read := c.writeThrough(1, "pay"), &answer{}
			c.hosts[0].shard.Read(Read{Group: 1, Stale: true, Done: func(_ Result, err error) { read.err = err }})
			c.deliver(c.held...)
			if machine.want(t); !errors.Is(write.err, tc.write) || !errors.Is(read.err, tc.read) {
				t.Fatalf("the write gave %v, and the read %v", write.err, read.err)
			}
		})
	}
}
