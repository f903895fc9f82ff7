package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Host 2 reaches both of the others, so it could pass host 3's requests on, or lead. The leader has writes of its own, which commit.
func TestAHostThatIsCutOffOnlyFromItsLeaderCompletesRequests(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.lose = func(m *raft.Message) bool { return m.From != 2 && m.To != 2 }
	offer := g.offer(load{groups: 1, bytes: 100, perSecond: 30})
	g.pass(10*timeout, offer)
	g.done = 0
	read := g.read(3)
	if g.pass(10*timeout, offer); g.done < 270 || *read != nil {
		t.Errorf("in the second ten timeouts, %d of 300 writes were done, though each host was asked for 100; a read through host 3 ended with: %v", g.done, *read)
	}
}

// Host 2 reaches both of the others, so it may take over once, by a handover. Nothing may hand leadership back meanwhile.
func TestAHostThatIsCutOffOnlyFromItsLeaderDisturbsNoOther(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.lose = func(m *raft.Message) bool { return m.From != 2 && m.To != 2 }
	first, second := &writer{group: 1, through: 1, bytes: 100}, &writer{group: 1, through: 2, bytes: 100}
	g.pass(10*timeout, g.offer(load{groups: 1, bytes: 100, perSecond: 30}), first.run(g), second.run(g))
	if g.pass(timeout); g.done < 200 {
		t.Errorf("%d writes were done, of the 200 that hosts 1 and 2 were asked for", g.done)
	}
	g.pass(30*timeout, first.run(g), second.run(g), g.prefer(1))
	if longest := max(first.longest, second.longest); first.failed+second.failed > 0 || longest > timeout/20 {
		t.Errorf("%d writes through hosts 1 and 2 failed, and the longest took %v", first.failed+second.failed, longest)
	}
	if elections := g.allElections(); elections > 1 || elections != g.elections(raft.CauseHandover) {
		t.Errorf("there were %d elections, of which %d were handovers", elections, g.elections(raft.CauseHandover))
	}
}

// prefer returns a function for pass, which asks for a host to lead group 1 once in each election timeout, as the fleet does.
func (g *strained) prefer(host backend.HostID) func() {
	asking := false
	return g.every(timeout, func() {
		for _, h := range g.hosts {
			if r := h.shard.replicas[1]; r != nil && r.node.Leads() && h.shard.host.ID != host && !asking {
				asking = true
				h.shard.Run(1, Transfer(host), func() error { return nil }, func(error) { asking = false })
			}
		}
	})
}

func isLarge(m *raft.Message) bool { return raft.SizeOf(m.Entries)+len(m.Data) >= 1000 }

func TestNoBrokenPathToTheLeaderStopsAHostOrSendsLeadershipRound(t *testing.T) {
	for name, lose := range map[string]func(*raft.Message) bool{
		"all":                    func(m *raft.Message) bool { return m.From != 2 && m.To != 2 },
		"all from the leader":    func(m *raft.Message) bool { return m.From == 1 && m.To == 3 },
		"large to the leader":    func(m *raft.Message) bool { return m.From == 3 && m.To == 1 && isLarge(m) },
		"large from the leader":  func(m *raft.Message) bool { return m.From == 1 && m.To == 3 && isLarge(m) },
		"large in either of two": func(m *raft.Message) bool { return m.From != 2 && m.To != 2 && isLarge(m) },
	} {
		for _, preferred := range []backend.HostID{1, 3} {
			t.Run(fmt.Sprintf("%s, host %d is preferred", name, preferred), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				g.lose = lose
				w, prefer := &writer{group: 1, through: 3, bytes: 2000}, g.prefer(preferred)
				g.pass(6*timeout, w.run(g))
				w.failed, w.done = 0, 0
				g.pass(40*timeout, g.every(timeout/10, w.run(g)), prefer)
				read := g.read(3)
				if g.pass(timeout); w.failed > 0 || w.done < 390 || *read != nil {
					t.Errorf("through host 3, %d of 400 writes were done and %d failed; a read ended with: %v", w.done, w.failed, *read)
				}
				g.wantLeader(2, 2)
				g.lose = nil
				g.pass(20*timeout, prefer)
				g.wantLeader(int(preferred), 3)
			})
		}
	}
}

func TestALearnerThatIsCutOffOnlyFromItsLeaderCompletesRequests(t *testing.T) {
	g := newStrainedAmong(t, 4)
	g.hosts[0].shard.Run(1, ChangeMembers(raft.Change{Add: []backend.HostID{4}}), func() error { return nil }, func(err error) { must(t, err) })
	g.pass(3 * timeout)
	g.lose = func(m *raft.Message) bool { return m.From == 1 && m.To == 4 || m.From == 4 && m.To == 1 }
	g.pass(6 * timeout)
	w := &writer{group: 1, through: 4, bytes: 100}
	g.pass(20*timeout, g.every(timeout/10, w.run(g)), g.prefer(1))
	w.wantServed(t)
	g.wantLeader(0, 2)
}

