package clock

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Group has the time for one group's writes. The zero Group knows none yet. It is safe for concurrent use.
type Group struct {
	agreed atomic.Pointer[agreement]
	// consulting is set while a goroutine asks the hosts. It is changed under mu.
	consulting atomic.Bool

	mu      sync.Mutex
	waiters []func(time.Time, error)
}

// Source is what a Group needs in order to ask for the time.
type Source interface {
	Clocks() *Host
	// OtherVoters returns the group's voters besides this host. It returns none only if this host is certain to be the
	// only one. It may block.
	OtherVoters() ([]backend.HostID, error)
}

// Now returns the time if a recent enough agreement exists, and never waits. It refreshes the agreement in the background,
// so a group that is written steadily always has one.
func (g *Group) Now(s Source) (_ time.Time, known bool) {
	r, h := g.agreed.Load(), s.Clocks()
	now := h.now()
	if r == nil || now-r.takenAt >= h.timeout {
		return time.Time{}, false
	}
	if now-r.takenAt >= h.timeout/asksPerTimeout && !g.consulting.Load() {
		g.Await(s, func(time.Time, error) {})
	}
	return r.at(now), true
}

// Await asks the hosts, and then calls done on another goroutine.
func (g *Group) Await(s Source, done func(time.Time, error)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiters = append(g.waiters, done); !g.consulting.Swap(true) {
		go g.consult(s)
	}
}

func (g *Group) consult(s Source) {
	var agreed agreement
	voters, err := s.OtherVoters()
	if err == nil {
		agreed, err = s.Clocks().timeFor(voters)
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
		done(agreed.time, err)
	}
}
