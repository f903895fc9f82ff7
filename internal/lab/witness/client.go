package witness

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

const (
	// Clients move to fresh keys this often. That bounds the writes of unknown
	// outcome on one key, each of which doubles the checker's search.
	keyLife      = 2 * time.Second
	ballastValue = 32 << 10
	readBackTime = time.Minute
)

// A request is what stays the same from one attempt to the next.
type request struct {
	Attempt
	args []string
}

// A client has one request in flight, to one group. A client that roams acts like a stock client, and follows MOVED to
// the leader. Any other stays with its home host, leader or not. So it keeps asking a replica that is cut off or has
// just come back, and never waits for another host.
type client struct {
	rec    *recorder
	group  *group
	home   string
	roams  bool
	stream string
	random *rand.Rand
	lines  map[string]*line

	id, seq uint64
	latest  *request // the last write with an id
	first   *request // has a client id to itself, and is sent again all through the run
}

func newClient(rec *recorder, g *group, home string, roams bool, random *rand.Rand) *client {
	return &client{rec: rec, group: g, home: home, roams: roams, random: random, lines: map[string]*line{}, id: random.Uint64()>>2 + 1}
}

func (c *client) ballast(ctx context.Context, bytes int) {
	for i := 0; i < bytes/ballastValue && ctx.Err() == nil; i++ {
		key := fmt.Sprintf("%sballast-%x-%d", c.group.tag, c.id, i)
		c.deliver(ctx, c.identify(c.request(opSet, key, c.noise(ballastValue))))
	}
}

func (c *client) noise(bytes int) string {
	var value []byte
	for len(value) < bytes {
		value = strconv.AppendUint(value, c.random.Uint64(), 36)
	}
	return string(value)
}

func (c *client) run(ctx context.Context, think time.Duration) {
	c.first = c.identify(c.request(opAdd, fmt.Sprintf("%sfirst-%x", c.group.tag, c.id), "1"))
	c.deliver(ctx, c.first)
	c.id, c.seq, c.latest = c.id+1, 0, c.first
	for ctx.Err() == nil {
		time.Sleep(time.Duration(c.random.Int64N(2*int64(think) + 1)))
		switch r, dice := c.draw(), c.random.IntN(100); {
		case dice < 2:
			c.send(c.first, c.home)
		case dice < 8:
			c.send(c.latest, c.home)
		case dice < 60 && r.Op != opGet:
			c.latest = c.identify(r)
			c.deliver(ctx, r)
		default:
			c.send(r, c.home)
		}
	}
}

// draw picks the next request. Now and then a read goes to a key that the clients have stopped writing.
func (c *client) draw() *request {
	age := int64(time.Since(c.rec.start) / keyLife)
	value := strconv.FormatUint(c.random.Uint64(), 36)
	key := func(name string) string { return fmt.Sprint(c.group.tag, name, age) }
	switch dice := c.random.IntN(100); {
	case dice < 22:
		return c.request(opAdd, key("count"), strconv.Itoa(1+c.random.IntN(1<<30)))
	case dice < 34:
		return c.request(opSet, key("cell"), value)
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
	}
	reads := []string{key("count"), key("count"), key("cell"), key("cell"), key("pair") + "/a", key("pair") + "/b"}
	return c.request(opGet, reads[c.random.IntN(len(reads))], "")
}

func (c *client) request(op, key, value string) *request {
	g := c.group
	object, _, _ := strings.Cut(key, "/")
	r := &request{Attempt: Attempt{Group: g.index, Object: object, Op: op, Value: digest(value), Stream: c.stream}}
	g.mu.Lock()
	defer g.mu.Unlock()
	switch op {
	case opGet:
		r.args = []string{"GET", key}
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
	}
	return r
}

// digest returns a hash that stands for a long value in the history, or a short value itself.
func digest(value string) string {
	if len(value) <= 64 {
		return value
	}
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte(value)))
}

// identify gives a write the next request id, and tells the group that the earlier ids will not be sent again.
func (c *client) identify(r *request) *request {
	c.seq++
	id, seq := strconv.FormatUint(c.id, 10), strconv.FormatUint(c.seq, 10)
	r.ID, r.args = id+"."+seq, append([]string{"ONCE", id, seq, seq, "0"}, r.args...)
	return r
}

// deliver retries a write that has an id until it is answered.
func (c *client) deliver(ctx context.Context, r *request) {
	for host := c.home; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		switch c.send(r, host) {
		case "":
			r.Replay = true
			return
		case "FEATURE", "TOOOLD", "RESULTLOST":
			return
		}
		if c.roams {
			host = c.group.members[c.random.IntN(len(c.group.members))]
		}
	}
}

// send makes an attempt, and one more if it is redirected. It returns the error.
func (c *client) send(r *request, host string) string {
	a, text := c.attempt(r, host)
	if words := strings.Fields(text); a.Error == "MOVED" && c.roams && len(words) == 3 {
		a, _ = c.attempt(r, words[2])
		if c.stream == streamFlood {
			c.home = words[2] // or most of the flood would be sent twice
		}
	}
	g := c.group
	g.mu.Lock()
	defer g.mu.Unlock()
	switch r.Op {
	case opGet:
	case opMSet:
		g.keys[r.Object+"/a"], g.keys[r.Object+"/b"] = true, true
	default:
		g.keys[r.Object] = true
	}
	if a.Reply == "OK" {
		g.seen[r.Object] = r.Value
	}
	return a.Error
}

func (c *client) line(host string) *line {
	if c.lines[host] == nil {
		c.lines[host] = &line{addr: host, readOnly: !c.roams}
	}
	return c.lines[host]
}

// leading marks a command's name as a first attempt, from a client that has had all its replies. See docs/internals/redis.md.
func leading(name string) string { return name[:1] + strings.ToLower(name[1:2]) + name[2:] }

func (c *client) attempt(r *request, host string) (a Attempt, text string) {
	args := append([]string{leading(r.args[0])}, r.args[1:]...)
	if !c.roams && r.Op != opGet {
		args = append([]string{"TAG", "1"}, args...) // any replica takes these
	}
	a = r.Attempt
	a.Host, a.Call = host, c.rec.now()
	got, err := c.line(host).do(args...)
	a.Return = c.rec.now()
	if len(got.items) == 4 {
		got = got.items[3]
	}
	if _, refusal, found := strings.Cut(got.text, "; this one got "); got.failed && found { // The record judges each attempt by itself.
		got.text = refusal
	}
	a.conclude(got, err)
	c.rec.write(&a)
	return a, got.text
}

func (a *Attempt) conclude(got reply, err error) {
	switch {
	case errors.Is(err, errNotSent):
		a.Error = notSent
	case err != nil:
		a.Error = noReply
	case got.failed:
		a.Error, _, _ = strings.Cut(got.text, " ")
		a.Busy = a.Error == "TRYAGAIN" && strings.Contains(got.text, "overloaded")
	default:
		a.Reply = digest(got.text)
	}
}

// readBack reads every key of the group from this client's own replica. A key
// that cannot be read in time is missing from the record, and Check says so.
func (c *client) readBack() {
	c.group.mu.Lock()
	keys := maps.Clone(c.group.keys)
	c.group.mu.Unlock()
	deadline := time.Now().Add(readBackTime)
	for key := range keys {
		for !c.roams && c.stream == "" && time.Now().Before(deadline) {
			r := c.request(opGet, key, "")
			r.Final = true
			if a, _ := c.attempt(r, c.home); a.Error == "" {
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	for _, l := range c.lines {
		l.close()
	}
}
