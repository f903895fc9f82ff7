package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Only the leader's links are slow: they carry 50,000 bytes a second. The other two hosts could do each write at once.
func TestALeaderWhoseLinkIsSlowDoesNotPauseAWriterOfLargeValuesForGood(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[0].linkByteTime = timeout / 50_000
	w := &writer{group: 1, through: 2, bytes: 300 << 10}
	write := w.run(g)
	untilOneIsDone := func() { // a sound leader would take gigabytes
		if w.done == 0 {
			write()
		}
	}
	if g.pass(60*timeout, untilOneIsDone); w.done == 0 {
		t.Errorf("no write was done in 60 election timeouts, and host %d leads; %d failed, with: %v", g.node(2).Leader(), w.failed, w.failure)
	}
}

// A forwarded write crosses the slow link twice, so it can fail at its follower and never at the leader. Small writes of another group share the link.
func TestALeaderWhoseLinkIsSlowCostsAWriterOfAnySizeAFewWritesAtMost(t *testing.T) {
	for _, kib := range testenv.SampleOf([]int{100, 125, 150, 200, 240, 300, 900}) {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprintf("%d KiB through host %d", kib, through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 2, leaders: 1})
				g.hosts[0].linkByteTime = timeout / 50_000
				w, small := &writer{group: 1, through: through, bytes: kib << 10}, &writer{group: 2, through: 3, bytes: 100}
				writes := []func(){g.every(timeout/2, w.run(g)), g.every(timeout/10, small.run(g))}
				g.pass(30*timeout, writes...)
				w.failed, w.done = 0, 0
				hopeless := through == 1 && kib > 240 // no leader could help a host that cannot send the write in time
				if g.pass(30*timeout, writes...); !hopeless && (w.failed > 0 || w.done == 0) || g.allElections() > 2 {
					t.Errorf("in the second 30 timeouts %d writes were done and %d failed; there were %d elections", w.done, w.failed, g.allElections())
				}
			})
		}
	}
}

func TestAFollowerWhoseLinkIsTooSlowForItsWritesMovesNoLeader(t *testing.T) {
	for _, kib := range []int{150, 300, 900} {
		g := newLoaded(t, load{groups: 1, leaders: 1})
		g.hosts[2].linkByteTime = timeout / 50_000
		w := &writer{group: 1, through: 3, bytes: kib << 10}
		g.pass(60*timeout, w.run(g))
		g.wantLeader(1, 1)
	}
}

func TestWritesThatEveryLinkCarriesJustInTimeMoveNoLeader(t *testing.T) {
	for through, kib := range map[int]int{1: 220, 2: 110} {
		g := newLoaded(t, load{groups: 1, leaders: 1})
		g.byteTime = timeout / 50_000
		w := &writer{group: 1, through: through, bytes: kib << 10}
		if g.pass(60*timeout, w.run(g)); w.failed > 0 {
			t.Errorf("through host %d, %d writes failed", through, w.failed)
		}
		g.wantLeader(1, 1)
	}
}

// The writes are few enough for host 1 to keep up as a follower.
func TestLeadershipIsNotReturnedAtOnceToAHostWhoseLinkWasTooSlow(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[0].linkByteTime = timeout / 50_000
	w := &writer{group: 1, through: 2, bytes: 150 << 10}
	if g.pass(36*timeout, g.every(10*timeout, w.run(g)), g.prefer(1)); w.failed > 1 || w.done < 2 {
		t.Errorf("%d writes were done, and %d failed", w.done, w.failed)
	}
}

// Nobody else could lead, and no link is at fault.
func TestASoleVoterWhoseDiskHangsDoesNotResign(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	for _, host := range []backend.HostID{2, 3} {
		g.hosts[0].shard.Run(1, ChangeMembers(raft.Change{Remove: []backend.HostID{host}}), func() error { return nil }, func(err error) { must(t, err) })
		g.pass(2 * timeout)
	}
	g.hosts[0].syncTime = forever
	w := &writer{group: 1, through: 1, bytes: 100}
	g.pass(6*timeout, w.run(g))
	g.hosts[0].syncTime = 0
	if g.pass(timeout/10, w.run(g)); w.done == 0 || g.node(1).Term() != 1 {
		t.Errorf("once its disk was back, %d writes were done, and the term is %d", w.done, g.node(1).Term())
	}
}

// The links are only full: they carry the entries of another shard.
func TestALeaderWhoseLinksCarryTheEntriesOfOtherShardsDoesNotResign(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.byteTime = timeout / 50_000
	otherShard := g.every(timeout, func() {
		g.hosts[0].shard.config.Carried.add(2, 1)
		g.hosts[0].shard.config.Carried.add(3, 1)
		g.hosts[0].shard.config.Carried.add(1, 8<<20) // the bytes of those entries
	})
	w := &writer{group: 1, through: 1, bytes: 300 << 10}
	g.pass(20*timeout, w.run(g), otherShard)
	g.wantLeader(1, 1)
}

