package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The leader's window comes down to what its own state machine gets through. So its followers
// are never far enough ahead for it to hand over, and one slow replica sets the group's pace.
func TestOneSlowStateMachineDoesNotSetItsGroupsPace(t *testing.T) {
	for name, slow := range map[string]func(*slowHost){
		"5 ms an entry":  func(h *slowHost) { h.applyTime = 5 * time.Millisecond },
		"20 ms an entry": func(h *slowHost) { h.applyTime = 20 * time.Millisecond },
		"200 ms a batch": func(h *slowHost) { h.jobTime = 200 * time.Millisecond },
		"400 ms a batch": func(h *slowHost) { h.jobTime = 400 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			g := newStrained(t)
			slow(g.hosts[0])
			load := func() { g.write(2, 1000) }
			g.pass(10*timeout, load)
			g.done, g.failed = 0, nil
			g.pass(10*timeout, load)
			if g.done < 9000 {
				t.Errorf("in the second ten timeouts, %d of 10,000 writes were done and %d refused; host %d leads, and both other hosts are sound",
					g.done, len(g.failed), g.node(2).Leader())
			}
		})
	}
}

// The follower sends a late write again, and the leader appends that repeat too. The next write
// then queues behind the repeat, and is shed, although its client never has two in flight.
func TestALoneWriterIsNotToldOfOverload(t *testing.T) {
	for _, syncTime := range []time.Duration{timeout * 11 / 10, timeout * 3 / 2} {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprintf("syncs take %v, through host %d", syncTime, through), func(t *testing.T) {
				const writes = 10
				g := newStrained(t)
				for _, h := range g.hosts {
					h.syncTime = syncTime
				}
				for n := 1; n <= writes; n++ {
					g.write(through, 32<<10)
					for waited := time.Duration(0); g.done+len(g.failed) < n && waited < 30*timeout; waited += time.Millisecond {
						g.pass(time.Millisecond)
					}
				}
				if g.done != writes {
					t.Errorf("%d of %d writes were done; the rest ended with: %v", g.done, writes, errors.Join(g.failed[:min(1, len(g.failed))]...))
				}
			})
		}
	}
}

// The load is half of what the state machines can do, and the leader is lost in silence. What gathers until the
// election fits in memory, and takes the new leader a fraction of the request timeout.
func TestAFailoversBacklogIsNotRefused(t *testing.T) {
	for _, perMillisecond := range testenv.SampleOf([]int{1, 30}) {
		for _, bytes := range []int{10, 500} {
			t.Run(fmt.Sprintf("%d writes of %d bytes a millisecond", 2*perMillisecond, bytes), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				g.latency = time.Millisecond
				for _, h := range g.hosts {
					h.syncTime, h.applyTime = 2*time.Millisecond, time.Millisecond/time.Duration(4*perMillisecond)
				}
				stream := func() {
					for range perMillisecond {
						g.write(2, bytes)
						g.write(3, bytes)
					}
				}
				g.pass(timeout, stream)
				g.lose = func(m *raft.Message) bool { return m.From == 1 || m.To == 1 }
				g.pass(4*timeout, stream)
				g.pass(6 * timeout)
				if g.wantLeader(0, 2); g.done != 5000*2*perMillisecond {
					t.Errorf("%d writes were done; %d were refused, and %d failed otherwise", g.done, len(g.failed)-g.notRefused(), g.notRefused())
				}
			})
		}
	}
}

// The load is nine tenths of what the state machines can do, and there is no leader for three election timeouts.
func TestALongBacklogIsNotRefusedWhileItIsBeingWorkedOff(t *testing.T) {
	g := newStrained(t)
	for _, h := range g.hosts {
		h.applyTime = 900 * time.Microsecond
	}
	stream := func() { g.write(2, 500) }
	g.lose = func(*raft.Message) bool { return true }
	g.pass(3*timeout, stream)
	g.lose = nil
	g.pass(30*timeout, stream)
	if g.pass(2 * timeout); len(g.failed) > 0 || g.done != 33_000 {
		t.Errorf("%d writes were done, and %d failed", g.done, len(g.failed))
	}
}
