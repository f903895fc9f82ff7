package dispatch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// Group is a client's state for one Raft group: where to send requests, how writes are numbered, and which calls are
// under way. Its mutex also guards those calls.
type Group[O, R any] struct {
	dispatcher *Dispatcher[O, R]
	options    *Options
	protocol   Protocol[O, R]
	favourite  func(leader afloat.HostID) *Host[O, R]
	clientID   uint64

	mu      sync.Mutex
	members []Member[O, R]
	target  *Host[O, R] // the leader, as far as is known and if it can be reached
	seq     uint64      // the last one used
	index   uint64      // the last that the group was heard to have committed

	held      []*call[O, R] // writes that wait for their turn, oldest first
	indexAt   time.Time     // when index was heard
	indexLife time.Duration // how long after that a write may give index as its After
	indexRead *call[O, R]   // under way to hear it again, or nil

	// served is when the group last ran one of this client's requests. servedBy is the host that answered, and leader
	// the leader that it named.
	served           time.Time
	servedBy, leader *Host[O, R]
	// pause is the length of a recent stall, in which calls waited and the group ran none. The group is taken to be
	// working off its backlog for as long again, until backlogUntil: see servedOthersPast.
	pause        time.Duration
	backlogUntil time.Time

	// Until shedUntil, the group is known to be in a lasting overload for requests of about shedBytes: see shed.
	shedUntil time.Time
	shedBytes int

	// favoured is the last host that was used in place of the leader, at the choice of [GroupOptions.Favourite]. If it
	// fails to serve, no such host is used until shunnedUntil.
	favoured     *Host[O, R]
	shunnedUntil time.Time

	scouting  []*Host[O, R] // the members that owe a scout its answer
	scoutTurn int

	// first and last are the ends of the list of calls under way. It is sorted by the sequence numbers of their request
	// ids, so every write with a lower number than the first call's has ended.
	first, last *call[O, R]
	calls       int
	watchdog    *time.Timer
	// departed has, sorted, the sequence number of each write that has followed its key to another group, and is still
	// under way there with a request id from this group.
	departed []uint64
	// ended is the list, linked by next, of the calls that have ended, and whose callers unlock has yet to notify.
	ended *call[O, R]
}

// shunTime is how long requests go to the leader after the host that was preferred to it ([GroupOptions.Favourite]) has
// failed to serve.
const shunTime = 5 * time.Second

// Member is a host that holds a group.
type Member[O, R any] struct {
	ID   afloat.HostID
	Host *Host[O, R]
}

// GroupOptions describe a [Group]. Zero means the default.
type GroupOptions[O, R any] struct {
	// IndexLife is how long the log index in an answer is used for new request ids, as their [afloat.RequestID].After.
	// The default is [FreshFor]. An old index cannot make a write run twice. It can only cause the verdict [TooOld],
	// after which the dispatcher shortens this time for the group.
	IndexLife time.Duration
	// Favourite may name a host to use in place of the leader, such as a nearer one. It is asked after each answer, and must not block.
	Favourite func(leader afloat.HostID) *Host[O, R]
}

// NewGroup returns a group, which has no members yet.
func (d *Dispatcher[O, R]) NewGroup(o GroupOptions[O, R]) *Group[O, R] {
	g := &Group[O, R]{
		dispatcher: d, options: &d.options, protocol: d.protocol, favourite: o.Favourite,
		clientID: rand.Uint64()>>1 + 1, indexLife: cmp.Or(o.IndexLife, FreshFor),
	}
	g.watchdog = time.AfterFunc(time.Hour, g.watch)
	g.watchdog.Stop()
	return g
}

// ClientID returns the Client of the group's request ids. Each group has its own, so an id stays unique if its key moves.
func (g *Group[O, R]) ClientID() uint64 { return g.clientID }

// Pending counts the group's requests, whether they are under way or held back.
func (g *Group[O, R]) Pending() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.calls + len(g.held)
}

// Close ends the requests under way. Call it once [Protocol.Closed] returns an error.
func (g *Group[O, R]) Close() { g.watch() }

// unlock must follow every change to the group's calls. It starts the held writes whose turn has come, and releases
// g.mu. It then notifies the callers of the calls that have ended.
func (g *Group[O, R]) unlock() {
	g.release()
	ended := g.ended
	g.ended = nil
	g.mu.Unlock()
	for ended != nil {
		c := ended
		ended, c.next = c.next, nil
		c.finish()
	}
}

// SetMembers says which hosts hold the group, the likeliest leader first.
func (g *Group[O, R]) SetMembers(members []Member[O, R]) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.members = members
	if g.position(g.target) < 0 && len(members) > 0 {
		g.target = members[0].Host
	}
}

