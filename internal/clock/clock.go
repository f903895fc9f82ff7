// Package clock provides a wall-clock time that one host's wrong clock cannot move far.
//
// A host asks a group's voters what their wall clocks show, and takes the median of a majority. It asks only when
// somebody wants the time, and all of its groups share the answers. Between questions it extrapolates with its own
// monotonic clock, but for two election timeouts at most. So a monotonic clock that runs fast or jumps puts the time
// ahead by no more than that.
//
// The time is only ever written into commands. No decision of Raft depends on it.
package clock

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// asksPerTimeout is how often a peer is asked in an election timeout, while the time is in demand.
const asksPerTimeout = 4

var errTooFew = errors.New("no majority of the voters has told the time")

// reading is what a wall clock showed, at some moment between two values of this host's monotonic clock.
type reading struct {
	wall                time.Time
	askedAt, answeredAt time.Duration
}

func (r reading) at(now time.Duration) time.Time { return r.wall.Add(now - r.answeredAt) }

// Host has what one host knows of its peers' clocks. It is safe for concurrent use.
type Host struct {
	self    backend.HostID
	timeout time.Duration
	wall    func() time.Time
	ask     func(peer backend.HostID, askedAt time.Duration)
	start   time.Time

	mu       sync.Mutex
	readings map[backend.HostID]reading
	askedAt  map[backend.HostID]time.Duration
	// news is closed, and replaced, whenever a reading arrives.
	news chan struct{}
}

// NewHost returns a Host that calls ask to put a question to a peer. The answer, if one comes, goes to [Host.Heard].
func NewHost(self backend.HostID, electionTimeout time.Duration, wall func() time.Time, ask func(backend.HostID, time.Duration)) *Host {
	return &Host{
		self: self, timeout: electionTimeout, wall: wall, ask: ask, start: time.Now(),
		readings: map[backend.HostID]reading{}, askedAt: map[backend.HostID]time.Duration{}, news: make(chan struct{}),
	}
}

func (h *Host) now() time.Duration { return time.Since(h.start) }

// Heard takes a peer's answer to the question that was put at askedAt.
func (h *Host) Heard(peer backend.HostID, askedAt time.Duration, wall time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last, asked := h.askedAt[peer]; asked && askedAt <= last && askedAt >= h.readings[peer].askedAt {
		h.readings[peer] = reading{wall, askedAt, h.now()}
		close(h.news)
		h.news = make(chan struct{})
	}
}

// poll returns what the voters' clocks show now, as far as that is known, and asks those that are due.
func (h *Host) poll(voters []backend.HostID) (shown []time.Time, now time.Duration, news <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now = h.now()
	for _, voter := range voters {
		if voter == h.self {
			shown = append(shown, h.wall().Round(0))
			continue
		}
		if r, heard := h.readings[voter]; heard && now-r.askedAt < h.timeout {
			shown = append(shown, r.at(now))
		}
		if last, asked := h.askedAt[voter]; !asked || now-last >= h.timeout/asksPerTimeout {
			h.askedAt[voter] = now
			h.ask(voter, now)
		}
	}
	return shown, now, h.news
}

// consult polls the voters until their clocks yield an agreed time, for two election timeouts at most.
func (h *Host) consult(voters []backend.HostID, stop <-chan struct{}) (reading, error) {
	again := time.NewTicker(h.timeout / asksPerTimeout)
	defer again.Stop()
	for deadline := h.now() + 2*h.timeout; ; {
		shown, now, news := h.poll(voters)
		wall, err := agree(shown, len(voters), h.timeout)
		if err == nil || now >= deadline {
			return reading{wall, now, now}, err
		}
		select {
		case <-news:
		case <-again.C:
		case <-stop:
			return reading{}, err
		}
	}
}

// agree picks the median of the times in shown, which must come from a majority of the voters. If at most one clock is
// wrong, the median of three or more lies between two that are right. With only two clocks, nobody can tell which is
// right, so they must be within the tolerance of each other.
func agree(shown []time.Time, voters int, tolerance time.Duration) (time.Time, error) {
	if len(shown) <= voters/2 {
		return time.Time{}, errTooFew
	}
	slices.SortFunc(shown, time.Time.Compare)
	if len(shown) == 2 && shown[1].Sub(shown[0]) > tolerance {
		return time.Time{}, fmt.Errorf("only two voters tell the time, and their clocks are %v apart; set the wrong one, or start a third voter",
			shown[1].Sub(shown[0]).Round(time.Millisecond))
	}
	return shown[(len(shown)-1)/2].UTC(), nil
}

// Group has the time of one group's voters. The zero Group knows none yet. It is safe for concurrent use.
type Group struct {
	agreed atomic.Pointer[reading]
	// consulting is set while a goroutine asks the voters. It is changed under mu.
	consulting atomic.Bool

	mu      sync.Mutex
	waiters []func(time.Time, error)
}

// Source is what a Group needs in order to ask for the time.
type Source interface {
	Clocks() *Host
	// Voters returns the group's voters. It may block.
	Voters() ([]backend.HostID, error)
	// Stopped is closed when nobody needs the time any more.
	Stopped() <-chan struct{}
}

// Now returns the time if a recent enough reading exists, and never waits. It refreshes the reading in the background,
// so a group that is written steadily always has one.
func (g *Group) Now(s Source) (_ time.Time, known bool) {
	r, h := g.agreed.Load(), s.Clocks()
	now := h.now()
	if r == nil || now-r.answeredAt >= h.timeout {
		return time.Time{}, false
	}
	if now-r.answeredAt >= h.timeout/asksPerTimeout && !g.consulting.Load() {
		g.Await(s, func(time.Time, error) {})
	}
	return r.at(now), true
}

// Await asks the voters, and then calls done on another goroutine.
func (g *Group) Await(s Source, done func(time.Time, error)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiters = append(g.waiters, done); !g.consulting.Swap(true) {
		go g.consult(s)
	}
}

func (g *Group) consult(s Source) {
	var agreed reading
	voters, err := s.Voters()
	if err == nil {
		agreed, err = s.Clocks().consult(voters, s.Stopped())
	}
	if err == nil {
		g.agreed.Store(&agreed)
	}
	g.mu.Lock()
	waiters := g.waiters
	g.waiters = nil
	g.consulting.Store(false)
	g.mu.Unlock()
	for _, done := range waiters {
		done(agreed.wall, err)
	}
}
