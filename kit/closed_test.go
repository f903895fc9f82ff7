package kit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

func letMoversFinish() {
	time.Sleep(time.Minute)
	synctest.Wait()
}

func TestSlotsWhoseRowsARecoveryHasLostWaitUntilTheyAreGivenUpByName(t *testing.T) {
	for _, moves := range []int{1, sandboxGroups} { // After the second number, the slot is back in its first group, which has old rows of it.
		synctest.Test(t, func(t *testing.T) {
			d := newStepped(t, newScripted(1, 0))
			d.want("1", "", nil, countA)
			m := d.moveOf("key")
			last := []afloat.GroupID{m.To, m.From}[moves/sandboxGroups]
			recoverIt := d.survivorOf(last)
			for i := range moves {
				d.move(d.moveOf("key"))
				d.want(fmt.Sprint("after ", i), "", nil, countA)
			}
			recoverIt()
			letMoversFinish()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if got, err := d.show.Ask(ctx, d.Client(), "key", struct{}{}); err == nil || !strings.Contains(err.Error(), "closed") {
				t.Fatalf("a query gives %v, %v", got, err)
			}
			must(d.show.Ask(t.Context(), d.Client(), keyIn(last, sandboxGroups), struct{}{}))
			_, err := d.Client().Move(t.Context(), move.Move{Slots: m.Slots, From: last, To: last%sandboxGroups + 1})
			closure, named := d.mover.Closed()[last], fmt.Sprintf("slots %d-%[1]d ", m.Slots.First)
			if refusal := d.mover.Reopen(t.Context(), last, "others"); !errors.Is(err, move.ErrClosed) || !errors.Is(refusal, fleet.ErrRefused) || !strings.Contains(closure, named) {
				t.Fatalf("a move gives %v, the closure is %q, and to end another gives %v", err, closure, refusal)
			}
			check(t, d.mover.Reopen(t.Context(), last, closure))
			if d.want("2", "", nil, countA); len(d.mover.Closed()) > 0 {
				t.Fatal(d.mover.Closed())
			}
		})
	}
}

func TestMessagesFromAndToARecoveredGroupWaitUntilItIsReopened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, ada, bob := newStepped(t, newScripted(1, 0)), keyIn(1, sandboxGroups), keyIn(2, sandboxGroups)
		d.deliver()
		d.survivorOf(2)()
		exchange := func(want int) {
			t.Helper()
			letMoversFinish()
			for from, to := range map[string]string{ada: bob, bob: ada} {
				if got := must(d.show.Ask(t.Context(), d.Client(), to, struct{}{})); got.Received[from] != want {
					t.Fatalf("%s has received %v, want %d", to, got.Received, want)
				}
			}
		}
		must(d.scripted.run.Do(t.Context(), d.Client(), ada, "1", []Step{{"send", bob, 0}}))
		must(d.scripted.run.Do(t.Context(), d.Client(), bob, "1", []Step{{"send", ada, 0}}))
		exchange(0)
		d.reopenAll()
		exchange(1)
	})
}

// The giver's mover has read the move from the taker. Before it can record that, the taker goes back too, and settles without ever hearing of it.
func TestASlotHasAGroupThoughItsTakerSettlesBeforeItsGiverHasRecordedTheMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newStepped(t, newScripted(1, 0))
		d.want("1", "", nil, countA)
		m := d.moveOf("key")
		recoverGiver, recoverTaker := d.survivorOf(m.From), d.survivorOf(m.To)
		d.move(m)
		stalled := false
		d.before = func(group afloat.GroupID, _ afloat.Request) error {
			if group == m.From && !stalled {
				stalled = true
				d.stall(recoverTaker, 5*time.Second)
			}
			return nil
		}
		recoverGiver()
		letMoversFinish()
		if d.reopenAll(); !slices.Equal(d.fleet.servers(m.Slots.First), []afloat.GroupID{m.To}) {
			t.Fatalf("groups %v serve the slot", d.fleet.servers(m.Slots.First))
		}
	})
}

func TestALateEntryOfAMoveThatARecoveryHasLostLeavesItsTakerFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, steps := newStepped(t, newScripted(1, 0)), 0
		m := d.moveOf("key")
		recoverGiver := d.survivorOf(m.From)
		d.before = func(afloat.GroupID, afloat.Request) error {
			if steps++; steps == 2 { // That is the entry with which the taker opens its copy.
				d.stall(recoverGiver, 5*time.Second)
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := d.Client().Move(ctx, m); !errors.Is(err, move.ErrClosed) {
			t.Fatalf("the move gives %v", err)
		}
		letMoversFinish()
		third := m.To%sandboxGroups + 1
		_, err := d.Client().Move(ctx, move.Move{Slots: sandboxSlots.RangesOf(third)[0], From: third, To: m.To})
		check(t, err)
	})
}

// stall holds up the write that is about to be made, and lets others pass it.
func (d *stepped) stall(meanwhile func(), pause time.Duration) {
	meanwhile()
	<-d.turn
	time.Sleep(pause)
	d.turn <- struct{}{}
}