func (g *Group[O, R]) position(l *Host[O, R]) int {
	return slices.IndexFunc(g.members, func(m Member[O, R]) bool { return m.Host == l })
}

// Target returns the host that the next request would be sent to, or nil.
func (g *Group[O, R]) Target() *Host[O, R] {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.pick()
}

// pick returns the host to send to: the current target, or if that is suspected of being down, the next member that is
// not. Any member will do, since it passes the request on and names the leader.
func (g *Group[O, R]) pick() *Host[O, R] {
	if g.target == nil || !g.target.Usable() {
		g.moveOn(g.target)
	}
	return g.target
}

// moveOn changes the target to the next usable member after from has failed to serve. It does nothing if from is no
// longer the target.
func (g *Group[O, R]) moveOn(from *Host[O, R]) {
	if g.target != from {
		return
	}
	if from != nil && from == g.favoured {
		g.shunnedUntil = time.Now().Add(shunTime)
	}
	at := g.position(from)
	for step := 1; step <= len(g.members); step++ {
		if next := g.members[(at+step)%len(g.members)].Host; next != from && next.Usable() {
			g.target = next
			return
		}
	}
	g.protocol.Doubt()
	if len(g.members) > 0 {
		g.target = g.members[(at+1)%len(g.members)].Host
	}
}

// follow updates the target after a host has served the group and named a leader.
func (g *Group[O, R]) follow(from *Host[O, R], leader afloat.HostID) {
	g.noteServed()
	g.servedBy, g.leader, g.target = from, nil, from
	switch at := slices.IndexFunc(g.members, func(m Member[O, R]) bool { return m.ID == leader }); {
	case at >= 0:
		if g.leader = g.members[at].Host; g.leader.Usable() {
			g.target = g.leader
		}
	case leader != 0:
		g.protocol.Doubt()
	}
	if g.favourite != nil && g.served.After(g.shunnedUntil) {
		if host := g.favourite(leader); host != nil && host.Usable() {
			g.favoured, g.leader, g.target = host, host, host // As the leader, it is waited for while it is only slow.
		}
	}
}

// done returns the lowest sequence number of a write that may be sent again, to any group. A call must be under way.
func (g *Group[O, R]) done() uint64 {
	if len(g.departed) > 0 {
		return min(g.first.seq, g.departed[0])
	}
	return g.first.seq
}

// noteEnded removes a write from g.departed, once it has ended at the other group.
func (g *Group[O, R]) noteEnded(seq uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.departed = slices.DeleteFunc(g.departed, func(s uint64) bool { return s == seq })
}

// enter gives a call its sequence number, and appends it to the list of calls under way. A call that needs no request
// id takes the number of the next write, only to keep the list sorted.
func (g *Group[O, R]) enter(c *call[O, R]) {
	if c.Numbered() {
		g.seq += 1 + uint64(c.ResultBytes/resultBytesPerNumber)
		c.seq, c.after, c.afterAt = g.seq, g.index, g.indexAt
	} else {
		c.seq = g.seq + 1
	}
	c.previous, c.next = g.last, nil
	g.calls++
	if g.last == nil {
		g.first = c
		g.watchdog.Reset(g.options.Patience / 4)
	} else {
		g.last.next = c
	}
	g.last = c
}

func (g *Group[O, R]) leave(c *call[O, R]) {
	if c.previous == nil {
		g.first = c.next
	} else {
		c.previous.next = c.next
	}
	if c.next == nil {
		g.last = c.previous
	} else {
		c.next.previous = c.previous
	}
	c.previous, c.next = nil, nil
	g.calls--
	if g.first == nil {
		g.watchdog.Stop()
	}
}

// watch runs on a timer while calls are under way. It ends the calls whose contexts have ended, and retries those that
// are stuck at a host. If the group has stalled, it asks another member who leads.
func (g *Group[O, R]) watch() {
	g.mu.Lock()
	defer g.unlock()
	g.expireHeld()
	now := time.Now()
	var left *Host[O, R] // once one call has left a host, the younger ones need not wait their turn
	for c := g.first; c != nil; {
		next := c.next
		switch why := c.overdue(); {
		case why != nil:
			c.expire(why)
		case c.latest != nil && c.isSilentInRound(now):
			if c.noteInRound(c.latest, true); !c.ended {
				c.attempt()
			}
		case c.latest != nil && (c.latest == left || c.stranded(now)):
			left = c.latest
			c.move(now)
		}
		c = next
	}
	if g.first != nil {
		g.scout(now)
		g.watchdog.Reset(g.options.Patience / 4)
	}
}
