package kit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// stalling is a way to the groups that keeps every write to a feed, so that a test can deliver it again later. Such a
// write goes no further if stalls returns true for its entry.
type stalling struct {
	groups
	mu     sync.Mutex
	stalls func(entry []byte) bool
	held   []func()
}

func (s *stalling) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	res, err := s.Do(ctx, group, req)
	return res.Data, err
}

func (s *stalling) Do(ctx context.Context, group afloat.GroupID, req afloat.Request) (afloat.Result, error) {
	if use := state.PurposeOf(req.Command).Use; use == state.Following || use == state.Operating {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.held = append(s.held, func() { _, _ = s.send(context.WithoutCancel(ctx), group, req) }); s.stalls != nil && s.stalls(req.Command) {
			return afloat.Result{}, afloat.ErrUnknown
		}
	}
	return s.send(ctx, group, req)
}

func (s *stalling) send(ctx context.Context, group afloat.GroupID, req afloat.Request) (res afloat.Result, err error) {
	if req.ID != (afloat.RequestID{}) {
		return s.groups.Do(ctx, group, req)
	}
	res.Data, err = s.groups.Write(ctx, group, req)
	return res, err
}

func movesTheCursor(entry []byte) bool { return state.PurposeOf(entry).Consumer == "warehouse" }

// numbering gives a sandbox's groups log indexes, and the rules of a table of request ids.
type numbering struct {
	*memoryFleet
	lock  sync.Mutex
	index uint64
	done  map[[2]uint64]uint64 // by group and client, the last Seq that has run
}

func (n *numbering) Peek(context.Context, afloat.GroupID, uint64, []byte) (afloat.Result, error) {
	n.lock.Lock()
	defer n.lock.Unlock()
	return afloat.Result{Index: n.index}, nil
}

func (n *numbering) Do(ctx context.Context, group afloat.GroupID, req afloat.Request) (afloat.Result, error) {
	n.lock.Lock()
	defer n.lock.Unlock()
	n.index++
	session := [2]uint64{uint64(group), req.ID.Client}
	if req.ID.Client != 0 && req.ID.Seq <= n.done[session] {
		return afloat.Result{}, afloat.ErrTooOld
	}
	n.done[session] = req.ID.Done
	data, err := n.Write(ctx, group, req)
	return afloat.Result{Data: data, Index: n.index}, err
}

// feedModel says which events a consumer is owed. Each key's events are numbered from 1.
type feedModel struct {
	*stepped
	random    *rand.Rand
	way       *stalling
	client    *Client
	keys      []string
	published map[string]int
	// handled is each key's last event that the consumer has had. mayJump means that it has been allowed to miss events.
	handled map[string]int
	mayJump bool
}

func (m *feedModel) publish() {
	key := m.keys[m.random.IntN(len(m.keys))]
	m.published[key]++
	m.Advance(time.Millisecond)
	must(m.scripted.run.Do(m.t.Context(), m.Client(), key, fmt.Sprint(m.published[key]), []Step{{"publish", "", m.published[key]}}))
}

// follow runs the consumer until the feed is quiet.
func (m *feedModel) follow() {
	ctx, cancel := context.WithTimeout(m.t.Context(), time.Minute)
	defer cancel()
	err := m.events.Follow(ctx, m.client, "warehouse", func(events []Event[int]) error {
		for _, e := range events {
			if last := m.handled[e.Key]; e.Value <= last || e.Value > last+1 && !m.mayJump {
				m.t.Errorf("key %s has event %d after %d", e.Key, e.Value, last)
			}
			m.handled[e.Key] = e.Value
		}
		return nil
	})
	if errors.Is(err, ErrFellBehind) && !m.mayJump {
		check(m.t, m.events.Skip(m.t.Context(), m.client, "warehouse"))
		m.mayJump = true
		m.follow()
		return
	} else if !errors.Is(err, context.DeadlineExceeded) {
		m.t.Fatal(err)
	}
	for key, last := range m.published {
		if m.handled[key] != last && !m.mayJump {
			m.t.Fatalf("key %s has %d events, and the consumer has stopped at %d", key, last, m.handled[key])
		}
		m.handled[key] = last
	}
	m.mayJump = false
}

