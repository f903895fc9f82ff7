package main

// This stage runs examples/payments, whose transfers are messages between groups.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Each of the rig's groups is one payer, who begins with these cents, and has some payees of its own.
const funds, payees = 1 << 50, 4

func payee(payer string, n int64) string { return fmt.Sprint(payer, "-payee", n%payees) }

// callAccount returns an account's cents as a reply.
func callAccount(method string, h *host, path, body string) (reply, error) {
	status, answer, err := callHTTP(method, h, "accounts/"+path, body)
	var account struct{ Cents json.Number }
	switch {
	case err != nil:
		return reply{}, err
	case status == http.StatusServiceUnavailable:
		return reply{text: "UNKNOWN " + string(answer), failed: true}, nil
	case status != http.StatusOK || json.Unmarshal(answer, &account) != nil:
		return reply{text: fmt.Sprint(status, " ", string(answer)), failed: true}, nil
	}
	return reply{text: account.Cents.String()}, nil
}

// askPayments makes an attempt. A key is a payer, and its value what that payer has spent.
func askPayments(h *host, r *request) (got reply, err error) {
	if cents := number(r.Value); r.Op == opAdd {
		got, err = callAccount("PUT", h, r.Object+"/transfers/"+r.ID, fmt.Sprintf(`{"to": %q, "cents": %d}`, payee(r.Object, cents), cents))
	} else {
		got, err = callAccount("GET", h, r.Object, "")
	}
	if err != nil || got.failed {
		return got, err
	}
	if spent := funds - number(got.text); spent != 0 {
		return reply{text: strconv.FormatInt(spent, 10)}, nil
	}
	return reply{}, nil
}

// runPayer pays, sends some of that again, and reads the balance.
func (c *client) runPayer() {
	var sent []*request
	for c.rest(2 * think) {
		switch dice := c.random.IntN(10); {
		case dice < 6 || sent == nil:
			sent = append(sent, c.identify(c.request(opAdd, c.group.tag, strconv.Itoa(1+c.random.IntN(1<<30)))))
			c.deliver(sent[len(sent)-1])
		case dice < 7:
			c.send(sent[c.random.IntN(len(sent))], c.home)
		default:
			c.send(c.request(opGet, c.group.tag, ""), c.home)
		}
	}
}

// runPositions pays cent by cent and peeks, on one host after another, and hands each answer's position on.
func (c *client) runPositions() {
	position, seen := "0-0", int64(0)
	for c.rest(think) {
		h, method, least := c.r.all[c.random.IntN(len(c.r.all))], "GET", seen
		if seen == 0 || c.random.IntN(3) == 0 {
			method, least = "PUT", seen+1
		}
		status, answer, err := callHTTP(method, h, "positions/"+c.group.tag+"-peeker/"+position, "")
		if err != nil || status != http.StatusOK {
			continue
		}
		at, cents, _ := strings.Cut(string(answer), " ")
		spent := funds - number(cents)
		c.r.expect(pMinimumIndex, spent >= least, "a client had spent %d at position %s, and then its %s on host %d showed %d at %s", seen, position, method, h.id, spent, at)
		if position, seen = at, spent; spent < least {
			return
		}
		c.r.locked(func() { c.r.Counts["answers with a position"]++ })
	}
}

// addsUp waits until every payer and its payees together have exactly the payer's initial funds. No transfer may begin
// meanwhile.
func (r *run) addsUp() {
	each(r.load.groups, func(g *group) {
		accounts, sum := []string{g.tag}, int64(0)
		for n := range int64(payees) {
			accounts = append(accounts, payee(g.tag, n))
		}
		for deadline := now() + healLimit; sum != funds && now() < deadline; sleep(0.1) {
			sum = 0
			for i, name := range accounts {
				got, _ := callAccount("GET", r.hosts[i%len(r.hosts)], name, "") // A failure counts as no money.
				sum += number(got.text)
			}
		}
		r.expect(pMoneyAddsUp, sum == funds, "in %q, payer %d and its payees are off by %d cents", r.spanAt(now()).Text, g.id, sum-funds)
	})
}

