package main

// This file has the clients. Their ordinary mix is that of internal/lab/witness, with keys that are written only once added.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Clients move to fresh keys this often. That bounds the writes of unknown outcome on one key, each of which doubles the checker's search.
	keyLife = 2 * time.Second
	// keyMark is in every key, so that a key can be found in a log.
	keyMark = "~k~"

	think, pipedThink, largeThink = 30 * time.Millisecond, 300 * time.Millisecond, 20 * time.Second

	opGet, opSet, opNX, opCAS, opDel, opAdd, opMSet = "get", "set", "nx", "cas", "del", "add", "mset"
	opCredit                                        = "credit" // the ledger's, which adds and does not tell the sum

	streamBallast, streamLarge, streamPiped, streamOffered, streamReader = "ballast", "large", "pipelined", "offered", "reader"

	streamDoor, streamUnmarked = "door", "unmarked"

	notSent, noReply, garbled = "not-sent", "no-reply", "garbled"
)

// An attempt is one command on one connection, and what came of it.
type attempt struct {
	Group  int           `json:"g"`
	Host   int           `json:"h"`
	Object string        `json:"o"` // a key, or the two keys that MSET always writes together
	Op     string        `json:"op"`
	Value  string        `json:"v,omitempty"`
	Old    string        `json:"old,omitempty"`
	ID     string        `json:"id,omitempty"`     // the request id, if it has one
	Replay bool          `json:"replay,omitempty"` // that id had been answered before
	Sole   bool          `json:"sole,omitempty"`   // no other request writes this key
	Final  bool          `json:"final,omitempty"`  // part of the read-back
	Stream string        `json:"s,omitempty"`      // empty for the ordinary clients
	Door   bool          `json:"door,omitempty"`   // it went to the door on that host's port
	Tagged bool          `json:"tagged,omitempty"` // its reply was that of a TAG
	Call   time.Duration `json:"t0"`
	Return time.Duration `json:"t1"`
	Reply  string        `json:"r,omitempty"`    // empty for nil
	Error  string        `json:"e,omitempty"`    // the first word of an error reply, or notSent, noReply or garbled
	Text   string        `json:"text,omitempty"` // the rest of that reply
}

type group struct {
	id  int
	tag string // a hash tag that leads to this group

	mu   sync.Mutex
	keys map[string]bool   // every key that a write was sent for
	seen map[string]string // a recent value of each object, for CAS to expect
	last string            // the sole key that was last acknowledged

	leaders sync.Map // from a host to the leader that it named in its last tagged reply
}

type load struct {
	r       *run
	groups  []*group
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	clients atomic.Uint64
	unread  atomic.Int64

	mu      sync.Mutex
	history []*attempt
}

func (r *run) newLoad() *load {
	r.load = &load{r: r}
	r.load.ctx, r.load.cancel = context.WithCancel(context.Background())
	return r.load
}

// connect finds the groups. It sends no load yet.
func (r *run) connect() *load {
	l := r.newLoad()
	first := r.lineTo(r.hosts[0])
	defer first.close()
	slots, err := first.do("CLUSTER", "SLOTS")
	if must(err); len(slots.items) != r.groups {
		panic(fmt.Sprintf("CLUSTER SLOTS has %d groups of %d: %s", len(slots.items), r.groups, slots.text))
	}
	for i, shard := range slots.items {
		g := &group{id: i + 1, keys: map[string]bool{}, seen: map[string]string{}}
		for n := 0; g.tag == ""; n++ {
			tag := "{" + strconv.Itoa(n) + "}"
			slot, err := first.do("CLUSTER", "KEYSLOT", tag)
			must(err)
			if s := number(slot.text); number(shard.items[0].text) <= s && s <= number(shard.items[1].text) {
				g.tag = tag + keyMark
			}
		}
		l.groups = append(l.groups, g)
	}
	return l
}

func (r *run) ordinaryLoad(ballastMiB int) *load {
	l := r.connect()
	l.writeBallast(ballastMiB)
	l.startClients()
	return l
}

// writeBallast fills the groups with data, so that copies and snapshots take long enough for a fault to hit them.
func (l *load) writeBallast(mib int) {
	each(l.groups, func(g *group) { l.weighDown(g, mib<<20/len(l.groups)) })
}

func (l *load) weighDown(g *group, bytes int) {
	c := l.newClient(g, l.r.hosts[0], true, streamBallast)
	defer c.close()
	for range bytes / (32 << 10) {
		c.deliver(c.identify(c.soleWrite(32 << 10)))
	}
}

