package kv

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// faultyRelay carries one connection. Like a real network it keeps each direction's bytes in order, but it
// delays them, ends either direction at any byte, falls silent, and delivers requests after the client has gone.
func faultyRelay(ctx context.Context, addr string, calm *atomic.Bool, life context.Context) (net.Conn, error) {
	if !calm.Load() && rand.IntN(20) == 0 {
		return nil, errors.New("refused by the relay")
	}
	far, err := dialTCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	near, client := net.Pipe()
	pause := func(d time.Duration) {
		select {
		case <-time.After(d):
		case <-life.Done():
		}
	}
	carry := func(from, to net.Conn) {
		queue := make(chan []byte, 4096)
		go func() {
			defer close(queue)
			for {
				b := make([]byte, 1+rand.IntN(2000))
				n, err := from.Read(b)
				if queue <- b[:n]; err != nil {
					return
				}
			}
		}()
		for b := range queue {
			switch dice := rand.IntN(2000); {
			case calm.Load() || len(b) == 0:
			case dice < 4: // cut at any byte
				_, _ = to.Write(b[:rand.IntN(len(b)+1)])
				_, _ = near.Close(), far.Close()
			case dice < 8: // the client sees the end, and what is under way arrives later
				_ = near.Close()
				pause(rand.N(time.Second))
			case dice < 12:
				pause(rand.N(time.Second))
			case dice < 60:
				pause(rand.N(20 * time.Millisecond))
			}
			_, _ = to.Write(b)
		}
		pause(20 * time.Millisecond)
		_ = to.Close()
	}
	go carry(near, far)
	go carry(far, near)
	return client, nil
}

