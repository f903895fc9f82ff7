package state

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

// alarms sets and stops timers at random, in commands and in timers, and keeps their deadlines in a map too.
type alarms struct {
	tally
	t         *testing.T
	random    *rand.Rand
	deadlines map[string]int64
	// turn has the timers that may still fire at the present entry, in order.
	turn  []string
	fired int
}

func (a *alarms) change(tx *Tx, deadlines map[string]int64) {
	id := fmt.Sprintf("%04d", a.random.IntN(4000))
	if at := max(1, tx.Now().Unix()-1+a.random.Int64N(20)); a.random.IntN(4) > 0 {
		tx.SetTimer("alarm", id, time.Unix(at, 0))
		deadlines[id] = at
	} else {
		tx.StopTimer("alarm", id)
		delete(deadlines, id)
	}
}

func (a *alarms) Command(tx *Tx, name string, _ []byte) ([]byte, bool, error) {
	a.skipStopped(tx.Now())
	if len(a.turn) > 0 {
		a.t.Fatalf("timer %s has not fired", a.turn[0])
	}
	deadlines, refused, changes := a.deadlines, a.random.IntN(3) == 0, 3
	if refused {
		deadlines = map[string]int64{}
	}
	if name == "many" {
		changes = 5000
	}
	for range changes {
		a.change(tx, deadlines)
	}
	return nil, refused, nil
}

func (a *alarms) skipStopped(now time.Time) {
	for ; len(a.turn) > 0; a.turn = a.turn[1:] {
		if at, set := a.deadlines[a.turn[0]]; set && at <= now.Unix() {
			return
		}
	}
}

func (a *alarms) Timer(tx *Tx, _, id string) error {
	if a.skipStopped(tx.Now()); len(a.turn) == 0 || a.turn[0] != id {
		a.t.Fatalf("timer %s fires out of turn", id)
	}
	a.turn, a.fired = a.turn[1:], a.fired+1
	if delete(a.deadlines, id); a.random.IntN(50) == 0 {
		a.change(tx, a.deadlines)
	}
	return nil
}

// Every build must fire the same timers at each command, however it reads their index.
func TestEachCommandFiresTheEarliestTimersThatAreDue(t *testing.T) {
	a := &alarms{t: t, random: rand.New(rand.NewPCG(1, 2)), deadlines: map[string]int64{}}
	var work Work
	m, _, err := openOn(t, disk.NewSim(1)).Open(1, a, func(_ afloat.GroupID, w Work) { work = w })
	ok(t, err)
	now := int64(1)
	for n := range 300 {
		call := Call{Key: "key", ID: fmt.Sprint(n)}
		if n%20 == 0 {
			call.Name = "many"
		} else if n%20 == 1 {
			now += a.random.Int64N(30)
		} else if n%7 == 0 {
			now++
		}
		a.turn = slices.SortedFunc(maps.Keys(a.deadlines), func(x, y string) int {
			return cmp.Or(cmp.Compare(a.deadlines[x], a.deadlines[y]), cmp.Compare(x, y))
		})
		if len(a.turn) > 0 && work.Due > uint64(a.deadlines[a.turn[0]]*int64(time.Second)) {
			t.Fatalf("the leader is not told of timer %s", a.turn[0])
		}
		a.turn = slices.DeleteFunc(a.turn[:min(len(a.turn), maxDue)], func(id string) bool { return a.deadlines[id] > now })
		ok(t, m.Apply([]*afloat.Command{{Data: call.Command(oneGroup), Time: time.Unix(now, 0)}}))
		if m.mu.Lock(); n%11 == 0 {
			ok(t, m.beginWriteBack(false))
		}
		m.mu.Unlock()
	}
	if a.fired < 10000 {
		t.Fatalf("only %d timers have fired", a.fired)
	}
}

// timerBacklog sets many timers with one deadline.
type timerBacklog struct {
	tally
	timers int
}

func (b timerBacklog) Command(tx *Tx, name string, _ []byte) ([]byte, bool, error) {
	for n := 0; name == "set" && n < b.timers; n++ {
		tx.SetTimer("alarm", fmt.Sprint(n), time.Unix(100, 0))
	}
	return nil, false, nil
}

// To sort all the changes in memory costs more than to fire the timers does. So does a scan that sorts the timers'
// own keys again.
func TestABacklogOfTimersSortsNoOtherChangesAndEachTimerOnce(t *testing.T) {
	for timers, writesBack := range map[int]bool{2000: false, 50_000: true} { // The few stay in memory.
		m, _, err := openOn(t, disk.NewSim(1)).Open(1, timerBacklog{timers: timers}, func(afloat.GroupID, Work) {})
		ok(t, err)
		ok(t, m.Apply([]*afloat.Command{{Data: (&Call{Key: "key", ID: "id", Name: "set"}).Command(oneGroup)}}))
		var sorted, others int
		for scans := 0; m.timers.next != Never; scans++ {
			if m.mu.Lock(); writesBack {
				ok(t, m.writeBackNow()) // This drops the sorted changes.
			}
			before := m.newTimers
			m.mu.Unlock()
			ok(t, m.Apply([]*afloat.Command{{Data: Tick(oneGroup, Horizon{}), Time: time.Unix(100, 0)}}))
			m.mu.Lock()
			if sorted += m.newTimers.sortedKeys; m.newTimers.sorted == before.sorted {
				sorted -= before.sortedKeys
			}
			if m.ordered != nil {
				others += m.ordered.Len()
			}
			m.mu.Unlock()
			if others > 0 || sorted > timers || scans > timers/maxDue {
				t.Fatalf("by scan %d, %d timers and %d other changes were sorted", scans, sorted, others)
			}
		}
	}
}
