package kit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// stepped is a sandbox in which a test can act before each write of the mover.
type stepped struct {
	desk
	duties
	turn   chan struct{} // held during each write
	before func(afloat.GroupID, afloat.Request) error
}

// stepsOfAMove is how many entries the mover writes for a small slot, up to the first sweep.
const stepsOfAMove = 9

// newStepped returns a sandbox whose courier leads no group yet.
func newStepped(t *testing.T, s scripted) *stepped {
	ctx, stop := context.WithCancel(t.Context())
	d := &stepped{duties: newDuties(quiet), turn: make(chan struct{}, 1), before: func(afloat.GroupID, afloat.Request) error { return nil }}
	d.desk = desk{&Sandbox{stop: stop, fleet: newMemoryFleet(s.Service, newYear, d.report)}, s, t}
	t.Cleanup(func() { check(t, d.Close()) })
	for group := range d.fleet.machines {
		d.mover.SetLeads(group, true)
	}
	d.running.Go(func() { d.runMover(ctx, steppedWay{d.fleet, d}) })
	d.running.Go(func() { d.courier.Run(ctx, d.fleet) })
	return d
}

type steppedWay struct {
	*memoryFleet
	d *stepped
}

func (w steppedWay) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	w.d.turn <- struct{}{}
	defer func() { <-w.d.turn }()
	if err := w.d.before(group, req); err != nil {
		return nil, err
	}
	return w.memoryFleet.Write(ctx, group, req)
}

func (d *stepped) deliver() {
	for group := range d.fleet.machines {
		d.courier.SetLeads(group, true)
	}
	d.Advance(0)
}

// moveOf returns the move of a key's slot to the group after the one that serves it.
func (d *stepped) moveOf(key string) move.Move {
	slot := route.SlotOf(key)
	from := d.fleet.servers(slot)[0]
	return move.Move{Slots: route.Range{First: slot, Last: slot}, From: from, To: from%sandboxGroups + 1}
}

func (d *stepped) move(m move.Move) {
	d.t.Helper()
	_, err := d.Client().Move(d.t.Context(), m)
	check(d.t, err)
	synctest.Wait()
}

func TestLateRepeatsOfAMovesEntriesAtAnyStepLoseNoWrite(t *testing.T) {
	for step := range stepsOfAMove {
		synctest.Test(t, func(t *testing.T) {
			d, written, steps := newStepped(t, newScripted(1, 0)), 0, 0
			write := func() {
				if len(d.fleet.servers(route.SlotOf("key"))) == 1 {
					written++
					d.want(fmt.Sprint(written), "", nil, countA)
				}
			}
			var earlier []func()
			d.before = func(group afloat.GroupID, req afloat.Request) error {
				if steps++; steps == step+1 {
					for _, repeat := range earlier {
						repeat()
						write()
					}
				}
				earlier = append(earlier, func() { d.fleet.Write(t.Context(), group, req) })
				return nil
			}
			write()
			m := d.moveOf("key")
			d.move(m)
			d.want("last", fmt.Sprint("a=", written, " "), nil, scan)
		})
	}
}

func TestACutAtAnyStepOfAMoveHasTheSlotOnce(t *testing.T) {
	for i := range 2 * stepsOfAMove {
		synctest.Test(t, func(t *testing.T) {
			d, steps := newStepped(t, newScripted(1, 0)), 0
			d.want("1", "", nil, countA)
			m, pass := d.moveOf("key"), afloat.Request{Command: state.Cut(sandboxSlots, 1)}
			d.before = func(afloat.GroupID, afloat.Request) (err error) {
				if steps++; steps == i/2+1 {
					_, err = d.fleet.Write(t.Context(), []afloat.GroupID{m.From, m.To}[i%2], pass)
				}
				return err
			}
			if d.move(m); steps != stepsOfAMove {
				t.Fatalf("the move has taken %d steps", steps)
			}
			var backup [sandboxGroups][]byte
			for group, machine := range d.fleet.machines {
				var saved bytes.Buffer
				must(d.fleet.Write(t.Context(), group, pass))
				check(t, machine.SnapshotAtCut(1)(&saved))
				backup[group-1] = saved.Bytes()
			}
			restored := newDesk(t)
			check(t, restored.fleet.restore(backup))
			time.Sleep(time.Minute)
			if servers := restored.fleet.servers(m.Slots.First); !slices.Equal(servers, []afloat.GroupID{m.To}) {
				t.Fatalf("after a restore from step %d of the move of %v, groups %v serve it", i/2, m, servers)
			}
			restored.want("2", "a=1 ", nil, scan)
		})
	}
}