// It runs for the time in AFLOAT_STRESS, such as 60s.
func TestTheClientKeepsItsWordThroughAFaultyNetwork(t *testing.T) {
	t.Parallel()
	span, err := time.ParseDuration(os.Getenv("AFLOAT_STRESS"))
	if err != nil {
		t.Skip("set AFLOAT_STRESS to a duration")
	}
	s := newService(t, ServerOptions{})
	var calm, stop atomic.Bool
	var clients [4]atomic.Pointer[Client]
	addrs := []string{s.topology.Hosts[1], s.topology.Hosts[2]}
	connect := func() *Client {
		ctx, cancel := context.WithTimeout(t.Context(), giveUpTime)
		defer cancel()
		c, err := Dial(ctx, ClientOptions{
			Addrs: addrs, Patience: []time.Duration{0, 8 * time.Millisecond, 40 * time.Millisecond}[rand.IntN(3)],
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				return faultyRelay(ctx, addr, &calm, t.Context())
			},
		})
		if err != nil {
			panic(err)
		}
		return c
	}
	for i := range clients {
		clients[i].Store(connect())
	}

	// Each write has a key and an amount of its own, so the key tells how often it counted, and the reply whose it is.
	type write struct {
		key    string
		amount int64
		err    error
	}
	var mu sync.Mutex
	var writes []write
	var next, reads, slowest atomic.Int64
	var running sync.WaitGroup
	run := func(op Op) (reply Reply, err error) {
		limit := []time.Duration{time.Millisecond, 10 * time.Millisecond, 300 * time.Millisecond, time.Hour, time.Hour}[rand.IntN(5)]
		ctx, cancel := context.WithTimeout(context.Background(), limit/2+rand.N(limit))
		defer cancel()
		c, began, done := clients[rand.IntN(len(clients))].Load(), time.Now(), make(chan outcome, 1)
		var calls atomic.Int32
		if rand.IntN(2) == 0 {
			go func() { r, err := c.Do(ctx, op); done <- outcome{r, err} }()
		} else {
			c.Submit(ctx, op, func(r Reply, err error) {
				if calls.Add(1) > 1 {
					panic("called back twice")
				}
				done <- outcome{r, err}
			})
		}
		select {
		case o := <-done:
			slowest.Store(max(slowest.Load(), int64(time.Since(began))))
			return o.Reply, o.err
		case <-time.After(giveUpTime):
			t.Errorf("a call with a limit of %v never returned", limit)
			return Reply{}, afloat.ErrUnknown
		}
	}
	for range 96 {
		running.Go(func() {
			for !stop.Load() && next.Load() < 400_000 {
				n := next.Add(1)
				w := write{key: fmt.Sprint("k", n), amount: n}
				var reply Reply
				if reply, w.err = run(IncrBy(w.key, n)); w.err == nil && reply.N != n {
					t.Errorf("adding %d to nothing gave %d", n, reply.N)
				}
				if w.err != nil && errors.Is(w.err, afloat.ErrUnknown) == errors.Is(w.err, afloat.ErrNotApplied) && !errors.Is(w.err, afloat.ErrResultLost) {
					t.Errorf("an error of no class, or of two: %v", w.err)
				}
				mu.Lock()
				writes = append(writes, w)
				mu.Unlock()
				if w.err == nil {
					if reply, err := run(Get(w.key)); err == nil && reads.Add(1) > 0 && string(reply.Value) != strconv.FormatInt(n, 10) {
						t.Errorf("%s reads %q", w.key, reply.Value)
					}
				}
			}
		})
	}
	running.Go(func() {
		for !stop.Load() {
			time.Sleep(rand.N(time.Second))
			_ = clients[rand.IntN(len(clients))].Swap(connect()).Close()
		}
	})
	// Other clients, more than a group remembers, come in waves.
	crowd := s.goRedis()
	var strangers atomic.Int64
	running.Go(func() {
		for ; !stop.Load(); time.Sleep(rand.N(2 * time.Second)) {
			c, key := connect(), fmt.Sprint("crowd", rand.IntN(100))
			_, _, _ = c.Get(s.context(), key)
			route := c.routeOf(Slot(key))
			_ = c.Close()
			after := route.Index()
			pipe := crowd.Pipeline()
			for i := range 4500 {
				pipe.Do(t.Context(), "TAG", i, "ONCE", 1+rand.Uint64()>>1, 1, 0, after, "INCRBY", key, 1)
			}
			_, _ = pipe.Exec(s.context())
			strangers.Add(4500)
		}
	})
	restarts := 0
	for began := time.Now(); time.Since(began) < span && !t.Failed(); restarts++ {
		time.Sleep(rand.N(2 * time.Second))
		id := afloat.HostID(1 + rand.IntN(4))
		if rand.IntN(2) == 0 {
			_ = s.hosts[id].Drain(s.context())
		} else {
			cut(s.servers[id])
			s.must(s.hosts[id].Close())
		}
		s.must(errors.Join(s.servers[id].Shutdown(s.context()), s.hosts[id].Close()))
		time.Sleep(rand.N(500 * time.Millisecond))
		s.start(id, listen(t, s.peers[id]), listen(t, s.topology.Hosts[id]))
	}
	stop.Store(true)
	running.Wait()
	calm.Store(true)
	for i := range clients {
		_ = clients[i].Load().Close()
	}
	time.Sleep(3 * time.Second) // for what the relays still hold

	auditor, tally := s.dial(ClientOptions{}), map[string]int{}
	for part := range 64 {
		running.Go(func() {
			for i := part; i < len(writes); i += 64 {
				w := writes[i]
				value, found, err := auditor.Get(t.Context(), w.key)
				class := "unknown"
				switch {
				case err != nil:
					t.Error(err)
				case found && string(value) != strconv.FormatInt(w.amount, 10):
					t.Errorf("%s holds %s, after %v", w.key, value, w.err)
				case w.err == nil || errors.Is(w.err, afloat.ErrResultLost):
					if class = "acknowledged"; !found {
						t.Errorf("%s is lost", w.key)
					}
				case errors.Is(w.err, afloat.ErrNotApplied):
					if class = "not applied"; found {
						t.Errorf("%s was applied, after %v", w.key, w.err)
					}
				case !errors.Is(w.err, context.DeadlineExceeded) && !errors.Is(w.err, ErrClosed):
					class = "unknown before its time"
				}
				mu.Lock()
				tally[class]++
				mu.Unlock()
			}
		})
	}
	running.Wait()
	t.Logf("%v; %d reads, %d restarts, %d other clients; the slowest call took %v", tally, reads.Load(), restarts, strangers.Load(), time.Duration(slowest.Load()))
}
