package kit

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// migrating is the scripted service with two migrations, each of which adds its letter to a key's visits.
type migrating struct {
	scripted
	visits *Value[string]
}

func newMigrating() migrating {
	s := migrating{scripted: newScripted(3, 0)}
	s.visits = NewValue[string](s.Service, "visits")
	for name, level := range map[string]uint16{"b": 2, "a": 3} {
		NewMigration(s.Service, name, level, func(tx *Tx) {
			before, _ := s.visits.Get(tx)
			s.visits.Put(tx, before+name)
		})
	}
	return s
}

// wantVisits demands that so many keys have been visited, each as given.
func (s migrating) wantVisits(t *testing.T, client *Client, keys int, want string) {
	t.Helper()
	cut, visited := must(client.Cut(t.Context())), 0
	check(t, s.visits.Scan(t.Context(), cut, func(key, visits string) error {
		if visited++; visits != want {
			return fmt.Errorf("%.10q has had the visits %q", key, visits)
		}
		return nil
	}))
	if check(t, cut.Close()); visited != keys {
		t.Fatalf("%d of %d keys were visited", visited, keys)
	}
}

func TestAMigrationVisitsEachKeyOnceFromItsLevelOn(t *testing.T) {
	s := newMigrating()
	box := NewSandbox(s.Service, newYear)
	defer box.Close()
	box.SetLevel(1)
	keys := []string{"", "\xff\xff"}
	for i := range 600 {
		keys = append(keys, fmt.Sprint(i))
	}
	for i, key := range keys {
		rows := []Step{countA}
		for n := 0; i == 2 && n < 5000; n++ { // A step ends within this key's table.
			rows = append(rows, Step{"count", fmt.Sprint(n), 0})
		}
		must(s.run.Do(t.Context(), box.Client(), key, "1", rows))
	}
	must(s.run.Do(t.Context(), box.Client(), "stores nothing", "1", nil))
	s.wantVisits(t, box.Client(), 0, "")
	box.SetLevel(2)
	s.wantVisits(t, box.Client(), len(keys), "b")
	box.SetLevel(3)
	box.SetLevel(3)
	s.wantVisits(t, box.Client(), len(keys), "ba")
}

func TestAMigrationVisitsEachKeyOnceWhileSlotsMoveAndStepsAreLateOrRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newMigrating()
		s := startStormOf(t, service.scripted)
		client := &Client{groups: s.memoryFleet}
		const keys = 1000
		for i := range keys {
			must(s.run.Do(t.Context(), client, fmt.Sprint(i), "1", []Step{countA}))
		}
		behind := func() map[afloat.GroupID]due {
			all := map[afloat.GroupID]due{}
			for group := range s.machines {
				all[group] = due{3, s.migrationsUpTo(3)}
			}
			return all
		}
		stopMoving := s.keepMoving()
		ctx, stop := context.WithCancel(t.Context())
		var migrators sync.WaitGroup
		for range 2 {
			migrators.Go(func() { migrator{s, behind}.run(ctx) })
		}
		for range 10 {
			time.Sleep(time.Second)
			s.reload(1 + rand.N[afloat.GroupID](sandboxGroups))
		}
		stopMoving(10)
		s.await("the migrations have ended", func() bool {
			time.Sleep(5 * time.Second)
			var finished []route.Range
			for group := range s.machines {
				finished = route.Union(finished, must(s.Stats(group, []string{"a"}, state.Stats{})).Migrations[0].Finished)
			}
			return len(finished) == 1 && finished[0].Len() == route.Slots
		})
		stop()
		migrators.Wait()
		service.wantVisits(t, client, keys, "ba")
	})
}

// keysInSlot7 are so many that a migration takes three steps in that slot.
var keysInSlot7 = sync.OnceValue(func() (keys []string) {
	for key := make([]byte, 4); len(keys) < 600; binary.BigEndian.PutUint32(key, binary.BigEndian.Uint32(key)+1) {
		if route.SlotOf(string(key)) == 7 {
			keys = append(keys, string(key))
		}
	}
	return keys
})

func TestASlotThatMovesInTheMiddleOfAMigrationHasEachKeyVisitedOnce(t *testing.T) {
	for step := range stepsOfAMove {
		synctest.Test(t, func(t *testing.T) {
			s := newMigrating()
			open := NewMessage(s.Service, "open", func(tx *Tx, _ int) { s.visits.Put(tx, "") })
			openAll := NewCommand(s.Service, "open", func(tx *Tx, _ int) (int, error) {
				for _, key := range keysInSlot7() {
					open.Send(tx, key, 0)
				}
				return 0, nil
			})
			d, steps := newStepped(t, s.scripted), 0
			must(openAll.Do(t.Context(), d.Client(), keyIn(1, sandboxGroups), "1", 0))
			d.deliver()
			migrate := func(group afloat.GroupID) {
				must(d.fleet.Write(t.Context(), group, afloat.Request{Command: state.Migrate(sandboxSlots, []string{"b"})}))
			}
			d.move(move.Move{Slots: route.Range{Last: 6}, From: 1, To: 2}) // So the taker has unfinished slots just before the one that is begun.
			migrate(1)
			d.before = func(afloat.GroupID, afloat.Request) error {
				if steps++; steps == step+1 {
					migrate(afloat.GroupID(1 + step%2))
				}
				return nil
			}
			d.move(move.Move{Slots: route.Range{First: 7, Last: 9}, From: 1, To: 2})
			if step%3 == 0 {
				migrate(2)
				d.move(move.Move{Slots: route.Range{First: 7, Last: 7}, From: 2, To: 1})
			}
			d.SetLevel(2)
			s.wantVisits(t, d.Client(), len(keysInSlot7()), "b")
		})
	}
}

func TestAMigrationNeedsALevelThatOlderBuildsLack(t *testing.T) {
	defer func() {
		if got := fmt.Sprint(recover()); !strings.Contains(got, "needs a level") {
			t.Fatal(got)
		}
	}()
	NewMigration(&Service{Name: "s"}, "early", 1, func(*Tx) {})
}

func TestABuildThatMayBeRolledBackBeginsNoMigration(t *testing.T) {
	s := &Service{Name: "bank", Level: 2}
	NewMigration(s, "begun", 2, func(*Tx) {})
	NewMigration(s, "new", 2, func(*Tx) {})
	m, begun := newMonitor(s, nil), state.Migrated{Pending: true, Visited: 7}
	m.groups = map[afloat.GroupID]*groupSample{
		1: {Stats: state.Stats{Migrations: []state.Migrated{begun, {Pending: true}}}},
		2: {Stats: state.Stats{Migrations: []state.Migrated{{Visited: 9}, {Pending: true}}}},
	}
	for awaitsCommit, want := range map[bool]string{true: "map[1:{2 [begun]}] map[new:true]", false: "map[1:{2 [begun new]} 2:{2 [begun new]}] map[]"} {
		m.findBehind(t.Context(), func(context.Context, afloat.GroupID) uint16 { return 2 }, awaitsCommit)
		if got := fmt.Sprint(m.behind(), m.held); got != want {
			t.Errorf("if awaitsCommit is %v, these are due and held: %s", awaitsCommit, got)
		}
	}
}
