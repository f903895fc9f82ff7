package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv"
)

const (
	// A read is given up early, so that a host which is cut off keeps getting fresh ones.
	readTime, writeTime = 200 * time.Millisecond, 2 * time.Second
	// thinkTime is a client's mean wait between requests.
	thinkTime = 8 * time.Millisecond
)

// clients are the load. Some use the Go client, which retries under a request id.
// Others stay with one host whatever becomes of it, and send each command once.
type clients struct {
	*run
	history history
	ledgers []*ledger // one for each group, in order
	service *kv.Client

	working  sync.WaitGroup
	stopping atomic.Bool
	started  int
	// excused counts the reasons for which P5 does not apply at present.
	excused atomic.Int32
}

func startClients(r *run) (*clients, error) {
	service, err := kv.Dial(r.ctx, kv.ClientOptions{Addrs: r.cluster.ClientAddrs(), Patience: electionTimeout / 4})
	if err != nil {
		return nil, err
	}
	c := &clients{run: r, service: service}
	for i := range groupCount {
		c.ledgers = append(c.ledgers, &ledger{group: afloat.GroupID(i + 1), tag: tagIn(service.Topology(), i), size: smallPageBytes})
	}
	c.ledgers[0].size = largePageBytes[r.Seed%uint64(len(largePageBytes))]
	for _, l := range c.ledgers {
		c.start(func(int, *rand.Rand) { c.keep(l) }, nil)
		c.start(func(id int, random *rand.Rand) { c.operate(id, random, l, c.withRequestID) }, nil)
	}
	for _, id := range r.members {
		c.visit(id)
	}
	repeater := newRepeater(c)
	c.start(repeater.step, repeater.close)
	c.working.Go(c.watchPauses)
	return c, nil
}

// tagIn finds a hash tag that puts keys in the i-th group.
func tagIn(t *kv.Topology, i int) string {
	for n := 0; ; n++ {
		if tag := strconv.Itoa(n); t.IndexOf(kv.Slot(tag)) == i {
			return tag
		}
	}
}

// start adds a client, which repeats a step until the load ends, and then calls done unless that is nil.
func (c *clients) start(step func(id int, random *rand.Rand), done func()) {
	id := c.started
	c.started++
	random := rand.New(rand.NewPCG(c.Seed, uint64(id)))
	c.working.Go(func() {
		for c.going() {
			step(id, random)
			time.Sleep(time.Duration(random.Int64N(int64(2 * thinkTime))))
		}
		if done != nil {
			done()
		}
	})
}

func (c *clients) going() bool { return !c.stopping.Load() && c.ctx.Err() == nil }

// visit adds three clients for one host: two that talk directly to it, of which one only reads, and a third that talks
// to its proxy (door).
func (c *clients) visit(host afloat.HostID) {
	writer, reader := c.plain(host), c.plain(host)
	c.start(func(id int, random *rand.Rand) {
		c.operate(id, random, pick(random, c.ledgers), func(keys [2]string, q request) response {
			return c.withoutRequestID(writer, random.IntN(2) == 0, keys, q)
		})
	}, writer.close)
	c.start(func(id int, random *rand.Rand) {
		reg, _ := c.history.pick(pick(random, c.ledgers).tag)
		c.perform(id, reg, request{verb: get, key: random.IntN(2)}, func(keys [2]string, q request) response {
			return c.withoutRequestID(reader, false, keys, q)
		})
	}, reader.close)
	stock := &plainClient{addr: c.host(host).Client, atDoor: true}
	c.start(func(id int, random *rand.Rand) {
		c.operate(id, random, pick(random, c.ledgers), func(keys [2]string, q request) response {
			return c.withoutRequestID(stock, false, keys, q)
		})
	}, stock.close)
}

type sender func(keys [2]string, q request) response

