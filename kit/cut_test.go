package kit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

// tally is how many messages each key has sent to each other, or how many each has received.
type tally map[[2]string]int

// balance demands that at a cut each message that was sent has either arrived or is in flight. It returns how many were sent and how many are in flight.
func (s scripted) balance(t *testing.T, cut *Cut) (messages, inFlight int) {
	t.Helper()
	sent, accounted := tally{}, tally{}
	check(t, (&Table[int]{"sent", newCodec[int]()}).Scan(t.Context(), cut, func(key, to string, n int) error {
		sent[[2]string{key, to}] += n
		messages += n
		return nil
	}))
	check(t, (&Table[int]{"received", newCodec[int]()}).Scan(t.Context(), cut, func(key, from string, n int) error {
		accounted[[2]string{from, key}] += n
		return nil
	}))
	check(t, (&Message[Numbered]{"numbered", newCodec[Numbered]()}).InFlight(t.Context(), cut, func(to string, m Numbered) error {
		accounted[[2]string{m.From, to}]++
		inFlight++
		return nil
	}))
	if !maps.Equal(sent, accounted) {
		t.Errorf("at cut %d, the %d messages that were sent are not those that have arrived or are in flight", cut.number, messages)
	}
	return messages, inFlight
}

func (f *memoryFleet) hasCut(number uint64) bool {
	for _, m := range f.machines {
		if m.SnapshotAtCut(number)(io.Discard) == nil {
			return true
		}
	}
	return false
}

func TestOverlappingCutsAddUpWhileSlotsMoveAndCouriersSuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStorm(t)
		stopMoving := s.keepMoving()
		loading, stop := context.WithCancel(t.Context())
		var answered, inFlight atomic.Int64
		var load, auditors sync.WaitGroup
		load.Go(func() {
			for ; loading.Err() == nil; time.Sleep(20 * time.Millisecond) {
				s.load(1)
				answered.Add(1)
			}
		})
		for range 3 {
			auditors.Go(func() {
				for range 8 {
					before := answered.Load()
					cut := must((&Client{groups: slowly{s.memoryFleet}}).Cut(t.Context()))
					time.Sleep(rand.N(300 * time.Millisecond))
					sent, flying := s.balance(t, cut)
					if inFlight.Add(int64(flying)); int64(sent) < before {
						t.Errorf("%d commands were answered before a cut that has %d messages", before, sent)
					}
					if err := cut.Close(); err != nil || s.hasCut(cut.number) {
						t.Errorf("a cut is still there after Close: %v", err)
					}
				}
			})
		}
		auditors.Wait()
		stop()
		load.Wait()
		if stopMoving(1); inFlight.Load() == 0 {
			t.Error("no cut has had a message in flight")
		}
	})
}

func TestACutAtAnyStepOfAMoveShowsEachValueAndMessageOnce(t *testing.T) {
	for step := range stepsOfAMove {
		synctest.Test(t, func(t *testing.T) {
			d, steps := newStepped(t, newScripted(1, 0)), 0
			m := d.moveOf("key")
			d.want("1", "", nil, Step{"send", keyIn(m.To%sandboxGroups+1, sandboxGroups), 0})
			var cut *Cut
			d.before = func(afloat.GroupID, afloat.Request) (err error) {
				if steps++; steps == step+1 {
					cut, err = d.Client().Cut(t.Context())
				}
				return err
			}
			d.move(m)
			d.deliver()
			if sent, inFlight := d.balance(t, cut); sent != 1 || inFlight != 1 {
				t.Errorf("at step %d, %d messages are sent and %d in flight", step, sent, inFlight)
			}
		})
	}
}

func TestACaptureLastsUntilEveryCutThatItServesIsReleased(t *testing.T) {
	d := newDesk(t)
	write := func(group afloat.GroupID, entry []byte) uint64 {
		number, _ := state.Passed(d.fleet.Write(t.Context(), group, afloat.Request{Command: entry}))
		return number
	}
	first, second := write(1, state.NewCut(sandboxSlots)), write(1, state.NewCut(sandboxSlots))
	write(2, state.Cut(sandboxSlots, second))
	for range 2 {
		write(2, state.Release(sandboxSlots, second))
	}
	check(t, d.fleet.machines[2].SnapshotAtCut(first)(io.Discard))

	abandoned := must(d.Client().Cut(t.Context()))
	for range 16 {
		must(d.Client().Cut(t.Context()))
	}
	if err := d.events.Seek(t.Context(), abandoned, "reader"); !errors.Is(err, ErrCutLost) {
		t.Errorf("the oldest of 17 open cuts gives %v", err)
	}
}

