package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

// endOfDay has many timers with one deadline, and counts how many have fired before each command.
type endOfDay struct {
	tally
	timers, fired int
	firedBefore   []int
}

var midnight = time.Unix(100, 0)

func (e *endOfDay) Command(tx *Tx, name string, _ []byte) ([]byte, bool, error) {
	if name != "set" {
		e.firedBefore = append(e.firedBefore, e.fired)
		return nil, false, nil
	}
	for n := range e.timers {
		tx.SetTimer("alarm", fmt.Sprint(n), midnight)
	}
	return nil, false, nil
}

func (e *endOfDay) Timer(*Tx, string, string) error {
	e.fired++
	return nil
}

// firedBeforeCommands lets timers fall due together, with one tick. It then runs commands at another key, in packs of
// one size and with one time stamp. It returns how many timers have fired between the tick and each command.
func firedBeforeCommands(t *testing.T, timers, commands, packSize int, stamp time.Time) []int {
	t.Helper()
	e := &endOfDay{timers: timers}
	m, _, err := openOn(t, disk.NewSim(1)).Open(1, e, func(afloat.GroupID, Work) {})
	ok(t, err)
	ok(t, m.Apply([]*afloat.Command{
		{Data: (&Call{Key: "holder", ID: "id", Name: "set"}).Command(oneGroup)},
		{Data: Tick(oneGroup, Horizon{}), Time: midnight},
	}))
	e.fired = 0
	entries := make([][]byte, commands)
	for n := range entries {
		entries[n] = (&Call{Key: "payer", ID: fmt.Sprint(n)}).Command(oneGroup)
	}
	for pack := range slices.Chunk(entries, packSize) {
		ok(t, m.Apply([]*afloat.Command{{Data: Pack(oneGroup, pack), Time: stamp}}))
	}
	if len(e.firedBefore) != commands {
		t.Fatalf("%d of %d commands have run", len(e.firedBefore), commands)
	}
	return e.firedBefore
}

// Version 0.1.0 fires these timers, so a build that fires fewer at the same level diverges from it.
// See journal/design/timers-that-are-due-together.md.
func TestNeitherPacksNorTimeStampsChangeWhichTimersPrecedeACommand(t *testing.T) {
	const timers, commands = 3000, 16
	want := make([]int, commands)
	for n := range want {
		want[n] = min(256*(n+1), timers-256)
	}
	for _, packSize := range []int{1, 5, commands} {
		for _, stamp := range []time.Time{{}, midnight.Add(-time.Second), midnight, midnight.Add(time.Hour)} {
			if got := firedBeforeCommands(t, timers, commands, packSize, stamp); !slices.Equal(got, want) {
				t.Errorf("packs of %d with the time %v: the commands follow %v timers, and not %v", packSize, stamp, got, want)
			}
		}
	}
}
