//go:build known_failures

package kit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnIDWithoutADateDoesNotRunAgainAfterKeepIDs(t *testing.T) {
	d := newDesk(t)
	d.want("1", "", nil, countA)
	d.Advance(3 * d.KeepIDs)
	_, _ = d.run.Do(t.Context(), d.Client(), "key", "1", []Step{countA})
	d.want("2", "a=1 ", nil, scan)
}

func TestADateThatCannotBeStoredStopsNoGroupInTheHandlerOfAMessage(t *testing.T) {
	s := &Service{Name: "dates"}
	due := NewValue[time.Time](s, "due")
	remind := NewMessage(s, "remind", func(tx *Tx, seconds int64) { due.Put(tx, time.Unix(seconds, 0)) })
	set := NewCommand(s, "set", func(tx *Tx, seconds int64) (int, error) {
		remind.Send(tx, tx.Key(), seconds)
		return 0, nil
	})
	box := NewSandbox(s, newYear)
	defer box.Close()
	defer func() {
		if stop := recover(); stop != nil { // A sandbox panics where a replica would stop.
			t.Error(stop)
		}
	}()
	_, _ = set.Do(t.Context(), box.Client(), "ada", "1", 1_900_000_000_000)
}

// The giver goes back to before the move without a forced recovery, as after a vouching for its old disks.
//
// It fails with: serve the slot
func TestAGiverOnOldDisksDoesNotServeTheSlotThatItHasGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newStepped(t, newScripted(1, 0))
		d.want("1", "", nil, countA)
		m, goBack := d.moveOf("key"), d.wayBack()
		d.move(m)
		goBack()
		letMoversFinish()
		if servers := d.fleet.servers(m.Slots.First); len(servers) != 1 {
			t.Fatalf("groups %v serve the slot", servers)
		}
	})
}

// It fails with: has the number of
func TestNoEventAfterARestoreHasTheNumberOfALostOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, values := newDesk(t), map[uint64]int{}
		backup := d.fleet.backUp(t, d.fleet)
		for value := range 2 {
			d.publish(value)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_ = d.events.Follow(ctx, d.Client(), "warehouse", func(events []Event[int]) error { // It ends with ctx.
				for _, e := range events {
					if earlier, seen := values[e.Number]; seen {
						t.Errorf("event %d has the number of event %d", e.Value, earlier)
					}
					values[e.Number] = e.Value
				}
				return nil
			})
			cancel()
			check(t, d.fleet.restore(backup))
		}
	})
}

func TestAnAuditLeavesOneGroupAndEveryConfirmedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newStepped(t, newScripted(1, 0))
		d.want("1", "", nil, countA)
		m, goBack := d.moveOf("key"), d.wayBack()
		d.move(m)
		goBack()
		got, err := d.scripted.run.Do(t.Context(), &Client{groups: d.fleet}, "key", "2", []Step{countA, scan})
		t.Logf("a new client, before the audit: %q, %v", got, err)
		check(t, d.mover.Audit(t.Context(), m.From))
		letMoversFinish()
		t.Logf("after the audit, groups %v serve the slot", d.fleet.servers(m.Slots.First))
		d.want("3", "a=2 ", nil, scan)
	})
}
