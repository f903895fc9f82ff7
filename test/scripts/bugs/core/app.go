//go:build ignore

// A counter on the public API. Each process is one host, and takes orders over HTTP on loopback.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/statemachine"
)

var (
	id       = flag.Uint64("id", 0, "this host")
	hosts    = flag.Uint64("hosts", 3, "how many there are")
	base     = flag.Uint64("base", 0, "the first port")
	dir      = flag.String("dir", "", "the data folder")
	runtime  = flag.String("runtime", "", "the runtime folder")
	anchor   = flag.String("anchor", "", "Config.AnchorDir")
	shared   = flag.String("shared", "", "the folder for the record, and for the files that cut links")
	level    = flag.Uint("level", 1, "Kind.Level")
	keep     = flag.Int64("keep", 0, "Config.KeepLogBytes")
	bulk     = flag.Int("bulk", 0, "extra bytes in each snapshot")
	skew     = flag.Duration("skew", 0, "how wrong this host's clock is")
	timeout  = flag.Duration("timeout", 0, "Config.ElectionTimeout")
	prefer   = flag.Bool("prefer", false, "Config.PreferLeading")
	shards   = flag.Int("shards", 0, "Config.Shards")
	recorded = flag.Bool("record", false, "write down each command that is applied")
	record   *os.File
)

func exists(path string) bool { _, err := os.Stat(path); return err == nil }

// trouble makes a call hang while the file hang-CALL is in the data folder, and fail while fail-CALL is.
func trouble(call string) error {
	for exists(*dir + "/hang-" + call) {
		time.Sleep(10 * time.Millisecond)
	}
	if exists(*dir + "/fail-" + call) {
		return errors.New("input/output error")
	}
	return nil
}

type state struct {
	N     uint64
	Stamp afloat.Stamp
}

type counter struct {
	mu sync.Mutex
	state
	group   afloat.GroupID
	path    string
	lags    bool // the file is written only now and then
	durable afloat.Stamp
}

func (c *counter) save() error {
	if c.path == "" {
		return nil
	}
	b, _ := json.Marshal(c.state)
	if err := os.WriteFile(c.path+".new", b, 0o600); err != nil {
		return err
	}
	c.durable = c.Stamp
	return os.Rename(c.path+".new", c.path)
}

// Apply counts each command. A command that is a number asks for so many spaces behind its result.
func (c *counter) Apply(batch []*afloat.Command) error {
	if err := trouble("apply"); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var lines []byte
	for _, cmd := range batch {
		c.N++
		name, _, _ := strings.Cut(string(cmd.Data), " ")
		pad, _ := strconv.Atoi(name)
		cmd.Result, c.Stamp = []byte(fmt.Sprint(c.N, strings.Repeat(" ", pad))), cmd.Stamp
		lines = fmt.Appendln(lines, "A", c.group, c.N, name, cmd.Index, max(0, cmd.Time.UnixMicro()), cmd.Level, time.Now().UnixMicro())
	}
	if *recorded {
		record.Write(lines)
	}
	if c.lags && rand.N(20) != 0 {
		return nil
	}
	return c.save()
}

