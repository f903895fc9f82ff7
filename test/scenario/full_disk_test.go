package scenario

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// heap is a state machine that grows by each command, and is emptied by an empty one.
type heap struct{ bytes int64 }

func (h *heap) Apply(batch []*afloat.Command) error {
	for _, c := range batch {
		if h.bytes += int64(len(c.Data)); len(c.Data) == 0 {
			h.bytes = 0
		}
	}
	return nil
}

func (h *heap) size() []byte { return binary.BigEndian.AppendUint64(nil, uint64(h.bytes)) }

func (h *heap) Query(context.Context, []byte) ([]byte, error) { return h.size(), nil }

func (h *heap) Snapshot(afloat.Point) func(io.Writer) error {
	state := append(h.size(), make([]byte, h.bytes)...)
	return func(w io.Writer) error {
		_, err := w.Write(state)
		return err
	}
}

func (h *heap) Restore(_ afloat.Point, r io.Reader) error {
	return binary.Read(r, binary.BigEndian, &h.bytes)
}

const (
	heapsTimeout      = 300 * time.Millisecond
	heapsKeepLogBytes = 256 << 10
	heapsWriteBytes   = 32 << 10
)

// heaps is three hosts on simulated disks, with a heap as group 1, which host 1 leads.
type heaps struct {
	*afloattest.Cluster
	t     *testing.T
	build afloattest.Build
	disks map[afloat.HostID]*disk.Sim
	seq   uint64
	total uint64 // what the heap holds
}

func startHeaps(t *testing.T) *heaps {
	return startLoneHeaps(t)
}

// startLoneHeaps is for a test that a stall of half a timeout can fail, and that so has the process to itself.
func startLoneHeaps(t *testing.T) *heaps {
	h := &heaps{t: t, disks: map[afloat.HostID]*disk.Sim{1: disk.NewSim(1), 2: disk.NewSim(2), 3: disk.NewSim(3)}}
	h.build = afloattest.Build{
		Release: afloat.V1(flat.Driver(flat.SegmentBytes(64 << 10))),
		Kinds:   []afloat.Kind{{Name: "heap", New: func(afloat.GroupID) afloat.StateMachine { return &heap{} }}},
		Configure: func(c *afloat.Config) {
			c.FS, c.KeepLogBytes = h.disks[c.ID], heapsKeepLogBytes
			c.ElectionTimeout, c.RequestTimeout = heapsTimeout, time.Minute
		},
	}
	h.Cluster = startCluster(t, 3, h.build)
	h.Create(1, "heap")
	for h.total < 3<<20 {
		check(t, h.add())
	}
	for _, id := range h.IDs() {
		h.Eventually("the reserve has grown with the store", func() bool { return h.Host(id).Storage().Status().ReserveBytes >= 8<<20 })
	}
	check(t, transfer(h.Cluster, 1))
	h.WaitHealthy(1, h.IDs()...)
	return h
}

// add writes through host 2, which mostly follows. The request id keeps an election from hiding the outcome.
func (h *heaps) add() error {
	h.seq++
	id := afloat.RequestID{Client: 1, Seq: h.seq, Done: h.seq}
	req := afloat.Request{Command: make([]byte, heapsWriteBytes), ID: id}
	_, err := h.Host(2).Group(1).Do(h.t.Context(), req)
	if errors.Is(err, afloat.ErrUnknown) && !errors.Is(err, afloat.ErrRefused) {
		// It was passed to one leader, and then refused by the next. If the first did append it, the count will be wrong.
		_, err = h.Host(2).Group(1).Do(h.t.Context(), req)
	}
	if err == nil {
		h.total += heapsWriteBytes
	}
	return err
}

func (h *heaps) empty() {
	h.t.Helper()
	_, err := h.Host(2).Group(1).Do(h.t.Context(), afloat.Request{Frees: true})
	check(h.t, err)
	h.total = 0
}

// fill leaves some hosts' disks not one byte, and waits until they know.
func (h *heaps) fill(hosts ...afloat.HostID) {
	h.t.Helper()
	for _, id := range hosts {
		h.Eventually("the host finds its disk full", func() bool {
			h.disks[id].SetCapacity(h.disks[id].Used())
			return h.Host(id).Storage().Status().DiskFull
		})
	}
}

