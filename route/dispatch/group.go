package dispatch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// Group is a client's dealings with one group: where to send, how its requests
// are numbered, and which are under way. Its mutex also guards those calls.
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

	// When the group last ran a request, through which host, and which leader that named.
	served           time.Time
	servedBy, leader *Host[O, R]
	// pause is how long calls have lately waited while it ran none, and backlogUntil is as long after the end of that.
	pause        time.Duration
	backlogUntil time.Time

	// favoured is the favourite that was last made the target. Once that has not served, none is until shunnedUntil.
	favoured     *Host[O, R]
	shunnedUntil time.Time

	scouting  []*Host[O, R] // the members that owe a scout its answer
	scoutTurn int

	// Calls are listed in the order of their Seq, so that the first tells which are done.
	first, last *call[O, R]
	calls       int
	watchdog    *time.Timer
	// departed has, in order, the Seq of each write that is under way in another group with this group's id.
	departed []uint64
	// ended lists, by their next, the calls whose callers unlock has yet to tell.
	ended *call[O, R]
}

// shunTime is how long a favourite that has not served is passed over.
const shunTime = 5 * time.Second

// Member is a host that holds a group.
type Member[O, R any] struct {
	ID   afloat.HostID
	Host *Host[O, R]
}

// GroupOptions describe a [Group]. Zero means the default.
type GroupOptions[O, R any] struct {
	// IndexLife is how long the index of an answer serves as the After of new request ids. The default is [FreshFor].
	// An old index cannot make a write run twice. It can only bring [TooOld], after which the group's index is trusted for less long.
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

// Close ends the requests under way. Call it once [Protocol.Closed] returns an error.
func (g *Group[O, R]) Close() { g.watch() }

// unlock follows every change to the group's calls. It starts the writes whose
// turn has come, and then, without the lock, tells the callers of those that have ended.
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

// pick returns the target, or if that is suspect, the next member that is not.
// Any member will do, since it passes the request on and names the leader.
func (g *Group[O, R]) pick() *Host[O, R] {
	if g.target == nil || !g.target.Usable() {
		g.moveOn(g.target)
	}
	return g.target
}

// moveOn leaves a target that did not serve.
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

// follow notes that a host served the group, and which leader it named.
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

// done returns the least Seq that may be sent again, to any group. A call must be under way.
func (g *Group[O, R]) done() uint64 {
	if len(g.departed) > 0 {
		return min(g.first.seq, g.departed[0])
	}
	return g.first.seq
}

// noteEnded notes the end of a write that had departed.
func (g *Group[O, R]) noteEnded(seq uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.departed = slices.DeleteFunc(g.departed, func(s uint64) bool { return s == seq })
}

// enter numbers a call, and lists it. A read takes the number of the next write, and does not send it.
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

// watch runs while calls are under way. It ends those whose time is up, and
// moves those that are stranded.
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