// held returns the cents that are held in an account, or -1.
func (r *run) held(name string) int64 {
	account := struct{ Held int64 }{-1}
	if status, answer, _ := callHTTP("GET", r.hosts[0], "accounts/"+name, ""); status == http.StatusOK {
		must(json.Unmarshal(answer, &account))
	}
	return account.Held
}

// put sends a command until it is done.
func (r *run) put(path, format string, args ...any) {
	r.await("able to put "+path, func(fleetStatus) bool {
		got, err := callAccount("PUT", r.hosts[0], path, fmt.Sprintf(format, args...))
		r.logf("put %s: %s %v", path, got.text, err)
		return err == nil && !got.failed
	}, pHeals)
}

// foundPayments funds the accounts and places the holds. It sends no load yet. The builds beside the two sound ones are v3 and so on.
func (r *run) foundPayments(builds ...string) *load { return r.foundPaymentsAs(shape{}, builds...) }

func (r *run) foundPaymentsAs(s shape, builds ...string) *load {
	programs := []string{r.bin + "/payments", r.bin + "/payments-next"}
	for _, name := range builds {
		programs = append(programs, r.bin+"/"+name)
	}
	s.groups, s.payments, s.programs = 16, true, programs
	r.found(s)
	l := r.newLoad()
	for id := 1; id <= r.groups; id++ {
		g := &group{id: id, tag: fmt.Sprint(keyMark, "payer", id), keys: map[string]bool{}}
		l.groups = append(l.groups, g)
		for _, name := range []string{g.tag, g.tag + "-holder", g.tag + "-peeker"} {
			r.put("mint/transfers/"+name, `{"to": %q, "cents": %d}`, name, funds)
		}
		// The funds come by a message. A hold that got there first would be refused, and so would each retry with its id.
		r.await("funded", func(fleetStatus) bool {
			got, _ := callAccount("GET", r.hosts[0], g.tag+"-holder", "") // A failure counts as no money.
			r.logf("holder %d has %s", id, got.text)
			return number(got.text) == funds
		}, pMoneyAddsUp)
		r.put(g.tag+"-holder/holds/long", `{"to": "nobody", "cents": 1, "seconds": 3600}`)
		r.put(g.tag+"-holder/holds/short", `{"to": "nobody", "cents": 2, "seconds": %d}`, id)
	}
	r.addsUp()
	return l
}

func (l *load) startPayers() {
	for _, g := range l.groups {
		for _, h := range l.r.hosts {
			l.spawn(l.newClient(g, h, false, ""), (*client).runPayer)
		}
		l.spawn(l.newClient(g, nil, false, ""), (*client).runPositions)
	}
}

// payments rolls to another build, back and forward again, under faults. The clock of one host is eight days fast all the time.
func payments(r *run) {
	l := r.foundPayments()
	l.startPayers()
	feed := r.followFeed()
	faults := shuffled(r, killed, paused, cut, mute, deaf, unpowered, unpowered, wiped, restored, blackout, blackout, allKilled)
	for i, line := range []string{"forward --to-release v2", "back", "forward --to-release v2"} {
		op := r.begin("rollout %s", line)
		for _, f := range faults[4*i:][:4] {
			time.Sleep(r.between(0.5, 1.5))
			r.inject(line, f, pick(r, r.hosts...), pMoneyAddsUp)
		}
		feed.crash()
		op.finish(pEmbedded)
		r.insist(pEmbedded, "rollout %s", line) // for a host that has slipped
	}
	r.insist(pEmbedded, "rollout commit --yes")
	victim := pick(r, r.hosts...)
	r.copyDisk(victim)
	r.splitAndHeal("payments", victim, pick(r, true, false), r.restoreDisk, pMoneyAddsUp)
	r.splitGroups(feed)
	r.restorePayments()
	r.mark("the last transfers arrive", 0, pMoneyAddsUp)
	l.stop()
	r.addsUp()
	r.holdsAreRight()
	feed.check()
}

func (r *run) holdsAreRight() {
	for _, g := range r.load.groups {
		held := r.held(g.tag + "-holder")
		r.expect(pTimers, held == 1, "holder %d has %d cents held, and only the hold of 1 should be left", g.id, held)
	}
}

