//go:build ignore

package main

// The clients of the Redis service.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lib "github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/kv"
	"github.com/redis/go-redis/v9"
)

var (
	record              []*op
	withIDs             []*op // answered writes whose ids may be sent again at any time
	stopLoad, hush      atomic.Bool
	pace                atomic.Int64 // most microseconds between a client's commands
	clients             sync.WaitGroup
	serial              atomic.Int64
	commitAt, committed = never, never
	noise               = func() string { b := make([]byte, 2<<20); rand.NewChaCha8([32]byte{}).Read(b); return string(b) }()
	sideDoor            = &host{id: -9} // `afloat door` beside the clients, at 10.77.0.1, which no fault hits
	stalls              [][2]time.Duration
)

func broke(p int, f string, a ...any) {
	count(fmt.Sprint("BROKEN ", p))
	found("promise %d: %s", p, fmt.Sprintf(f, a...))
}
func keep(ops ...*op) { mu.Lock(); record = append(record, ops...); mu.Unlock() }

func watchStalls() {
	for {
		from := now()
		if time.Sleep(10 * time.Millisecond); now()-from > 100*time.Millisecond {
			mu.Lock()
			stalls = append(stalls, [2]time.Duration{from, now() - from})
			mu.Unlock()
		}
	}
}
func longestStall(from, to time.Duration) (d time.Duration) {
	for _, s := range stalls {
		if s[0] > from && s[0] < to {
			d = max(d, s[1])
		}
	}
	return d
}

// moods makes the load uneven: rushes, ordinary times, and lulls in which most groups go to sleep.
func moods() {
	for !stopLoad.Load() {
		pace.Store(int64(*think * 1e6 * []float64{.15, 1, 1, 1, 5, 100}[rand.IntN(6)]))
		nap(1, 5)
	}
}

// breathe waits for a client's next turn, and says whether there is one.
func breathe() bool {
	share := rand.Float64()
	for from := now(); !stopLoad.Load(); {
		left := time.Duration(share*float64(pace.Load()))*time.Microsecond - (now() - from)
		if hush.Load() {
			left = 5 * time.Millisecond
		} else if left <= 0 {
			return true
		}
		time.Sleep(min(left, 50*time.Millisecond))
	}
	return false
}

// The record holds a value's name, "serial.size", from which all its bytes follow.
func expand(name string) string {
	var id, size int
	if fmt.Sscanf(name, "%d.%d", &id, &size); size > 1<<20 || size < 0 || id < 0 {
		return ""
	} else if id%2 == 0 {
		return name + "|" + strings.Repeat("z", size)
	}
	return name + "|" + noise[id%(1<<20):][:size]
}
func (o *op) saw(v string) {
	if o.Out, _, _ = strings.Cut(v, "|"); o.Key[0] != 'c' && v != "" && expand(o.Out) != v {
		o.Out = "garbled"
	}
	o.Out = strings.Clone(o.Out)
}
func (o *op) name(side int) string {
	if o.Key[0] == 'c' {
		return o.Key
	}
	return fmt.Sprint("{", o.Key, "}", side)
}

func (o *op) words() []string {
	switch key := o.name(o.Side); o.Verb {
	case "nx":
		return []string{"SET", key, expand(o.Arg), "NX"}
	case "cas":
		return []string{"SET", key, expand(o.Arg), "IFEQ", expand(o.Old)}
	case "set":
		return []string{"SET", key, expand(o.Arg)}
	case "mset":
		return []string{"MSET", o.name(0), expand(o.Arg), o.name(1), expand(o.Arg)}
	case "del2":
		return []string{"DEL", o.name(0), o.name(1)}
	default:
		return []string{strings.ToUpper(o.Verb), key}
	}
}
func encode(b []byte, words ...string) []byte {
	b = fmt.Appendf(b, "*%d\r\n", len(words))
	for _, w := range words {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(w), w)
	}
	return b
}

