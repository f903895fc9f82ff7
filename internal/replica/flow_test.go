package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The payments go to the flooded group and to another, through every host. The flood is three times the capacity.
func TestSmallPaymentsTakeUnderATimeoutBesideAFloodThatIsRefusedAtOnce(t *testing.T) {
	for _, name := range []string{"disk", "network", "processor"} {
		for _, bytes := range testenv.SampleOf([]int{32 << 10, 128 << 10}) {
			t.Run(fmt.Sprint(name, ", ", bytes), func(t *testing.T) {
				t.Parallel()
				g := newLoaded(t, load{groups: 2, leaders: 1})
				for _, h := range g.hosts {
					bottlenecks[name](h, load{})
				}
				var payments, refusals []time.Duration
				sent := map[int]int{}
				send := func(groups, bytes int, want error, times *[]time.Duration) {
					began, n := g.now, sent[bytes]
					sent[bytes]++
					p, _ := NewProposal(backend.GroupID(n%groups+1), Request{Command: make([]byte, bytes)}, func(_ Result, err error) {
						if errors.Is(err, want) {
							*times = append(*times, g.now-began)
						} else if err != nil {
							t.Fatalf("a write of %d bytes ended with: %v", bytes, err)
						}
					})
					g.hosts[n%3].shard.Propose(p)
				}
				g.pass(15*timeout,
					g.every(time.Duration(bytes/3000)*time.Millisecond, func() { send(1, bytes, ErrBusy, &refusals) }),
					g.every(timeout/100, func() { send(2, 100, nil, &payments) }))
				g.pass(3 * timeout)
				slices.Sort(payments)
				slices.Sort(refusals)
				if p99, p80 := payments[len(payments)*99/100], refusals[len(refusals)*8/10]; len(payments) != 1500 || p99 >= timeout || p80 > timeout/5 {
					t.Errorf("%d payments had a p99 of %v, and four in five refusals came within %v", len(payments), p99, p80)
				}
				g.wantOrderly(0)
			})
		}
	}
}

// Each group has up to three writers, who try again at once. The links carry a write for each group in about three timeouts.
func TestNoGroupStarvesUnderOverloadByLargeWrites(t *testing.T) {
	g := newLoaded(t, load{groups: 8, leaders: 3})
	g.byteTime = time.Microsecond
	var writers []*writer
	var runs []func()
	for i := range 8 {
		for range 1 + i%3 {
			w := &writer{group: backend.GroupID(i + 1), through: i/3 + 1, bytes: 900 << 10}
			writers, runs = append(writers, w), append(runs, g.every(timeout/100, w.run(g)))
		}
	}
	for period := range 3 {
		g.pass(20*timeout, runs...)
		var done [8]int
		for _, w := range writers {
			done[w.group-1], w.done = done[w.group-1]+w.done, 0
		}
		if slices.Contains(done[:], 0) {
			t.Errorf("in the 20 timeouts from %d on, the groups did so many writes: %v", 20*period, done)
		}
	}
}

// Every commit takes longer than large writes aim at, though nothing queues for it.
func TestLargeWritesAreNotRefusedForSlowSyncsAlone(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	stream := g.every(timeout/100, func() { g.write(1, 20<<10) })
	g.pass(timeout, stream)
	for _, h := range g.hosts {
		h.syncTime = timeout * 3 / 10
	}
	g.pass(5*timeout, stream)
	g.failed = nil
	if g.pass(5*timeout, stream); len(g.failed) > 0 {
		t.Errorf("%d writes of 500 were refused", len(g.failed))
	}
}

// The leader logs no large write while its disk has a long queue, and must still fall far enough behind to hand over.
func TestALeadersSlowDiskDoesNotSetThePaceOfLargeWrites(t *testing.T) {
	for _, byteTime := range []time.Duration{time.Microsecond, 5 * time.Microsecond} {
		g := newLoaded(t, load{groups: 1, leaders: 1})
		g.hosts[0].diskByteTime = byteTime
		stream := g.every(timeout/100, func() { g.write(2, 20<<10) })
		g.pass(8*timeout, stream)
		g.done = 0
		if g.pass(5*timeout, stream); g.done < 450 {
			t.Errorf("with %v a byte, %d of 500 writes were done; host %d leads", byteTime, g.done, g.node(2).Leader())
		}
	}
}

// Each leader's writes queue behind the others' at every disk, so even one that flies alone takes long.
func TestLeadersThatShareDisksDoNotLengthenEachOthersQueues(t *testing.T) {
	l := load{groups: 3, leaders: 3, bytes: 64 << 10, perSecond: 48}
	g := newLoaded(t, l)
	for _, h := range g.hosts {
		bottlenecks["disk"](h, l)
	}
	offer := g.offer(l)
	g.pass(3*timeout, offer)
	w := &writer{group: 1, through: 1, bytes: 100}
	if g.pass(10*timeout, offer, w.run(g)); w.failed > 0 || w.longest > timeout*3/4 {
		t.Errorf("%d small writes failed, and the slowest took %v", w.failed, w.longest)
	}
}

// Nothing is committed, so the floods fill all the memory that they may have.
func TestAFloodOfOneSizeLeavesMemoryForOtherSizesAndGroups(t *testing.T) {
	for _, flood := range []load{{groups: 1, bytes: 100}, {groups: 1, bytes: 12_000}, {groups: 20, bytes: 12_000}, {groups: 20, bytes: 100_000}} {
		g := newLoaded(t, load{groups: flood.groups + 1, leaders: 1})
		s := g.hosts[0].shard
		s.config.MaxPendingBytes = 1 << 20
		for i := 0; len(g.failed) < flood.groups; i++ {
			g.writeTo(backend.GroupID(i%flood.groups+1), 1, flood.bytes)
		}
		if s.pendingBytes > s.config.MaxPendingBytes {
			t.Errorf("%+v: %d bytes are pending", flood, s.pendingBytes)
		}
		g.failed = nil
		if flood.bytes > 100 {
			for range 100 {
				g.write(1, 100)
			}
			if read := g.read(1); errors.Is(*read, ErrBusy) {
				t.Errorf("%+v: a read was refused", flood)
			}
		}
		if g.writeTo(backend.GroupID(flood.groups+1), 1, 5000); len(g.failed) > 0 {
			t.Errorf("%+v: %d writes were refused", flood, len(g.failed))
		}
	}
}