// splitGroups halves every group, two at a time and under faults. Each holder has a hold that lapses just after every split.
func (r *run) splitGroups(feed *feed) {
	groups := shuffled(r, r.groupIDs()[1:]...)
	const lapse = 3 // seconds
	for i, f := range shuffled(r, killed, paused, cut, unpowered, unpowered, wiped, blackout, allKilled) {
		pair := groups[2*i:][:2]
		for _, g := range r.load.groups {
			r.put(fmt.Sprint(g.tag, "-holder/holds/split", i), `{"to": "nobody", "cents": %d, "seconds": %d}`, 4<<i, lapse)
		}
		strike := r.ready(fmt.Sprint("split of groups ", pair), f, r.leader(pair[0]), pMoneyAddsUp, pKitSlots)
		splits := []*operation{r.beginSplit(pair[0]), r.beginSplit(pair[1])}
		time.Sleep(r.between(0.02, 0.4))
		strike()
		feed.crash()
		for _, op := range splits {
			op.finish(pKitSlots)
			r.count("split of a group")
		}
	}
	sleep(lapse)
}

func (r *run) beginSplit(group int) *operation {
	o := &operation{r: r, program: "payments", line: fmt.Sprintf("-cluster %s -split %d", r.clusterFile(), group)}
	o.resume()
	return o
}

// restorePayments takes a backup under load, while groups split, and restores it beside the live fleet.
// The payers then send the restored fleet every transfer that was in doubt, and each must count once.
func (r *run) restorePayments() {
	down := pick(r, r.hosts...)
	r.mark(fmt.Sprint("a backup during splits, after which host ", down, " loses power"), pOneElection, pKitBackup)
	groups, taken := shuffled(r, r.groupIDs()[1:]...), make(chan struct{})
	var splits []*operation
	var splitting sync.WaitGroup
	splitting.Go(func() {
		for _, id := range groups {
			splits = append(splits, r.beginSplit(id))
			select {
			case <-splits[len(splits)-1].done:
			case <-taken:
				return
			}
		}
	})
	time.Sleep(r.between(0.5, 1.5))
	saved := r.saveFleet(pKitBackup)
	close(taken)
	splitting.Wait()
	r.stopped(true, down)(down)
	for _, op := range splits {
		op.finish(pKitSlots)
		r.count("split beside a backup")
	}
	r.heal()
	r.mark("a drill", pLiveDrill)
	r.drill(shape{groups: r.groups, payments: true, programs: r.programs[1:]}, func(d *run) {
		d.insist(pKitBackup, "restore --from %s --yes", r.backupFolder())
		r.checkRestoredPayments(d, saved, pKitBackup)
	})
}

// checkRestoredPayments checks a restored fleet by treating it as a read of the live fleet, which lasted for the
// interval saved.
func (r *run) checkRestoredPayments(d *run, saved interval, p promise) {
	d.heal(p)
	d.mark("the restored payments", 0, p)
	l := d.newLoad()
	defer func() { d.load = nil }() // Its answers are in the live history, or are judged here.
	for _, g := range r.load.groups {
		l.groups = append(l.groups, &group{id: g.id, tag: g.tag})
	}
	r.readRestored(d, saved, p)
	before := len(d.Broken)
	d.addsUp()
	d.holdsAreRight()
	history := r.load.soFar()
	each(l.groups, func(g *group) {
		transfers, settled := map[string]*attempt{}, map[string]bool{}
		for _, a := range history {
			if a.Object == g.tag && a.Op == opAdd && a.Call < saved.To {
				transfers[a.ID] = a
				settled[a.ID] = settled[a.ID] || a.Error == "" && a.Return < saved.From-time.Second
			}
		}
		var spent int64
		for id, a := range transfers {
			if spent += number(a.Value); !settled[id] || number(a.Value)%100 == 0 {
				d.untilAnswered(p, &request{attempt: *a})
				d.locked(func() { d.Counts["transfers sent again after a restore"]++ })
			}
		}
		got := d.untilAnswered(p, &request{attempt: attempt{Object: g.tag, Op: opGet}})
		d.expect(p, number(got.text) == spent, "once its transfers were sent again, payer %d had spent %q, and not %d", g.id, got.text, spent)
	})
	d.addsUp()
	d.expect(p, !slices.ContainsFunc(d.Broken[before:], func(f finding) bool { return slices.Contains(f.Promises, pMoneyAddsUp) }), "the money does not add up")
}