// Query gives the count. A query that is a number asks for so many spaces behind it, and one that is a duration takes that long.
func (c *counter) Query(_ context.Context, q []byte) ([]byte, error) {
	err := trouble("query")
	pad, _ := strconv.Atoi(string(q))
	if takes, err := time.ParseDuration(string(q)); err == nil {
		time.Sleep(takes)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return []byte(fmt.Sprint(c.N, strings.Repeat(" ", pad))), err
}

func (c *counter) Snapshot(afloat.Point) func(io.Writer) error {
	n := c.N
	return func(w io.Writer) error {
		_, err := fmt.Fprintln(w, n)
		if err == nil {
			_, err = io.CopyN(w, rand.NewChaCha8([32]byte{}), int64(*bulk))
		}
		return errors.Join(err, trouble("snapshot"))
	}
}

func (c *counter) Restore(at afloat.Point, r io.Reader) error {
	var n uint64
	_, err := fmt.Fscan(r, &n)
	if err == nil {
		_, err = io.Copy(io.Discard, r)
	}
	if err = errors.Join(err, trouble("restore")); err != nil {
		return err
	}
	c.state = state{n, at.Stamp}
	return c.save()
}

func kinds() (all []afloat.Kind) {
	path := func(g afloat.GroupID) string { return fmt.Sprint(*dir, "/counter-", g) }
	for _, name := range []string{"memory", "memory-concurrent", "disk", "disk-concurrent", "disk-lags", "disk-copied"} {
		k := afloat.Kind{Name: name, Level: uint16(*level), ReserveLevel: 1, ConcurrentQueries: strings.HasSuffix(name, "concurrent")}
		if strings.HasPrefix(name, "memory") {
			k.New = func(g afloat.GroupID) afloat.StateMachine { return &counter{group: g} }
			all = append(all, k)
			continue
		}
		k.Open = func(g afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
			c := &counter{group: g, path: path(g), lags: name == "disk-lags"}
			if b, err := os.ReadFile(c.path); err == nil && json.Unmarshal(b, &c.state) != nil {
				return nil, afloat.Stamp{}, afloat.ErrStateDamaged
			}
			c.durable = c.Stamp
			return c, c.Stamp, trouble("open")
		}
		if name != "disk-copied" {
			k.Sync = func(sm afloat.StateMachine, at afloat.Point) (afloat.Stamp, error) {
				c := sm.(*counter)
				if err := trouble("sync"); err != nil {
					return afloat.Stamp{}, err
				}
				c.mu.Lock()
				defer c.mu.Unlock()
				if c.lags && c.durable != c.Stamp && c.durable != (afloat.Stamp{}) && rand.N(3) != 0 {
					return c.durable, statemachine.ErrLags
				}
				c.Stamp = at.Stamp
				return at.Stamp, c.save()
			}
		}
		k.SetAside = func(g afloat.GroupID) error {
			if err := os.Rename(path(g), fmt.Sprint(path(g), ".aside-", time.Now().UnixNano())); !errors.Is(err, os.ErrNotExist) {
				return err
			}
			return nil
		}
		k.Close = func(sm afloat.StateMachine, removed bool) {
			if removed {
				os.Remove(sm.(*counter).path)
			}
		}
		all = append(all, k)
	}
	return all
}

// link is a connection that carries nothing while the file cut-A-B is in the shared folder.
type link struct {
	net.Conn
	to     uint64
	closed atomic.Bool
}

func (l *link) wait(from, to uint64) {
	for exists(fmt.Sprint(*shared, "/cut-", from, "-", to)) && !l.closed.Load() {
		time.Sleep(5 * time.Millisecond)
	}
}
func (l *link) Write(b []byte) (int, error) { l.wait(*id, l.to); return l.Conn.Write(b) }
func (l *link) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b)
	l.wait(l.to, *id)
	return n, err
}
func (l *link) Close() error { l.closed.Store(true); return l.Conn.Close() }

func start(config afloat.Config, file string) (*afloat.Host, *route.Client, error) {
	if file == "" {
		h, err := afloat.Start(config)
		return h, nil, err
	}
	cluster, err := fleet.LoadCluster(file)
	if err != nil {
		return nil, nil, err
	}
	config.Peers = nil
	agent, err := fleet.Start(config, fleet.Options{Cluster: cluster})
	if err != nil {
		return nil, nil, err
	}
	return agent.Host(), route.Serve(agent, nil), nil
}