type conn struct {
	net.Conn
	in     *bufio.Reader
	opened time.Duration
}

// exchange sends some commands as one pipeline, and fills in their outcomes.
func (c *conn) exchange(at *host, direct bool, ops ...*op) {
	var b []byte
	for _, o := range ops {
		o.Host, o.Fate, o.Err, o.Out, o.Ret = at.id, 'n', "unsent", "", now()
	}
	if c.opened < time.Duration(at.doorLost.Load()) {
		c.drop()
	}
	if c.Conn == nil {
		c.opened = now()
		k, err := net.DialTimeout("tcp", at.addr(), 500*time.Millisecond)
		if err != nil {
			nap(.02, .05)
			return
		}
		if c.Conn, c.in = k, bufio.NewReader(k); direct {
			b = []byte(kv.DirectMark)
		} else if ops[0].Via == "noresend" {
			k.SetReadDeadline(time.Now().Add(7 * time.Second))
			k.Write(encode(nil, "AUTH", "no-resend", "any"))
			if _, err := c.in.ReadString('\n'); err != nil {
				c.drop()
				return
			}
		}
	}
	for i, o := range ops {
		w := o.words()
		if at := 1 + min(i, 1); o.ID != nil {
			w = slices.Concat([]string{"ONCE"}, o.ID, w)
		} else if o.Via != "bare" && o.Via != "noresend" && o.Via != "once" { // the mark that a wrapper sets
			w[0] = w[0][:at] + strings.ToLower(w[0][at:at+1]) + w[0][at+1:]
		}
		b = encode(b, w...)
	}
	go c.Conn.Write(b)
	var err error
	for _, o := range ops {
		var line string
		if err == nil {
			c.SetReadDeadline(time.Now().Add(7 * time.Second))
			line, err = c.in.ReadString('\n')
		}
		line, o.Fate, o.Err = strings.TrimSpace(line), 'y', ""
		if n, _ := strconv.Atoi(strings.TrimPrefix(line, "$")); err == nil && line[0] == '$' && n >= 0 {
			v := make([]byte, n+2)
			if _, err = io.ReadFull(c.in, v); err == nil {
				o.saw(string(v[:n]))
			}
		}
		switch o.Ret = now(); {
		case err != nil:
			o.Fate, o.Err = '?', map[bool]string{true: "silent", false: "broken"}[strings.Contains(err.Error(), "timeout")]
		case strings.HasPrefix(line, "-UNKNOWN"), strings.HasPrefix(line, "-RESULTLOST"):
			o.Fate, o.Err = '?', line[1:]
		case line[0] == '-':
			o.Fate, o.Err = 'n', line[1:]
		case line[0] == ':':
			o.Out = line[1:]
		case o.Verb != "get":
			o.Out = map[bool]string{true: "1", false: "0"}[line == "+OK"]
		}
	}
	if err != nil {
		c.drop()
	}
}
func (c *conn) drop() {
	if c.Conn != nil {
		c.Close()
		c.Conn = nil
	}
}

func viaGo(c *kv.Client, o *op) {
	ctx, cancel := context.WithTimeout(context.Background(), []time.Duration{8 * time.Second, time.Duration(rand.IntN(20000)) * time.Microsecond}[map[bool]int{true: 1}[o.Via == "hasty"]])
	defer cancel()
	if o.Verb == "del2" {
		o.Verb = "del"
	}
	key, v := o.name(o.Side), []byte(expand(o.Arg))
	r, err := c.Do(ctx, map[string]func() kv.Op{
		"get": func() kv.Op { return kv.Get(key) }, "del": func() kv.Op { return kv.Del(key) }, "incr": func() kv.Op { return kv.IncrBy(key, 1) },
		"set": func() kv.Op { return kv.Set(key, v) }, "nx": func() kv.Op { return kv.SetNX(key, v) },
		"mset": func() kv.Op { return kv.MSet(map[string][]byte{o.name(0): v, o.name(1): v}) },
		"cas":  func() kv.Op { return kv.CompareAndSwap(key, []byte(expand(o.Old)), v) }}[o.Verb]())
	switch o.Ret, o.Fate = now(), 'y'; {
	case err != nil:
		o.Fate, o.Err = map[bool]byte{true: 'n', false: '?'}[errors.Is(err, lib.ErrNotApplied)], "kv: "+err.Error()
	case o.Verb == "get":
		o.saw(string(r.Value))
	case o.Verb == "incr":
		o.Out = fmt.Sprint(r.N)
	default:
		o.Out = map[bool]string{true: "1", false: "0"}[r.OK]
	}
}

