package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A group has two histories if it was founded twice, or recovered by force. Raft's
// checks cannot tell them apart, so a message of another incarnation never reaches the
// node: it carries no entry, vote or removal across. All that it can do is stop a replica.

var (
	errOtherHistory = errors.New("the group has two histories, and nothing was deleted; " +
		"move the folder of each host that has the wrong one away, and start the hosts again")
	errReplaced = errors.New("the group was recovered by force without this replica, which is being set aside")
)

// otherHistories is what a replica has seen of histories other than its own.
type otherHistories struct {
	// strangers has the hosts that have lately shown one.
	strangers []stranger
	// settingAside is true while the store is making a copy of this replica.
	settingAside bool
}

type stranger struct {
	host   backend.HostID
	seenAt time.Duration
}

func (r *replica) receiveFromOtherHistory(m *raft.Message) {
	ours := r.node.Incarnation()
	switch {
	case r.node.Term() == 0 && (showsHistory(m) || m.Type == raft.MsgRemoved): // a tombstone has no term
		r.giveUpFounding(m.From) // it holds nothing, and has promised nothing
		return
	case !showsHistory(m):
		return
	case m.Incarnation.Replaces(ours):
		r.setAside()
		return
	case !ours.Replaces(m.Incarnation):
		r.meetStranger(m.From)
	}
	// The answer may make its receiver step aside, so a crash must not take our recovery back.
	if m.Type != raft.MsgOtherHistory && r.node.PromiseSynced() {
		r.node.Send(m.From, raft.MsgOtherHistory)
	}
}

// showsHistory reports whether a message proves that its sender has left term 0. Before
// that it holds nothing, and may yet take another founder's incarnation.
func showsHistory(m *raft.Message) bool {
	switch m.Type {
	case raft.MsgPreVote:
		return m.Term > 1 // it names the coming term
	case raft.MsgPreVoteReply, raft.MsgFoundReply:
		return false
	default:
		return m.Term > 0
	}
}

// OtherCluster notes a host whose cluster has our name and another id. It concerns the
// groups that expect a replica there, and those that could go on without asking anyone.
func (s *Shard) OtherCluster(host backend.HostID) {
	for _, r := range s.ordered {
		if _, member := r.node.Members().Find(host); member || !r.node.HasOtherVoters() {
			r.meetStranger(host)
		}
	}
}

// meetStranger stops the replica once the hosts of other histories are at least half as
// many as its voters. So a group of one stops at the first, as does a stray disk that
// asks its former peers for votes, while one stray disk does not stop a healthy group.
func (r *replica) meetStranger(host backend.HostID) {
	hosts := r.strangerHosts()
	if !slices.Contains(hosts, host) {
		hosts = append(hosts, host)
		r.shard.config.Logger.Error("another host holds a different history of the group", "group", r.group, "peer", host)
	}
	r.strangers = slices.DeleteFunc(r.strangers, func(s stranger) bool { return s.host == host || !slices.Contains(hosts, s.host) })
	r.strangers = append(r.strangers, stranger{host, r.shard.host.Now})

	voters := 0
	for _, m := range r.node.Members() {
		if m.Role != backend.Learner {
			voters++
		}
	}
	if voters > 0 && 2*len(hosts) >= voters {
		r.fail(fmt.Errorf("hosts %v differ from this one: %w", hosts, errOtherHistory))
	}
}

// strangerHosts returns the hosts that have shown another history within the last few election timeouts.
func (r *replica) strangerHosts() (hosts []backend.HostID) {
	for _, s := range r.strangers {
		if !r.shard.host.Elapsed(raft.Memory, s.seenAt) {
			hosts = append(hosts, s.host)
		}
	}
	return hosts
}

// setAside stops a replica that a forced recovery has replaced. It may hold acknowledged
// writes that the recovered group lacks, so it is deleted only once the store has a copy.
// If that fails, the next message of the new incarnation tries again.
func (r *replica) setAside() {
	r.fail(errReplaced)
	thin := r.node.Snapshot().Thin && r.machine.kind != nil
	if r.settingAside || !r.mayUseDisk() || (thin && r.running > 0) {
		return
	}
	r.settingAside = true
	var path string
	var err error
	r.shard.afterSync(func() {
		r.background(func() {
			if path, err = r.shard.store.SetAside(r.group); err == nil && thin {
				err = r.shard.store.SetAsideState(path, r.machine.writeOwnState)
			}
		}, func() {
			if r.settingAside = false; err != nil {
				r.retryLater(fmt.Errorf("set the replica aside: %w", err))
				return
			}
			r.shard.config.Logger.Warn("the replica that a recovery replaced has been set aside", "group", r.group, "file", path)
			r.remove(0)
		})
	})
}
