package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/raft"
)

func TestABackgroundAppendIsAnsweredOnceTheBudgetHasPaidUnlessTheLeaderIsInAHurry(t *testing.T) {
	d := newDistant(t, 2)
	d.shard.Receive(&raft.Message{Type: raft.MsgInvite, Group: 1, From: 1, Term: 1, Kind: blankKind.Name})
	d.round(d.shard, time.Millisecond)
	// While the test has every place, nothing is paid for.
	var places []*background.Place
	occupy := func() {
		places = nil
		for range 2 {
			places = append(places, d.shard.scheduler.Enter(&background.Client{}, background.Refill, background.Normal))
		}
	}
	acknowledged := func() (index uint64) {
		for range 5 {
			d.round(d.shard, time.Millisecond)
		}
		for _, m := range d.sent {
			if m.Type == raft.MsgAppendReply {
				index = max(index, m.Index)
			}
		}
		return index
	}
	send := func(after, token uint64, entries ...backend.Entry) uint64 {
		d.shard.Receive(&raft.Message{
			Type: raft.MsgAppend, Group: 1, From: 1, Term: 1, Index: after, LogTerm: min(after, 1), Token: token, Entries: entries,
		})
		return acknowledged()
	}
	entry := func(index uint64) backend.Entry {
		return backend.Entry{Index: index, Term: 1, Level: backend.FirstLevel, Data: make([]byte, 32<<10)}
	}
	occupy()
	if send(0, raft.Background, entry(1)) != 0 || send(1, raft.Background) != 0 {
		t.Fatal("the answer did not wait")
	}
	for _, place := range places {
		place.Leave()
	}
	if acknowledged() != 1 {
		t.Fatal("the append was paid for, and not answered")
	}
	occupy()
	if send(1, raft.Background, entry(2)) != 1 || send(2, 0) != 2 {
		t.Fatal("the leader's hurry did not end the wait")
	}
}

// returnedUnpaid has host 3 come back from missing some entries, with a budget that pays for nothing.
func returnedUnpaid(t *testing.T) *strained {
	g := newStrained(t)
	g.hosts[0].shard.host.CacheBytes = 0
	g.lose = func(m *raft.Message) bool { return m.To == 3 || m.From == 3 }
	for range 20 {
		g.write(1, 100<<10)
		g.pass(timeout / 10)
	}
	g.pass(timeout)
	g.lose, g.hosts[2].backgroundTime = nil, forever
	if g.pass(2 * timeout); g.done != 20 || g.node(3).Last() == g.node(1).Last() {
		t.Fatalf("%d writes are done, and what host 3 missed did not wait: it has %d entries", g.done, g.node(3).Last())
	}
	return g
}

func TestPacingEndsWhenTheGroupOutrunsTheFollower(t *testing.T) {
	g := returnedUnpaid(t)
	for range 10 {
		g.write(1, raft.DefaultLimits().LoadBytes)
		g.pass(timeout / 20)
	}
	if g.node(3).Last() != g.node(1).Last() {
		t.Fatalf("the follower has %d entries of %d", g.node(3).Last(), g.node(1).Last())
	}
}

func TestPacingEndsWhenWritesWaitForAFollowerThatAnswersButCannotSync(t *testing.T) {
	g := returnedUnpaid(t)
	g.hosts[1].syncTime = forever
	g.write(1, 1)
	if g.pass(timeout + timeout/10); g.done != 21 {
		t.Fatal("the write has not committed with the follower that returned")
	}
	g.wantLeader(1, 1)
}

func TestPacingEndsWhenTheOtherFollowerGoesSilent(t *testing.T) {
	g := returnedUnpaid(t)
	g.write(1, 1)
	g.pass(timeout / 10)
	g.lose = func(m *raft.Message) bool { return m.To == 2 || m.From == 2 }
	if pause := g.stream(1, 3*timeout); pause > timeout || len(g.failed) > 0 {
		t.Fatalf("writes paused for %v, and failed with %v", pause, g.failed)
	}
}

// The links are quick, so a credit of one entry for each round trip would slow nothing.
func TestAHostWhoseSwitchCannotKeepUpTakesLargeWritesOnlyIfItIsNeeded(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	credit, follower := 256, g.hosts[2].shard
	follower.storeCredit = func() int { return credit }
	stream := g.every(timeout/10, func() { g.write(1, 512<<10) })
	before := g.node(3).Last()
	if g.pass(5*timeout, stream); g.done < 49 || g.node(3).Last() > before+10 {
		t.Fatalf("%d of 50 writes were done, and host 3 has taken %d", g.done, g.node(3).Last()-before)
	}
	g.lose = func(m *raft.Message) bool { return m.From == 2 || m.To == 2 }
	w := &writer{group: 1, through: 1, bytes: 512 << 10}
	g.pass(4*timeout, g.every(timeout/10, w.run(g)))
	if w.failed > 0 || w.done < 20 {
		t.Fatalf("without host 2, the writes ended thus: %+v", *w)
	}
	credit, g.lose = 0, nil
	if g.pass(3*timeout, stream); g.node(3).Last()+1 < g.node(1).Last() {
		t.Fatalf("host 3 has %d of %d entries", g.node(3).Last(), g.node(1).Last())
	}
}