// seek moves the consumer to a cut, after it has perhaps run beyond it, and after a Seek that has stalled.
func (m *feedModel) seek() {
	stalledAt := must(m.client.Cut(m.t.Context()))
	m.way.stalls = movesTheCursor
	_ = m.events.Seek(m.t.Context(), stalledAt, "warehouse")
	m.way.stalls = nil
	m.publish()
	cut, atCut := must(m.client.Cut(m.t.Context())), map[string]int{}
	for key, last := range m.published {
		atCut[key] = last
	}
	if m.publish(); m.random.IntN(2) == 0 {
		held := m.way.held
		m.way.held = nil // A stalled Seek may take effect until another has.
		m.follow()
		m.way.held = append(held, m.way.held...)
	}
	check(m.t, errors.Join(m.events.Seek(m.t.Context(), cut, "warehouse"), cut.Close(), stalledAt.Close()))
	m.handled, m.mayJump = atCut, false
}

func (m *feedModel) step() {
	switch m.random.IntN(12) {
	case 0, 1:
		m.follow()
	case 2:
		m.seek()
	case 3:
		check(m.t, m.events.Drop(m.t.Context(), m.client, "warehouse"))
		m.handled, m.mayJump = map[string]int{}, true
	case 4, 5:
		move := m.moveOf(m.keys[m.random.IntN(len(m.keys))])
		move.To = (move.From+afloat.GroupID(m.random.IntN(2)))%3 + 1
		m.move(move)
	case 6:
		check(m.t, m.events.Retain(m.t.Context(), m.client, []uint64{40, 200, 1 << 20}[m.random.IntN(3)]))
	case 7, 8:
		for _, i := range m.random.Perm(len(m.way.held)) {
			m.way.held[i]()
		}
		m.way.held = slices.DeleteFunc(m.way.held, func(func()) bool { return m.random.IntN(2) == 0 })
	default:
		for range m.random.IntN(12) {
			m.publish()
		}
	}
}

func TestAConsumerGetsEachKeysEventsInOrderOrIsToldThatItHasMissedSome(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			m := &feedModel{stepped: newStepped(t, newScripted(1, 0)), random: rand.New(rand.NewPCG(seed, 0)), published: map[string]int{}, handled: map[string]int{}}
			m.way = &stalling{groups: &numbering{memoryFleet: m.fleet, done: map[[2]uint64]uint64{}}}
			m.client = &Client{groups: m.way}
			for i := 0; len(m.keys) < 4; i++ {
				if key := fmt.Sprint(i); sandboxSlots.GroupOf(route.SlotOf(key)) <= 3 {
					m.keys = append(m.keys, key)
				}
			}
			m.follow()
			for range 60 {
				m.step()
			}
			m.follow()
		})
	}
}

// racing is a way to the groups that publishes an event after each read.
type racing struct {
	*memoryFleet
	publish func()
}

func (r racing) Read(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	defer r.publish()
	return r.memoryFleet.Read(ctx, group, query)
}

func TestAConsumerCanStartAndSkipInAFeedThatKeepsDroppingEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		check(t, d.events.Retain(t.Context(), d.Client(), 1000))
		var mu sync.Mutex
		published := 0
		publish := func() {
			mu.Lock()
			defer mu.Unlock()
			published++
			d.publish(published)
		}
		client := &Client{groups: racing{d.fleet, publish}}
		for round := range 2 {
			for range 100 {
				publish()
			}
			if round > 0 {
				check(t, d.events.Skip(t.Context(), client, "warehouse"))
				publish()
			}
			if err := d.events.Follow(t.Context(), client, "warehouse", func([]Event[int]) error { return errNo }); !errors.Is(err, errNo) {
				t.Fatalf("in round %d the consumer gets %v", round, err)
			}
		}
	})
}

func TestAConsumerWhoseFirstStartWasInterruptedCanStartInAFullFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, w := newDesk(t), newWarehouse()
		check(t, d.events.Retain(t.Context(), d.Client(), 1))
		d.publish(1, 2)
		full := sandboxSlots.GroupOf(route.SlotOf("key"))
		way := &failingWrites{memoryFleet: d.fleet, group: full}
		if err := d.events.Follow(t.Context(), &Client{groups: way}, "warehouse", nil); !errors.Is(err, afloat.ErrUnknown) {
			t.Fatal(err)
		}
		w.want(d, 2)
	})
}