// viaLib uses the real go-redis, wrapped, with its default options.
func viaLib(c redis.UniversalClient, o *op) {
	var words []any
	for _, w := range o.words() {
		words = append(words, w)
	}
	v, err := c.Do(context.Background(), words...).Result()
	_, refused := errors.AsType[redis.Error](err)
	switch o.Ret, o.Fate = now(), 'y'; {
	case err == redis.Nil:
		o.Out = map[bool]string{false: "0"}[o.Verb == "get"]
	case err != nil:
		o.Fate, o.Err = map[bool]byte{true: 'n', false: '?'}[refused && !strings.Contains(err.Error(), "UNKNOWN") && !strings.Contains(err.Error(), "RESULTLOST") && !errors.Is(err, goredis.ErrUnknown)], "lib: "+err.Error()
	case o.Verb == "get":
		o.saw(v.(string))
	case v == "OK":
		o.Out = "1"
	default:
		o.Out = fmt.Sprint(v)
	}
}

func dialGo() *kv.Client {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var addrs []string
	for _, h := range live() {
		addrs = append(addrs, h.addr())
	}
	c, err := kv.Dial(ctx, kv.ClientOptions{Addrs: addrs})
	must(err)
	return c
}

// Half of all traffic goes to two keys of each kind, and a few keys are very cold. Pairs are renewed every 4 s, which keeps their check short.
func draw(via string, known map[string]string) *op {
	k := rand.IntN([]int{2, 2, 8, 48}[rand.IntN(4)])
	if rand.IntN(2) == 0 {
		return &op{Via: via, Key: fmt.Sprint("c", k), Verb: []string{"incr", "incr", "get"}[rand.IntN(3)], Call: now()}
	}
	o := &op{Via: via, Key: fmt.Sprint("r", k, "-", int(now().Seconds())/4), Side: rand.IntN(2), Call: now(),
		Verb: strings.Fields("get get get get get set set cas cas cas nx del del2 mset")[rand.IntN(14)]}
	if size := rand.IntN(100); o.Verb != "get" && o.Verb != "del" && o.Verb != "del2" {
		if r := rand.IntN(4000); r == 0 {
			size = 900 << 10
		} else if r < 60 {
			size = rand.IntN(20_000)
		}
		o.Arg = fmt.Sprint(serial.Add(1), ".", size)
	}
	if o.Verb == "cas" {
		o.Old = known[o.name(o.Side)]
	}
	return o
}

// A caller has a connection to every door and every host.
type caller struct {
	conns [2][32]conn
	id    string
	seq   int
	after map[string]string
}

func (c *caller) send(at *host, direct bool, ops ...*op) {
	c.conns[map[bool]int{true: 1}[direct]][max(at.id, 0)].exchange(at, direct, ops...)
}
func anyHost() *host { hs := live(); return hs[rand.IntN(len(hs))] }
func (c *caller) anywhere(o *op) {
	if rand.IntN(8) == 0 && !restoring {
		c.send(sideDoor, false, o)
	} else {
		c.send(anyHost(), rand.IntN(2) == 0, o)
	}
}

