package witness

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"
)

// Load says what Record sends.
type Load struct {
	Addr         string // any host's client address
	Seed         uint64
	Think        time.Duration // a client's mean wait between requests
	LargeThink   time.Duration // the same between large values
	PipedThink   time.Duration // and between pipelines
	BallastBytes int           // written first, so that copies and snapshots take long enough to be hit
	FloodGap     time.Duration // between the writes of a flood, in each group that it hits
	Flooding     func() bool   // whether the flood is on just now
	OnReady      func()        // called once the ballast is in
}

type group struct {
	index   int
	tag     string // a hash tag that leads to this group
	members []string

	mu   sync.Mutex
	keys map[string]bool   // every key that a write was sent for
	seen map[string]string // a recent value of each object, for CAS to expect
}

type recorder struct {
	start time.Time
	mu    sync.Mutex
	out   *json.Encoder
	err   error
}

// now follows the monotonic clock, so a step of the wall clock reorders nothing.
func (r *recorder) now() int64 { return r.start.UnixNano() + int64(time.Since(r.start)) }

func (r *recorder) write(a *Attempt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = r.out.Encode(a)
	}
}

// Record runs two ordinary clients for each replica of each group, and those of streams.go,
// until ctx ends. It then reads every key back from every replica. The service must hold no keys.
func Record(ctx context.Context, load Load, history io.Writer) error {
	groups, err := discover(load.Addr)
	if err != nil {
		return fmt.Errorf("asking %s for the groups: %w", load.Addr, err)
	}
	rec := &recorder{start: time.Now(), out: json.NewEncoder(history)}
	var clients []*client
	for _, g := range groups {
		for i := range 2 * len(g.members) {
			random := rand.New(rand.NewPCG(load.Seed, uint64(len(clients))))
			clients = append(clients, newClient(rec, g, g.members[i/2], i%2 == 1, random))
		}
	}
	ballast := load.BallastBytes / len(clients)
	add := func(g *group, home, stream string, roams bool) {
		c := newClient(rec, g, home, roams, rand.New(rand.NewPCG(load.Seed, uint64(len(clients)))))
		c.stream, clients = stream, append(clients, c)
	}
	for _, g := range groups {
		add(g, g.members[0], streamPiped, true)
		for i, home := range g.members {
			add(g, home, streamLarge, (g.index+i)%2 == 0)
		}
	}
	each := func(do func(*client)) {
		var wg sync.WaitGroup
		for _, c := range clients {
			wg.Go(func() { do(c) })
		}
		wg.Wait()
	}
	each(func(c *client) {
		if c.stream == "" {
			c.ballast(ctx, ballast)
		}
	})
	load.OnReady()
	var floods sync.WaitGroup
	for i := 0; i < len(groups); i += 2 {
		floods.Go(func() { flood(ctx, rec, groups[i], load) })
	}
	each(func(c *client) {
		switch c.stream {
		case streamLarge:
			c.runLarge(ctx, load.LargeThink)
		case streamPiped:
			c.runPiped(ctx, load.PipedThink)
		default:
			c.run(ctx, load.Think)
		}
	})
	floods.Wait()
	each((*client).readBack)
	return rec.err
}

func discover(addr string) ([]*group, error) {
	l := &line{addr: addr}
	defer l.close()
	slots, err := l.do("CLUSTER", "SLOTS")
	if err != nil {
		return nil, err
	}
	if len(slots.items) == 0 {
		return nil, fmt.Errorf("it knows none: %s", slots.text)
	}
	var groups []*group
	for i, shard := range slots.items {
		g := &group{index: i + 1, keys: map[string]bool{}, seen: map[string]string{}}
		for _, member := range shard.items[2:] {
			g.members = append(g.members, member.items[0].text+":"+member.items[1].text)
		}
		for n := 0; g.tag == ""; n++ {
			tag := "{" + strconv.Itoa(n) + "}"
			slot, err := l.do("CLUSTER", "KEYSLOT", tag)
			if err != nil {
				return nil, err
			}
			if s := number(slot.text); number(shard.items[0].text) <= s && s <= number(shard.items[1].text) {
				g.tag = tag
			}
		}
		groups = append(groups, g)
	}
	return groups, nil
}

// number reads a decimal; nil counts as zero, as it does for INCRBY.
func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}
