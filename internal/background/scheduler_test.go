package background

import (
	"slices"
	"testing"
)

// rig is a scheduler for one core, with a record of whom it has woken.
type rig struct {
	Scheduler
	woken []int
}

func newRig() *rig {
	r := &rig{}
	r.Resize(1, 1)
	return r
}

func (r *rig) client(number int) *Client {
	return &Client{Wake: func() { r.woken = append(r.woken, number) }}
}

// fill takes every place of one kind and priority.
func (r *rig) fill(kind Kind, priority Priority) (places []*Place) {
	for range r.queues[kind][priority].places {
		places = append(places, r.Enter(&Client{}, kind, priority))
	}
	return places
}

func (r *rig) wantWoken(t *testing.T, numbers ...int) {
	t.Helper()
	if r.CallNext(); !slices.Equal(r.woken, numbers) {
		t.Fatalf("it woke %v, want %v", r.woken, numbers)
	}
	r.woken = nil
}

func TestUrgentWorkNeverQueuesBehindTheRest(t *testing.T) {
	for kind := range kinds {
		r := newRig()
		r.fill(kind, Normal)
		c := r.client(1)
		if r.Enter(c, kind, Normal) != nil || r.Enter(c, kind, Urgent) == nil {
			t.Errorf("work of kind %d should wait until it becomes urgent", kind)
		}
	}
}

func TestUrgentWorkIsCalledFirst(t *testing.T) {
	r := newRig()
	normal, urgent := r.fill(Restore, Normal), r.fill(Pull, Urgent)
	r.Enter(r.client(1), Restore, Normal)
	r.Enter(r.client(2), Pull, Urgent)
	r.wantWoken(t)
	normal[0].Leave()
	urgent[0].Leave()
	r.wantWoken(t, 2, 1)
}

func TestPlacesGoToClientsInTheOrderThatTheyAsked(t *testing.T) {
	r := newRig()
	places := r.fill(Pull, Normal)
	first, second := r.client(1), r.client(2)
	for _, c := range []*Client{first, second, first} {
		r.Enter(c, Pull, Normal)
	}
	places[0].Leave()
	if r.Enter(second, Pull, Normal) != nil {
		t.Fatal("a client jumped the queue")
	}
	r.wantWoken(t, 1)
	if r.Enter(first, Pull, Normal) == nil {
		t.Fatal("the client whose turn it is got no place")
	}
	if r.wantWoken(t); r.Count(Pull) != len(places)+1 || r.Count(Restore) != 0 {
		t.Fatalf("it counts %d pulls and %d restores", r.Count(Pull), r.Count(Restore))
	}
}

func TestATurnThatIsNotUsedPassesOn(t *testing.T) {
	r := newRig()
	places := r.fill(Load, Normal)
	first := r.client(1)
	r.Enter(first, Load, Normal)
	r.Enter(r.client(2), Load, Normal)
	places[0].Leave()
	r.wantWoken(t, 1)
	if first.EndTurn(); r.Enter(first, Load, Normal) != nil {
		t.Fatal("a client kept its turn")
	}
	r.wantWoken(t, 2)
}

func TestAStateMachineThatIsStuckLosesItsPlaceAndOneThatWorksKeepsIt(t *testing.T) {
	r := newRig()
	places := r.fill(Restore, Normal)
	pulls := r.fill(Pull, Normal) // they wait for the budget, not for a state machine
	for range 3 {
		places[0].Stir()
		r.Sweep()
	}
	if r.Count(Restore) != 1 || r.Count(Pull) != len(pulls) {
		t.Fatalf("%d restores and %d pulls have a place", r.Count(Restore), r.Count(Pull))
	}
	if places[1].Leave(); r.Count(Restore) != 1 {
		t.Fatal("a restore that ended after the sweep took another's place with it")
	}
}

// A service may ask every replica something as it starts, so followers' restores are often urgent too.
func TestOtherRestoresTakeOnlyWhatTheLeadersLeave(t *testing.T) {
	for priority := range Leading {
		r := newRig()
		leaders, follower := r.fill(Restore, Leading), r.client(1)
		if r.Enter(follower, Restore, priority) != nil {
			t.Fatal("a follower is restored beside four leaders")
		}
		leaders[0].Leave()
		leaders[1].Leave()
		r.wantWoken(t)
		leaders[2].Leave()
		r.wantWoken(t, 1)
		if r.Enter(follower, Restore, priority) == nil || r.Enter(r.client(2), Restore, priority) != nil {
			t.Fatal("one follower, and no more, should be restored beside the last leader")
		}
		leaders[3].Leave()
		r.wantWoken(t, 2)
	}
}

func TestLeadersRestoresThatHangOrCrawlDoNotStarveTheOthers(t *testing.T) {
	for crawl, sweeps := range map[bool]int{false: 2, true: mostSweepsAhead} {
		r := newRig()
		leaders := r.fill(Restore, Leading)
		r.Enter(r.client(1), Restore, Normal)
		for range sweeps {
			r.wantWoken(t)
			for _, place := range leaders {
				if crawl {
					place.Stir()
				}
			}
			r.Sweep()
		}
		r.wantWoken(t, 1)
	}
}
