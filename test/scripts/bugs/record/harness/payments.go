//go:build ignore

package main

// The clients of examples/payments, and their checker.
//
// Payer N pays only payee N, and every request is sent until it is answered. So a payer's answers give the order of its
// payments, its payee may only ever show the sum of the first so many, and the feed must have them once each, in that order.

import (
	"bufio"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

const funds = 1 << 40

var payers = 40

func init() { flag.IntVar(&payers, "payers", payers, "") }

func inParallel(n int, do func(int)) {
	var wg sync.WaitGroup
	for first := range 32 {
		wg.Go(func() {
			for i := first; i < n; i += 32 {
				do(i)
			}
		})
	}
	wg.Wait()
}

type call struct {
	Kind          string // pay, hold, capture, payer, payee (two reads), or overdraw
	N             int
	ID, Hold      string
	Cents         int64
	Seconds       int
	Status        int
	Balance, Held int64
	Text          string
	Call, Ret     time.Duration
	at            *host
	metFault      bool // an attempt went to a failed host itself
}

type event struct {
	Name, Key, ID string
	Value         struct{ Cents int64 }
}

var (
	calls       []*call
	follower    *exec.Cmd
	unpacker, _ = zstd.NewReader(nil)
	api         = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, ResponseHeaderTimeout: 6 * time.Second, DialContext: (&net.Dialer{Timeout: 500 * time.Millisecond}).DialContext}}
)

func (c *call) attempt() {
	method, path := "PUT", fmt.Sprint("payer", c.N, "/transfers/", c.ID)
	body := fmt.Sprintf(`{"to": "payee%d", "cents": %d, "seconds": %d}`, c.N, c.Cents, c.Seconds)
	switch c.Kind {
	case "fund":
		path, body = "mint/transfers/"+c.ID, fmt.Sprintf(`{"to": "payer%d", "cents": %d}`, c.N, c.Cents)
	case "hold":
		path = fmt.Sprint("payer", c.N, "/holds/", c.ID)
	case "capture":
		path = fmt.Sprint("payer", c.N, "/holds/", c.Hold, "/captures/", c.ID)
	case "payer", "payee":
		method, path, body = "GET", fmt.Sprint(c.Kind, c.N), ""
	}
	at := cmp.Or(c.at, anyHost())
	defer func() { c.metFault = c.metFault || at.away.Load() || time.Duration(at.struckUntil.Load()) > c.Call }()
	req, _ := http.NewRequest(method, "http://"+at.addr()+"/accounts/"+path, strings.NewReader(body))
	client := api
	if rand.IntN(30) == 0 && !restoring { // a caller that gives up early, and tries elsewhere
		client.Timeout = time.Duration(1+rand.IntN(5000)) * time.Microsecond
	}
	c.Status = 0
	r, err := client.Do(req)
	if c.Ret = now(); err != nil {
		return
	}
	defer r.Body.Close()
	b, err := io.ReadAll(r.Body)
	var a struct{ Cents, Held int64 }
	if json.Unmarshal(b, &a); err == nil {
		c.Status, c.Balance, c.Held, c.Text = r.StatusCode, a.Cents, a.Held, map[bool]string{false: string(b)}[r.StatusCode == 200]
	}
}

func (c *call) insist() *call {
	for c.Call = now(); ; nap(.01, .05) {
		if c.attempt(); c.Status != 0 && c.Status != 503 {
			return c
		} else if count("payments: attempts without an answer"); now()-c.Call > 150*time.Second {
			broke(76, "no answer: %+v", *c)
			return c
		}
	}
}
func (c *call) kept() *call { mu.Lock(); calls = append(calls, c); mu.Unlock(); return c }
func (c *call) repeat() {
	again := *c
	if again.insist(); again.Status != c.Status || again.Balance != c.Balance || again.Held != c.Held || again.Text != c.Text {
		broke(857, "two answers to one id: %+v and %+v", *c, again)
	}
	count("payments: answered ids sent again")
}

func follow() {
	follower = background("feed.log", "payments", "-cluster %s -follow auditor", clusterFile)
}

func audit() {
	text, err := within(20*time.Second, "payments", "-cluster %s -audit", clusterFile)
	if count(map[bool]string{true: "trial balances", false: "trial balances that failed"}[err == nil && strings.Contains(text, "Total:")]); strings.Contains(text, "Total:") && !strings.Contains(text, "Total: 0\n") {
		broke(470, "%s", text)
	}
}

