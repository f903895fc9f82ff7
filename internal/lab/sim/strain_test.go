package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// withFiveVoters runs steps on some seeds, each as soon as a new group of five has its leader, which is host 1.
func withFiveVoters(t *testing.T, steps func(w *world, g *group)) {
	for seed := range testenv.Sample(uint64(20)) {
		w := newWorld(seed, options)
		if err := w.judge(func() {
			p := quietPlan(5)
			p.requestTimeout, p.maxPendingBytes, p.keepLogBytes, p.segmentBytes = 5*time.Second, 64<<20, 64<<20, 1<<20
			w.populate(p)
			g := w.newGroup(memoryKind, []backend.HostID{1, 2, 3, 4, 5})
			w.await(healingTime, w.amiss)
			steps(w, g)
		}).Err; err != nil {
			t.Fatal(err)
		}
	}
}

// pay sends a small write every 20 ms, through all hosts but the first in turn. Each must be done within a limit.
func (w *world) pay(g *group, lasting, limit time.Duration, meanwhile func(through *host)) {
	var payments []offer
	for i := range int(lasting / (20 * ms)) {
		through := w.hosts[1+i%4]
		op := w.newWrite(g, replica.Request{}, false)
		w.try(op, through)
		payments = append(payments, offer{op, w.now + limit})
		if meanwhile != nil {
			meanwhile(through)
		}
		w.pass(20 * ms)
	}
	w.pass(limit)
	for i, p := range payments {
		if p.write.answerTime == 0 || p.write.answerTime > p.dueAt {
			w.fail("payment %d was not done within %v, but by %v: %v", i, limit, p.write.answerTime-p.dueAt+limit, p.write.err)
		}
	}
}

func (w *world) wantElections(n int) {
	if got := w.reached["election won"] - 1; got != n {
		w.fail("there were %d elections after the first; want %d", got, n)
	}
}

func TestAFrozenLeaderCostsLittleInAYoungClusterAndAfterAStall(t *testing.T) {
	for _, stall := range []time.Duration{0, 500 * ms} {
		withFiveVoters(t, func(w *world, g *group) {
			for _, h := range w.hosts {
				h.running.setSpeed(100) // The limit is by true time.
				h.pausedUntil = w.now + stall
			}
			w.pass(stall + 100*ms)
			w.host(1).pausedUntil = w.now + time.Minute
			w.pay(g, time.Second, 170*ms, nil)
		})
	}
}

func TestASlowOrDistantLeaderIsReplacedOnceWithinThreeTimeouts(t *testing.T) {
	for _, slow := range []handicap{{roundDelay: 50 * ms}, {applyDelay: 100 * ms}, {linkDelay: 100 * ms}} {
		t.Run(fmt.Sprint(slow.roundDelay, slow.applyDelay, slow.linkDelay), func(t *testing.T) {
			withFiveVoters(t, func(w *world, g *group) {
				h := w.host(1)
				h.handicap = slow
				h.handicapUntil = w.now + time.Hour
				for step := range time.Duration(10) { // A sudden rise would be a silence.
					h.linkDelay = slow.linkDelay * (step + 1) / 10
					w.pass(50 * ms)
				}
				w.pay(g, 3*time.Second, time.Second, nil)
				w.pay(g, 3*time.Second, 30*ms, nil)
				w.wantElections(1)
			})
		})
	}
}

// The stops are too short for the followers to suspect the leader.
func TestALeaderThatIsStoppedAgainAndAgainGivesWayOnce(t *testing.T) {
	for _, c := range []struct{ stopped, running time.Duration }{{22 * ms, ms}, {70 * ms, 2 * ms}, {70 * ms, 100 * ms}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			withFiveVoters(t, func(w *world, g *group) {
				h := w.host(1)
				var stop func()
				stop = func() {
					h.pausedUntil = w.now + c.stopped
					w.after(c.stopped+c.running, stop)
				}
				stop()
				w.pay(g, 4*time.Second, time.Second, nil)
				w.pay(g, 3*time.Second, 30*ms, nil)
				w.wantElections(1)
			})
		})
	}
}
