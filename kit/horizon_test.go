package kit

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

const year = 365 * 24 * time.Hour

// setClocks moves the voters' wall clocks, while no time passes.
func (d desk) setClocks(by time.Duration) {
	d.fleet.mu.Lock()
	d.fleet.now = d.fleet.now.Add(by)
	d.fleet.mu.Unlock()
	d.Advance(0)
}

// reopen restarts every machine, which so forgets all that it has seen of the clocks.
func (d desk) reopen() {
	f := d.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	for group, m := range f.machines {
		m.Close(false)
		m, _, err := f.Open(group, rules{d.Service}, func(group afloat.GroupID, w state.Work) { f.work[group] = w })
		f.machines[group] = must(m, err)
	}
}

func TestAnIDIsKeptForRealTimeThoughTheClocksJumpAhead(t *testing.T) {
	for name, then := range map[string]func(*stepped){
		"and nothing else happens": func(*stepped) {},
		"twice":                    func(d *stepped) { d.setClocks(year) },
		"and back":                 func(d *stepped) { d.setClocks(-year) },
		"and the hosts restart":    func(d *stepped) { d.reopen() },
		"and the slot moves":       func(d *stepped) { d.move(d.moveOf("key")) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newStepped(t, newScripted(1, 0))
				d.want("first", "a=1 ", nil, countA, scan)
				d.Advance(d.KeepIDs / 2)
				d.setClocks(year)
				then(d)
				for range 30 {
					d.Advance(d.KeepIDs / 60)
					d.want("first", "a=1 ", nil, countA, scan)
				}
			})
		})
	}
}

// keepingForAnHour returns a sandbox in which KeepIDs and the longest call add up to an hour.
func keepingForAnHour(t *testing.T) desk {
	d := newDesk(t)
	d.KeepIDs = 40 * time.Minute
	return d
}

func TestIDsExpireOnTimeAgainAfterTheClocksHaveJumped(t *testing.T) {
	d := keepingForAnHour(t)
	for i := range 60 { // The group is never without ids.
		if d.want(fmt.Sprint(i), "", nil); i == 5 {
			d.setClocks(year)
		}
		d.Advance(time.Hour / 10)
	}
	d.want("50", "", afloat.ErrIDReused, scan)
	d.want("49", "", nil, scan)
}

func TestIDsExpireThoughNoHostRunsForAsLongAsTheyAreKept(t *testing.T) {
	d := keepingForAnHour(t)
	d.want("first", "", nil)
	for range 12 {
		d.Advance(time.Hour / 10)
		d.reopen()
	}
	d.want("first", "", nil, scan)
}

func TestAHeldRetryDoesNotRunWhileTheGroupsTimeStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		host := &frozenHost{memoryFleet: d.fleet}
		client := &Client{groups: host}
		d.want("1", "", nil, countA)
		d.setClocks(year)
		must(d.run.Do(t.Context(), client, "key", "tells the time", nil))
		d.setClocks(-year)
		host.answer = func() error { return afloat.ErrUnknown }
		if _, err := d.run.Do(t.Context(), client, "key", "1", []Step{countA}); !errors.Is(err, afloat.ErrUnknown) {
			t.Fatal(err)
		}
		for i := range 5 {
			d.Advance(d.KeepIDs)
			d.want(fmt.Sprint("later ", i), "", nil)
		}
		host.thawEverySecond(d)
		d.want("2", "a=1 ", nil, scan)
	})
}