func TestATimerThatIsDueAtAnyStepOfAMoveFiresOnce(t *testing.T) {
	for step := range stepsOfAMove {
		synctest.Test(t, func(t *testing.T) {
			s, fired, steps := newScripted(1, 0), 0, 0
			timer := NewTimer(s.Service, "watched", func(*Tx, string) { fired++ })
			set := NewCommand(s.Service, "watch", func(tx *Tx, _ int) (int, error) {
				timer.Set(tx, "", tx.Now().Add(time.Second))
				return 0, nil
			})
			d := newStepped(t, s)
			must(set.Do(t.Context(), d.Client(), "key", "1", 0))
			d.before = func(afloat.GroupID, afloat.Request) error {
				if steps++; steps > step {
					d.Advance(time.Minute)
				}
				return nil
			}
			d.move(d.moveOf("key"))
			if d.Advance(0); fired != 1 {
				t.Fatalf("a timer that was due at step %d has fired %d times", step, fired)
			}
		})
	}
}

// Each message fills a lane, and the clock stands still, so two groups number theirs alike.
func TestMessagesWithTheSameNumberInOneOutboxAllArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, to := newStepped(t, newScripted(1, 0)), strings.Repeat(".", 40_000)
		giver := sandboxSlots.GroupOf(route.SlotOf(to))%sandboxGroups + 1
		senders := []string{keyIn(giver, sandboxGroups), keyIn(giver%sandboxGroups+1, sandboxGroups)}
		for _, key := range senders {
			must(d.scripted.run.Do(t.Context(), d.Client(), key, "1", slices.Repeat([]Step{{"send", to, 0}}, 3)))
		}
		d.move(d.moveOf(senders[0]))
		d.deliver()
		if got := must(d.show.Ask(t.Context(), d.Client(), to, struct{}{})); got.Received[senders[0]] != 3 || got.Received[senders[1]] != 3 || len(got.Notes) > 0 {
			t.Fatalf("the receiver has %v", got)
		}
	})
}

// slowReads is a way to the groups on which one group answers reads late.
type slowReads struct {
	*memoryFleet
	slow afloat.GroupID
}

func (s slowReads) Read(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	if group == s.slow {
		time.Sleep(time.Second)
	}
	return s.memoryFleet.Read(ctx, group, query)
}

func TestAKeysEventsStayInOrderAlsoPastAGroupThatPublishedNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newStepped(t, newScripted(1, 0))
		first := d.moveOf("key").From
		for n := range sandboxGroups {
			d.want(fmt.Sprint(n), "", nil, Step{"publish", "", n})
			d.move(d.moveOf("key"))
			d.move(d.moveOf("key"))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var got []int
		d.events.Follow(ctx, &Client{groups: slowReads{d.fleet, first}}, "reader", func(events []Event[int]) error {
			for _, e := range events {
				got = append(got, e.Value)
			}
			return nil
		})
		if !slices.Equal(got, []int{0, 1, 2, 3, 4, 5, 6, 7}) {
			t.Fatalf("the consumer gets %v", got)
		}
	})
}

func TestAMoveWhoseTakerFailsEachFreezeIsUndoneAndLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newStepped(t, newScripted(1, 0))
		size := func(group afloat.GroupID) int {
			d.fleet.mu.Lock()
			defer d.fleet.mu.Unlock()
			var snapshot bytes.Buffer
			check(t, d.fleet.machines[group].Snapshot(afloat.Point{})(&snapshot))
			return snapshot.Len()
		}
		for i := range 1500 {
			d.want(fmt.Sprint(i), "", nil, Step{"count", stormKey(i), 0})
		}
		m, mended := d.moveOf("key"), false
		d.before = func(group afloat.GroupID, _ afloat.Request) error {
			if group == m.To && len(d.fleet.servers(m.Slots.First)) == 0 && !mended {
				return afloat.ErrUnavailable
			}
			return nil
		}
		if _, err := d.Client().Move(t.Context(), m); !errors.Is(err, move.ErrUndone) {
			t.Fatalf("the move gives %v", err)
		}
		d.want("after the undo", "", nil, countA)
		if synctest.Wait(); size(m.To) > 1000 {
			t.Fatalf("the taker keeps %d bytes", size(m.To))
		}

		mended = true
		must(d.Client().Move(t.Context(), m))
		d.want("after the move", "a=1 ", nil, Step{"scan", "a", 0})
		if synctest.Wait(); size(m.From) > 1000 || size(m.To) < 1500*1000 {
			t.Fatalf("the giver keeps %d bytes, and the taker has %d", size(m.From), size(m.To))
		}
		for _, wrong := range []move.Move{{Slots: m.Slots, From: m.To, To: m.To}, {Slots: m.Slots, From: m.To, To: 99}, {Slots: route.Range{Last: route.Slots - 1}, From: 1, To: 2}, {Slots: route.Range{First: 1}, From: 1, To: 2}} {
			if _, err := d.Client().Move(t.Context(), wrong); !errors.Is(err, afloat.ErrInvalid) {
				t.Errorf("to move %v gives %v", wrong, err)
			}
		}
	})
}