// No other leader would do better for host 3.
func TestAHostWhoseOwnLinkIsBrokenMovesNoLeader(t *testing.T) {
	for name, lose := range map[string]func(*raft.Message) bool{
		"it cannot send":                  func(m *raft.Message) bool { return m.From == 3 },
		"it cannot receive":               func(m *raft.Message) bool { return m.To == 3 },
		"it cannot send large packets":    func(m *raft.Message) bool { return m.From == 3 && isLarge(m) },
		"it cannot receive large packets": func(m *raft.Message) bool { return m.To == 3 && isLarge(m) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newLoaded(t, load{groups: 1, leaders: 1})
			g.lose = lose
			bad, sound := &writer{group: 1, through: 3, bytes: 2000}, &writer{group: 1, through: 2, bytes: 2000}
			g.pass(60*timeout, bad.run(g), g.every(timeout/10, sound.run(g)))
			sound.wantServed(t)
			g.wantLeader(1, 1)
		})
	}
}

// The transfers that fail meanwhile must not make it back off.
func TestALeaderThatTookOverForAStrandedHostStillHandsOverWhenItLags(t *testing.T) {
	for wait := range 8 {
		g := newLoaded(t, load{groups: 1, leaders: 1})
		g.lose = func(m *raft.Message) bool { return m.From != 2 && m.To != 2 }
		prefer := g.prefer(1)
		g.pass(30*timeout, prefer)
		for range wait {
			g.pass(timeout/2, prefer)
		}
		g.wantLeader(2, 2)
		g.hosts[1].applyTime = forever
		g.write(1, 100)
		if g.pass(2*timeout, prefer); g.node(2).Leads() {
			t.Errorf("after %d half timeouts: it still leads", wait)
		}
	}
}

// The transport's verdict is repeated while the stall lasts, and the follower distrusts its leader for a timeout more.
func TestAConnectionThatStallsUntilItIsReplacedMovesNoLeader(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.pass(2*timeout, g.every(timeout/10, func() {
		g.hosts[0].shard.PathFailing(3)
		g.hosts[2].shard.PathFailing(1)
		g.hosts[1].shard.host.TakePadding(&raft.Message{From: 3}) // as when host 2 leads another group, and has tried its paths
	}))
	g.pass(5 * timeout)
	g.wantLeader(1, 1)
}

// Host 2 reaches both of the others, but its disk is slow, so it is less fit than the leader.
func TestAHostThatIsCutOffFromItsLeaderCompletesRequestsThoughOnlyALessFitVoterReachesIt(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[1].syncTime = timeout * 2 / 5
	g.lose = func(m *raft.Message) bool { return m.From != 2 && m.To != 2 }
	w, other := &writer{group: 1, through: 3, bytes: 100}, &writer{group: 1, through: 1, bytes: 100}
	if g.pass(60*timeout, w.run(g), other.run(g)); w.done == 0 {
		t.Errorf("in 60 election timeouts no write through host 3 was done, and %d through host 1; %d failed, with: %v", other.done, w.failed, w.failure)
	}
}

// Only host 1's paths are ever cut, so hosts 2 and 3 could serve throughout.
func TestCutsThatChangeTheirShapePauseNoGroupForTwoElectionTimeouts(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	writes := g.every(timeout/10, func() {
		for through := 1; through <= 3; through++ {
			g.write(through, 100)
		}
	})
	g.pass(timeout/2, writes)
	g.longestPause = 0
	for _, cut := range []struct {
		lasts time.Duration
		lose  func(*raft.Message) bool
	}{
		{timeout * 12 / 10, func(m *raft.Message) bool { return m.From != 3 && m.To != 3 }},
		{timeout * 16 / 10, func(m *raft.Message) bool { return m.From == 1 && m.To == 2 }},
		{timeout * 6 / 10, func(m *raft.Message) bool { return m.From == 1 || m.To == 1 }},
		{3 * timeout, func(m *raft.Message) bool { return m.From == 2 && m.To == 1 }},
	} {
		g.lose = cut.lose
		g.pass(cut.lasts, writes)
	}
	if pause := max(g.longestPause, g.now-g.lastDoneAt); pause > 2*timeout {
		t.Errorf("no write was done for %v", pause)
	}
}

// Host 2 reaches both of the others, but each of its syncs takes so long that it would give its leaderships away.
func TestAHostThatIsCutOffFromItsLeaderCompletesRequestsThoughOnlyAVoterThatCannotLeadReachesIt(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[1].syncTime = timeout * 3 / 5
	g.lose = func(m *raft.Message) bool { return m.From != 2 && m.To != 2 }
	w, other := &writer{group: 1, through: 3, bytes: 100}, &writer{group: 1, through: 1, bytes: 100}
	if g.pass(60*timeout, w.run(g), other.run(g)); w.done == 0 {
		t.Errorf("in 60 election timeouts no write through host 3 was done, and %d through host 1", other.done)
	}
}

// Host 2 must not hand back each time that its disk hangs. Writes through host 1 wait for that disk whoever leads.
func TestAVoterWhoseDiskKeepsHangingTakesOverForAStrandedHostAtMostOnce(t *testing.T) {
	for _, sync := range []time.Duration{timeout * 3 / 5, timeout, 2 * timeout} {
		g := newLoaded(t, load{groups: 1, leaders: 1})
		g.hosts[1].syncTime = sync
		g.lose = func(m *raft.Message) bool { return m.From != 2 && m.To != 2 }
		w := &writer{group: 1, through: 1, bytes: 100}
		g.pass(100*timeout, w.run(g), g.prefer(1))
		if elections := g.allElections(); elections > 1 || w.failed > 0 || w.longest > max(2*timeout, 2*sync) {
			t.Errorf("with syncs of %v there were %d elections; %d writes failed, and the longest took %v", sync, elections, w.failed, w.longest)
		}
	}
}
