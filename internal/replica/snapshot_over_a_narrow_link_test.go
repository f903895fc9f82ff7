package replica

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
)

// bulky is a state machine whose snapshots have some size.
type bulky struct {
	blank
	bytes int64
}

func (b bulky) Snapshot(Point) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.CopyN(w, rand.NewChaCha8([32]byte{}), b.bytes)
		return err
	}
}

// bulkLaneTo is the lane on which chunks reach one host. It loses nothing, keeps their order, and has a fixed rate.
type bulkLaneTo struct {
	g              *strained
	host           backend.HostID
	bytesPerSecond int
	freeAt         time.Duration
	queue          []timed[raft.Message]
	carried        int
}

// take reports whether a message is for this lane, and then queues it.
func (l *bulkLaneTo) take(m *raft.Message) bool {
	if m.Type != raft.MsgChunk || m.To != l.host {
		return false
	}
	l.carried += len(m.Data)
	l.freeAt = max(l.freeAt, l.g.now) + time.Second*time.Duration(len(m.Data))/time.Duration(l.bytesPerSecond)
	l.queue = append(l.queue, timed[raft.Message]{l.freeAt + l.g.latency, *m})
	return true
}

func (l *bulkLaneTo) deliver() { takeDue(&l.queue, l.g.now, l.g.hosts[l.host-1].receive) }

// leftBehindASnapshot returns groups in which host 3 has been cut off, until host 1 has dropped the log that it lacks.
func leftBehindASnapshot(t *testing.T, groups int, bytes int64) *strained {
	g := newLoaded(t, load{groups: groups, leaders: 1})
	g.lose = func(m *raft.Message) bool { return m.From == 3 || m.To == 3 }
	for _, h := range g.hosts[:2] {
		for _, r := range h.shard.ordered {
			install(t, r, bulky{bytes: bytes})
			g.writeTo(r.group, 1, 100)
		}
	}
	g.pass(3 * timeout)
	var snapshots []*call
	for _, h := range g.hosts[:2] {
		for _, r := range h.shard.ordered {
			snapshots = append(snapshots, &call{})
			h.shard.Run(r.group, TakeSnapshot(), func() error { return nil }, snapshots[len(snapshots)-1].done)
		}
	}
	g.pass(timeout)
	for _, snapshot := range snapshots {
		snapshot.want(t, nil)
	}
	return g
}

// Nothing is lost, and nothing else uses the link. The host is allowed twice the time that its snapshots take to cross it.
// With host 2 down, no write can be committed until host 3 has them.
func TestASnapshotCrossesANarrowLinkInTheTimeThatItsBytesTake(t *testing.T) {
	for _, c := range []struct {
		groups, mebibytes, bytesPerSecond int
		oneDown                           bool
	}{
		{1, 16, 10_000_000, false}, {1, 16, 1_250_000, false}, {1, 16, 1_250_000, true}, {1, 6, 250_000, true},
		{4, 16, 2_500_000, false}, {4, 16, 5_000_000, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			g := leftBehindASnapshot(t, c.groups, int64(c.mebibytes)<<20)
			lane := &bulkLaneTo{g: g, host: 3, bytesPerSecond: c.bytesPerSecond}
			g.lose = func(m *raft.Message) bool { return c.oneDown && (m.From == 2 || m.To == 2) || lane.take(m) }
			behind := func() (n int) {
				for _, r := range g.hosts[2].shard.ordered {
					if r.node.Commit() < g.hosts[0].shard.replicas[r.group].node.Snapshot().Index {
						n++
					}
				}
				return n
			}
			bytes, began := c.groups*c.mebibytes<<20, g.now
			needed := time.Second * time.Duration(bytes) / time.Duration(c.bytesPerSecond)
			for behind() > 0 && g.now < began+4*needed+3*timeout {
				g.pass(timeout/10, lane.deliver)
			}
			took := g.now - began
			if t.Logf("after %v, %d groups are behind, and %d MiB were sent; the link needs %v for the %d MiB", took, behind(), lane.carried>>20, needed, bytes>>20); took > 2*needed+3*timeout {
				t.Fail()
			}
		})
	}
}

// The window must fill a long link, and yet leave a short queue on a narrow one, and fit the transport's queue of 16 MiB.
func TestAPullUsesHalfOfALongLinkAndQueuesLittleOnANarrowOne(t *testing.T) {
	for _, c := range []struct{ groups, mebibytes, bytesPerSecond, mostQueued int }{
		{1, 64, 125_000_000, 12}, {2, 32, 125_000_000, 13}, {1, 16, 2_500_000, 3},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			g := leftBehindASnapshot(t, c.groups, int64(c.mebibytes)<<20)
			lane := &bulkLaneTo{g: g, host: 3, bytesPerSecond: c.bytesPerSecond}
			g.lose, g.latency = lane.take, 25*time.Millisecond
			for end := g.now + 3*timeout; lane.carried == 0 && g.now < end; {
				g.pass(time.Millisecond)
			}
			bytes, queued := c.groups*c.mebibytes<<20, 0
			g.pass(2*time.Second*time.Duration(bytes)/time.Duration(c.bytesPerSecond), lane.deliver, func() { queued = max(queued, len(lane.queue)) })
			if lane.carried>>20 != bytes>>20 || len(lane.queue) > 0 || queued > c.mostQueued {
				t.Errorf("in twice the time that the bytes need, %d MiB were sent, and up to %d chunks were on their way", lane.carried>>20, queued)
			}
		})
	}
}