// failingWrites is a way to the groups on which the writes with a request id to one of them fail, after a while.
type failingWrites struct {
	*memoryFleet
	group afloat.GroupID
}

func (f *failingWrites) Do(ctx context.Context, group afloat.GroupID, req afloat.Request) (afloat.Result, error) {
	if group == f.group {
		time.Sleep(time.Second)
		return afloat.Result{}, afloat.ErrUnknown
	}
	return f.memoryFleet.Do(ctx, group, req)
}

// busyReads is a way to the groups on which each read takes a random time, and an event is published meanwhile.
type busyReads struct {
	*memoryFleet
	publish func()
}

func (s busyReads) Read(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	time.Sleep(rand.N(5 * time.Millisecond))
	result, err := s.memoryFleet.Read(ctx, group, query)
	s.publish()
	time.Sleep(rand.N(5 * time.Millisecond))
	return result, err
}

// The giver's feed keeps dropping events, among them those of the key that has moved.
func TestANewConsumerOfAFullFeedGetsAMovedKeysEventsInOrder(t *testing.T) {
	for before := range 40 {
		synctest.Test(t, func(t *testing.T) {
			d := newStepped(t, newScripted(1, 0))
			check(t, d.events.Retain(t.Context(), d.Client(), 2000))
			m, client := d.moveOf("key"), d.Client()
			var ids atomic.Int64
			publish := func(key string, n int) {
				must(d.scripted.run.Do(t.Context(), client, key, fmt.Sprintf("%05d", ids.Add(1)), []Step{{"publish", "", n}}))
			}
			busy := func() { publish(keyIn(m.From, sandboxGroups), 0) }
			busy()
			publish("key", 1)
			d.move(m)
			publish("key", 2)
			for range 90 + before {
				busy()
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var got []int
			err := d.events.Follow(ctx, &Client{groups: busyReads{d.fleet, busy}}, "warehouse", func(events []Event[int]) error {
				time.Sleep(10 * time.Millisecond)
				for _, e := range events {
					if e.Key == "key" {
						got = append(got, e.Value)
					}
				}
				return nil
			})
			if !errors.Is(err, context.DeadlineExceeded) || !slices.IsSorted(got) || !slices.Contains(got, 2) {
				t.Errorf("after %d more events, the consumer gets %v, %v", before, got, err)
			}
		})
	}
}

func TestTwoGroupsFeedsDoNotWaitForEachOtherAfterTheGiverHasLostEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, w := newStepped(t, newScripted(1, 0)), newWarehouse()
		d.publish(1)
		m := d.moveOf("key")
		recoverGiver := d.survivorOf(m.From)
		d.publish(2)
		d.move(m)
		d.publish(3)
		recoverGiver()
		letMoversFinish()
		d.reopenAll()
		d.Advance(time.Second)
		m.From, m.To = m.To, m.From
		d.move(m)
		d.publish(4)
		w.want(d.desk, 1, 3, 4)
	})
}

func TestHostsRefuseAWriteToACursorThatALaterOneHasOvertaken(t *testing.T) {
	h := startHosts(t, 3, 1)
	consumer := h.dialAs(certs.Consumer, "warehouse")
	way := &stalling{groups: consumer.groups}
	consumer.groups = way
	publish := func(n int) { must(h.run.Do(h.ctx, h.shop, "key", fmt.Sprint(n), []Step{{"publish", "", n}})) }
	seekToNow := func(c *Client) error {
		cut := must(c.Cut(h.ctx))
		defer cut.Close()
		return h.events.Seek(h.ctx, cut, "warehouse")
	}
	publish(1)
	check(t, seekToNow(consumer))
	way.stalls = movesTheCursor
	if h.events.Drop(h.ctx, consumer, "warehouse") == nil {
		t.Fatal("a write has not stalled")
	}
	publish(2)
	check(t, seekToNow(h.dialAs(certs.Consumer, "warehouse")))
	publish(3)
	for _, late := range way.held {
		late()
	}
	err := h.events.Follow(h.ctx, h.client, "warehouse", func(events []Event[int]) error { return Refusal(fmt.Sprint(events[0].Value)) })
	if !errors.Is(err, Refusal("3")) {
		t.Fatalf("the consumer begins with %v", err)
	}
}