func (h *heaps) awaitRefusal() {
	h.t.Helper()
	// Until then leadership may move, which can leave a write's outcome unknown.
	h.Eventually("the leader knows whose disks are full", func() bool {
		return !slices.ContainsFunc(statusOf(h.t, h.Leader(1)).Members, func(m afloat.MemberStatus) bool {
			return m.Fitness == "" || (m.Fitness == "full") != h.Host(m.Host).Storage().Status().DiskFull
		})
	})
	_, err := h.Leader(1).Propose(h.t.Context(), []byte("x"))
	wantErr(h.t, err, afloat.ErrDiskFull, afloat.ErrNotApplied)
	wantErr(h.t, h.add(), afloat.ErrDiskFull)
}

// sittingLeader returns the leader, and a way to ask whether it has led ever since. A full one hands over when it can.
func (h *heaps) sittingLeader() (leader *afloat.Group, still func() bool) {
	leader = h.Leader(1)
	before := statusOf(h.t, leader)
	return leader, func() bool {
		after := statusOf(h.t, leader)
		return after.Term == before.Term && after.Leader != 0 && h.Host(after.Leader).Group(1) == leader
	}
}

// wantTotal reads through the leader, which must answer however full it is. A full follower need not.
func (h *heaps) wantTotal() {
	h.t.Helper()
	h.Eventually("one leader has answered a read", func() bool {
		leader, still := h.sittingLeader()
		got, err := leader.Read(h.t.Context(), nil)
		if errors.Is(err, afloat.ErrDiskFull) && !still() {
			return false
		}
		check(h.t, err)
		if count := binary.BigEndian.Uint64(got); count != h.total {
			h.t.Fatalf("the count is %d, want %d", count, h.total)
		}
		return true
	})
}

func (h *heaps) awaitWrite() {
	h.t.Helper()
	h.Eventually("writes resume", func() bool {
		err := h.add()
		if !errors.Is(err, afloat.ErrDiskFull) {
			check(h.t, err)
		}
		return err == nil
	})
}

func TestAFullLeaderHandsOverAndAFullFollowerStopsNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		h := startHeaps(t)
		h.fill(1)
		h.Eventually("another host leads", func() bool { return h.Leader(1).Leader() > 1 })
		h.Eventually("the leader knows why", func() bool { return statusOf(t, h.Leader(1)).Members[0].Fitness == "full" })
		h.WaitHealthy(1, 2, 3) // a leader that has yet to hear from its other follower needs the full one
		// After a stall or an election the group may need the full follower. That excuses only what it was sent until the other had caught up.
		before := statusOf(t, h.Leader(1))
		for enough := uint64(8 << 20); h.total < enough; {
			began := time.Now()
			err := h.add()
			stalled := time.Since(began) >= heapsTimeout/2
			if !stalled || !errors.Is(err, afloat.ErrDiskFull) { // with the other follower silent, there is no quorum with room
				check(t, err)
			}
			if stalled || h.total >= enough && statusOf(t, h.Host(2).Group(1)).Term != before.Term {
				h.WaitHealthy(1, 2, 3)
				before, enough = statusOf(t, h.Leader(1)), max(enough, h.total+1<<20)
			}
		}
		check(t, h.Host(1).Err())
		// A full host takes a snapshot that frees space, which one of at most its kept log's length further on can do.
		st := statusOf(t, h.Host(1).Group(1))
		tookSmallerSnapshot := st.First > st.Last && st.Last <= before.Last+heapsKeepLogBytes/heapsWriteBytes
		if st.Last > before.Last && !tookSmallerSnapshot {
			t.Errorf("the full follower was sent what its group did not need it for: %+v", st)
		}
		_, err := h.Host(1).Group(1).Read(t.Context(), nil)
		wantErr(t, err, afloat.ErrDiskFull)

		h.disks[1].SetCapacity(1 << 40)
		h.Eventually("host 1 has room", func() bool { return !h.Host(1).Storage().Status().DiskFull })
		h.WaitHealthy(1, 1)
		wantCount(t, h.Host(1).Group(1), h.total)
	})
}