// Host 3's snapshot has rotted, and only host 2, which does not lead, offers another. Each chunk takes over four election timeouts.
func TestARepairCrossesANarrowLinkInTheTimeThatItsBytesTake(t *testing.T) {
	const bytes, bytesPerSecond = 6 << 20, 250_000
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.write(1, 100)
	g.pass(timeout)
	for _, h := range g.hosts {
		install(t, h.shard.replicas[1], bulky{bytes: bytes})
		h.shard.Run(1, TakeSnapshot(), func() error { return nil }, func(err error) { must(t, err) })
	}
	g.pass(timeout)
	damaged := g.hosts[2]
	must(t, damaged.fs.FlipBit(largeFile(t, damaged.fs, "/data", bytes), 100))
	damaged.start(3)
	lane := &bulkLaneTo{g: g, host: 3, bytesPerSecond: bytesPerSecond}
	g.lose = func(m *raft.Message) bool { return m.Type == raft.MsgRepairReply && m.From == 1 || lane.take(m) }
	r, needed := damaged.shard.replicas[1], time.Second*bytes/bytesPerSecond
	for end := g.now + 2*needed; r.applied < g.node(1).Commit() && g.now < end; {
		damaged.shard.store.Work()
		g.pass(timeout/10, lane.deliver)
	}
	if r.applied < g.node(1).Commit() || lane.carried < bytes {
		t.Fatalf("after twice the time that %d MiB need, %d MiB were sent, and it has applied %d", bytes>>20, lane.carried>>20, r.applied)
	}
}

// largeFile returns the path of a file of at least some size under a folder, or "".
func largeFile(t *testing.T, fs *disk.Sim, dir string, bytes int64) (found string) {
	list, err := fs.List(dir)
	must(t, err)
	for _, info := range list {
		if path := dir + "/" + info.Name; info.IsDir {
			found = cmp.Or(found, largeFile(t, fs, path, bytes))
		} else if info.Size >= bytes {
			found = path
		}
	}
	return found
}

// pullOverANarrowLink has host 3 pull a snapshot, and fails if that takes twice the time that its bytes need.
func pullOverANarrowLink(t *testing.T, g *strained, bytes, bytesPerSecond int, lose func(*raft.Message) bool) {
	t.Helper()
	lane := &bulkLaneTo{g: g, host: 3, bytesPerSecond: bytesPerSecond}
	g.lose = func(m *raft.Message) bool { return lose(m) || lane.take(m) }
	end := g.now + 2*time.Second*time.Duration(bytes)/time.Duration(bytesPerSecond) + 3*timeout
	for g.node(3).Commit() < g.node(1).Snapshot().Index {
		if g.pass(timeout/10, lane.deliver); g.now > end {
			t.Fatalf("after twice the time that %d MiB need, %d MiB were sent, and it has not arrived", bytes>>20, lane.carried>>20)
		}
	}
}

// Heartbeats wait on a narrow link too. Every ten election timeouts, host 3 gives up its leader for a moment.
func TestAPullOutlastsAMomentWithoutItsLeader(t *testing.T) {
	g := leftBehindASnapshot(t, 1, 6<<20)
	pullOverANarrowLink(t, g, 6<<20, 100_000, func(m *raft.Message) bool {
		return m.To == 3 && m.Type != raft.MsgChunk && g.now%(10*timeout) < 2*timeout
	})
}

func TestAPullOutlastsReadsThatFailNowAndThenAtItsSender(t *testing.T) {
	g := leftBehindASnapshot(t, 1, 16<<20)
	failedAt, failures := g.now, 0
	g.hosts[0].fs.SetFault(func(op disk.Op) error {
		if op.Kind != disk.OpRead || g.now < failedAt+8*timeout {
			return nil
		}
		failedAt, failures = g.now, failures+1
		return syscall.ENOMEM
	})
	if pullOverANarrowLink(t, g, 16<<20, 500_000, func(*raft.Message) bool { return false }); failures == 0 {
		t.Fatal("no read failed")
	}
}

func TestAPullOutlastsLostChunksAndLostQuestionsAndAnswers(t *testing.T) {
	g, random := leftBehindASnapshot(t, 1, 16<<20), rand.New(rand.NewPCG(1, 1))
	pullOverANarrowLink(t, g, 16<<20, 500_000, func(m *raft.Message) bool {
		return (m.Type == raft.MsgChunk || m.Type == raft.MsgPull) && random.IntN(4) == 0
	})
}

// A chunk waits for 100 election timeouts behind those that another shard is sent.
func TestAPullWaitsWhileItsSenderDeliversToAnotherShard(t *testing.T) {
	for _, delivers := range []bool{true, false} {
		g := leftBehindASnapshot(t, 1, 2<<20)
		g.lose = func(m *raft.Message) bool { return m.Type == raft.MsgChunk }
		g.pass(2 * timeout)
		r := g.hosts[2].shard.replicas[1]
		pull := r.pull
		for range 10 {
			if g.pass(10 * timeout); delivers {
				r.shard.config.Chunks.add(1, 1)
			}
		}
		if pull == nil || (r.pull == pull) != delivers {
			t.Errorf("delivers is %t, and the pull was %p and is %p", delivers, pull, r.pull)
		}
	}
}

func TestAPullEndsIfItsSenderCanNoLongerRead(t *testing.T) {
	g := leftBehindASnapshot(t, 1, 2<<20)
	g.hosts[0].fs.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead {
			return syscall.ENOMEM
		}
		return nil
	})
	refused := false
	g.lose = func(m *raft.Message) bool {
		refused = refused || m.Type == raft.MsgChunk && m.Reject
		return false
	}
	if g.pass(6 * timeout); !refused {
		t.Fatal("the peer is not told, and so holds its place for pulls")
	}
}
