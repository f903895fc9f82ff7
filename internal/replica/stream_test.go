package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// streamedState takes many chunks of streamChunkBytes.
const streamChunkBytes = 4

var streamedState = strings.Repeat("0123456789", 20)

// newStreamingTrio returns a group on disk at a protocol level. Host 3 is deaf, and the others have dropped the log that it lacks.
func newStreamingTrio(t *testing.T, level uint16) (*trio, map[int]*folder) {
	c, folders := onDisk(t, true)
	for _, h := range c.hosts {
		config := &h.shard.config
		config.Protocol, config.Limits = 3, raft.DefaultLimits()
		config.Limits.ChunkBytes = streamChunkBytes
		c.crash(t, config.Host)
	}
	c.finish(t, c.create(1, 2, 3)).want(t, nil)
	must(t, c.perform(t, 1, Upgrade(backend.Level{Protocol: level, App: 1})))
	c.writeThrough(1, streamedState[:10])
	c.wantState(t, folders, streamedState[:10])
	c.deaf = 3
	c.request(1, Request{Command: []byte(streamedState[10:]), ID: RequestID{Client: 9, Seq: 1}})
	c.pass(200 * time.Millisecond)
	must(t, errors.Join(c.perform(t, 1, TakeSnapshot()), c.perform(t, 2, TakeSnapshot())))
	t.Cleanup(func() {
		for _, h := range c.hosts {
			h.shard.CancelStreams()
		}
	})
	return c, folders
}

// renew brings host 3 back with an empty store, and no files.
func (c *trio) renew(t *testing.T, f *folder) {
	*f = folder{}
	c.wipe(t, 3)
	c.deaf = 0
}

// holdChunksFrom stops the stream at a chunk.
func (c *trio) holdChunksFrom(t *testing.T, chunk uint64) {
	c.hold = func(m *raft.Message) bool { return m.Type == raft.MsgChunk && m.Index >= chunk }
	c.await(t, "the stream is under way", func() bool { return len(c.held) > 0 })
}

// refill waits until host 3 has the state, and reports whether any store held a copy of that meanwhile.
func (c *trio) refill(t *testing.T, folders map[int]*folder, state string) (copied bool) {
	t.Helper()
	c.await(t, "host 3 has the state", func() bool {
		for host := 1; host <= 3; host++ {
			copied = copied || c.replica(host) != nil && c.replica(host).holdsCopy()
		}
		return folders[3].state == state && c.replica(3) != nil && c.replica(3).applied > 0
	})
	c.wantState(t, folders, state)
	c.await(t, "nothing is left of the stream", func() bool {
		return !slices.ContainsFunc(c.hosts[:], func(h *distant) bool {
			r := h.shard.replicas[1]
			return r.outflow != nil || r.coroutine != nil || r.taking != nil || r.running > 0 || h.shard.Usage() != Usage{}
		})
	})
	return copied
}

func TestANewReplicaGetsTheStateWithoutACopyInAnyStoreFromLevel3(t *testing.T) {
	for level := uint16(2); level <= 3; level++ {
		c, folders := newStreamingTrio(t, level)
		c.renew(t, folders[3])
		if copied := c.refill(t, folders, streamedState); copied != (level == 2) {
			t.Errorf("at level %d, a store held a copy: %t", level, copied)
		}
		c.crash(t, 3)
		c.request(1, Request{Command: []byte(streamedState[10:]), ID: RequestID{Client: 9, Seq: 1}}) // The sessions have come too.
		if c.wantState(t, folders, streamedState); folders[3].restores != 1 {
			t.Errorf("at level %d, host 3 was restored %d times", level, folders[3].restores)
		}
	}
}

