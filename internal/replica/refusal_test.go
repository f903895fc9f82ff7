package replica

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/status"
)

func TestReadsThatWaitAreBoundedAndGiveTheirRoomBackHoweverTheyEnd(t *testing.T) {
	for name, end := range map[string]func(*trio){
		"answered":  func(c *trio) { c.hold = nil },
		"timed out": func(*trio) {},
		"stopped":   func(c *trio) { c.hosts[1].shard.Stop() },
	} {
		c := newTrio(t)
		s := c.hosts[1].shard
		s.config.MaxPendingBytes = 1 << 10
		c.holdOnly(raft.MsgReadReply)
		var reads []*answer
		for range 10 {
			reads = append(reads, c.readThrough(2))
		}
		if reads[0].given || !errors.Is(reads[9].err, ErrBusy) {
			t.Fatalf("the first read has come to %+v, and the last to %+v", *reads[0], *reads[9])
		}
		end(c)
		if c.pass(2 * time.Second); !reads[0].given || (reads[0].err == nil) != (name == "answered") || s.pendingBytes != 0 {
			t.Errorf("a read that was %s has come to %+v, and %d bytes are held", name, *reads[0], s.pendingBytes)
		}
	}
}

func TestATaskThatCannotBeginSaysWhyAndChangesNothing(t *testing.T) {
	c := newTrio(t)
	if err := c.perform(t, 1, ChangeMembers(demoteThird)); err != nil {
		t.Fatal(err)
	}
	term, last := c.replica(1).node.Term(), c.replica(1).node.Last()
	for i, task := range []Task{Transfer(2), Transfer(0), Dissolve(), StartChecksum(new(atomic.Uint64)), ConfirmLeadership(new(atomic.Uint64))} {
		if refusal, ok := errors.AsType[*NotLeaderError](c.perform(t, 2, task)); !ok || refusal.Leader != 1 {
			t.Errorf("task %d on a follower gives %v", i, refusal)
		}
	}
	for _, to := range hosts(3, 9) {
		if err := c.perform(t, 1, Transfer(to)); !errors.Is(err, ErrInvalid) || !errors.Is(err, ErrNotApplied) {
			t.Errorf("a transfer to host %d, which does not vote, gives %v", to, err)
		}
	}
	if n := c.replica(1).node; n.Term() != term || n.Last() != last {
		t.Fatalf("the leader has come to %+v", n.Status())
	}
}

func TestATransferSucceedsOnlyIfTheHostThatItNamesLeads(t *testing.T) {
	c := newTrio(t)
	if err := c.perform(t, 1, Transfer(0)); err != nil || c.replica(1).leader <= 1 {
		t.Fatalf("a transfer to the best ended with %v, and host %d leads", err, c.replica(1).leader)
	}
	c = newTrio(t)
	c.hold = func(m *raft.Message) bool { return m.Type == raft.MsgTakeOver && m.To == 2 }
	if err := c.perform(t, 1, Transfer(2)); (err == nil) != c.replica(2).node.Leads() {
		t.Fatalf("it ended with %v, and host %d leads", err, c.replica(1).leader)
	}
}

func TestAChecksumIsOfItsOwnMarkerAndOfNothingAfterIt(t *testing.T) {
	c := newListingTrio(t)
	var first, second atomic.Uint64
	sum := func(host int, marker *atomic.Uint64) (*status.Checksum, error) {
		var result atomic.Pointer[status.Checksum]
		err := c.perform(t, host, AwaitChecksum(marker.Load(), &result))
		return result.Load(), err
	}
	c.deaf = 3 // so that it gets the marker in one batch with a later write
	err := c.perform(t, 1, StartChecksum(&first))
	c.writeThrough(1, "later")
	c.deaf = 0
	leaders, leadersErr := sum(1, &first)
	followers, followersErr := sum(3, &first)
	if err = errors.Join(err, leadersErr, followersErr); err != nil || !reflect.DeepEqual(leaders, followers) {
		t.Fatalf("the checksums are %v and %v: %v", leaders, followers, err)
	}
	err = c.perform(t, 1, StartChecksum(&second))
	if next, nextErr := sum(1, &second); err != nil || nextErr != nil || next.State == leaders.State {
		t.Fatalf("after a write the checksum is %v: %v, %v", next, err, nextErr)
	}
	if late, err := sum(1, &first); !errors.Is(err, ErrBusy) {
		t.Fatalf("a checksum that was replaced is %v, %v", late, err)
	}
}

