package replica

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A follower relays changes of membership and of feature level to its leader, one step at a time. Each MsgChange makes
// the leader take one step, and report the progress. The leader keeps no state for the change, so it continues under a
// new leader, and ends when its caller gives up.
//
// A leader accepts each message at most once, in order, and only in the term that it was sent to. So once the last
// message is answered, no earlier one can arrive late and undo a later change. A replica that removes itself may never
// get that answer. So a leader also accepts only the messages that a member has sent since it last started, and since
// it last joined.

// relay is the follower's state for a task that it relays to its leader.
type relay struct {
	// attempt is the number of the message that awaits an answer, or 0. term is the term of the leader that it was sent
	// to.
	attempt, term uint64
	// sendAt is the earliest time for the next message. heardAt is when a leader was last known.
	sendAt, heardAt time.Duration
	// progress and refusal hold the leader's last answer, until the task's next step reads it.
	progress raft.Progress
	refusal  error
}

// The first byte of a MsgChange's Data says what it changes. The numbers are part of the wire format.
const (
	changeOfMembers = 1
	changeOfLevel   = 2
)

// changeRefusals lists the errors that a MsgChangeReply can report. Their indexes are part of the wire format.
var changeRefusals = []error{nil, ErrLevel, ErrInvalid, raft.ErrNotAccepted}

// stepAtLeader takes a task's next step on a follower, by sending it to the leader or returning the leader's answer.
func (r *replica) stepAtLeader(t *runningTask) (raft.Progress, error) {
	h := &r.shard.host
	if t.progress == raft.Done || t.refusal != nil {
		return t.progress, t.refusal
	}
	if r.leader == 0 {
		if h.Now-t.heardAt >= r.shard.config.RequestTimeout {
			return raft.Waiting, ErrUnavailable
		}
		return raft.Waiting, nil
	}
	if t.heardAt = h.Now; h.Now < t.sendAt && t.term == r.term {
		return raft.Waiting, nil
	}
	t.started = t.started || t.attempt != 0 // The last attempt may have taken effect, with only its answer lost.
	r.lastAttempt++
	t.attempt, t.term = r.lastAttempt, r.term
	t.sendAt = h.In(raft.Patience)

	raft.ChangeRequest{Attempt: t.attempt, Change: t.encoded, Begun: t.started, Commit: r.node.HeardCommit()}.Pack(r.node.Envelope(r.leader))
	return raft.Waiting, nil
}

func (r *replica) onChange(m *raft.Message) {
	request := m.ChangeRequest()
	sender, _ := r.node.Members().Find(m.From)
	if !r.node.Leads() || m.Term != r.node.Term() || request.Commit < sender.Since || r.node.IsOtherBoot(m.From, m.Boot) || !r.firstSight(m, request.Attempt) {
		return
	}
	progress := raft.Waiting
	task, err := decodeTask(request.Change, m.From)
	if err == nil {
		progress, err = task.step(r, request.Begun)
	}
	reply := raft.ChangeReply{Attempt: request.Attempt, AskerBoot: m.Boot, Progress: progress}
	if err != nil {
		reply.Refusal = uint64(slices.IndexFunc(changeRefusals, func(refusal error) bool { return errors.Is(err, refusal) }))
		reply.Reason = []byte(err.Error())
	}
	reply.Pack(r.node.Envelope(m.From))
}

func (r *replica) onChangeReply(m *raft.Message) {
	reply := m.ChangeReply()
	i := slices.IndexFunc(r.tasks, func(t runningTask) bool { return t.attempt != 0 && t.attempt == reply.Attempt })
	if i < 0 || reply.AskerBoot != r.boot || reply.Progress > raft.Done || reply.Refusal >= uint64(len(changeRefusals)) {
		return
	}
	t := &r.tasks[i]
	t.attempt, t.progress = 0, reply.Progress
	t.started = t.started || t.progress == raft.Appended
	t.sendAt = r.shard.host.In(raft.PollTime)
	if reply.Refusal != 0 {
		t.refusal = &outcome{string(reply.Reason), []error{changeRefusals[reply.Refusal]}}
	}
}

func encodeLevelChange(to backend.Level) []byte {
	return backend.AppendLevel([]byte{changeOfLevel}, to)
}

func encodeMemberChange(c raft.Change) []byte {
	b := []byte{changeOfMembers}
	for _, hosts := range [...][]backend.HostID{c.Add, c.Promote, c.Demote, c.Remove} {
		b = field.AppendUint(b, len(hosts))
		for _, host := range hosts {
			b = field.AppendUint(b, host)
		}
	}
	b = field.AppendUint(b, len(c.Addresses))
	for _, host := range slices.Sorted(maps.Keys(c.Addresses)) {
		b = field.AppendBytes(field.AppendUint(b, host), c.Addresses[host])
	}
	return b
}

func decodeTask(data []byte, from backend.HostID) (Task, error) {
	var task Task
	r := field.NewReader(data)
	switch r.UpTo(math.MaxInt8) {
	case changeOfLevel:
		to := backend.Level{Protocol: uint16(r.UpTo(math.MaxUint16)), App: uint16(r.UpTo(math.MaxUint16))}
		task = raiseLevel(to, func(leader *replica) backend.Level { return leader.node.PeerSupports(from) }) // Followers of earlier builds do not check their own level.
	case changeOfMembers:
		c := raft.Change{Addresses: map[backend.HostID]string{}}
		for _, hosts := range [...]*[]backend.HostID{&c.Add, &c.Promote, &c.Demote, &c.Remove} {
			for range r.Count(1) {
				*hosts = append(*hosts, backend.HostID(r.Uint()))
			}
		}
		for range r.Count(2) {
			host := backend.HostID(r.Uint())
			c.Addresses[host] = string(r.Bytes())
		}
		task = changeMembers(c)
	default:
		r.Fail()
	}
	if r.End() != nil {
		return task, fmt.Errorf("the leader cannot read this change: %w", ErrInvalid)
	}
	return task, nil
}