func payLoad() {
	inParallel(payers, func(n int) {
		(&call{Kind: "fund", N: n, ID: fmt.Sprint("fund", n), Cents: funds}).insist()
		for (&call{Kind: "payer", N: n}).insist().Balance != funds {
		}
	})
	follow()
	clients.Go(func() {
		for ; breathe(); nap(1, 3) {
			if audit(); rand.IntN(6) == 0 {
				end(follower)
				follow()
				count("consumer killed")
			}
		}
	})
	for range *nClients {
		clients.Go(func() {
			for breathe() {
				c := &call{N: rand.IntN([]int{2, 2, 8, payers}[rand.IntN(4)]), ID: fmt.Sprint("i", serial.Add(1)), Cents: 1 + rand.Int64N(1000)}
				switch c.Kind = strings.Fields("pay pay pay pay payer payer payee payee hold overdraw again reuse")[rand.IntN(12)]; c.Kind {
				case "again", "reuse":
					mu.Lock()
					all := calls
					mu.Unlock()
					if len(all) == 0 {
						continue
					}
					first := *all[len(all)-1-rand.IntN(min(len(all), []int{50, 1 << 30}[rand.IntN(2)]))]
					if first.Kind == "pay" && c.Kind == "reuse" {
						if first.Cents++; first.insist().Status != 400 {
							broke(858, "%+v", first)
						}
						count("payments: ids reused")
					} else if first.Kind != "payer" && first.Kind != "payee" {
						first.repeat()
					}
				case "hold":
					c.Seconds = 1 + rand.IntN(4)
					if c.insist().kept(); rand.IntN(3) > 0 {
						clients.Go(func() {
							nap(0, 3)
							(&call{Kind: "capture", N: c.N, ID: c.ID + "c", Hold: c.ID, Cents: c.Cents}).insist().kept()
						})
					}
				case "overdraw":
					c.Cents += funds
					fallthrough
				default:
					if c.insist().kept(); c.Kind == "pay" && !c.metFault {
						keep(&op{Via: "probe", Key: "cp", Verb: "get", Fate: 'n', Call: c.Call, Ret: c.Ret})
					}
				}
			}
		})
	}
}

func balances() (reads []*call) {
	reads = make([]*call, 2*payers)
	inParallel(2*payers, func(i int) { reads[i] = (&call{Kind: []string{"payer", "payee"}[i%2], N: i / 2}).insist() })
	return reads
}

// settled waits until no money is on its way, and all holds have lapsed.
func settled(promise int) (reads []*call) {
	for from := now(); ; nap(.5, .5) {
		reads = balances()
		wrong := -1
		for i := 0; i < len(reads); i += 2 {
			if reads[i].Balance+reads[i+1].Balance != funds || reads[i].Held != 0 {
				wrong = i
			}
		}
		if wrong < 0 {
			return reads
		} else if now()-from > 45*time.Second {
			broke(promise, "a payer and its payee do not add up, or a hold never lapsed: %+v %+v", *reads[wrong], *reads[wrong+1])
			return reads
		}
	}
}

func readFeed(name string) (events []event) {
	f, _ := os.Open(*out + "/" + name)
	defer f.Close()
	for lines := bufio.NewScanner(f); lines.Scan(); {
		var e event
		if json.Unmarshal(lines.Bytes(), &e) == nil && e.Name != "" {
			events = append(events, e)
		} else if !strings.HasPrefix(lines.Text(), "{") {
			count(fmt.Sprintf("consumer said: %.80s", lines.Text()[min(20, len(lines.Text())):]))
		}
	}
	return events
}

func awaitFeed(name string, want int) (events []event) {
	for from := now(); ; nap(1, 1) {
		names := map[string]bool{}
		events = readFeed(name)
		for _, e := range events {
			names[e.Name] = true
		}
		if len(names) >= want || now()-from > 40*time.Second {
			return events
		}
	}
}

func (c *call) moves() bool { return (c.Kind == "pay" || c.Kind == "capture") && c.Status == 200 }

func payEnd() {
	calls = append(calls, settled(864)...)
	audit()
	want := payers
	for _, c := range calls {
		if tally["payments: "+c.Kind+" "+fmt.Sprint(c.Status)]++; c.moves() {
			want++
		}
	}
	events := awaitFeed("feed.log", want)
	end(follower)
	checkPayments(calls, broke)
	checkFeed(calls, events, broke)
	for _, s := range seekers {
		s.check()
	}
	if len(findings) > 0 {
		save("calls.jsonl", func(e *json.Encoder) {
			for _, c := range calls {
				e.Encode(c)
			}
		})
	}
}

// ordered returns each payer's payments, in the order that their answers give.
func ordered(calls []*call) map[int][]*call {
	paid := map[int][]*call{}
	for _, c := range calls {
		if c.moves() {
			paid[c.N] = append(paid[c.N], c)
		}
	}
	for _, list := range paid {
		slices.SortFunc(list, func(a, b *call) int { return cmp.Compare(b.Balance, a.Balance) })
	}
	return paid
}