func TestFullDisksRefuseNewDataButGoOnReadingElectingAndDeleting(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		h := startHeaps(t)
		h.fill(1, 2, 3)
		h.awaitRefusal()
		for _, id := range h.IDs() {
			h.Kill(id)
			h.disks[id].SetCapacity(h.disks[id].Used())
			check(t, h.Start(id, h.build))
			// Not "healthy": a full follower that has missed an entry is sent no more while the others keep up.
			h.Eventually("the host follows a leader again", func() bool {
				st := statusOf(t, h.Host(id).Group(1))
				return st.Standing == "proven" && st.Leader == statusOf(t, h.Leader(1)).Leader && st.Applied >= st.Snapshot
			})
			h.wantTotal()
		}
		h.awaitRefusal()
		h.empty()
		h.awaitWrite() // on the room that the delete has made
		h.WaitHealthy(1, h.IDs()...)
		h.wantTotal()
	})
}

func TestALeaderWithRoomRefusesWhatItsFullFollowersCouldNotTake(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		h := startHeaps(t)
		h.fill(2, 3)
		h.awaitRefusal()
		h.wantTotal()
		h.disks[3].SetCapacity(1 << 40)
		h.awaitWrite()
	})
}

func TestAFullFollowerThatMissedADeleteGetsItsRoomBackToo(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		h := startHeaps(t)
		h.fill(3)
		for h.total < 5<<20 {
			check(t, h.add())
		}
		h.empty()
		h.Eventually("host 3 has room", func() bool { return !h.Host(3).Storage().Status().DiskFull })
		h.WaitHealthy(1, 3)
	})
}

func TestDeletedDataGivesItsRoomBackWithoutAnotherWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		h := startHeaps(t)
		for h.total < 8<<20 {
			check(t, h.add())
		}
		for _, id := range h.IDs() { // the size is measured only once a second, so a small one may be from before the writes
			h.Eventually("the store has grown", func() bool { return h.Host(id).Storage().Status().DiskBytes >= 8<<20 })
		}
		h.empty()
		for _, id := range h.IDs() {
			h.Eventually("the store has shrunk", func() bool { return h.Host(id).Storage().Status().DiskBytes < 1<<20 })
		}
	})
}

// The peers' snapshot is the larger, as the state has grown since. But it replaces the log too.
func TestAFullHostRepairsItsSnapshotWithALargerOne(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		h := startHeaps(t)
		check(t, h.Host(3).Group(1).Snapshot(t.Context()))
		for range 16 {
			check(t, h.add())
		}
		for _, id := range []afloat.HostID{1, 2} {
			_, err := h.Host(id).Group(1).Read(t.Context(), nil)
			check(t, errors.Join(err, h.Host(id).Group(1).Snapshot(t.Context())))
		}
		h.Kill(3)
		disks(h.disks).breakSnapshot(t, h.Cluster, 3)
		h.disks[3].SetCapacity(h.disks[3].Used() + 2<<20)
		check(t, h.Start(3, h.build))
		waitRepaired(t, h.Cluster, 3)
	})
}

// Another program takes every byte that becomes free on both followers' disks. The deletes come to 1 MiB, and the reserve has 8 MiB.
func TestDeletesGoOnWhileAnotherProgramKeepsTheFollowersDisksFull(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		h := startHeaps(t)
		h.fill(2, 3)
		for i := range 1000 {
			if _, err := h.Host(1).Group(1).Do(within(t, 4*time.Second), afloat.Request{Command: make([]byte, 1<<10), Frees: true}); err != nil {
				t.Fatalf("delete %d: %v", i, err)
			}
			h.fill(2, 3)
		}
	})
}

// Another program takes every byte that becomes free on both followers' disks, and the deletes come to twice the reserve.
func TestADeleteIsDoneOrRefusedThoughTheFollowersHaveUsedUpTheirReserves(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		h := startLoneHeaps(t)
		for i := range 512 {
			h.fill(2, 3)
			term := statusOf(t, h.Host(1).Group(1)).Term
			_, err := h.Host(1).Group(1).Do(within(t, 4*time.Second), afloat.Request{Command: make([]byte, heapsWriteBytes), Frees: true})
			if errors.Is(err, afloat.ErrDiskFull) {
				return
			} else if errors.Is(err, afloat.ErrUnknown) && strings.HasPrefix(err.Error(), "the disk is full") && statusOf(t, h.Host(1).Group(1)).Term != term {
				continue // it was passed to one leader and refused by the next, as after an election on a busy machine
			} else if err != nil {
				t.Fatalf("delete %d: %v", i, err)
			}
		}
	})
}