func TestAScanGoesThroughManyPagesAndStopsAtAnError(t *testing.T) {
	d, notes := newDesk(t), &Table[int]{"notes", newCodec[int]()}
	const count = 1500
	for _, first := range []int{0, count / 2} {
		var many []Step
		for i := range count / 2 {
			many = append(many, Step{"count", stormKey(first + i), 0})
		}
		d.want(fmt.Sprint(first), "", nil, many...)
	}
	cut, seen, last := must(d.Client().Cut(t.Context())), 0, ""
	d.want("later", "", nil, countA, Step{"delete", stormKey(0), 0}, Step{"count", stormKey(1), 0})
	check(t, notes.Scan(t.Context(), cut, func(key, id string, n int) error {
		if seen++; key != "key" || id <= last || n != 1 {
			return fmt.Errorf("%q has %d in %.5q, after %.5q", key, n, id, last)
		}
		last = id
		return nil
	}))
	if err := notes.Scan(t.Context(), cut, func(string, string, int) error { return errNo }); !errors.Is(err, errNo) || seen != count {
		t.Fatalf("a scan has seen %d of %d values, and one that is stopped gives %v", seen, count, err)
	}
}

// Each event stands for one count of its key, so the cut and the feed together must give the keys' counts.
func TestAConsumerThatLoadsACutFollowsFromExactlyThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStorm(t)
		client, stopMoving, want := &Client{groups: s.memoryFleet}, s.keepMoving(), map[string]int{}
		publish := func() {
			for range 60 {
				key := stormKey(rand.IntN(stormKeys))
				want[key]++
				must(s.run.Do(t.Context(), client, key, fmt.Sprint(rand.Uint64()), []Step{countA, {"publish", "", want[key]}}))
				time.Sleep(10 * time.Millisecond)
			}
		}
		for range 3 {
			var loading sync.WaitGroup
			publish()
			loading.Go(publish)
			cut := must((&Client{groups: slowly{s.memoryFleet}}).Cut(t.Context()))
			loading.Wait()
			for range 2 { // The consumer is new or behind at first, and then ahead of the cut.
				got := map[string]int{}
				check(t, s.events.Seek(t.Context(), cut, "copy"))
				check(t, (&Table[int]{"notes", newCodec[int]()}).Scan(t.Context(), cut, func(key, _ string, n int) error {
					got[key] = n
					return nil
				}))
				publish()
				following, stop := context.WithTimeout(t.Context(), time.Minute)
				_ = s.events.Follow(following, client, "copy", func(events []Event[int]) error {
					for _, e := range events {
						if got[e.Key]++; got[e.Key] != e.Value {
							t.Errorf("event %d of %.3s follows count %d", e.Value, e.Key, got[e.Key]-1)
						}
					}
					if maps.Equal(got, want) {
						stop()
					}
					return nil
				})
				if stop(); !maps.Equal(got, want) {
					t.Fatal("the copy lacks events")
				}
			}
			check(t, cut.Close())
		}
		stopMoving(1)
	})
}

// delaying is a way to the groups on which each write to one of them, and the answer to it, is slow.
type delaying struct {
	*memoryFleet
	group         afloat.GroupID
	before, after time.Duration
}

func (d delaying) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	if group != d.group || state.PurposeOf(req.Command).Passes == 0 && req.Command[0] != state.NewCut(sandboxSlots)[0] {
		return d.memoryFleet.Write(ctx, group, req)
	} else if err := sleep(ctx, d.before); err != nil {
		return nil, err
	}
	result, err := d.memoryFleet.Write(ctx, group, req)
	return result, errors.Join(err, sleep(ctx, d.after))
}

func (d delaying) Do(ctx context.Context, group afloat.GroupID, req afloat.Request) (res afloat.Result, err error) {
	res.Data, err = d.Write(ctx, group, req)
	return res, err
}

func TestCutsThatAreGivenUpDoNotPushOutOneThatIsOpen(t *testing.T) {
	for _, way := range []delaying{{group: 1, after: time.Second}, {group: 2, before: time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t)
			way.memoryFleet = d.fleet
			open := must(d.Client().Cut(t.Context()))
			for range 20 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
				if _, err := (&Client{groups: way}).Cut(ctx); err == nil {
					t.Fatal("a cut has been in time")
				}
				cancel()
				time.Sleep(2 * releaseTime)
				check(t, must(d.Client().Cut(t.Context())).Close())
			}
			d.balance(t, open)
		})
	}
}

func TestACutWaitsForAGroupAsLongAsItsContextAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		cut, err := (&Client{groups: delaying{memoryFleet: d.fleet, group: 2, before: time.Hour}}).Cut(t.Context())
		check(t, err)
		d.balance(t, cut)
	})
}

func TestACutThatARecoveryHasLostIsNotAnsweredFromALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newStepped(t, newScripted(1, 0))
		d.want("1", "", nil, countA)
		group := d.moveOf("key").From
		recoverIt := d.survivorOf(group)
		first := must(d.Client().Cut(t.Context()))
		d.fleet.mu.Lock()
		d.fleet.apply(group, state.Release(sandboxSlots, first.number)) // The survivor has never had the capture.
		d.fleet.mu.Unlock()
		recoverIt()
		letMoversFinish()
		d.reopenAll()
		d.want("2", "", nil, countA)
		must(d.Client().Cut(t.Context()))
		err := (&Table[int]{"notes", newCodec[int]()}).Scan(t.Context(), first, func(_, _ string, n int) error { return fmt.Errorf("the count is %d", n) })
		if !errors.Is(err, ErrCutLost) {
			t.Fatalf("the scan gives %v", err)
		}
	})
}
