package replica

import (
	"errors"

	"github.com/afloat-raft/afloat/internal/raft"
)

// Raft's checks compare logs, which does not help with a state machine that has
// outlived its log. Such a past is thrown away, but only for a leader, which can
// give the replica a true one.

var errForeignPast = errors.New("the state machine holds a past that no log on this host vouches for, " +
	"and Kind.Close did not delete it: move its files away, and start the host again")

// past is what a state machine held when it was opened.
type past uint8

const (
	unopened past = iota
	noPast
	somePast
)

func (m *machine) past() past {
	if m.kept > 0 {
		return somePast
	}
	return noPast
}

// machineIsNew reports whether the state machine is known to hold nothing from an
// earlier life of the group. If one did and the group were founded again, it would
// skip the new log's first entries, taking them for ones that it had applied.
func (r *replica) machineIsNew() bool { return r.machine.kind.Open == nil || r.past == noPast }

// mayFollow reports whether the replica's past lets it take a leader's message.
// If not, the leader will repeat itself.
func (r *replica) mayFollow(m *raft.Message) bool {
	switch {
	case m.Term < r.node.Term():
		return true // it will only be told of the later term
	case !r.node.Empty() || r.machineIsNew():
		return true
	case r.busy || r.past == unopened || r.mustClose || !r.stopQueries(ErrUnavailable):
	case r.cleared:
		r.fail(errForeignPast)
	default:
		r.clearMachine()
	}
	return false
}

// clearMachine has the state machine delete its files. It is then opened afresh.
func (r *replica) clearMachine() {
	r.shard.config.Logger.Warn("the state machine has outlived its log: it is deleted, and will be refilled", "group", r.group)
	r.busy, r.cleared, r.past = true, true, unopened
	r.background(func() { r.logClose(r.machine.close(true)) }, func() { r.busy = false })
}