// Goroutines that wake together run in any order, so a seed does not repeat a run. A failure prints all of its entries.
func TestRandomRecoveriesAmidMovesLeaveEachSlotOneGroup(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("it takes a minute, and is for make test-full")
	}
	for seed := range uint64(8000) {
		synctest.Test(t, func(t *testing.T) {
			d, r, slot := newStepped(t, newScripted(1, 0)), rand.New(rand.NewPCG(seed, 0)), route.SlotOf("key")
			first := sandboxSlots.GroupOf(slot)
			anyGroup := func() afloat.GroupID { return (first+afloat.GroupID(r.IntN(3))-1)%sandboxGroups + 1 }
			survivors, left, odds := map[afloat.GroupID]func(){}, 8, 3+r.IntN(12)
			var story []string
			d.before = func(group afloat.GroupID, req afloat.Request) error {
				if servers := d.fleet.servers(slot); len(servers) > 1 {
					t.Errorf("seed %d: groups %v serve the slot", seed, servers)
				}
				switch g := anyGroup(); {
				case left == 0:
				case survivors[g] == nil:
					survivors[g] = d.survivorOf(g)
					story = append(story, fmt.Sprint("survivor ", g))
				case r.IntN(odds) == 0:
					recoverIt := survivors[g]
					survivors[g], left = nil, left-1
					story = append(story, fmt.Sprint("RECOVER ", g))
					d.stall(recoverIt, time.Duration(r.IntN(2))*time.Second+time.Millisecond)
				}
				story = append(story, fmt.Sprintf("%d %q", group, req.Command))
				return nil
			}
			for range 8 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				for group := range d.mover.Closed() {
					closure, _ := d.mover.Closure(ctx, group)
					d.mover.Reopen(ctx, group, closure) // A recovery may come in between.
				}
				d.turn <- struct{}{}
				to := anyGroup()
				<-d.turn
				if servers := d.fleet.servers(slot); len(servers) == 1 {
					d.Client().Move(ctx, move.Move{Slots: route.Range{First: slot, Last: slot}, From: servers[0], To: to})
				}
				cancel()
			}
			d.turn <- struct{}{}
			left = 0
			<-d.turn
			letMoversFinish()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := d.Client().Slots(ctx); err != nil {
				t.Errorf("seed %d: the groups never settle: %v", seed, err)
			} else {
				d.reopenAll()
				d.reopenAll() // The first round may have handed a closed slot on.
			}
			if len(d.fleet.servers(slot)) != 1 || t.Failed() {
				t.Fatalf("seed %d: groups %v serve the slot\n%s", seed, d.fleet.servers(slot), strings.Join(story, "\n"))
			}
		})
	}
}

func TestAFleetTellsItsOperatorOfTheMessagesThatARecoveryHasStopped(t *testing.T) {
	h := startHosts(t, 3, 2)
	h.awaitHealthy()
	dead := []afloat.HostID{2, 3}
	for _, id := range dead {
		check(t, h.running[id].Close())
	}
	for _, group := range []afloat.GroupID{fleet.DirectoryGroup, 1, 2} {
		var plan fleet.Recovery
		h.await("the recovery can be planned", func() bool {
			var err error
			plan, err = h.admin.PlanRecovery(h.ctx, group, dead)
			return err == nil
		})
		check(t, h.admin.Recover(h.ctx, plan))
	}
	client := h.running[1].Client()
	must(h.run.Do(h.ctx, client, keyIn(1, 2), "1", []Step{{"send", keyIn(2, 2), 0}}))
	for group := afloat.GroupID(1); group <= 2; group++ {
		closure, advice := must(h.admin.Closure(h.ctx, group)), fmt.Sprint("afloat group reopen --group ", group)
		advises := func() bool { return strings.Contains(fmt.Sprint(must(h.admin.Status(h.ctx)).Problems), advice) }
		if h.await("status names the command", advises); must(client.Undelivered(h.ctx)) != 1 || !strings.Contains(closure, "messages") {
			t.Fatalf("the message has gone, or the closure is %q", closure)
		}
		check(t, h.admin.Reopen(h.ctx, group, closure))
		h.await("status is rid of that", func() bool { return !advises() })
	}
	h.await("the message has arrived", func() bool { return must(client.Undelivered(h.ctx)) == 0 })
}

func TestAMessageSentAfterARecoveryArrivesThoughTheClocksHaveGoneBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, ada, bob := newStepped(t, newScripted(1, 0)), keyIn(1, sandboxGroups), keyIn(2, sandboxGroups)
		recoverIt := d.survivorOf(1)
		d.setClocks(time.Hour)
		must(d.scripted.run.Do(t.Context(), d.Client(), ada, "lost", []Step{{"send", bob, 0}}))
		d.deliver()
		d.setClocks(-time.Hour)
		recoverIt()
		letMoversFinish()
		d.reopenAll()
		must(d.scripted.run.Do(t.Context(), d.Client(), ada, "new", []Step{{"send", bob, 0}}))
		d.Advance(0)
		if got := must(d.show.Ask(t.Context(), d.Client(), bob, struct{}{})); got.Received[ada] != 2 {
			t.Fatalf("bob has received %v", got.Received)
		}
	})
}

func TestAFleetWarnsOfWrongClocksAndIsNotRecoveredOnOne(t *testing.T) {
	h := startHosts(t, 3, 1)
	for _, host := range h.running {
		must(h.run.Do(h.ctx, host.Client(), "key", "1", nil))
		must(host.Agent().Host().Group(1).Now(h.ctx))
	}
	h.skew.Store(int64(200 * time.Hour))
	h.await("status warns", func() bool {
		must(h.run.Do(h.ctx, h.shop, "key", "1", nil))
		return strings.Contains(fmt.Sprint(must(h.admin.Status(h.ctx)).Problems), "ahead of the fleet's time")
	})
	for _, host := range h.running {
		check(t, host.Close())
	}
	h.start(1, h.Service)
	plan := func() error { return errorOf(h.admin.PlanRecovery(h.ctx, fleet.DirectoryGroup, []afloat.HostID{2, 3})) }
	h.await("the recovery is refused for the clock", func() bool { return strings.Contains(fmt.Sprint(plan()), "the clock of host 1") })
	h.skew.Store(0)
	h.await("the recovery can be planned", func() bool { return plan() == nil })
}
