package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
)

// These tests are of answers and disk work that end after the state that they were for has changed, and of the tables that hold them meanwhile.

// lister is a recorder whose snapshots hold its list.
type lister struct{ recorder }

func (l *lister) Snapshot(Point) func(io.Writer) error {
	commands := slices.Clone(l.commands)
	return func(w io.Writer) error { return json.NewEncoder(w).Encode(commands) }
}

func (l *lister) Restore(_ Point, r io.Reader) error { return json.NewDecoder(r).Decode(&l.commands) }

// newListingTrio returns a trio that takes snapshots only when it is told to, and sends them in many chunks.
func newListingTrio(t *testing.T) *trio {
	c := emptyTrio(t)
	c.run(Kind{Name: blankKind.Name, New: func(backend.GroupID) StateMachine { return &lister{} }})
	for _, h := range c.hosts {
		s := h.shard
		s.config.KeepLogBytes, s.config.RequestTimeout, s.host.Limits.ChunkBytes = 1<<30, time.Hour, 4
	}
	c.finish(t, c.create(1, 2, 3)).want(t, nil)
	c.pass(time.Second)
	return c
}

// wantListed waits until a host has applied all that is committed, and checks what that was.
func (c *trio) wantListed(t *testing.T, host int, commands ...string) {
	t.Helper()
	c.await(t, "the host catches up", func() bool { return c.replica(host).applied == c.replica(1).node.Last() })
	write, err := c.replica(host).machine.CaptureState()
	must(t, err)
	var state bytes.Buffer
	var listed lister
	must(t, errors.Join(write(&state), listed.Restore(Point{}, &state)))
	listed.want(t, commands...)
}

// leaveBehind commits commands without host 3, and drops them from the leader's log.
func (c *trio) leaveBehind(t *testing.T, commands ...string) {
	t.Helper()
	c.deaf = 3
	for _, command := range commands {
		c.writeThrough(1, command)
	}
	if err := c.perform(t, 1, TakeSnapshot()); err != nil {
		t.Fatal(err)
	}
	c.deaf = 0
}

// tardy is a host whose shard hears of the end of a background job only when the test says.
type tardy struct {
	*distant
	ended []Job
}

func (c *trio) delayJobs(host int) *tardy {
	d := &tardy{distant: c.hosts[host-1]}
	d.shard.env = d
	return d
}

func (d *tardy) Background(job Job) {
	job.Run()
	d.ended = append(d.ended, job)
}

func (d *tardy) resume() {
	d.shard.env = d.distant
	for _, job := range d.ended {
		d.Post(job.Finish)
	}
}

func TestEntriesThatAreReadForReplayAreDroppedIfASnapshotOvertakesThem(t *testing.T) {
	c := newListingTrio(t)
	c.hosts[2].shard.host.CacheBytes = 0
	c.writeThrough(1, "a")
	c.wantListed(t, 3, "a")
	r, slow := c.replica(3), c.delayJobs(3)
	r.resetMachine() // as after a restart
	r.shard.touch(r)
	c.await(t, "it has read the log after its first snapshot", func() bool { return r.applied == 1 && len(slow.ended) == 1 })
	slow.shard.env = slow.distant
	c.leaveBehind(t, "b")
	c.await(t, "it has installed a snapshot", func() bool { return r.node.Snapshot().Index == c.replica(1).node.Snapshot().Index })
	slow.resume()
	c.writeThrough(1, "c")
	c.wantListed(t, 3, "a", "b", "c")
}

func TestOnlyTheChunkThatWasAskedForIsStored(t *testing.T) {
	c := newListingTrio(t)
	c.leaveBehind(t, "a", "b")
	c.holdOnly(raft.MsgChunk)
	c.await(t, "a chunk is on its way", func() bool { return len(c.held) > 0 })
	for r := c.replica(3); r.pull != nil; {
		right := c.held[len(c.held)-1]
		wrong := slices.Repeat([]raft.Message{right}, 5)
		for i := range wrong {
			wrong[i].Data = bytes.Repeat([]byte("?"), len(right.Data))
		}
		wrong[0].Token++
		wrong[1].Index++
		wrong[2].Index--
		wrong[3].From = 2
		wrong[4].Data = append(wrong[4].Data, '?')
		c.deliver(append(wrong, right, right)...)
	}
	c.wantListed(t, 3, "a", "b") // and without a second pull, whose chunks would be held
}

