package replica

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Hosts 1 and 2 commit a write, and then lose their disks, so that write is gone. But host 3 has the ticket of that founding, and
// can see that a majority of its founders has no replica. To report a new, empty group as a success hides the loss.
func TestCreateRefusesWhileAProvenFounderShowsThatTheGroupMayHaveServed(t *testing.T) {
	c := emptyTrio(t)
	c.hold = func(m *raft.Message) bool { return m.To == 3 && (len(m.Entries) > 0 || m.Commit > 1) }
	c.finish(t, c.create(1, 2, 3)).want(t, nil)
	write := c.writeThrough(1, "pay")
	if c.settle(); !write.given || write.err != nil {
		t.Fatalf("the write has ended with %+v", write)
	}
	c.wipe(t, 1)
	c.wipe(t, 2)
	c.hold, c.held = nil, nil
	again := c.create(1, 2, 3)
	if c.pass(10 * time.Second); again.ended && again.err == nil {
		t.Fatal("the group was founded again, without its acknowledged write")
	}
	if again.want(t, ErrExists); c.replica(3) == nil {
		t.Fatal("the founder that shows it was deleted")
	}
	c.finish(t, propose(c.hosts[0].shard, Founding{Group: 1, Kind: blankKind.Name, Founders: []backend.HostID{1, 2, 3}, NeverServed: true, Random: 99})).want(t, nil)
	c.wantOneGroup(t)
}

// So a proposer that is blank proves that its group has not served, whatever has become of the other founders.
func TestAProposerSendsTheFirstEntryOnlyOnceItHasSyncedIt(t *testing.T) {
	c := emptyTrio(t)
	sent := false
	c.hold = func(m *raft.Message) bool {
		if len(m.Entries) > 0 && !sent {
			if sent = true; c.replica(1).node.BlankOnDisk() {
				t.Error("a crash could leave the proposer blank")
			}
		}
		return false
	}
	c.finish(t, c.create(1, 2, 3)).want(t, nil)
}

func TestABlankProposerFoundsItsGroupAgainThoughNoOtherFounderHasAReplica(t *testing.T) {
	c := blankTrio(t)
	c.wipe(t, 2)
	c.wipe(t, 3)
	c.finish(t, c.create(1, 2, 3)).want(t, nil)
	c.wantOneGroup(t)
}

// After a reboot a blank founder may be on a copy that was made before it took the first entry. So it shows no more than one that has lost its disk.
func TestABlankFounderThatMayBeOnAnOldDiskDoesNotShowThatTheGroupNeverServed(t *testing.T) {
	const lost, old, sound = backend.Stale, backend.Unproven, backend.Proven
	for name, tc := range map[string]struct {
		founders [3]backend.Standing
		want     error
	}{
		"the proposer, beside two that are lost":  {[3]backend.Standing{old, lost, lost}, ErrMayHaveServed},
		"the proposer, beside one that is lost":   {[3]backend.Standing{old, lost, sound}, ErrMayHaveServed},
		"another, beside a proposer that is lost": {[3]backend.Standing{lost, old, sound}, ErrMayHaveServed},
		"the proposer, beside two that are sound": {[3]backend.Standing{old, sound, sound}, nil},
		"two others, beside a sound proposer":     {[3]backend.Standing{sound, old, old}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := emptyTrio(t)
			for i, standing := range tc.founders {
				if standing != lost {
					c.restartAsFounder(t, backend.HostID(i+1), 5, standing)
				}
			}
			c.finish(t, c.create(1, 2, 3)).want(t, tc.want)
		})
	}
}

// The proposer's replica is the proof that nothing was committed, so it must outlast the others.
func TestCrashesAloneNeverMakeAFoundingNeedTheCallersWord(t *testing.T) {
	for n, ended := 0, false; !ended; n++ {
		c := emptyTrio(t)
		c.restartAsFounder(t, 1, 5, backend.Proven)
		c.restartAsFounder(t, 2, 5, backend.Proven)
		c.settle()
		c.hold = func(m *raft.Message) bool { return m.Type == raft.MsgFound && m.Token != 0 } // host 2 is not told to delete its replica
		first := c.create(1, 2, 3)
		for range n {
			c.step(20 * time.Millisecond)
		}
		ended = first.ended || n == 40
		c.crash(t, 1)
		c.hold, c.held = nil, nil
		c.finish(t, c.create(1, 2, 3)).want(t, nil)
	}
}

// rebootProposer has host 1 reboot in a founding while some messages are held, and calls again.
func rebootProposer(t *testing.T, held raft.Type) *call {
	c := emptyTrio(t)
	c.hold = func(m *raft.Message) bool { return m.Type == held }
	founding := Founding{Group: 1, Kind: blankKind.Name, Founders: []backend.HostID{1, 2, 3}, Random: 5, Snapshot: func(io.Writer) error { return nil }}
	propose(c.hosts[0].shard, founding)
	c.pass(200 * time.Millisecond)
	c.crash(t, 1)
	c.replica(1).node.Doubt()
	founding.Random = 99
	again := propose(c.hosts[0].shard, founding)
	c.pass(200 * time.Millisecond)
	c.hold, c.held = nil, nil
	return c.finish(t, again)
}