// No link carries the large write in time. The first leaders cannot know that another would fare no better, but it shows.
func TestLeadershipDoesNotGoRoundWhenEveryLinkIsTooSlowForAWrite(t *testing.T) {
	for _, kib := range testenv.SampleOf([]int{150, 300, 900}) {
		for through := 1; through <= 3; through++ {
			t.Run(fmt.Sprintf("%d KiB through host %d", kib, through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				g.byteTime = timeout / 50_000
				w := &writer{group: 1, through: through, bytes: kib << 10}
				if g.pass(200*timeout, g.every(20*timeout, w.run(g)), g.prefer(1)); g.allElections() > 2 {
					t.Errorf("there were %d elections in 200 election timeouts", g.allElections())
				}
			})
		}
	}
}

// Only the path from host 2 to the leader is slow: it carries 50,000 bytes a second. The leader commits each write at once, but too late.
func TestAVerySlowPathToTheLeaderDoesNotPauseAWriterOfLargeValuesForGood(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.paths[2][1].byteTime = timeout / 50_000
	w := &writer{group: 1, through: 2, bytes: 300 << 10}
	if g.pass(60*timeout, g.every(timeout, w.run(g))); w.done == 0 {
		t.Errorf("no write was done in 60 election timeouts, and host %d leads; %d failed, with: %v", g.node(2).Leader(), w.failed, w.failure)
	}
}

// The fleet asks for host 1 to lead once in each timeout. As a follower it keeps up with the later, lighter load.
func TestAHostWhoseLinksWereSlowLeadsAgainOnlyOnceTheyAreQuick(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[0].linkByteTime = 5 * time.Microsecond
	prefer := g.prefer(1)
	g.pass(10*timeout, g.every(4*time.Millisecond, func() { g.write(2, 1000) }), prefer)
	g.pass(100*timeout, g.every(timeout/10, func() { g.write(2, 1000) }), prefer)
	g.wantLeader(0, 2)
	g.hosts[0].linkByteTime = 0
	g.pass(35*timeout, prefer)
	g.wantLeader(1, 3)
}

// The followers' path to each other is idle, and no quicker than the leader's.
func TestOverloadOfLinksThatAreAllSlowMovesNoLeader(t *testing.T) {
	for _, perSecond := range testenv.SampleOf([]int{50_000, 300_000, 1_100_000, 2_000_000}) {
		for _, bytes := range []int{4 << 10, perSecond / 4} {
			for through := 1; through <= 2; through++ {
				t.Run(fmt.Sprintf("%d bytes a second, in writes of %d through host %d", perSecond, bytes, through), func(t *testing.T) {
					t.Parallel()
					g := newLoaded(t, load{groups: 1, leaders: 1})
					g.byteTime = time.Second / time.Duration(perSecond)
					gap := max(time.Millisecond, (g.byteTime * time.Duration(bytes) / 2).Truncate(time.Millisecond))
					g.pass(25*timeout, g.every(gap, func() { g.write(through, bytes) }))
					g.wantLeader(1, 1)
				})
			}
		}
	}
}

// The leaders' paths were slow when they were timed, and their successors' are quick when those are.
func TestLinksThatAreAllSlowForAWhileMoveNoLeaderAsTheyRecover(t *testing.T) {
	for _, l := range []load{{1, 1, 1000, 500}, {9, 3, 1000, 500}} {
		for _, lasts := range []time.Duration{5 * timeout, 7 * timeout, 10 * timeout} {
			t.Run(fmt.Sprintf("%+v, for %v", l, lasts), func(t *testing.T) {
				t.Parallel()
				g := newLoaded(t, l)
				offer := g.offer(l)
				g.byteTime = 20 * time.Microsecond
				g.pass(lasts, offer)
				g.byteTime = 0
				g.pass(10*timeout, offer)
				g.wantOrderly(0)
			})
		}
	}
}

// Every host takes as long to send an entry. The leader is too busy to time its paths, and so would any other be.
func TestOverloadOfEqualProcessorsBySmallWritesMovesNoLeader(t *testing.T) {
	for _, entryTime := range []time.Duration{1500 * time.Microsecond, 3 * time.Millisecond, 6 * time.Millisecond} {
		for _, groups := range []int{1, 9} {
			t.Run(fmt.Sprintf("%v an entry, %d groups", entryTime, groups), func(t *testing.T) {
				t.Parallel()
				l := load{groups, 1, 100, 1000}
				g := newLoaded(t, l)
				for _, h := range g.hosts {
					h.sendEntryTime = entryTime
				}
				if g.pass(40*timeout, g.offer(l)); g.allElections() > 0 {
					t.Errorf("there were %d elections, of which %d were handovers", g.allElections(), g.elections(raft.CauseHandover))
				}
			})
		}
	}
}