func main() {
	cuts := flag.Bool("cuts", false, "dial through links that can be cut")
	file := flag.String("cluster", "", "run in the fleet of this cluster file")
	flag.Parse()
	record, _ = os.OpenFile(fmt.Sprint(*shared, "/record-", *id), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	config := afloat.Config{ID: afloat.HostID(*id), Dir: *dir + "/store", RuntimeDir: *runtime, AnchorDir: *anchor, Peers: map[afloat.HostID]string{}, Kinds: kinds(),
		KeepLogBytes: *keep, ElectionTimeout: *timeout, PreferLeading: *prefer, Shards: *shards, Clock: func() time.Time { return time.Now().Add(*skew) }}
	for i := uint64(1); i <= *hosts; i++ {
		config.Peers[afloat.HostID(i)] = fmt.Sprint("127.0.0.1:", *base+i)
	}
	if *cuts {
		config.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			if err != nil {
				return nil, err
			}
			return &link{Conn: c, to: uint64(c.RemoteAddr().(*net.TCPAddr).Port) - *base}, nil
		}
	}
	h, router, err := start(config, *file)
	if err != nil {
		log.Fatal(err)
	}
	go func() { io.Copy(io.Discard, os.Stdin); os.Exit(0) }() // it ends with whoever started it
	log.Fatal(http.ListenAndServe(fmt.Sprint("127.0.0.1:", *base+50+*id), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var in struct {
			Group           afloat.GroupID
			Seconds, Skip   float64
			Kind, Data      string
			Hosts           []afloat.HostID
			To              afloat.HostID
			Change          afloat.Change
			Level           [2]uint16
			Index           uint64
			Count, Pad      int
			Timed, Compress bool
			Never, On       bool
			ID              afloat.RequestID
		}
		json.NewDecoder(r.Body).Decode(&in)
		ctx, g := context.Background(), h.Group(in.Group)
		if in.Seconds > 0 {
			var cancel func()
			ctx, cancel = context.WithTimeout(ctx, time.Duration(in.Seconds*1e9))
			defer cancel()
		}
		var out any
		var err error
		var res afloat.Result
		request := afloat.Request{Command: []byte(in.Data + strings.Repeat(" ", in.Pad)), Level: in.Level[1], Timed: in.Timed, Compress: in.Compress, ID: in.ID}
		switch r.URL.Path[1:] {
		case "init":
			err = h.Init(ctx)
		case "create":
			_, err = h.CreateGroup(ctx, afloat.NewGroup{ID: in.Group, Kind: in.Kind, Founders: in.Hosts, Level: afloat.Level{Protocol: in.Level[0], App: in.Level[1]}, NeverServed: in.Never})
		case "write":
			for i := 0; i < max(1, in.Count) && err == nil; i++ {
				res, err = g.Do(ctx, request)
			}
		case "session":
			for i := 0; i < max(1, in.Count) && err == nil; i++ {
				res, err = g.NewSession().Do(ctx, request)
			}
		case "route":
			res, err = router.Do(ctx, in.Group, request)
		case "prepare":
			request, err = g.NewSession().Prepare(ctx, request)
			out = request.ID
		case "read":
			res.Data, err = g.Read(ctx, []byte(in.Data))
		case "peek":
			res, err = g.PeekAfter(ctx, in.Index, []byte(in.Data))
		case "now":
			out, err = g.Now(ctx)
		case "confirm":
			out, err = g.ConfirmLeadership(ctx, 0)
		case "status":
			out, err = g.Status(ctx)
		case "groups":
			out, err = h.Groups(ctx)
		case "host":
			out, err = h.Status(ctx)
		case "change":
			err = g.Change(ctx, in.Change)
		case "transfer":
			err = g.Transfer(ctx, in.To)
		case "upgrade":
			err = g.Upgrade(ctx, afloat.Level{Protocol: in.Level[0], App: in.Level[1]})
		case "snapshot":
			err = g.Snapshot(ctx)
		case "dissolve":
			err = g.Dissolve(ctx)
		case "recover":
			err = g.Recover(ctx)
		case "probation":
			err = g.SetProbation(ctx, in.On)
		case "insist": // a client that sends its write again after each refusal
			for res, err = g.Do(ctx, request); errors.Is(err, afloat.ErrNotApplied) && ctx.Err() == nil; res, err = g.Do(ctx, request) {
				time.Sleep(time.Millisecond)
			}
		case "flood":
			out = flood(ctx, in.Count, in.Skip, func() error { _, err := g.Do(context.Background(), request); return err })
		case "flood-reads":
			out = flood(ctx, in.Count, in.Skip, func() error { _, err := g.Read(context.Background(), []byte(in.Data)); return err })
		case "accept":
			if err = h.Accept(ctx); errors.Is(err, afloat.ErrOldDisk) { // the newer disk is gone for good
				err = h.AcceptOld(ctx)
			}
		case "vouch":
			err = h.Vouch(ctx)
		case "drain":
			err = h.Drain(ctx)
		case "undrain":
			err = h.Undrain(ctx)
		case "close":
			err = h.Close()
		case "load":
			load(h, in.Count, in.Seconds)
		}
		if res.Data != nil {
			out, _ = strconv.Atoi(strings.TrimSpace(string(res.Data)))
		}
		answer := map[string]any{"out": out, "index": res.Index}
		if err != nil {
			answer["err"], answer["not_applied"] = err.Error(), errors.Is(err, afloat.ErrNotApplied)
			answer["unknown"] = errors.Is(err, afloat.ErrUnknown)
		}
		json.NewEncoder(w).Encode(answer)
	})))
}

