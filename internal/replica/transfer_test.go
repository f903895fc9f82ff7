package replica

import (
	"bytes"
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/store"
)

// distant is a host whose messages wait until the test delivers them.
type distant struct {
	inline
	shard *Shard
	disk  *disk.Sim
	sent  []raft.Message
}

func (d *distant) Send(_ backend.HostID, messages []raft.Message) {
	for i := range messages {
		m := messages[i]
		m.Data, m.Entries = bytes.Clone(m.Data), slices.Clone(m.Entries)
		d.sent = append(d.sent, m)
	}
}

// newDistant starts a host on an empty store, which is accepted.
func newDistant(t *testing.T, id backend.HostID) *distant {
	d := &distant{disk: disk.NewSim(1)}
	d.start(t, Config{
		Host: id, Boot: 100 * uint64(id), Protocol: 2, Kinds: []Kind{blankKind}, Logger: slog.New(slog.DiscardHandler),
		ElectionTimeout: time.Second, RequestTimeout: time.Second, MaxPendingBytes: 1 << 20, KeepLogBytes: 1,
	})
	must(t, d.shard.store.SetClusterID(7, true))
	return d
}

// start runs the host on what its disk holds, and believes all of that.
func (d *distant) start(t *testing.T, config Config) {
	st, err := store.Open(store.Options{
		Dir: "/data", Host: config.Host, FS: d.disk, Drivers: []backend.Driver{flat.Driver()}, TrustDisk: true,
		Supports: func(kind string) backend.Level { return Supports(config.Protocol, config.Kinds, kind) },
	})
	must(t, err)
	t.Cleanup(func() { st.Close() })
	d.shard = NewShard(config, d, st)
	for _, stored := range st.Replicas() {
		d.shard.Restart(stored)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// call is how a founding or a task has ended, if it has.
type call struct {
	ended bool
	err   error
}

func (c *call) done(err error) {
	if c.ended {
		panic("a call has ended twice")
	}
	c.ended, c.err = true, err
}

func (c *call) want(t testing.TB, err error) {
	t.Helper()
	if !c.ended || !errors.Is(c.err, err) {
		t.Fatalf("the call has ended: %v, with %v; want %v", c.ended, c.err, err)
	}
}

func (c *call) wantWaiting(t *testing.T) {
	t.Helper()
	if c.ended {
		t.Fatalf("the call has ended, with %v", c.err)
	}
}

// create has a host propose a group of its first kind.
func create(s *Shard, group backend.GroupID, founders ...backend.HostID) *call {
	return propose(s, Founding{Group: group, Kind: s.config.Kinds[0].Name, Founders: founders})
}

// propose draws a number that differs for each start of a host, unless the founding has one.
func propose(s *Shard, f Founding) *call {
	c := &call{}
	f.Random = cmp.Or(f.Random, s.config.Boot/100)
	s.Create(f, c.done)
	return c
}

func TestASnapshotCanBePulledThoughItWasReplacedSinceTheOffer(t *testing.T) {
	leader, learner := newDistant(t, 1), newDistant(t, 2)
	create(leader.shard, 1, 1)
	// The leader takes a new snapshot while each message is on its way.
	exchange := func() {
		toLearner, toLeader := leader.sent, learner.sent
		leader.sent, learner.sent = nil, nil
		for range 10 {
			p, _ := NewProposal(1, Request{Command: make([]byte, 1000)}, func(Result, error) {})
			leader.shard.Propose(p)
			leader.round(leader.shard, 20*time.Millisecond)
			learner.round(learner.shard, 20*time.Millisecond)
		}
		for i := range toLearner {
			learner.shard.Receive(&toLearner[i])
		}
		for i := range toLeader {
			leader.shard.Receive(&toLeader[i])
		}
	}
	exchange()
	exchange()
	leader.shard.Run(1, ChangeMembers(raft.Change{Add: []backend.HostID{2}}), func() error { return nil }, func(error) {})
	for range 100 {
		exchange()
		if st, _ := learner.shard.Status(1); st.Snapshot > 0 {
			return
		}
	}
	st, err := learner.shard.Status(1)
	t.Fatalf("after 20 election timeouts, the learner has no snapshot: %+v, %v", st, err)
}

// The group has no quorum without the snapshot, so every moment until the next request is a pause.
func TestAPullGoesOnAtOnceFromANewLeaderThatHasTheSameSnapshot(t *testing.T) {
	d := newDistant(t, 3)
	d.shard.Receive(&raft.Message{Type: raft.MsgInvite, Group: 1, From: 1, Term: 1, Kind: blankKind.Name})
	header := backend.Snapshot{
		Position: backend.Position{Index: 9, Term: 1}, Members: backend.Membership{{Host: 1, Role: backend.Voter}, {Host: 2, Role: backend.Voter}, {Host: 3, Role: backend.Voter}}, Size: 100,
		Levels: backend.Levels{Active: backend.FirstLevel, Pending: backend.FirstLevel},
	}
	for _, leader := range []backend.HostID{1, 2} {
		header.Blob = uint64(leader)
		d.shard.Receive(&raft.Message{Type: raft.MsgSnapshot, Group: 1, From: leader, Term: uint64(leader), Data: backend.AppendSnapshot(nil, &header)})
		for range 5 {
			d.round(d.shard, time.Millisecond)
		}
		if !slices.ContainsFunc(d.sent, func(m raft.Message) bool { return m.Type == raft.MsgPull && m.Token == header.Blob }) {
			t.Fatalf("host %d was not asked for a chunk", leader)
		}
	}
}

// Otherwise it would begin a pull, and leave the store a snapshot to delete, in every round trip.
func TestASnapshotThatIsGoneIsNotAskedForAgainUntilItIsOfferedAgain(t *testing.T) {
	d := newDistant(t, 2)
	header := backend.Snapshot{
		Position: backend.Position{Index: 9, Term: 1}, Members: backend.Membership{{Host: 1, Role: backend.Voter}, {Host: 2, Role: backend.Voter}}, Size: 100,
		Levels: backend.Levels{Active: backend.FirstLevel, Pending: backend.FirstLevel},
	}
	offer := func(blob uint64) raft.Message {
		header.Blob = blob
		return raft.Message{Type: raft.MsgSnapshot, Data: backend.AppendSnapshot(nil, &header)}
	}
	refusal := func(blob uint64) raft.Message { return raft.Message{Type: raft.MsgChunk, Token: blob, Reject: true} }
	for i, step := range []struct {
		message raft.Message
		pulls   bool
	}{
		{raft.Message{Type: raft.MsgInvite, Kind: blankKind.Name}, false},
		{offer(1), true},
		{refusal(1), false},
		{offer(1), true},
		{offer(2), false},
		{refusal(1), true}, // the newer offer stands
	} {
		m := step.message
		m.Group, m.From, m.Term, d.sent = 1, 1, 1, nil
		d.shard.Receive(&m)
		for range 5 {
			d.round(d.shard, time.Millisecond)
		}
		if pulls := slices.ContainsFunc(d.sent, func(m raft.Message) bool { return m.Type == raft.MsgPull }); pulls != step.pulls {
			t.Fatalf("after message %d, it pulls: %v", i, pulls)
		}
	}
}
