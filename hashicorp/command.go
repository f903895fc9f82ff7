package hashicorp

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// MaxCommandBytes is the largest total size of the Data and the Extensions of one raft.Log.
const MaxCommandBytes = afloat.MaxCommandBytes - headerBytes

// Apply commits a command, and gives it to the FSM. Only the leader can do it. The commands of one goroutine are applied in the order
// of its calls. Apply blocks while too many are under way, for at most the timeout unless that is 0.
//
// After raft.ErrNotLeader, raft.ErrEnqueueTimeout or raft.ErrLeadershipTransferInProgress, the command is never applied.
// After raft.ErrLeadershipLost or raft.ErrRaftShutdown it may be.
func (r *Raft) Apply(command []byte, timeout time.Duration) raft.ApplyFuture {
	return r.ApplyLog(raft.Log{Data: command}, timeout)
}

// ApplyLog is Apply for the Data and the Extensions of a log.
func (r *Raft) ApplyLog(log raft.Log, timeout time.Duration) raft.ApplyFuture {
	if size := len(log.Data) + len(log.Extensions); size > MaxCommandBytes {
		return finished(fmt.Errorf("the command has %d bytes, and may have %d: %w", size, MaxCommandBytes, afloat.ErrInvalid))
	}
	return r.propose(command{op: opApply, data: log.Data, extensions: log.Extensions}, timeout)
}

// Barrier returns a future that ends once the FSM has applied all earlier commands. Only the leader can do it.
func (r *Raft) Barrier(timeout time.Duration) raft.Future {
	return r.propose(command{op: opBarrier}, timeout)
}

func (r *Raft) propose(c command, timeout time.Duration) *future {
	switch {
	case r.ctx.Err() != nil:
		return finished(raft.ErrRaftShutdown)
	case r.transferring.Load():
		return finished(raft.ErrLeadershipTransferInProgress)
	}
	return r.pipeline.add(c, timeout)
}

// op says what a command does. The numbers are stored.
type op uint8

const (
	opApply op = iota + 1
	// opBarrier does nothing. If it has data, it ends an upload, which the leader's FSM then tries.
	opBarrier
	// opConfiguration records the servers, in hashicorp/raft's encoding.
	opConfiguration
	// opChunk adds a chunk to the snapshot that Restore is uploading. opRestore installs that snapshot, and opDiscard
	// drops it.
	opChunk
	opRestore
	opDiscard
)

// command is an entry of the group's log.
type command struct {
	op op
	// oldest means that the leader had no earlier command outstanding when it sent this one. So it may run even if
	// there is a gap in seq before it.
	oldest bool
	// term is Afloat's term in which the leader accepted the command. seq numbers the commands that the leader accepts,
	// in order.
	term, seq        uint64
	unixNanos        int64
	extensions, data []byte
}

const (
	headerBytes = 30
	// oldestAt is the offset of the flag oldest in the header. It is the only field that can change when a command is
	// sent again.
	oldestAt = 1
)

func (c *command) size() int { return headerBytes + len(c.extensions) + len(c.data) }

// encode returns the command's entry. It leaves term and seq as zero, for the function number to fill in.
func (c *command) encode() []byte {
	b := make([]byte, headerBytes, c.size())
	b[0] = byte(c.op)
	binary.BigEndian.PutUint64(b[18:], uint64(c.unixNanos))
	binary.BigEndian.PutUint32(b[26:], uint32(len(c.extensions)))
	return append(append(b, c.extensions...), c.data...)
}

func number(encoded []byte, term, seq uint64) {
	binary.BigEndian.PutUint64(encoded[2:], term)
	binary.BigEndian.PutUint64(encoded[10:], seq)
}

// decodeCommand returns a command that shares the memory of b.
func decodeCommand(b []byte) (_ command, ok bool) {
	if len(b) < headerBytes {
		return command{}, false
	}
	body, split := b[headerBytes:], binary.BigEndian.Uint32(b[26:])
	if uint64(split) > uint64(len(body)) {
		return command{}, false
	}
	return command{
		op: op(b[0]), oldest: b[oldestAt] != 0, term: binary.BigEndian.Uint64(b[2:]), seq: binary.BigEndian.Uint64(b[10:]),
		unixNanos: int64(binary.BigEndian.Uint64(b[18:])), extensions: body[:split], data: body[split:],
	}, true
}