// operate sends a random request to a group's register.
func (c *clients) operate(client int, random *rand.Rand, l *ledger, send sender) {
	reg, seen := c.history.pick(l.tag)
	q := request{verb: pick(random, []verb{get, get, get, set, set, swap, swap, setNX, del, mset}), key: random.IntN(2)}
	if q.verb != get && q.verb != del {
		q.value = fmt.Sprintf("%d-%d", client, c.now().Microseconds())
	}
	if q.verb == swap {
		q.old = cmp.Or(seen[q.key], "never")
	}
	wasActive := l.active.Load()
	switch a := c.perform(client, reg, q, send); {
	case q.verb == mset && a.outcome == answered:
		l.active.Store(true)
		c.reach("clients: MSET applied", 1)
		c.expect(Gated, c.committing.Load(), "group %d applied an MSET before the commit", l.group)
	case a.outcome == gated:
		c.reach("clients: MSET refused for its level", 1)
		c.expect(Gated, q.verb == mset && !wasActive, "group %d refused %s for its level, though it had that", l.group, q.verb)
	}
}

func (c *clients) perform(client int, reg *register, q request, send sender) response {
	sent := c.now()
	a := send(reg.keys, q)
	c.history.add(reg, client, q, a, sent, c.now())
	if q.verb != get {
		c.reach("clients: writes "+[]string{answered: "answered", unknown: "of unknown outcome", refused: "refused", gated: "refused"}[a.outcome], 1)
	}
	return a
}

func (c *clients) withRequestID(keys [2]string, q request) response {
	ctx, cancel := context.WithTimeout(c.ctx, writeTime)
	defer cancel()
	key, value := keys[q.key], []byte(q.value)
	reply, err := c.service.Do(ctx, map[verb]kv.Op{
		get: kv.Get(key), set: kv.Set(key, value), setNX: kv.SetNX(key, value), del: kv.Del(key),
		swap: kv.CompareAndSwap(key, []byte(q.old), value), mset: kv.MSet(map[string][]byte{keys[0]: value, keys[1]: value}),
	}[q.verb])
	switch {
	case err == nil:
		return response{value: string(reply.Value), changed: reply.OK}
	case errors.Is(err, afloat.ErrLevel):
		return response{outcome: gated}
	case errors.Is(err, afloat.ErrNotApplied):
		return response{outcome: refused}
	}
	return response{outcome: unknown}
}

func (c *clients) withoutRequestID(to *plainClient, forward bool, keys [2]string, q request) response {
	key, do, limit := keys[q.key], to.do, writeTime
	if q.verb == get {
		limit = readTime
	} else if forward {
		do = to.forwarded
	}
	reply, err := do(limit, map[verb][]string{
		get: {"GET", key}, set: {"SET", key, q.value}, setNX: {"SET", key, q.value, "NX"}, del: {"DEL", key},
		swap: {"SET", key, q.value, "IFEQ", q.old}, mset: {"MSET", keys[0], q.value, keys[1], q.value},
	}[q.verb]...)
	how, err := outcomeOf(reply, err)
	switch {
	case err != nil:
		c.broke(Heals, "%s answered %s with %v", to.addr, q.verb, err)
	case how == answered && q.verb == get:
		if !to.atDoor {
			c.reach("clients: reads answered by a chosen replica", 1)
		}
		return response{value: reply.String()}
	case how == answered:
		return response{changed: reply.Type == redcon.String || reply.Type == redcon.Integer && reply.Int() == 1}
	}
	return response{outcome: how}
}

// finish ends the load, and reads everything back.
func (c *clients) finish() {
	c.stopping.Store(true)
	c.working.Wait()
	defer c.service.Close()
	var reading sync.WaitGroup
	for _, id := range c.members {
		reading.Go(func() { c.audit(id) })
	}
	for key := range 2 {
		reading.Go(func() {
			for _, reg := range c.history.registers {
				c.insist(Heals, "a last read", func(context.Context) error {
					if c.perform(c.started+key, reg, request{verb: get, key: key}, c.withRequestID).outcome != answered {
						return fmt.Errorf("no answer for %s", reg.keys[key])
					}
					return nil
				})
			}
		})
	}
	reading.Wait()
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }
