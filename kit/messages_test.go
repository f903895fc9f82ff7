package kit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

// storm is a fleet in which three hosts believe at random that they lead, and whose writes are lost, late, repeated or unanswered.
type storm struct {
	*memoryFleet
	scripted
	t       *testing.T
	running sync.WaitGroup
	// down is a group that takes none of the hosts' writes, or 0.
	down atomic.Uint64
}

var quiet = slog.New(slog.DiscardHandler)

func startStorm(t *testing.T) *storm { return startStormOf(t, newScripted(1, 0)) }

func startStormOf(t *testing.T, service scripted) *storm {
	s := &storm{scripted: service, t: t}
	hosts := []duties{newDuties(quiet), newDuties(quiet), newDuties(quiet)}
	s.memoryFleet = newMemoryFleet(s.Service, newYear, func(group afloat.GroupID, w state.Work) {
		for _, c := range hosts {
			c.report(group, w)
		}
	})
	for _, c := range hosts {
		s.running.Go(func() { c.run(t.Context(), s) })
		s.running.Go(func() {
			for t.Context().Err() == nil {
				c.setLeads(1+rand.N[afloat.GroupID](sandboxGroups), rand.IntN(2) == 0)
				time.Sleep(rand.N(200 * time.Millisecond))
			}
		})
	}
	t.Cleanup(func() {
		s.running.Wait()
		check(t, s.close())
	})
	return s
}

func (s *storm) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	time.Sleep(rand.N(20 * time.Millisecond))
	if s.down.Load() == uint64(group) {
		return nil, afloat.ErrUnavailable
	}
	if rand.IntN(10) == 0 {
		s.running.Go(func() {
			time.Sleep(rand.N(time.Second))
			s.memoryFleet.Write(ctx, group, req)
		})
		return nil, afloat.ErrUnknown
	}
	result, err := s.memoryFleet.Write(ctx, group, req)
	if time.Sleep(rand.N(20 * time.Millisecond)); rand.IntN(10) == 0 {
		return nil, afloat.ErrUnknown
	}
	return result, err
}

// slowly is a way to the groups on which each write takes long, so that messages overtake a cut.
type slowly struct{ *memoryFleet }

func (s slowly) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	time.Sleep(rand.N(300 * time.Millisecond))
	return s.memoryFleet.Write(ctx, group, req)
}

const stormKeys = 24

// stormKey is long, so that a few messages fill a lane.
func stormKey(i int) string { return fmt.Sprint(i, strings.Repeat(".", 1000)) }

// load sends a message and its answer every 2 ms.
func (s *storm) load(commands int) {
	for range commands {
		_, err := s.run.Do(s.t.Context(), &Client{groups: s.memoryFleet}, stormKey(rand.IntN(stormKeys)), fmt.Sprint(rand.Uint64()), []Step{{"send", stormKey(rand.IntN(stormKeys)), 1}})
		if time.Sleep(2 * time.Millisecond); err != nil {
			s.t.Error(err)
		}
	}
}

// audit demands that every key has received just what the others have sent it, in order. It returns how many messages those are.
func (s scripted) audit(t *testing.T, client *Client) (messages int) {
	t.Helper()
	all := map[string]Holdings{}
	for i := range stormKeys {
		h, err := s.show.Ask(t.Context(), client, stormKey(i), struct{}{})
		check(t, err)
		all[stormKey(i)] = h
	}
	for from, sender := range all {
		for to, receiver := range all {
			if messages += sender.Sent[to]; sender.Sent[to] != receiver.Received[from] || len(receiver.Notes) > 0 {
				t.Fatalf("%.3s has sent %d messages to %.3s, which has received %d, and notes %v", from, sender.Sent[to], to, receiver.Received[from], receiver.Notes)
			}
		}
	}
	return messages
}

func (s *storm) settled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.work {
		if w.Queued {
			return false
		}
	}
	return true
}

func TestMessagesArriveOnceAndInOrderWhateverTheCouriersSuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStorm(t)
		for _, down := range []uint64{0, 3, 0, 5, 0} {
			s.down.Store(down)
			s.load(1000)
		}
		for deadline := time.Now().Add(time.Minute); !s.settled(); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("messages are stuck")
			}
		}
		if got := s.audit(t, &Client{groups: s.memoryFleet}); got != 10000 {
			t.Fatalf("%d of 10000 messages were sent", got)
		}
	})
}

// backUp saves every group at one cut, as package fleet does. It writes to the groups by the given way.
func (f *memoryFleet) backUp(t *testing.T, way groups) (backup [sandboxGroups][]byte) {
	var c cuts
	c.client.Store(&Client{groups: way})
	cut := must(c.Begin(t.Context()))
	var all errgroup.Group
	for group := afloat.GroupID(1); group <= sandboxGroups; group++ {
		all.Go(func() error {
			var saved bytes.Buffer
			err := errors.Join(c.Pass(t.Context(), group, cut), f.machines[group].SnapshotAtCut(cut)(&saved), c.Release(t.Context(), group, cut))
			if backup[group-1] = saved.Bytes(); f.machines[group].SnapshotAtCut(cut)(io.Discard) == nil {
				t.Errorf("group %d gives a cut that it has released", group)
			}
			return err
		})
	}
	check(t, all.Wait())
	return backup
}

// restore replaces the state of every group, before any of them takes another write.
func (f *memoryFleet) restore(backup [sandboxGroups][]byte) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, saved := range backup {
		err = errors.Join(err, f.machines[afloat.GroupID(i+1)].Restore(afloat.Point{Stamp: afloat.Stamp{1}}, bytes.NewReader(saved)))
	}
	return err
}

func TestABackupUnderLoadNeitherMakesNorLosesAMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStorm(t)
		for round := range 4 {
			s.load(100)
			var loading sync.WaitGroup
			loading.Go(func() { s.load(500) })
			backup := s.backUp(t, slowly{s.memoryFleet})
			loading.Wait()

			box := NewSandbox(s.Service, newYear)
			check(t, box.fleet.restore(backup))
			box.Advance(0)
			got := s.audit(t, box.Client())
			if check(t, box.Close()); got < 2*(600*round+100) {
				t.Fatalf("backup %d has only %d messages", round, got)
			}
		}
	})
}

func TestARestoreRefusesWhatIsWrongAndKeepsIdsAndTimers(t *testing.T) {
	source, target := newDesk(t), newDesk(t)
	var many []Step // These fill several pages.
	for i := range 700 {
		many = append(many, Step{"count", stormKey(i), 0})
	}
	source.want("1", "", nil, many...)
	source.want("2", "a=1 ", nil, countA, Step{"set", "b", 1}, Step{"scan", "a", 0})
	whole := source.fleet.backUp(t, source.fleet)
	i := slices.IndexFunc(whole[:], func(saved []byte) bool { return len(saved) > 1<<19 })
	harmed := bytes.Clone(whole[i])
	harmed[len(harmed)/2] ^= 1
	for _, wrong := range [][]byte{nil, whole[i][:len(harmed)-1], harmed} {
		backup := whole
		if backup[i] = wrong; target.fleet.restore(backup) == nil {
			t.Fatalf("%d wrong bytes were restored", len(wrong))
		}
	}
	check(t, target.fleet.restore(whole))
	target.want("2", "a=1 ", nil, countA, Step{"set", "b", 1}, Step{"scan", "a", 0})
	target.want("3", "", nil, countA)
	target.Advance(time.Minute)
	target.want("4", "a=2 fired b=1 ", nil, Step{"scan", "a", 0})
}