// startClients starts the writers, a reader for each host and group, and in each group two clients of proxies, one of
// which pipelines.
func (l *load) startClients() {
	for _, g := range l.groups {
		for _, h := range l.r.all {
			l.spawn(l.newClient(g, h, false, streamReader), (*client).runReader)
		}
		if !l.r.probe && !l.r.ledger {
			for stream, do := range map[string]func(*client){streamDoor: (*client).runOrdinary, streamPiped: (*client).runPiped} {
				c := l.newClient(g, l.r.hosts[g.id%len(l.r.hosts)], true, stream)
				c.door = true
				l.spawn(c, do)
			}
		}
	}
	l.startWriters()
}

// startWriters runs two ordinary clients for each host and group, one that writes large values, and in each group one that pipelines.
func (l *load) startWriters() {
	for _, g := range l.groups {
		l.spawn(l.newClient(g, l.r.hosts[0], true, streamPiped), (*client).runPiped)
		for _, h := range l.r.all {
			l.spawn(l.newClient(g, h, false, ""), (*client).runOrdinary)
			l.spawn(l.newClient(g, h, true, ""), (*client).runOrdinary)
			l.spawn(l.newClient(g, h, (g.id+h.id)%2 == 0, streamLarge), (*client).runLarge)
		}
	}
	sleep(1)
}

func (l *load) spawn(c *client, do func(*client)) {
	l.running.Go(func() {
		defer c.close()
		do(c)
	})
}

// stop waits for all clients to end. Others can be started afterwards.
func (l *load) stop() {
	l.cancel()
	l.running.Wait()
	l.ctx, l.cancel = context.WithCancel(context.Background())
}

// A request is what stays the same from one attempt to the next.
type request struct {
	attempt
	args []string
}

// A client has one request in flight, to one group. There are three kinds. One that roams goes to the leader that its
// home host last named, and follows MOVED. One that does not roam stays with its home, so it keeps asking a replica
// that is cut off, removed, or has just come back. Both of those connect directly to the hosts. The third kind uses
// proxies, and takes another proxy after a failure.
type client struct {
	*load
	ctx    context.Context
	group  *group
	home   *host
	roams  bool
	door   bool
	stream string
	random *rand.Rand
	lines  map[*host]*line

	name, id, seq, keys uint64
}

func (l *load) newClient(g *group, home *host, roams bool, stream string) *client {
	c := &client{load: l, ctx: l.ctx, group: g, home: home, roams: roams, stream: stream, name: l.clients.Add(1), lines: map[*host]*line{}}
	c.random = rand.New(rand.NewPCG(l.r.Seed, c.name))
	c.id = c.random.Uint64()>>2 + 1
	return c
}

func (c *client) close() {
	for _, l := range c.lines {
		l.close()
	}
}

func (c *client) noise(bytes int) string {
	var value []byte
	for len(value) < bytes {
		value = strconv.AppendUint(value, c.random.Uint64(), 36)
	}
	return string(value)
}

// rest waits for a random time with the given mean, and reports whether to go on.
func (c *client) rest(mean time.Duration) bool {
	select {
	case <-c.ctx.Done():
	case <-time.After(time.Duration(c.random.Int64N(2*int64(mean) + 1))):
	}
	return c.ctx.Err() == nil
}

func (c *client) runOrdinary() {
	// The first write has a client id to itself, and is sent again all through the run.
	first := c.identify(c.request(opAdd, fmt.Sprint(c.group.tag, "first", c.name), "1"))
	c.deliver(first)
	c.id, c.seq = c.id+1, 0
	for latest := first; c.rest(think); {
		switch r, dice := c.draw(), c.random.IntN(100); {
		case dice < 2:
			c.send(first, c.home)
		case dice < 8:
			c.send(latest, c.home)
		case dice < 60 && r.Op != opGet:
			latest = c.identify(r)
			c.deliver(r)
		default:
			c.send(r, c.home)
		}
	}
}