func checkPayments(calls []*call, bad verdict) {
	place, paid := map[[2]int64]int{}, ordered(calls)
	for n, list := range paid {
		left := int64(funds)
		for i, c := range list {
			if left -= c.Cents; c.Balance != left {
				bad(440, "a payment was lost, or ran twice: %d should be left after %+v", left, *c)
				return
			}
			place[[2]int64{int64(n), left}] = i + 1
		}
	}
	var ops []*op
	holds := map[string]*call{}
	for _, c := range calls {
		left, key := c.Balance, fmt.Sprint("c", c.N)
		if c.Kind == "payee" {
			left = funds - c.Balance
		}
		i, known := place[[2]int64{int64(c.N), left}]
		slack := 5*time.Millisecond + 200*time.Millisecond*time.Duration(min(1, delay.Load())) // A group's time lags by the way that its clock readings take.
		switch h := holds[c.Hold]; {
		case c.Kind == "overdraw" || c.Status != 200:
			if c.Status != 409 || c.Kind != "overdraw" && c.Kind != "capture" {
				bad(855, "a wrong outcome: %+v", *c)
			} else if c.Kind == "capture" && c.Ret < h.Call+time.Duration(h.Seconds)*time.Second-slack {
				bad(863, "a hold lapsed %v early: %+v %+v", h.Call+time.Duration(h.Seconds)*time.Second-c.Ret, *h, *c)
			}
		case !known && left != funds || c.Held < 0:
			bad(864, "a balance that no first payments add up to: %+v", *c)
		case c.Kind == "payee": // It follows its payer, never goes back, and is never ahead.
			if i > 0 && paid[c.N][i-1].Call > c.Ret {
				bad(856, "money from the future: %+v", *c)
			}
			ops = append(ops, &op{Key: key + "e", Verb: "get", Out: fmt.Sprint(i), Fate: 'y', Call: c.Call, Ret: c.Ret})
		default:
			if c.Kind == "hold" {
				holds[c.ID] = c
			} else if c.Kind == "capture" && c.Call > h.Ret+time.Duration(h.Seconds)*time.Second+slack {
				bad(862, "a hold was captured %v late: %+v %+v", c.Call-h.Ret-time.Duration(h.Seconds)*time.Second, *h, *c)
			}
			ops = append(ops, &op{Key: key, Verb: map[bool]string{true: "incr", false: "get"}[c.moves()], Out: fmt.Sprint(i), Fate: 'y', Call: c.Call, Ret: c.Ret, Arg: c.ID})
			if c.moves() {
				ops = append(ops, &op{Key: key + "e", Verb: "incr", Fate: '?', Call: c.Call})
			}
		}
	}
	checkKeys(ops, func(_ int, f string, a ...any) { bad(856, f, a...) })
}

func checkFeed(calls []*call, events []event, bad verdict) {
	named, got := map[string]event{}, map[string][]event{}
	for _, e := range events {
		if first, again := named[e.Name]; !again {
			named[e.Name], got[e.Key] = e, append(got[e.Key], e)
		} else if count("events delivered again"); first != e {
			bad(869, "two events have one name: %+v %+v", first, e)
		}
	}
	paid := ordered(calls)
	for n := range payers {
		list, has := paid[n], got[fmt.Sprint("payer", n)]
		for i := range max(len(list), len(has)) {
			if i >= len(list) || i >= len(has) || list[i].ID != has[i].ID || list[i].Cents != has[i].Value.Cents {
				bad(868, "payer %d made %d payments, the feed has %d, and they part at number %d", n, len(list), len(has), i)
				break
			}
		}
	}
}

func payRestored(s saved) {
	audit()
	reads := settled(889)
	var history, before []*call
	for _, c := range reads {
		if c.Call, c.Ret = s.From, s.To; c.Kind == "payer" {
			history = append(history, c)
		}
	}
	checkPayments(slices.Concat(calls, history), func(_ int, f string, a ...any) {
		broke(map[bool]int{true: 143, false: 490}[s.Cut == 0], "restored from %+v: "+f, append([]any{s}, a...)...)
	})
	for _, c := range calls {
		if c.moves() && c.Balance >= reads[2*c.N].Balance {
			before = append(before, c)
		}
	}
	for _, c := range before[max(0, len(before)-300):] {
		c.repeat()
	}
	// A new consumer must get just the restored payments, under the names that they had.
	os.Remove(*out + "/feed2.log")
	second := background("feed2.log", "payments", "-cluster %s -follow second", clusterFile)
	events := awaitFeed("feed2.log", payers+len(before))
	end(second)
	checkFeed(before, events, func(_ int, f string, a ...any) { broke(842, "restored from %+v: "+f, append([]any{s}, a...)...) })
	names := map[string]string{}
	for _, e := range readFeed("feed.log") {
		names[e.Key+e.ID] = e.Name
	}
	if i := slices.IndexFunc(events, func(e event) bool { return names[e.Key+e.ID] != e.Name }); i >= 0 {
		broke(842, "an event has another name after a restore: %+v", events[i])
	}
}

