package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 3's link carries a tenth of the load. A commit takes up to a fifth of a timeout, though nothing queues for it.
func TestAFollowerThatIsLeftBehindDoesNotSetThePaceOfADistantQuorum(t *testing.T) {
	for _, roundTrip := range testenv.SampleOf([]time.Duration{timeout / 100, timeout / 10, timeout / 5}) {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			g := newLoaded(t, load{groups: 1, leaders: 1})
			g.latency, g.hosts[2].linkByteTime = roundTrip/2, 10*time.Microsecond
			stream := func() { g.write(1, 1000) }
			g.pass(5*timeout, stream)
			g.done, g.failed = 0, nil
			if g.pass(10*timeout, stream); g.done < 9900 || len(g.failed) > 0 {
				t.Errorf("%d of 10,000 writes were done, and %d failed", g.done, len(g.failed))
			}
		})
	}
}

// Host 3's link carries a tenth of the load, and in one case the others carry a third.
func TestAReadAtAFollowerThatIsLeftBehindIsRefusedOnlyUnderOverload(t *testing.T) {
	for byteTime, want := range map[time.Duration]error{0: ErrUnavailable, 3 * time.Microsecond: ErrBusy} {
		g := newLoaded(t, load{groups: 1, leaders: 1})
		g.byteTime, g.hosts[2].linkByteTime = byteTime, 10*time.Microsecond
		stream := func() { g.write(1, 1000) }
		g.pass(5*timeout, stream)
		behind, inStep := g.read(3), g.read(2)
		if g.pass(6*timeout, stream); !errors.Is(*behind, want) || *inStep != nil {
			t.Errorf("with %v a byte, the read at host 3 ended with %v, and that at host 2 with %v", byteTime, *behind, *inStep)
		}
	}
}

// Later reads bring later answers, which host 3 never reaches.
func TestAWriteOfAnInactiveLevelIsRefusedAtAFollowerThatStaysBehind(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[2].linkByteTime = 1200 * time.Nanosecond
	stream, reads := func() { g.write(1, 1000) }, g.every(timeout/20, func() { g.read(3) })
	g.pass(2*timeout, stream, reads)
	outcome := errors.New("it is not answered")
	p, _ := NewProposal(1, Request{Command: []byte("new"), Level: 2}, func(_ Result, err error) { outcome = err })
	g.hosts[2].shard.Propose(p)
	if g.pass(2*timeout, stream, reads); !errors.Is(outcome, ErrLevel) {
		t.Errorf("it ended with: %v", outcome)
	}
}

// Host 3's link carries a tenth of the load. The quorum could do all of it, before and after its commits slow down.
func TestARiseInLatencyIsNotRefusedAsOverloadThoughAFollowerIsLeftBehind(t *testing.T) {
	for name, slow := range map[string]func(*strained){
		"links": func(g *strained) { g.latency = timeout / 10 },
		"disks": func(g *strained) { g.hosts[0].syncTime, g.hosts[1].syncTime = timeout/5, timeout/5 },
	} {
		t.Run(name, func(t *testing.T) {
			g := newLoaded(t, load{groups: 1, leaders: 1})
			g.hosts[2].linkByteTime = 10 * time.Microsecond
			stream := func() { g.write(1, 1000) }
			g.pass(2*timeout, stream)
			slow(g)
			if g.pass(5*timeout, stream); g.done < 6700 || len(g.failed) > 0 {
				t.Errorf("%d of 7,000 writes were done, and %d failed", g.done, len(g.failed))
			}
		})
	}
}
