package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

const ledgerPages, smallPageBytes = 64, 100

// largePageBytes are the sizes that the first group's pages may have. Its snapshots
// have several chunks, and with the largest, a copy takes a while and log files fill.
var largePageBytes = []int{24 << 10, 24 << 10, 24 << 10, 256 << 10}

// A ledger is a counter and some pages in one group. It has a single writer, who
// retries until there is an answer, so there is exactly one right answer to every read.
type ledger struct {
	group afloat.GroupID
	tag   string
	size  int // of a page
	sum   int64
	pages [ledgerPages]int64 // the sum at which each was last written, or 0
	next  int

	writes atomic.Int64 // how many were saved
	active atomic.Bool  // the group has applied an MSET
}

func (l *ledger) key(name any) string { return fmt.Sprintf("{%s}ledger-%v", l.tag, name) }

// page returns what a page must hold. Half of it can be compressed.
func (l *ledger) page(n int) []byte {
	if l.pages[n] == 0 {
		return nil
	}
	b := make([]byte, l.size)
	var seed [32]byte
	copy(seed[:], fmt.Sprint(l.group, n, l.pages[n]))
	_, _ = rand.NewChaCha8(seed).Read(b[:len(b)/2]) // it never fails
	return b
}

// checkSum checks a counter against the adds that were acknowledged. Too little means a lost write, and too much means
// a write that ran twice.
func checkSum(r *record, key string, got, want int64) {
	r.expect(Durable, got >= want, "%s is %d after %d saved adds of 1", key, got, want)
	r.expect(Once, got <= want, "%s is %d after %d adds of 1", key, got, want)
}

func (l *ledger) checkPage(r *record, n int, got []byte) {
	r.expect(Durable, string(got) == string(l.page(n)), "%s does not hold what was last saved, at add %d", l.key(n), l.pages[n])
}

// keep adds to the counter, and then checks the oldest page and writes it anew.
func (c *clients) keep(l *ledger) {
	sum, err := c.service.IncrBy(c.ctx, l.key("sum"), 1)
	if !c.saved(l, err) {
		return
	}
	l.sum++
	checkSum(c.record, l.key("sum"), sum, l.sum)
	if l.size > smallPageBytes && l.sum > ledgerPages && l.sum%4 != 0 {
		return
	}
	n := l.next
	l.next = (n + 1) % ledgerPages
	got, _, err := c.service.Get(c.ctx, l.key(n))
	if err != nil {
		c.broke(Heals, "the Go client gave up reading %s: %v", l.key(n), err)
		return
	}
	l.checkPage(c.record, n, got)
	l.pages[n] = l.sum
	c.saved(l, c.service.Set(c.ctx, l.key(n), l.page(n)))
}

func (c *clients) saved(l *ledger, err error) bool {
	if err != nil {
		c.broke(Once, "the Go client gave up a write to group %d before its time: %v", l.group, err)
		return false
	}
	l.writes.Add(1)
	return true
}

// audit reads every ledger from one host's own replicas, once the writers have stopped.
func (c *clients) audit(host afloat.HostID) {
	client := c.plain(host)
	defer client.close()
	read := func(key string) (value []byte, ok bool) {
		ok = c.insist(Heals, fmt.Sprintf("a read of %s from host %d", key, host), func(context.Context) error {
			reply, err := client.do(writeTime, "GET", key)
			if how, _ := outcomeOf(reply, err); how != answered {
				return fmt.Errorf("%s: %v", reply.String(), err)
			}
			value = reply.Data
			return nil
		})
		return value, ok
	}
	for _, l := range c.ledgers {
		if got, ok := read(l.key("sum")); ok {
			sum, _ := strconv.ParseInt(string(got), 10, 64)
			checkSum(c.record, l.key("sum"), sum, l.sum)
		}
		for n := range ledgerPages {
			if got, ok := read(l.key(n)); ok {
				l.checkPage(c.record, n, got)
			}
		}
	}
}

// stopwatch measures each group's pause. It counts its own ticks and not the time, so that a stall of the test machine
// is not mistaken for a pause of the fleet.
type stopwatch [groupCount]struct {
	writes int64
	paused time.Duration
}

// tick is told how many writes the i-th group has completed, and returns for how long that has not changed.
func (s *stopwatch) tick(i int, writes int64) time.Duration {
	g := &s[i]
	if g.paused += tick; writes != g.writes {
		g.writes, g.paused = writes, 0
	}
	return g.paused
}

// watchPauses checks P5: it fails the run if a group completes no write for longer than pauseLimit, unless a severe
// fault excuses that.
func (c *clients) watchPauses() {
	var watch stopwatch
	for c.going() {
		time.Sleep(tick)
		if c.excused.Load() > 0 {
			watch = stopwatch{}
			continue
		}
		for i, l := range c.ledgers {
			pause := watch.tick(i, l.writes.Load())
			if c.paused(pause); pause > pauseLimit && c.going() {
				c.broke(Available, "group %d completed no write for %v", l.group, pauseLimit)
			}
		}
	}
}

// flow waits until every group has acknowledged a write that was sent after the call.
func (c *clients) flow() {
	for _, l := range c.ledgers {
		before := l.writes.Load()
		if !c.within(patience, func() bool { return l.writes.Load() >= before+2 }) {
			c.broke(Heals, "group %d completed no write for %v, though it had a quorum", l.group, patience)
		}
	}
}

// repeater sends each of its adds under one request id to one host after another, until two have answered.
type repeater struct {
	*clients
	hosts map[afloat.HostID]*plainClient
	sums  [groupCount]int64
}

func newRepeater(c *clients) *repeater {
	return &repeater{clients: c, hosts: map[afloat.HostID]*plainClient{}}
}

func (p *repeater) step(id int, random *rand.Rand) {
	i := random.IntN(groupCount)
	p.sums[i]++
	key, seq := p.ledgers[i].key("repeated"), fmt.Sprint(p.sums[i])
	for answers := 0; answers < 2 && p.going(); time.Sleep(thinkTime) {
		host := pick(random, p.cluster.Hosts()).ID
		if p.hosts[host] == nil {
			p.hosts[host] = p.plain(host)
		}
		reply, err := p.hosts[host].forwarded(readTime, "ONCE", fmt.Sprint(id+1), seq, seq, "0", "INCRBY", key, "1")
		if how, err := outcomeOf(reply, err); err != nil {
			p.broke(Once, "host %d answered add %s to %s with %v", host, seq, key, err)
		} else if how == answered {
			checkSum(p.record, key, reply.Int(), p.sums[i])
			p.reach("clients: writes repeated after their answer", answers)
			answers++
		}
	}
}

func (p *repeater) close() {
	for _, c := range p.hosts {
		c.close()
	}
}