func forgedPayments() {
	sound := func() ([]*call, []event) {
		e := []event{{Name: "1", Key: "payer0", ID: "a"}, {Name: "2", Key: "payer0", ID: "b"}}
		e[0].Value.Cents, e[1].Value.Cents = 5, 7
		return []*call{
			{Kind: "pay", ID: "a", Cents: 5, Status: 200, Balance: funds - 5, Call: 1e9, Ret: 2e9},
			{Kind: "hold", ID: "h", Cents: 7, Seconds: 3, Status: 200, Balance: funds - 5, Held: 7, Call: 3e9, Ret: 4e9},
			{Kind: "capture", ID: "b", Hold: "h", Cents: 7, Status: 200, Balance: funds - 12, Call: 5e9, Ret: 5.5e9},
			{Kind: "payee", Status: 200, Balance: 12, Call: 6e9, Ret: 7e9}, {Kind: "payee", Status: 200, Balance: 12, Call: 8e9, Ret: 9e9},
			{Kind: "payer", Status: 200, Balance: funds - 12, Call: 8e9, Ret: 9e9}}, e
	}
	for i, spoil := range []func([]*call, []event){
		func([]*call, []event) {},
		func(c []*call, _ []event) { c[2].Balance -= 5 },                // a payment ran twice
		func(c []*call, _ []event) { c[5].Balance += 7 },                // a payment is lost
		func(c []*call, _ []event) { c[3].Balance = 7 },                 // messages changed places
		func(c []*call, _ []event) { c[4].Balance = 5 },                 // a stale read
		func(c []*call, _ []event) { c[4].Balance = 19 },                // a message came twice
		func(c []*call, _ []event) { c[2].Call, c[2].Ret = 7.5e9, 8e9 }, // a late capture
		func(c []*call, _ []event) { c[2].Status = 409 },                // an early lapse
		func(_ []*call, e []event) { e[0], e[1] = e[1], e[0] },
		func(_ []*call, e []event) { e[1].Name = "1" },
		func(_ []*call, e []event) { e[1] = e[0] },
	} {
		c, e := sound()
		caught := false
		spoil(c, e)
		checkPayments(c, func(int, string, ...any) { caught = true })
		checkFeed(c, e, func(int, string, ...any) { caught = true })
		if count("made-up records"); caught != (i > 0) {
			found("the checker of payments is wrong about record %d", i)
		}
	}
}

// A seeker is a consumer that begins at a cut. It must get every payment that was sent after the cut, and none that was answered before it.
type seeker struct {
	name     string
	from, to time.Duration
	cmd      *exec.Cmd
}

var seekers []*seeker

func seek() {
	s := &seeker{name: fmt.Sprint("seeker", serial.Add(1)), from: now()}
	os.Remove(*out + "/" + s.name)
	s.cmd = background(s.name, "payments", "-cluster %s -audit -follow %s", clusterFile, s.name)
	for ; now() < s.from+20*time.Second; nap(.01, .01) {
		if b, _ := os.ReadFile(*out + "/" + s.name); strings.Contains(string(b), "Total: 0") {
			s.to = now()
			mu.Lock()
			seekers = append(seekers, s)
			mu.Unlock()
			return
		} else if len(b) > 0 {
			break
		}
	}
	count("seeks that failed")
	end(s.cmd)
}

func (s *seeker) check() {
	var events []event
	for n := -1; n != len(events); nap(2, 2) {
		n, events = len(events), readFeed(s.name)
	}
	end(s.cmd)
	first := map[string]string{}
	for _, e := range slices.Backward(events) {
		first[e.Key] = e.ID
	}
	var after []*call
	for n, list := range ordered(calls) {
		i := slices.IndexFunc(list, func(c *call) bool { return c.ID == first[fmt.Sprint("payer", n)] })
		if i < 0 {
			i = len(list)
		}
		if after = append(after, list[i:]...); slices.ContainsFunc(list[:i], func(c *call) bool { return c.Call > s.to }) || slices.ContainsFunc(list[i:], func(c *call) bool { return c.Ret < s.from }) {
			broke(471, "%s, of %v to %v, begins with payment %d of %d of payer %d", s.name, s.from, s.to, i, len(list), n)
		}
	}
	checkFeed(after, events, func(_ int, f string, a ...any) { broke(471, s.name+": "+f, a...) })
	count("seeks checked")
	os.Remove(*out + "/" + s.name)
}
