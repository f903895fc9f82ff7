package kit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// keepMoving moves the slots around random keys to random groups, from two operators at once. The function that it returns stops them after so many moves in all.
func (s *storm) keepMoving() (stopAfter func(moves int)) {
	var operators sync.WaitGroup
	var mu sync.Mutex
	done, goal := 0, 1<<30
	more := func(moved int) bool {
		mu.Lock()
		defer mu.Unlock()
		done += moved
		return done < goal && s.t.Context().Err() == nil
	}
	for range 2 {
		operators.Go(func() {
			for client := (&Client{groups: s.memoryFleet}); more(0); {
				slot := route.SlotOf(stormKey(rand.IntN(stormKeys)))
				m := move.Move{Slots: route.Range{First: slot - min(slot, rand.N[route.Slot](2)*300), Last: slot}, To: 1 + rand.N[afloat.GroupID](sandboxGroups)}
				if servers := s.servers(slot); len(servers) == 1 {
					m.From = servers[0]
				}
				switch _, err := client.Move(s.t.Context(), m); {
				case err == nil:
					more(1)
				case !errors.Is(err, afloat.ErrInvalid) && !errors.Is(err, move.ErrUndone) && s.t.Context().Err() == nil:
					s.t.Error(err)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	s.t.Cleanup(operators.Wait)
	return func(moves int) {
		mu.Lock()
		goal = moves
		mu.Unlock()
		operators.Wait()
	}
}

// servers returns the groups that serve a slot at this instant.
func (f *memoryFleet) servers(slot route.Slot) (groups []afloat.GroupID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for group, w := range f.work {
		if w.Tenure == 0 {
			w.Owned.Ranges = sandboxSlots.RangesOf(group)
		}
		if slices.ContainsFunc(w.Owned.Ranges, func(r route.Range) bool { return r.Has(slot) }) {
			groups = append(groups, group)
		}
	}
	return groups
}

// answerers counts the groups that take a query for a key at this instant. It has no handler, which saves time.
func (s *storm) answerers(key string) (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	call := must(newCodec[struct{}]().newCall("none", key, "", struct{}{}))
	for group := range s.machines {
		if _, err := state.Outcome(s.Read(s.t.Context(), group, call.Query(sandboxSlots))); !errors.Is(err, state.ErrElsewhere) {
			n++
		}
	}
	return n
}

// reload replaces a group's state by its own snapshot, which loses all that is only in memory.
func (s *storm) reload(group afloat.GroupID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var snapshot bytes.Buffer
	m, at := s.machines[group], afloat.Point{Stamp: afloat.Stamp{1}}
	check(s.t, errors.Join(m.Snapshot(at)(&snapshot), m.Restore(at, &snapshot)))
}

func (s *storm) await(what string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("gave up waiting until", what)
		}
	}
}

func TestAllThatBelongsToASlotMovesWithItWhateverTheMoversSuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStorm(t)
		client, stopMoving := &Client{groups: s.memoryFleet}, s.keepMoving()
		var mu sync.Mutex
		followed, events := map[string]int{}, 0
		s.running.Go(func() {
			s.events.Follow(t.Context(), client, "reader", func(batch []Event[int]) error {
				mu.Lock()
				defer mu.Unlock()
				for _, e := range batch {
					if followed[e.Key]++; followed[e.Key] != e.Value {
						t.Errorf("event %d of %.3s comes in place %d", e.Value, e.Key, followed[e.Key])
					}
				}
				events += len(batch)
				return nil
			})
		})

		var faults sync.WaitGroup
		faulty, stopFaults := context.WithCancel(t.Context())
		t.Cleanup(faults.Wait)
		faults.Go(func() {
			for ; faulty.Err() == nil; time.Sleep(time.Second) {
				s.down.Store(uint64(rand.IntN(3 * sandboxGroups)))
				s.reload(1 + rand.N[afloat.GroupID](sandboxGroups))
				s.mu.Lock()
				if s.now.Sub(newYear) < s.KeepIDs/2 {
					s.now = s.now.Add(time.Minute)
				}
				s.mu.Unlock()
			}
		})

		commands := testenv.Sample(3000)
		var repeats []func()
		counts := map[string]int{}
		for i := range commands {
			key := stormKey(rand.IntN(stormKeys))
			counts[key]++
			steps := []Step{countA, {"publish", "", counts[key]}, {"set", fmt.Sprint(counts[key]), rand.IntN(2)}, {"send", stormKey(rand.IntN(stormKeys)), 1}}
			repeats = append(repeats, func() { must(s.run.Do(t.Context(), client, key, fmt.Sprint(i), steps)) })
			repeats[i]()
			repeats[rand.IntN(i+1)]()
			if n := s.answerers(stormKey(rand.IntN(stormKeys))); n > 1 {
				t.Fatalf("%d groups answer for one key", n)
			}
			time.Sleep(10 * time.Millisecond)
		}
		stopFaults()
		faults.Wait()
		s.down.Store(0)
		stopMoving(20)
		s.mu.Lock()
		s.now = s.now.Add(2 * time.Minute)
		s.mu.Unlock()

		s.await("every message has arrived", s.settled)
		s.await("every event is followed", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return events >= commands
		})
		all := map[string]Holdings{}
		for key, n := range counts {
			s.await("every timer has fired", func() bool {
				all[key] = must(s.show.Ask(t.Context(), &Client{groups: s.memoryFleet}, key, struct{}{}))
				return len(all[key].Notes) > n
			})
			for note, times := range all[key].Notes {
				if note == "a" && times != n || note != "a" && times != 1 || note == "out of order" {
					t.Fatalf("after %d commands, %.3s has %q %d times", n, key, note, times)
				}
			}
		}
		for from, sender := range all {
			for to, receiver := range all {
				if sender.Sent[to] != receiver.Received[from] {
					t.Fatalf("%.3s has sent %d messages to %.3s, which has received %d", from, sender.Sent[to], to, receiver.Received[from])
				}
			}
		}
	})
}

func TestABackupDuringMovesNeitherLosesNorDoublesASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStorm(t)
		defer s.keepMoving()(1)
		for round := range testenv.Sample(8) {
			s.load(50)
			var loading sync.WaitGroup
			loading.Go(func() { s.load(250) })
			backup := s.backUp(t, slowly{s.memoryFleet})
			loading.Wait()

			box := NewSandbox(s.Service, newYear)
			check(t, box.fleet.restore(backup))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err := box.Client().Slots(ctx)
			cancel()
			check(t, err)
			box.Advance(0)
			for i := range stormKeys {
				if servers := box.fleet.servers(route.SlotOf(stormKey(i))); len(servers) != 1 {
					t.Errorf("after the restore, groups %v serve one slot", servers)
				}
			}
			got := s.audit(t, box.Client())
			if check(t, box.Close()); got < 2*(300*round+50) {
				t.Fatalf("backup %d has only %d messages", round, got)
			}
		}
	})
}

func TestAGroupIsSplitUnderLoadWhileItsLeadersRestart(t *testing.T) {
	h := startHosts(t, 4, 1)
	split := func(group afloat.GroupID) func() {
		return func() {
			var restarting sync.WaitGroup
			defer restarting.Wait()
			check(t, h.admin.AddGroups(h.ctx, len(must(h.admin.Directory(h.ctx)).Groups)+1, nil))
			restarting.Go(func() {
				if _, err := h.client.Split(h.ctx, group); err != nil {
					t.Error(err)
				}
			})
			h.await("the move has begun", func() bool {
				s := must(move.Decode(must(movingGroups{h.client.groups}.State(h.ctx, group))))
				return s.Out.Phase != move.Idle || len(s.Takers) > 0
			})
			for id, host := range h.running {
				if host.Agent().Host().Group(group).Leader() == id {
					check(t, host.Close())
					h.start(id, h.Service)
					break
				}
			}
			h.awaitHealthy()
		}
	}
	h.underLoad(split(1), split(2), func() { must(h.client.Split(h.ctx, 1)) })
	slots := must(h.client.Slots(h.ctx))
	for i, group := range []afloat.GroupID{1, 4, 2, 3} {
		if got := slots.RangesOf(group); !slices.Equal(got, []route.Range{{First: route.Slot(i * 4096), Last: route.Slot(i*4096 + 4095)}}) {
			t.Errorf("group %d has %v", group, got)
		}
		if sums := must(h.admin.Checksum(h.ctx, group)).Replicas; sums[0].Checksum != sums[1].Checksum || sums[0].Checksum != sums[2].Checksum {
			t.Errorf("the replicas of group %d differ: %v", group, sums)
		}
	}
}