// snapshotting returns a trio whose host 2 is writing a snapshot that nobody has asked for, and has the next due as soon as that ends.
func snapshotting(t *testing.T) (*trio, *tardy) {
	c := newListingTrio(t)
	c.hosts[1].shard.config.KeepLogBytes = 1
	slow := c.delayJobs(2)
	for range 20 {
		c.writeThrough(1, "a")
	}
	c.await(t, "host 2 writes a snapshot", func() bool { return c.replica(2).taking != nil })
	return c, slow
}

// checksumBeside starts a checksum, and returns what host 2 says of it. Its background jobs end once they are cancelled.
func (c *trio) checksumBeside(t *testing.T, slow *tardy) error {
	t.Helper()
	var marker atomic.Uint64
	if err := c.perform(t, 1, StartChecksum(&marker)); err != nil {
		t.Fatal(err)
	}
	sum := c.start(2, AwaitChecksum(marker.Load(), new(atomic.Pointer[status.Checksum])))
	c.await(t, "host 2 answers", func() bool {
		if t := c.replica(2).taking; t != nil && (t.cancelled.Load() || t.purpose == captureToHash) {
			for _, job := range slow.ended {
				slow.Post(job.Finish)
			}
			slow.ended = nil
		}
		return sum.ended
	})
	return sum.err
}

func TestASnapshotGivesWayToAChecksumButNotForEver(t *testing.T) {
	c, slow := snapshotting(t)
	for i := range maxYields {
		if err := c.checksumBeside(t, slow); err != nil {
			t.Fatalf("checksum %d: %v", i+1, err)
		}
		c.await(t, "host 2 begins its snapshot again", func() bool { return c.replica(2).taking != nil })
	}
	before := c.replica(2).node.Snapshot().Index
	if err := c.checksumBeside(t, slow); !errors.Is(err, ErrBusy) {
		t.Fatalf("one checksum more has come to %v", err)
	}
	slow.resume()
	c.await(t, "the snapshot is stored", func() bool { return c.replica(2).node.Snapshot().Index > before })
}

func TestAChecksumHoldsUpNoWriteForASnapshotThatDoesNotEnd(t *testing.T) {
	c, _ := snapshotting(t)
	if err := c.perform(t, 1, StartChecksum(new(atomic.Uint64))); err != nil {
		t.Fatal(err)
	}
	c.writeThrough(1, "later")
	c.pass(c.hosts[1].shard.host.Span(raft.Patience))
	if r := c.replica(2); r.applied != c.replica(1).node.Last() {
		t.Fatalf("host 2 has applied %d of %d", r.applied, c.replica(1).node.Last())
	}
}

func (c *trio) request(host int, req Request) *answer {
	a := &answer{}
	p, err := NewProposal(1, req, func(result Result, err error) { *a = answer{true, result, err} })
	if err != nil {
		return &answer{given: true, err: err}
	}
	c.hosts[host-1].shard.Propose(p)
	c.settle()
	return a
}

func TestARequestThatCannotBeRunIsRefusedBeforeItIsAppended(t *testing.T) {
	c := newTrio(t)
	last := c.replica(1).node.Last()
	for i, tc := range []struct {
		req  Request
		want error
	}{
		{Request{ID: RequestID{Seq: 1}}, ErrInvalid},
		{Request{ID: RequestID{Client: 1}}, ErrInvalid},
		{Request{ID: RequestID{Client: 1, Seq: 1, Done: 2}}, ErrInvalid},
		{Request{Command: make([]byte, machine.MaxCommandBytes+1)}, ErrInvalid},
		{Request{Level: 2}, ErrLevel},
		{Request{Compress: true}, ErrLevel},
	} {
		for _, host := range []int{1, 2} {
			if a := c.request(host, tc.req); !errors.Is(a.err, tc.want) || c.replica(1).node.Last() != last {
				t.Errorf("request %d through host %d has come to %+v", i, host, *a)
			}
		}
	}
}

func TestAFollowerThatHasMissedARaiseDoesNotRefuseItsLevel(t *testing.T) {
	c, _ := newRecordingTrio(t)
	c.writeThrough(1, "so that its commit index is above the number of its question")
	c.hold = func(m *raft.Message) bool {
		return m.To == 2 && m.Type == raft.MsgAppend && slices.ContainsFunc(m.Entries, func(e backend.Entry) bool { return e.Kind == backend.EntryActivate })
	}
	if err := c.perform(t, 1, Upgrade(backend.Level{Protocol: 2, App: 1})); err != nil {
		t.Fatal(err)
	}
	a := c.request(2, Request{Command: []byte("pay"), Compress: true})
	if a.given {
		t.Fatalf("before it has caught up, the write has come to %+v", *a)
	}
	c.hold = nil
	if c.await(t, "the write ends", func() bool { return a.given }); a.err != nil {
		t.Fatal(a.err)
	}
}