func TestAReplicaWithStateIsNeverRestoredFromAStream(t *testing.T) {
	for _, storeLost := range []bool{false, true} {
		c, folders := newStreamingTrio(t, 3)
		if c.deaf = 0; storeLost {
			c.wipe(t, 3)
		}
		c.holdChunksFrom(t, 30)
		if c.pass(time.Second); folders[3].state != streamedState[:10] || len(folders[3].aside) > 0 || c.replica(3).coroutine != nil {
			t.Fatalf("half way through the transfer, its files are %+v", folders[3])
		}
		if c.hold = nil; !c.refill(t, folders, streamedState) {
			t.Error("it was refilled without a stored snapshot")
		}
	}
}

func TestAStreamThatIsCutShortIsMadeAgain(t *testing.T) {
	restart := func(t *testing.T, c *trio, host backend.HostID) {
		s := c.hosts[host-1].shard
		s.Stop()
		s.Close(func(closing func()) { closing() })
		if left := s.replicas[1].coroutine; left != nil && !left.done {
			t.Error("the state machine was closed in the midst of a call")
		}
		c.crash(t, host)
	}
	for name, cut := range map[string]func(*testing.T, *trio){
		"chunks are lost":      func(*testing.T, *trio) {},
		"the leader changes":   func(t *testing.T, c *trio) { c.transfer(t, 1, 2) },
		"the leader restarts":  func(t *testing.T, c *trio) { restart(t, c, 1) },
		"the replica restarts": func(t *testing.T, c *trio) { restart(t, c, 3) },
	} {
		for _, chunk := range []uint64{0, 5, 40} {
			t.Run(fmt.Sprint(name, " at chunk ", chunk), func(t *testing.T) {
				c, folders := newStreamingTrio(t, 3)
				c.renew(t, folders[3])
				c.holdChunksFrom(t, chunk)
				cut(t, c)
				if c.hold = nil; c.refill(t, folders, streamedState) {
					t.Error("a store held a copy")
				}
			})
		}
	}
}

func TestAStreamThatFailsGivesWayToAStoredSnapshot(t *testing.T) {
	for name, spoil := range map[string]func(*trio, map[int]*folder){
		"in Snapshot": func(_ *trio, f map[int]*folder) { f[1].failing, f[1].failure = "Snapshot", syscall.EIO },
		"in Restore":  func(_ *trio, f map[int]*folder) { f[3].failing, f[3].failure = "Restore", syscall.EIO },
		"in Sync":     func(_ *trio, f map[int]*folder) { f[3].failing, f[3].failure = "Sync", syscall.EIO },
		"a byte is wrong": func(c *trio, _ map[int]*folder) {
			c.hold = func(m *raft.Message) bool {
				if m.Type == raft.MsgChunk && m.Index == 40 && c.replica(1).outflow != nil {
					m.Data[0]++
				}
				return false
			}
		},
		"the log outgrows it": func(c *trio, _ map[int]*folder) {
			c.hosts[0].shard.host.Limits.MaxKeepBytes = 1
			c.holdChunksFrom(t, 5)
			for range 10 {
				c.writeThrough(1, "")
			}
			c.hold = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, folders := newStreamingTrio(t, 3)
			c.renew(t, folders[3])
			if spoil(c, folders); !c.refill(t, folders, streamedState) {
				t.Error("it was refilled without a stored snapshot")
			}
		})
	}
}

func TestALeaderKeepsTheLogThatIsWrittenDuringAStream(t *testing.T) {
	c, folders := newStreamingTrio(t, 3)
	c.hosts[0].shard.config.KeepLogBytes = 1
	c.renew(t, folders[3])
	c.hold = func(m *raft.Message) bool { return m.Type == raft.MsgChunk && m.Chunk().Last }
	c.await(t, "the last chunk is made", func() bool { return len(c.held) > 0 })
	for range 50 {
		c.writeThrough(1, "x")
		c.pass(5 * time.Millisecond)
	}
	if c.hold = nil; c.refill(t, folders, streamedState+strings.Repeat("x", 50)) || folders[3].restores != 1 {
		t.Errorf("it needed a second snapshot, and was restored %d times", folders[3].restores)
	}
}