// once sends a write under one id to any doors and hosts, and sometimes again after it has been answered.
func (c *caller) once(o *op, frees bool) {
	number := func() {
		c.seq++
		o.ID = []string{c.id, fmt.Sprint(c.seq), map[bool]string{true: fmt.Sprint(max(0, c.seq-3)), false: "0"}[frees], "0"}
		if after := c.after[o.Key]; after != "" {
			o.ID[3] = after
		}
	}
	number()
	o.Fate = 'n'
	for tries, renumbered := 0, false; tries < 6 && (o.Fate != 'y' || rand.IntN(3) == 0); tries++ {
		a := *o
		if c.anywhere(&a); o.Fate == 'y' {
			compare(o, &a)
		} else if index, old := strings.CutPrefix(a.Err, "TOOOLD "); old && o.Fate == 'n' {
			if *o = a; renumbered {
				count("TOOOLD again with the error's index")
			}
			c.after[o.Key], renumbered = strings.Fields(index)[0], true
			count("TOOOLD at a first attempt")
			number()
		} else if o.Fate == 'n' || a.Fate == 'y' {
			*o = a
		}
	}
	if o.Fate == 'y' && !frees {
		mu.Lock()
		withIDs = append(withIDs, o)
		mu.Unlock()
	}
}

func compare(first, again *op) {
	word, _, _ := strings.Cut(again.Err, " ")
	count("answered id sent again: " + map[bool]string{true: "same reply", false: word}[again.Fate == 'y'])
	if again.Fate == 'y' && again.Out != first.Out || word == "FEATURE" || strings.Contains(again.Err, "another command") {
		broke(25, "two replies to one id: %+v and %+v", *first, *again)
	}
}

func newCaller() *caller {
	return &caller{id: fmt.Sprint(rand.Uint64()>>2 + 1), after: map[string]string{}}
}

func client(via string, shared *kv.Client, library redis.UniversalClient) {
	c, known, at := newCaller(), map[string]string{}, anyHost()
	for turn := 0; breathe(); turn++ {
		if turn%20 == 1 {
			at = anyHost()
		}
		o := draw(via, known)
		switch {
		case via == "late": // an id of any age, across whatever has happened since
			mu.Lock()
			all := withIDs
			mu.Unlock()
			if len(all) > 0 {
				first := all[len(all)-1-rand.IntN(min(len(all), []int{20, 1000, 1 << 30}[rand.IntN(3)]))]
				again := *first
				c.anywhere(&again)
				compare(first, &again)
			}
			continue
		case via == "pipe" || via == "noresend":
			var ops []*op
			for keys, n := 1+rand.IntN(4), 2+rand.IntN([]int{10, 20, 20, 150}[rand.IntN(4)]); n > 0; n-- {
				ops = append(ops, &op{Via: via, Key: fmt.Sprint("c", rand.IntN(keys)), Verb: []string{"incr", "incr", "get"}[rand.IntN(3)], Call: o.Call})
			}
			if at := at; rand.IntN(2) == 0 {
				c.send(at, false, ops...)
			} else if c.send(sideDoor, false, ops...); ops[len(ops)-1].Fate != 'y' {
				ops[len(ops)-1].Via = "side"
			}
			for _, ops := range byKey(ops) {
				checkOrder(ops, via == "noresend" || at.oldDoor(), broke)
			}
			keep(ops...)
			count("pipelines")
			nap(0, .5)
			continue
		case via == "go" || via == "hasty":
			if via == "hasty" && o.Key[0] != 'c' {
				continue
			} else if via == "hasty" { // its many unknown writes would hide others
				o.Key += "h"
			}
			viaGo(shared, o)
		case via == "lib":
			viaLib(library, o)
		case via == "side":
			c.send(sideDoor, false, o)
		case via == "bare": // no mark and no id
			if at.oldDoor() {
				continue
			}
			c.send(at, false, o)
			c.conns[0][at.id].drop()
			nap(.05, .2)
		case via == "once" && o.Verb == "get":
			c.anywhere(o)
		case via == "once":
			c.once(o, c.id[len(c.id)-1]%2 == 0)
		default:
			c.send(at, via == "direct", o)
		}
		if keep(o); o.Verb == "get" {
			known[o.name(o.Side)] = o.Out
		} else if o.Out == "1" {
			known[o.name(o.Side)] = o.Arg
		}
		if o.Fate != 'y' {
			at = anyHost()
		}
	}
}