// load runs a few clients for each group, and writes down what they get. A group is busy in some stretches of time, and idle in others.
func load(h *afloat.Host, groups int, seconds float64) {
	end := time.Now().Add(time.Duration(seconds * 1e9))
	for n := 1; n <= groups; n++ {
		g := h.Group(afloat.GroupID(n))
		session := g.NewSession()
		for range 2 {
			go func() {
				var seen uint64
				for time.Now().Before(end) {
					time.Sleep(rand.N(60 * time.Millisecond))
					if exists(*shared + fmt.Sprint("/idle-", n)) {
						continue
					}
					name := fmt.Sprintf("w%x", rand.Uint64())
					request := afloat.Request{Command: []byte(name + strings.Repeat(" ", []int{0, 0, 0, 100, 100, 3000, 3000, 40000}[rand.N(8)])), Timed: rand.N(4) == 0, Compress: rand.N(4) == 0}
					ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
					op, began, given := "WWSSRRPQC"[rand.N(9)], time.Now(), uint64(0)
					var res afloat.Result
					var err error
					switch op {
					case 'W':
						res, err = g.Do(ctx, request)
					case 'S':
						res, err = session.Do(ctx, request)
					case 'R':
						res.Data, err = g.Read(ctx, nil)
					case 'P':
						res, err = g.Peek(ctx, nil)
					case 'Q':
						given = seen
						res, err = g.PeekAfter(ctx, seen, nil)
					case 'C':
						res.Index, err = g.ConfirmLeadership(ctx, 0)
					}
					cancel()
					outcome := "ok"
					switch {
					case err == nil && op != 'C':
						seen = max(seen, res.Index)
					case err == nil:
					case errors.Is(err, afloat.ErrNoReplica) && (op != 'W' && op != 'S' || errors.Is(err, afloat.ErrNotApplied)):
						time.Sleep(300 * time.Millisecond)
						fallthrough
					case errors.Is(err, afloat.ErrNotApplied):
						outcome = "no"
					case errors.Is(err, afloat.ErrResultLost):
						outcome = "lost"
					case errors.Is(err, afloat.ErrUnknown):
						outcome = "unknown"
					default:
						outcome = "other"
					}
					fmt.Fprintln(record, string(op), n, name, began.UnixMicro(), time.Now().UnixMicro(), outcome, "0"+strings.TrimSpace(string(res.Data)), res.Index, given, err)
				}
			}()
		}
	}
}

// flood has so many clients make a call again and again, and counts the outcomes of those that begin after skip seconds. A client that is refused waits 20 ms.
func flood(ctx context.Context, clients int, skip float64, call func() error) map[string]int {
	from := time.Now().Add(time.Duration(skip * 1e9))
	var mu sync.Mutex
	var all sync.WaitGroup
	counts := map[string]int{}
	for range clients {
		all.Go(func() {
			for ctx.Err() == nil {
				began := time.Now()
				err := call()
				outcome := "done"
				if errors.Is(err, afloat.ErrBusy) {
					outcome = "busy"
				} else if errors.Is(err, afloat.ErrUnavailable) {
					outcome = "timed_out"
				} else if err != nil {
					outcome = err.Error()
				}
				if mu.Lock(); began.After(from) {
					counts[outcome]++
					counts["longest_ms"] = max(counts["longest_ms"], int(time.Since(began).Milliseconds()))
				}
				mu.Unlock()
				if err != nil || clients == 1 {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	all.Wait()
	return counts
}