func TestALeaderStoresACopyOfItsStateOnlyOnceThatFits(t *testing.T) {
	c, folders := newStreamingTrio(t, 3)
	size := int64(1 << 62)
	for host := 1; host <= 2; host++ {
		c.replica(host).machine.Kind().Size = func(backend.GroupID) int64 { return size }
		c.hosts[host-1].shard.store.Work()
	}
	c.deaf = 0
	for range 50 {
		if c.pass(100 * time.Millisecond); c.replica(1).holdsCopy() || c.replica(2).holdsCopy() {
			t.Fatal("a copy was stored without room for it")
		}
	}
	if got := c.replica(1).status().FileBytes; got != size {
		t.Errorf("the status gives the state's size as %d", got)
	}
	size = int64(len(streamedState))
	c.refill(t, folders, streamedState)
}

func TestAFullFollowerPullsASnapshotThatIsSmallerThanItsOwnFiles(t *testing.T) {
	c, _ := newStreamingTrio(t, 3)
	r := c.replica(3)
	r.machine.Kind().Size = func(backend.GroupID) int64 { return 100 << 20 }
	r.shard.space.Full, r.shard.space.SnapshotBytes = true, 500<<20
	if !r.hasRoomToPull(&backend.Snapshot{Size: 50 << 20}) || r.hasRoomToPull(&backend.Snapshot{Size: 200 << 20}) {
		t.Fatal("a full follower must take a snapshot that frees space, and no other")
	}
}

// newTrioWithLearners returns a group at level 3 whose only voter is host 1. The other two have lost their disks.
func newTrioWithLearners(t *testing.T) (*trio, map[int]*folder) {
	c, folders := newStreamingTrio(t, 3)
	must(t, c.perform(t, 1, ChangeMembers(raft.Change{Demote: []backend.HostID{2, 3}})))
	*folders[2] = folder{}
	c.wipe(t, 2)
	c.renew(t, folders[3])
	return c, folders
}

// holdPulls has some hosts fall silent once they want a chunk, as they do if their Restore hangs.
func (c *trio) holdPulls(chunk uint64, stuck ...backend.HostID) {
	c.hold = func(m *raft.Message) bool {
		return m.Type == raft.MsgPull && slices.Contains(stuck, m.From) && m.Pull().Chunk >= chunk
	}
}

func TestAReplicaThatIsStuckInItsStreamHoldsUpNoOther(t *testing.T) {
	for _, chunk := range []uint64{0, 5} {
		c, folders := newTrioWithLearners(t)
		c.holdPulls(chunk, 2)
		c.await(t, "host 3 has the state", func() bool { return folders[3].state == streamedState })
		c.hold = nil
		c.await(t, "host 2 has the state", func() bool { return folders[2].state == streamedState })
	}
}

func TestALeaderCompactsItsLogThoughNoPeerTakesItsStreams(t *testing.T) {
	c, _ := newTrioWithLearners(t)
	c.hosts[0].shard.config.KeepLogBytes = 1
	c.holdPulls(0, 2, 3)
	c.await(t, "a stream is offered", func() bool { return c.replica(1).outflow != nil })
	last := c.replica(1).node.Last()
	c.await(t, "the log is compacted", func() bool {
		c.writeThrough(1, "")
		return c.replica(1).node.First() > last+1
	})
}

func TestALeaderWhoseStreamHangsHandsOver(t *testing.T) {
	c, folders := newStreamingTrio(t, 3)
	must(t, c.perform(t, 1, ChangeMembers(raft.Change{Demote: []backend.HostID{3}})))
	c.hosts[0].shard.env = hanging{c.hosts[0]}
	c.renew(t, folders[3])
	if c.pass(40 * time.Second); folders[3].state != streamedState {
		t.Fatalf("host 3 has %q, and host %d leads", folders[3].state, c.replica(2).leader)
	}
}