func TestAPullThatGoesWrongAtAnyChunkInstallsNothingAndIsMadeAgain(t *testing.T) {
	for at, more := uint64(0), true; more; at++ {
		c := newListingTrio(t)
		c.leaveBehind(t, "a", "b")
		more = c.replica(1).chunkBytes(c.replica(1).node.Snapshot(), at+1) > 0
		spoiled := false
		c.hold = func(m *raft.Message) bool {
			if m.Type == raft.MsgChunk && m.Index == at && !spoiled {
				m.Data[0]++
				spoiled = true
			}
			return false
		}
		c.wantListed(t, 3, "a", "b")
	}
}

func TestASnapshotIsPulledAgainAfterItsStoringAndItsCleanUpHaveFailed(t *testing.T) {
	c := newListingTrio(t)
	c.leaveBehind(t, "a", "b")
	failures := 0
	c.hosts[2].disk.SetFault(func(op disk.Op) error {
		if strings.Contains(op.Path, ".blob") && (op.Kind == disk.OpWrite || op.Kind == disk.OpRemove) {
			failures++
			return syscall.EIO
		}
		return nil
	})
	c.await(t, "it has failed more than once", func() bool { return failures > 1 })
	if index := c.replica(3).node.Snapshot().Index; index == c.replica(1).node.Snapshot().Index {
		t.Fatalf("it has installed the snapshot at %d", index)
	}
	c.hosts[2].disk.SetFault(nil)
	c.wantListed(t, 3, "a", "b")
}

func TestRequestsForChunksBeyondTheLimitWaitTheirTurnOneForEachPeer(t *testing.T) {
	c := newListingTrio(t)
	c.leaveBehind(t, "a", "b")
	c.wantListed(t, 3, "a", "b")
	leader, slow := c.replica(1), c.delayJobs(1)
	leader.shard.host.Limits.ServedChunks = 1
	leader.shard.host.Limits.PullChunks = 1
	pull := func(from backend.HostID, chunk uint64) raft.Message {
		return raft.Message{
			Type: raft.MsgPull, Group: 1, Incarnation: leader.node.Incarnation(), From: from, To: 1, Token: leader.node.Snapshot().Blob, Index: chunk,
		}
	}
	c.holdOnly(raft.MsgChunk)
	if c.deliver(pull(2, 0), pull(3, 0), pull(2, 1), pull(3, 2)); len(slow.ended) != 1 {
		t.Fatalf("%d chunks are read at once", len(slow.ended))
	}
	slow.resume()
	c.settle()
	var served [][2]uint64
	for _, m := range c.held {
		served = append(served, [2]uint64{uint64(m.To), m.Index})
	}
	if !slices.Equal(served, [][2]uint64{{2, 0}, {3, 2}, {2, 1}}) {
		t.Fatalf("these hosts got these chunks: %v", served)
	}
}

// One ordinary read goes on for long. The urgent requests have a second place, and take turns at that.
func TestAnUrgentRequestForAChunkGetsTheNextPlaceThatIsOpenToIt(t *testing.T) {
	c := newListingTrio(t)
	c.leaveBehind(t, "a", "b")
	c.wantListed(t, 3, "a", "b")
	leader, slow := c.replica(1), c.delayJobs(1)
	leader.shard.host.Limits.ServedChunks = 1
	leader.shard.serving++
	c.holdOnly(raft.MsgChunk)
	for from := backend.HostID(2); from <= 3; from++ {
		c.deliver(raft.Message{
			Type: raft.MsgPull, Group: 1, Incarnation: leader.node.Incarnation(), From: from, To: 1, Token: leader.node.Snapshot().Blob, Overdue: true,
		})
	}
	slow.resume()
	if c.settle(); len(c.held) != 2 {
		t.Fatalf("%d of 2 chunks were sent", len(c.held))
	}
}

// The offer may have waited out a long cut. The follower would otherwise ask in vain for three election timeouts.
func TestAPullOfASnapshotThatIsGoneEndsAtOnce(t *testing.T) {
	c := newListingTrio(t)
	c.leaveBehind(t, "a", "b")
	c.holdOnly(raft.MsgPull)
	c.pass(500 * time.Millisecond)
	gone := c.replica(3).pull
	gone.header.Blob, c.held[0].Token = 999, 999
	c.hold = nil
	if c.deliver(c.held[0]); c.replica(3).pull == gone {
		t.Fatal("it goes on")
	}
	c.wantListed(t, 3, "a", "b")
}