// background starts a program that runs until it is killed, with its output added to a file.
func background(log, program, f string, a ...any) *exec.Cmd {
	cmd := exec.Command(*bin+"/"+program, strings.Fields(fmt.Sprintf(f, a...))...)
	file, err := os.OpenFile(*out+"/"+log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer file.Close()
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "AFLOAT_CLUSTER="+clusterFile), file, file
	must(cmd.Start())
	return cmd
}
func end(cmd *exec.Cmd) { cmd.Process.Kill(); cmd.Wait() }

var sideProcess *exec.Cmd

func load() {
	shared := dialGo()
	sideProcess = background("door.log", "afloat", "door --insecure --listen %s --pidfile %s/door.pid", sideDoor.addr(), *out)
	nap(1.5, 1.5)
	library := goredis.Wrap(redis.NewClient(&redis.Options{Addr: sideDoor.addr()}))
	for i := range *nClients {
		vias := strings.Fields("door direct once go side direct once pipe lib late once direct door noresend once bare hasty direct side go late once direct lib")
		clients.Go(func() { client(vias[i%len(vias)], shared, library) })
	}
	for part := range 8 { // writers by which pauses are measured
		key := "cp"
		for kv.Slot(key)*16/kv.Slots != 2*part {
			key = fmt.Sprint("cp", rand.Uint32())
		}
		clients.Go(func() {
			for c := dialGo(); breathe(); nap(.05, .05) {
				o := &op{Via: "probe", Key: key, Verb: "incr", Call: now()}
				viaGo(c, o)
				keep(o)
			}
		})
	}
}

// churn has thousands of clients write once each, so that the groups forget others.
func churn() {
	var wg sync.WaitGroup
	for range 48 {
		wg.Go(func() {
			for c, end := newCaller(), now()+8*time.Second; now() < end; {
				o := &op{Via: "once", Key: fmt.Sprint("c", rand.IntN(2)), Verb: "incr", Call: now()}
				c.id, c.seq = fmt.Sprint(rand.Uint64()>>2+1), 0
				c.once(o, false)
				keep(o)
			}
		})
	}
	wg.Wait()
}

// readAll reads every key that the record names.
func readAll(via string) (reads []*op) {
	c, turns := dialGo(), make(chan int, 32)
	defer c.Close()
	var wg sync.WaitGroup
	for key := range byKey(record) {
		for side := range map[bool]int{true: 1, false: 2}[key[0] == 'c'] {
			o := &op{Via: via, Key: key, Side: side, Verb: "get"}
			reads = append(reads, o)
			turns <- 0
			wg.Go(func() {
				o.Call = now()
				if viaGo(c, o); o.Fate != 'y' {
					broke(76, "cannot be read back: %+v", *o)
				}
				<-turns
			})
		}
	}
	wg.Wait()
	return reads
}

// ballast writes about 12 MB of keys that then lie still, so that moves, snapshots and backups take a while. They are read back too.
func ballast() {
	var wg sync.WaitGroup
	for range 16 {
		wg.Go(func() {
			for c, n := newCaller(), 0; n < 400; n++ {
				id := serial.Add(1)
				if *pay {
					c := &call{Kind: "pay", N: rand.IntN(payers), ID: fmt.Sprint("i", id, strings.Repeat("x", 1500)), Cents: 3}
					c.insist().kept()
					continue
				}
				o := &op{Via: "side", Key: fmt.Sprint("b", id), Verb: "set", Arg: fmt.Sprint(2*id+1<<40+1, ".", rand.IntN(4000)), Call: now()}
				c.send(sideDoor, false, o)
				keep(o)
			}
		})
	}
	wg.Wait()
}