// draw picks the next request. Now and then a read goes to a key that the clients have stopped writing.
func (c *client) draw() *request {
	age := int64(now() / keyLife)
	value := strconv.FormatUint(c.random.Uint64(), 36)
	key := func(name string) string { return fmt.Sprint(c.group.tag, name, age) }
	switch dice := c.random.IntN(100); {
	case dice < 19:
		return c.request(opAdd, key("count"), strconv.Itoa(1+c.random.IntN(1<<30)))
	case dice < 30:
		return c.request(opSet, key("cell"), value)
	case dice < 34:
		return c.soleWrite(10)
	case dice < 48:
		return c.request(opCAS, key("cell"), value)
	case dice < 51:
		return c.request(opNX, key("cell"), value)
	case dice < 53:
		return c.request(opDel, key("cell"), "")
	case dice < 60:
		return c.request(opMSet, key("pair"), value)
	case dice < 68:
		age = max(0, age-c.random.Int64N(10))
	case dice < 72:
		return c.readLast()
	}
	reads := []string{key("count"), key("count"), key("cell"), key("cell"), key("pair") + "/a", key("pair") + "/b"}
	return c.request(opGet, reads[c.random.IntN(len(reads))], "")
}

// soleWrite sets a key that nothing else writes, so the read-back shows what became of it.
func (c *client) soleWrite(bytes int) *request {
	c.keys++
	r := c.request(opSet, fmt.Sprint(c.group.tag, "sole", c.name, "-", c.keys), c.noise(bytes))
	r.Sole = true
	return r
}

func (c *client) request(op, key, value string) *request {
	g := c.group
	object, _, _ := strings.Cut(key, "/")
	r := &request{attempt: attempt{Group: g.id, Object: object, Op: op, Value: digest(value), Stream: c.stream, Door: c.door}}
	g.mu.Lock()
	defer g.mu.Unlock()
	switch op {
	case opGet:
		r.args = []string{"GET", key}
		return r
	case opSet:
		r.args = []string{"SET", key, value}
	case opNX:
		r.args = []string{"SET", key, value, "NX"}
	case opCAS:
		if r.Old = g.seen[object]; r.Old == "" {
			r.Old = "never written"
		}
		r.args = []string{"SET", key, value, "IFEQ", r.Old}
	case opDel:
		r.args = []string{"DEL", key}
	case opAdd:
		r.args = []string{"INCRBY", key, value}
	case opMSet:
		r.args = []string{"MSET", key + "/a", value, key + "/b", value}
		g.keys[key+"/a"], g.keys[key+"/b"] = true, true
		return r
	}
	g.keys[key] = true
	return r
}

// digest returns a hash that stands for a long value in the history, or a short value itself.
func digest(value string) string {
	if len(value) <= 64 {
		return value
	}
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte(value)))
}

// number reads a decimal; nil counts as zero, as it does for INCRBY.
func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

// identify gives a write the next request id, and tells the group that the earlier ids will not be sent again.
func (c *client) identify(r *request) *request {
	c.seq++
	id, seq := strconv.FormatUint(c.id, 10), strconv.FormatUint(c.seq, 10)
	r.ID, r.args = id+"."+seq, append([]string{"ONCE", id, seq, seq, "0"}, r.args...)
	return r
}

// deliver retries a read, or a write that has an id, until it is answered.
func (c *client) deliver(r *request) {
	for host := c.home; c.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		switch c.send(r, host).Error {
		case "", "FEATURE", "TOOOLD", "RESULTLOST":
			return
		}
		if c.roams {
			host = c.r.all[c.random.IntN(len(c.r.all))]
		}
	}
}

// movedTo returns the host that a MOVED names, or nil.
func (l *load) movedTo(a *attempt) *host {
	for _, h := range l.r.all {
		if a.Error == "MOVED" && strings.HasSuffix(a.Text, " "+h.ip()+":7001") {
			return h
		}
	}
	return nil
}

// send makes an attempt, and one more if it is redirected.
func (c *client) send(r *request, h *host) *attempt {
	if leader, ok := c.group.leaders.Load(h); ok && c.roams && !c.door {
		h = leader.(*host)
	}
	a := c.try(r, h)
	if to := c.movedTo(a); to != nil && c.roams {
		if a = c.try(r, to); c.stream != "" {
			c.home = to // or most of a flood would be sent twice
		}
	}
	if c.door && a.Error != "" {
		c.home = c.r.all[c.random.IntN(len(c.r.all))]
	}
	if a.Error == "" && r.ID != "" {
		r.Replay = true
	}
	if g := c.group; a.Reply == "OK" {
		g.mu.Lock()
		defer g.mu.Unlock()
		if !r.Sole {
			g.seen[r.Object] = r.Value
		} else if c.stream == "" {
			g.last = r.Object
		}
	}
	return a
}