func TestAChunkThatCouldNotBeReadIsNotSentAndGivesItsTurnBack(t *testing.T) {
	c := newListingTrio(t)
	c.leaveBehind(t, "a", "b")
	c.hosts[0].shard.host.Limits.ServedChunks = 1
	failures := 0
	c.hosts[0].disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead && strings.Contains(op.Path, ".blob") && failures < 2 {
			failures++
			return syscall.ENOMEM // which is no damage
		}
		return nil
	})
	if c.wantListed(t, 3, "a", "b"); failures == 0 || c.hosts[0].shard.serving != 0 {
		t.Fatalf("after %d failures, %d chunks count as being read", failures, c.hosts[0].shard.serving)
	}
}

// Each boot of a follower numbers its attempts from 1, and the leader must tell every boot of its term apart.
func TestALeaderTakesEachAttemptOnceHoweverManyBootsHaveSentOne(t *testing.T) {
	c, _ := newRecordingTrio(t)
	c.holdOnly(raft.MsgForward)
	c.writeThrough(2, "pay")
	attempt, leader := c.held[0], c.replica(1).node
	before := leader.Last()
	const boots = 10 * raft.MaxMembers
	for range 2 {
		for boot := range uint64(boots) {
			attempt.Boot, attempt.Token = 1000+boot, boots-boot
			c.deliver(attempt)
		}
		if appended := leader.Last() - before; appended != boots {
			t.Fatalf("%d boots' attempts made %d entries", boots, appended)
		}
	}
}

// A replica that is deleted and made again is a new client and a new asker, although its process is the same.
func TestAnswersToADeletedReplicaDoNotServeItsSuccessor(t *testing.T) {
	c := newListingTrio(t)
	ask := func(command string) (write, read *answer) {
		c.hold, c.held = func(m *raft.Message) bool { return m.Type == raft.MsgForwardReply || m.Type == raft.MsgReadReply }, nil
		return c.writeThrough(3, command), c.readThrough(3)
	}
	ask("a")
	late := c.held
	for _, change := range []raft.Change{{Remove: hosts(3)}, {Add: hosts(3), Promote: hosts(3)}} {
		if err := c.perform(t, 1, ChangeMembers(change)); err != nil {
			t.Fatal(err)
		}
		c.pass(time.Second)
	}
	write, read := ask("b")
	if c.deliver(late...); len(late) != 2 || write.given || read.given {
		t.Fatalf("%d late answers brought %+v and %+v", len(late), *write, *read)
	}
	c.wantListed(t, 3, "a", "b")
}

func TestALeaderDropsAFollowersWriteThatItHeldInAnEarlierTerm(t *testing.T) {
	c, machine := newRecordingTrio(t)
	r := c.replica(1)
	r.flow(small).window.sent += 1 << 30 // so that the write is held
	c.writeThrough(2, "pay")
	held := r.held
	if r.held = nil; len(held) != 1 {
		t.Fatal("the leader does not hold the write")
	}
	c.hosts[1].shard.Stop() // the follower gives the write up
	c.transfer(t, 1, 3)
	c.transfer(t, 3, 1)
	r.held, r.flow(small).window.finished = held, r.flow(small).window.sent
	c.writeThrough(1, "other")
	machine.want(t, "other")
}

// The group is idle from then on, so no later entry comes to settle it.
func TestAWriteWhosePlaceASnapshotCoversEndsOnceThatIsRestored(t *testing.T) {
	c := newListingTrio(t)
	c.transfer(t, 1, 3)
	c.hold = func(m *raft.Message) bool { return m.From == 3 || m.To == 3 }
	c.hosts[2].shard.config.RequestTimeout = time.Hour
	lost := c.writeThrough(3, "lost")
	c.pass(3 * time.Second)
	leader := int(c.replica(1).leader)
	c.writeThrough(leader, "a")
	must(t, c.perform(t, leader, TakeSnapshot()))
	c.hold = nil
	c.wantListed(t, 3, "a")
	lost.wantUnknown(t)
}
