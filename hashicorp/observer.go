package hashicorp

import (
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// Observer replaces raft.Observer, whose channel is not accessible from other packages.
type Observer struct {
	channel           chan raft.Observation
	blocking          bool
	filter            raft.FilterFn
	observed, dropped atomic.Uint64
}

// NewObserver returns an observer that sends to a channel whatever passes the filter, which may be nil. Unless it is blocking,
// it drops what the channel has no room for. The Raft field of each observation is nil.
func NewObserver(channel chan raft.Observation, blocking bool, filter raft.FilterFn) *Observer {
	return &Observer{channel: channel, blocking: blocking, filter: filter}
}

// GetNumObserved counts the observations that were sent.
func (o *Observer) GetNumObserved() uint64 { return o.observed.Load() }

// GetNumDropped counts the observations that found the channel full.
func (o *Observer) GetNumDropped() uint64 { return o.dropped.Load() }

// RegisterObserver subscribes an observer to RaftState, LeaderObservation, PeerObservation, FailedHeartbeatObservation
// and ResumedHeartbeatObservation. Only a leader sends the last three.
func (r *Raft) RegisterObserver(o *Observer) {
	r.observers.registered.LoadOrStore(o, &registration{Observer: o, ended: make(chan struct{})})
}

// DeregisterObserver undoes RegisterObserver. Once it has returned, the observer's channel may be closed.
func (r *Raft) DeregisterObserver(o *Observer) {
	if value, ok := r.observers.registered.LoadAndDelete(o); ok {
		g := value.(*registration)
		close(g.ended)
		g.sending.Lock()
		defer g.sending.Unlock()
		g.gone = true
	}
}

type registration struct {
	*Observer
	// ended is closed to interrupt a send that blocks. gone, which sending guards, prevents any further send.
	ended   chan struct{}
	sending sync.Mutex
	gone    bool
}

func (g *registration) send(o raft.Observation, shutdown <-chan struct{}) {
	if g.filter != nil && !g.filter(&o) || g.channel == nil {
		return
	}
	g.sending.Lock()
	defer g.sending.Unlock()
	switch {
	case g.gone:
	case offer(g.channel, o):
		g.observed.Add(1)
	case !g.blocking:
		g.dropped.Add(1)
	default:
		select {
		case g.channel <- o:
			g.observed.Add(1)
		case <-g.ended:
		case <-shutdown:
		}
	}
}

// offer sends a value if that does not block.
func offer[T any](to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	default:
		return false
	}
}

// observers queues observations, so that a slow receiver never holds up the host.
type observers struct {
	registered sync.Map // *Observer to *registration
	leaderCh   chan bool

	mu     sync.Mutex
	queue  []raft.Observation
	posted chan struct{}

	// leader and peers are what the observers were last told. They need no lock, because only the host's events use
	// them, and those come one at a time.
	leader raft.LeaderObservation
	peers  []raft.Server
}

func (s *observers) init() { s.leaderCh, s.posted = make(chan bool, 1), make(chan struct{}, 1) }

func (s *observers) post(data any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, raft.Observation{Data: data})
	offer(s.posted, struct{}{})
}

func (s *observers) take() (queue []raft.Observation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue, s.queue = s.queue, nil
	return queue
}

// deliverObservations serves observers, LeaderCh and NotifyCh until the shutdown.
func (r *Raft) deliverObservations() {
	s, leads := &r.observers, false
	for running := true; running; {
		var queue []raft.Observation
		select {
		case <-s.posted:
			queue = s.take()
		case <-r.ctx.Done():
			queue, running = append(s.take(), raft.Observation{Data: raft.Shutdown}), false
		}
		for _, o := range queue {
			if state, ok := o.Data.(raft.RaftState); ok && leads != (state == raft.Leader) {
				leads = !leads
				r.notify(leads)
			}
			for _, g := range s.registered.Range {
				g.(*registration).send(o, r.ctx.Done())
			}
		}
	}
}

func (r *Raft) notify(leads bool) {
	select {
	case <-r.observers.leaderCh:
	default:
	}
	r.observers.leaderCh <- leads
	if ch := r.conf.Load().NotifyCh; ch != nil && !offer(ch, leads) {
		select {
		case ch <- leads:
		case <-r.ctx.Done():
		}
	}
}

// noteMembers handles a committed membership. It is called on the host's goroutine, with no members if this server has
// been removed.
func (r *Raft) noteMembers(members []afloat.MemberStatus) {
	var peers []raft.Server
	for _, m := range members {
		r.servers.Store(m.Host, serverOf(m))
		if m.Host != r.config.ID {
			peers = append(peers, serverOf(m))
		}
	}
	if len(members) == 0 {
		r.noteLeader(leadership{})
	}
	tell := func(of, unlessIn []raft.Server, removed bool) {
		for _, s := range of {
			if find(unlessIn, s.ID) < 0 && r.leader.Load().host == r.config.ID {
				r.observers.post(raft.PeerObservation{Peer: s, Removed: removed})
			}
		}
	}
	tell(peers, r.observers.peers, false)
	tell(r.observers.peers, peers, true)
	r.observers.peers = peers
	r.announceLeader()
}