// lineTo returns a connection that goes to the host itself, and not to its proxy.
func (r *run) lineTo(h *host) *line { return &line{addr: h.ip() + ":7001", unmarked: r.probe} }

func (c *client) line(h *host) *line {
	if old := c.lines[h]; old != nil && h.shift.Load() != 0 && old.addr != h.ip()+":7001" { // The host has moved.
		old.close()
		delete(c.lines, h)
	}
	if c.lines[h] == nil {
		l := c.r.lineTo(h)
		l.readOnly, l.unmarked = !c.roams, l.unmarked || c.door
		c.lines[h] = l
	}
	return c.lines[h]
}

func (c *client) try(r *request, h *host) *attempt {
	args := r.args
	if !c.roams && r.Op != opGet {
		args = append([]string{"TAG", "1"}, args...) // any replica takes these
	}
	call := now()
	if c.r.ledger {
		got, err := askLedger(h, r)
		return c.record(r, h, call, got, err)
	}
	if c.r.adapter != nil {
		got, err := askServer(h, r)
		return c.record(r, h, call, got, err)
	}
	if c.r.payments {
		got, err := askPayments(h, r)
		return c.record(r, h, call, got, err)
	}
	got, err := c.line(h).do(args...)
	if !c.roams && r.Op != opGet {
		c.group.noteLeader(h, got, c.r.all)
	}
	return c.record(r, h, call, got, err)
}

func (g *group) noteLeader(h *host, tagged reply, all []*host) {
	if len(tagged.items) == 4 && number(tagged.items[2].text) > 0 {
		g.leaders.Store(h, all[number(tagged.items[2].text)-1])
	} else {
		g.leaders.Delete(h)
	}
}