// A follower numbers its attempts, its changes and its request ids, and after a resend or a change those numbers differ.
func TestAFollowersWritesEachRunOnceAndLeaveNothingBehindHoweverTheyEnd(t *testing.T) {
	c, machine := newRecordingTrio(t)
	follower, leader := c.replica(2), c.replica(1)
	var want []string
	for i, mishap := range []raft.Type{raft.MsgForward, raft.MsgForwardReply, raft.MsgChange, raft.MsgForward} {
		c.holdOnly(mishap)
		want = append(want, fmt.Sprint(i))
		a := c.writeThrough(2, want[i])
		if mishap == raft.MsgChange {
			c.begin(2, ChangeMembers(promoteThird))
		}
		if i == 3 { // its session is crowded out meanwhile, so it needs another id
			table := append(field.AppendUint(nil, leader.applied+1), 0) // It has forgotten up to there, and has no session.
			blob := field.AppendBytes(nil, table)
			at := backend.Position{Index: leader.applied, Term: 1}
			must(t, leader.machine.Restore(&backend.Snapshot{Position: at, Blob: 1, Size: int64(len(blob)), Levels: leader.node.Levels()}, bytes.NewReader(blob)))
			c.hosts[0].shard.Run(1, StartChecksum(new(atomic.Uint64)), func() error { return nil }, func(error) {})
			c.settle()
			c.deliver(c.held...)
		}
		c.hold = nil
		if c.resend(); string(a.result.Data) != want[i] {
			t.Fatalf("write %d has come to %+v", i, *a)
		}
		records, _ := leader.machine.Remembered()
		if len(follower.open) != 0 || follower.inFlight() != 0 || follower.pendingBytes != 0 || records != 1 {
			t.Fatalf("after write %d the ids %v are open, %d and %d bytes are held, and the group has %d records",
				i, follower.open, follower.inFlight(), follower.pendingBytes, records)
		}
		if shared := &follower.shard.routes[1][small]; shared.inFlight() != 0 {
			t.Fatalf("after write %d, %d bytes still count against the shared window", i, shared.inFlight())
		}
	}
	machine.want(t, want...)
}

func TestARetryWhoseResultWasLostSaysThatItWasApplied(t *testing.T) {
	c, machine := newRecordingTrio(t)
	for _, h := range c.hosts {
		h.shard.host.Limits.ResultBytes = 1
	}
	lags := func(m *raft.Message) bool { return m.Type == raft.MsgAppend && m.To == 2 } // or host 2 would make the result itself
	c.hold = func(m *raft.Message) bool { return m.Type == raft.MsgForwardReply || lags(m) }
	a := c.writeThrough(2, "pay")
	c.hold = lags
	c.resend()
	if machine.want(t, "pay"); !errors.Is(a.err, ErrResultLost) {
		t.Fatalf("it has come to %+v", *a)
	}
}

func TestLeadershipIsConfirmedOnlyByAQuorumThatAnswersAfterTheCall(t *testing.T) {
	c := newTrio(t)
	c.readThrough(1)
	c.readThrough(1)
	var term atomic.Uint64
	c.holdOnly(raft.MsgHeartbeatReply)
	e := c.begin(1, ConfirmLeadership(&term))
	if e.ended {
		t.Fatalf("before any reply it has come to %+v", *e)
	}
	c.deliver(c.held[0])
	if c.await(t, "one reply ends it", func() bool { return e.ended }); e.err != nil || term.Load() != c.replica(1).node.Term() {
		t.Fatalf("it has come to %+v, with term %d", *e, term.Load())
	}
}

func TestATaskEndsOnlyOnceItsWorkIsDoneAndDoesItOnce(t *testing.T) {
	c := newListingTrio(t)
	r := c.replica(1)
	for range 2 {
		c.writeThrough(1, "a")
		slow := c.delayJobs(1)
		snapshot := c.begin(1, TakeSnapshot())
		if snapshot.ended {
			t.Fatalf("while it was being written, the snapshot ended with %v", snapshot.err)
		}
		slow.resume()
		if err := c.finish(t, snapshot).err; err != nil || r.node.Snapshot().Index != r.node.Commit() || r.node.First() <= r.node.Commit() {
			t.Fatalf("the snapshot ended with %v, at %+v", err, r.node.Status())
		}
	}
	last := r.node.Last()
	c.holdOnly(raft.MsgAppendReply)
	e := c.begin(1, Dissolve())
	if c.pass(200 * time.Millisecond); e.ended || r.node.Last() != last+1 {
		t.Fatalf("a dissolution that is not committed has made %d entries, and come to %+v", r.node.Last()-last, *e)
	}
}