// The others have no ticket only because they are still fetching the first snapshot.
func TestAFoundingIsRepeatedAfterItsProposerRebootsWhileTheOthersPull(t *testing.T) {
	rebootProposer(t, raft.MsgChunk).want(t, nil)
}

// The others have never stopped, and only their boots tell them from hosts that have lost their disks.
func TestAFoundingIsRepeatedAfterItsProposerRebootsBeforeItHasInvitedAnyone(t *testing.T) {
	rebootProposer(t, raft.MsgInvite).want(t, nil)
}

// Their replicas may have had entries, as when a recovery has replaced them.
func TestFoundersThatHaveHadTheirSeatsDoNotShowThatTheGroupNeverServed(t *testing.T) {
	c := emptyTrio(t)
	c.hold = func(m *raft.Message) bool { return m.Standing == backend.Proven }
	c.create(1, 2, 3)
	c.await(t, "both have tickets", func() bool {
		return !slices.ContainsFunc([]int{2, 3}, func(h int) bool { return c.replica(h) == nil || c.replica(h).node.Standing() != backend.Proven })
	})
	c.crash(t, 1)
	c.replica(1).node.Doubt()
	c.replica(2).remove(0)
	c.replica(3).remove(0)
	c.hold, c.held = nil, nil
	c.settle()
	c.finish(t, c.create(1, 2, 3)).want(t, ErrMayHaveServed)
}

func TestWhatIsLeftOfAnEarlierAttemptIsNotReportedAsAnotherHistory(t *testing.T) {
	c := newTrio(t)
	s, earlier := c.hosts[0].shard, c.replica(1).node.Incarnation()+1
	for _, leftover := range []raft.Type{raft.MsgHello, raft.MsgHeartbeatReply, raft.MsgHeartbeat, raft.MsgInvite, raft.MsgPull} {
		s.Receive(&raft.Message{Type: leftover, From: 2, To: 1, Group: 1, Incarnation: earlier, Term: 1, Commit: 1})
	}
	s.Receive(&raft.Message{Type: raft.MsgPreVote, From: 3, To: 1, Group: 1, Incarnation: earlier, Term: 2})
	if got := c.replica(1).status().OtherHistory; !slices.Equal(got, []backend.HostID{3}) {
		t.Fatalf("hosts %v are reported, and only host 3 has an entry", got)
	}
}

// confirmNote answers for a host that is cut off, and that has been told of a founding.
func (c *trio) confirmNote(host backend.HostID) {
	for i := range c.held {
		if m := &c.held[i]; m.To == host && m.Type == raft.MsgFound && m.Found().Done {
			answer := raft.Message{Group: m.Group, From: host, To: m.From, Incarnation: m.Incarnation}
			raft.FoundReply{Noted: true}.Pack(&answer)
			c.deliver(answer)
			return
		}
	}
}

// Host 3 is no founder. It answers every question, but the announcement does not reach it at first.
func TestNoGroupIsFoundedUntilEveryOtherHostHasNotedThat(t *testing.T) {
	c := emptyTrio(t)
	c.hold = func(m *raft.Message) bool { return m.Type == raft.MsgFound && m.Found().Done }
	founding := propose(c.hosts[0].shard, Founding{Group: 1, Kind: blankKind.Name, Founders: []backend.HostID{1, 2}, Peers: []backend.HostID{2, 3}})
	c.pass(10 * time.Second)
	founding.wantWaiting(t)
	c.wantNoReplica(t)
	c.hold = nil
	c.finish(t, founding).want(t, nil)
	if !c.hosts[2].shard.store.KnowsFounding(1) || c.hosts[0].shard.store.Proposes(1) {
		t.Error("host 3 has no note, or host 1 may still pass over it")
	}
}

func TestOnlyTheStoreThatBeganAFoundingMayRepeatItInSpiteOfItsNotes(t *testing.T) {
	for lost, want := range map[bool]error{false: nil, true: ErrMayHaveServed} {
		c := emptyTrio(t)
		f := Founding{Group: 1, Kind: blankKind.Name, Founders: []backend.HostID{1, 2}, Peers: []backend.HostID{2, 3}}
		c.hold = func(m *raft.Message) bool { return m.Type == raft.MsgFoundReply && m.FoundReply().Noted }
		propose(c.hosts[0].shard, f)
		c.pass(time.Second)
		if c.hold, c.held = nil, nil; lost {
			c.wipe(t, 1)
		} else {
			c.crash(t, 1)
		}
		f.Random = 99
		c.finish(t, propose(c.hosts[0].shard, f)).want(t, want)
	}
}