func (l *load) record(r *request, h *host, call time.Duration, got reply, err error) *attempt {
	a := r.attempt
	a.Host, a.Call, a.Return = h.id, call, now()
	if len(got.items) == 4 { // the reply to TAG
		got, a.Tagged = got.items[3], true
	}
	switch {
	case errors.Is(err, errNotSent):
		a.Error = notSent
	case errors.Is(err, errGarbled):
		a.Error = garbled
	case err != nil:
		a.Error = noReply
	case got.failed:
		if _, refusal, found := strings.Cut(got.text, "; this one got "); found { // The record judges each attempt by itself.
			got.text = refusal
		}
		a.Error, a.Text, _ = strings.Cut(got.text, " ")
	default:
		a.Reply = digest(got.text)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.history = append(l.history, &a)
	return &a
}

// runReader asks its host five times a second for the group's last acknowledged write, and does not wait for the
// answers. Ordinary clients of a host that is frozen or cut off are soon all waiting, so they would seldom catch it
// with old data.
func (c *client) runReader() {
	var reads sync.WaitGroup
	idle := make(chan *line, 1000)
	for c.rest(200 * time.Millisecond) {
		r := c.readLast()
		reads.Go(func() {
			l := c.r.lineTo(c.home)
			select {
			case l = <-idle:
			default:
			}
			call := now()
			got, err := l.do(append([]string{"TAG", "1"}, r.args...)...)
			c.record(r, c.home, call, got, err)
			idle <- l
		})
	}
	reads.Wait()
	for len(idle) > 0 {
		(<-idle).close()
	}
}

func (c *client) readLast() *request {
	c.group.mu.Lock()
	last := cmp.Or(c.group.last, c.group.tag+"nothing")
	c.group.mu.Unlock()
	return c.request(opGet, last, "")
}

// runLarge overwrites two keys with 200 to 400 KiB. It reads each first, so that a lost or damaged value is seen before it is replaced.
func (c *client) runLarge() {
	for c.rest(largeThink) {
		key := fmt.Sprint(c.group.tag, "large", c.random.IntN(2))
		c.deliver(c.request(opGet, key, ""))
		c.deliver(c.identify(c.request(opSet, key, c.noise(200<<10+c.random.IntN(200<<10)))))
	}
}

// runPiped sends pipelines that add 1, 2 and 4 to a key, without request ids. So the sum modulo 7 tells which of those
// commands ran. After any failure it takes a new connection and a new key, so a key has at most one pipeline that ran
// only in part.
func (c *client) runPiped() {
	for c.rest(pipedThink) {
		var requests []*request
		var commands [][]string
		for _, amount := range []string{"1", "2", "4"} {
			r := c.request(opAdd, fmt.Sprint(c.group.tag, streamPiped, c.name, "-", c.keys), amount)
			requests, commands = append(requests, r), append(commands, r.args)
		}
		var failure *attempt
		call, line := now(), c.line(c.home)
		err := line.send(pipedTimeout, commands...)
		for _, r := range requests {
			var got reply
			if err == nil {
				got, err = line.receive()
			}
			if a := c.record(r, c.home, call, got, err); a.Error != "" && failure == nil {
				failure = a
			}
		}
		if failure != nil {
			line.close()
			c.keys++
			if c.home = c.movedTo(failure); c.home == nil {
				c.home = c.r.all[c.random.IntN(len(c.r.all))]
			}
		}
	}
}

// An offer is a stream of writes at a fixed rate, whatever the answers. Each has a key of its own.
type offer struct {
	group            *group
	through          *host
	roams, door      bool
	perSecond, bytes int
}

// offer sends an offer's writes for so many seconds, and opens a new connection whenever all are waiting. It returns
// once every write has ended.
func (l *load) offer(lasting float64, o offer) {
	var writes sync.WaitGroup
	n := int(lasting * float64(o.perSecond))
	idle := make(chan *client, n)
	for i, from := 0, now(); i < n; i++ {
		time.Sleep(from + time.Duration(i)*time.Second/time.Duration(o.perSecond) - now())
		writes.Go(func() {
			var c *client
			select {
			case c = <-idle:
			default:
				c = l.newClient(o.group, o.through, o.roams, streamOffered)
			}
			if o.door {
				c.door, c.home = true, o.through
			}
			c.send(c.soleWrite(o.bytes), c.home)
			idle <- c
		})
	}
	writes.Wait()
	for len(idle) > 0 {
		(<-idle).close()
	}
}

// writeAlone starts a single writer, which waits for each answer before it writes again.
func (l *load) writeAlone(g *group, through *host, bytes int) {
	l.spawn(l.newClient(g, through, false, streamOffered), func(c *client) {
		for c.rest(5 * time.Millisecond) {
			c.send(c.soleWrite(bytes), c.home)
		}
	})
}

// readBack reads every written key from every voter of its group.
func (l *load) readBack() {
	const readers = 4 // for each replica
	each(l.groups, func(g *group) {
		var voters []*host
		for deadline := now() + readBackLimit; len(voters) != l.r.replicas && now() < deadline; sleep(0.1) {
			voters = nil
			for _, m := range l.r.view(g.id).Members {
				voters = append(voters, l.r.all[m.Host-1])
			}
		}
		if len(voters) != l.r.replicas {
			l.r.broke([]promise{pHeals}, "at the end, group %d has no leader with %d members: %v", g.id, l.r.replicas, voters)
			voters = l.r.hosts
		}
		keys := slices.Sorted(maps.Keys(g.keys))
		each(voters, func(h *host) {
			each(slices.Collect(slices.Chunk(keys, len(keys)/readers+1)), func(keys []string) {
				c := l.newClient(g, h, false, "")
				defer c.close()
				for deadline := now() + readBackLimit; len(keys) > 0 && now() < deadline; {
					r := c.request(opGet, keys[0], "")
					if r.Final = true; c.try(r, h).Error == "" {
						keys, deadline = keys[1:], now()+readBackLimit
					} else {
						sleep(0.05)
					}
				}
				l.unread.Add(int64(len(keys)))
			})
		})
	})
}

// soFar returns a copy of the history, and may be called while clients add to it.
func (l *load) soFar() []*attempt {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.history)
}

// servedSince reports whether a group has completed a new write that began after some time.
func (l *load) servedSince(g *group, since time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range slices.Backward(l.history) {
		if a.Return < since-time.Second {
			break
		}
		if a.Group == g.id && a.Call >= since && a.Op != opGet && a.Error == "" && !a.Replay {
			return true
		}
	}
	return false
}

// resumes reports whether every group completes a new write in time. The operator may do something meanwhile.
func (l *load) resumes(meanwhile func()) bool { return l.resumesWithin(healLimit, meanwhile) }

func (l *load) resumesWithin(limit time.Duration, meanwhile func()) bool {
	for from := now(); now() < from+limit; sleep(0.2) {
		if !slices.ContainsFunc(l.groups, func(g *group) bool { return !l.servedSince(g, from) }) {
			return true
		}
		meanwhile()
	}
	return false
}
