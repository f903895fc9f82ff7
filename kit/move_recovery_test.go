package kit

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/move"
)

// survivorOf returns a function that takes a group back to its present state, as a forced recovery from a replica that lags would.
func (d *stepped) survivorOf(group afloat.GroupID) (recoverFromIt func()) {
	d.fleet.mu.Lock()
	defer d.fleet.mu.Unlock()
	var origin bytes.Buffer
	check(d.t, d.fleet.machines[group].Snapshot(afloat.Point{Recovering: true})(&origin))
	return func() {
		d.fleet.mu.Lock()
		defer d.fleet.mu.Unlock()
		check(d.t, d.fleet.machines[group].Restore(afloat.Point{Stamp: afloat.Stamp{1}}, &origin))
	}
}

// reopenAll does what an operator would who gives up all that recoveries have lost.
func (d *stepped) reopenAll() {
	for group := range d.mover.Closed() {
		check(d.t, d.mover.Reopen(d.t.Context(), group, must(d.mover.Closure(d.t.Context(), group))))
	}
}

// recoverAmidAMove takes some groups back from one step of a move to an earlier one. Step 0 is before the move, and the last is after it.
func recoverAmidAMove(t *testing.T, from, to int, whom func(move.Move) []afloat.GroupID) {
	d, steps := newStepped(t, newScripted(1, 0)), 0
	d.want("1", "", nil, countA)
	m := d.moveOf("key")
	var recoveries []func()
	step := func(afloat.GroupID, afloat.Request) error {
		if steps == to {
			for _, group := range whom(m) {
				recoveries = append(recoveries, d.survivorOf(group))
			}
		}
		if steps++; steps == from+1 {
			if len(recoveries) > 1 { // Two groups go back at one moment, so the first one's mover must not read the second meanwhile.
				d.mover.SetLeads(m.From, false)
				defer d.mover.SetLeads(m.From, true)
			}
			for _, recovery := range recoveries {
				recovery()
			}
		}
		return nil
	}
	// A recovery wakes the mover, whose writes are steps too. So the test takes its own steps in the mover's turn.
	ownStep := func() (taken int) {
		d.turn <- struct{}{}
		defer func() { <-d.turn }()
		d.before = step
		step(0, afloat.Request{})
		return steps
	}
	ownStep()
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	d.Client().Move(ctx, m) // The recovery may undo it.
	time.Sleep(time.Minute)
	synctest.Wait()
	taken := ownStep()
	slots, err := d.Client().Slots(ctx)
	check(t, err)
	// The slot may lack rows only if the taker alone goes back before its copy is sealed, once the giver may have finished.
	const firstPage, sealed, finish = 3, 5, 8
	mayLack := whom(m)[0] == m.To && to <= sealed && from >= finish
	if servers := d.fleet.servers(m.Slots.First); len(servers) > 0 {
		d.want("before any reopening", "a=1 ", nil, scan)
	} else if !mayLack {
		t.Fatal("the slot is closed, though its rows are not lost")
	}
	d.reopenAll()
	if servers := d.fleet.servers(m.Slots.First); len(servers) != 1 || servers[0] != slots.GroupOf(m.Slots.First) || taken <= from {
		t.Fatalf("after %d steps, groups %v serve the slot, and the moves are %v", taken, servers, slots.Moves)
	}
	_, err = d.Client().Move(ctx, d.moveOf("key"))
	check(t, err)
	// The key is lost only if the taker alone goes back before its first page, once the giver may have finished.
	if whom(m)[0] != m.To || to > firstPage || from < finish {
		d.want("2", "a=1 ", nil, scan)
	}
}

func TestAForcedRecoveryFromAnyStepOfAMoveToAnyEarlierLeavesTheSlotOneGroup(t *testing.T) {
	for name, whom := range map[string]func(move.Move) []afloat.GroupID{
		"giver": func(m move.Move) []afloat.GroupID { return []afloat.GroupID{m.From} },
		"taker": func(m move.Move) []afloat.GroupID { return []afloat.GroupID{m.To} },
		"both":  func(m move.Move) []afloat.GroupID { return []afloat.GroupID{m.From, m.To} },
	} {
		for from := range stepsOfAMove + 2 {
			for to := range from + 1 {
				t.Run(fmt.Sprint(name, " from ", from, " to ", to), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { recoverAmidAMove(t, from, to, whom) })
				})
			}
		}
	}
}

// The taker hears of the move from the giver, which is then recovered from before it too.
func TestARecoveryWhileAnotherGroupSettlesLeavesTheSlotOneGroup(t *testing.T) {
	for late := 1; late <= 2; late++ {
		synctest.Test(t, func(t *testing.T) {
			d, steps := newStepped(t, newScripted(1, 0)), 0
			d.want("1", "", nil, countA)
			m := d.moveOf("key")
			recoverGiver, recoverTaker := d.survivorOf(m.From), d.survivorOf(m.To)
			_, err := d.Client().Move(t.Context(), m)
			check(t, err)
			time.Sleep(time.Minute)
			synctest.Wait()
			d.before = func(group afloat.GroupID, _ afloat.Request) error {
				if group == m.To {
					if steps++; steps == late {
						recoverGiver()
						time.Sleep(5 * time.Second)
					}
				}
				return nil
			}
			recoverTaker()
			time.Sleep(time.Minute)
			synctest.Wait()
			d.reopenAll()
			if servers := d.fleet.servers(m.Slots.First); len(servers) != 1 || steps < late {
				t.Fatalf("with step %d of %d late, groups %v serve the slot", late, steps, servers)
			}
		})
	}
}
