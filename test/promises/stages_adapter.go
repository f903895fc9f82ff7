package main

// This stage runs hashicorp/example, on hashicorp/raft and then through the adapter. The ledger numbers its payments, so it is one counter.

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

func (r *run) startServer(h *host) {
	var servers []string
	for _, server := range r.all {
		servers = append(servers, fmt.Sprintf("server-%d=%s:7101", server.id, server.ip()))
	}
	h.folder = "afloat"
	r.launch(h, append([]string{"--net=" + r.netns(h.ns()), r.bin + "/adapter", "-id", fmt.Sprint("server-", h), "-servers", strings.Join(servers, ","),
		"-http", h.ip() + ":7001", "-dir", h.disk.dir()}, r.adapter...))
}

// listPayments returns each payment's number, or nil.
func listPayments(h *host, query string) (numbers map[string]int64) {
	if status, answer, err := callHTTP("GET", h, "payments"+query, ""); err == nil && status == http.StatusOK {
		must(json.Unmarshal(answer, &numbers))
	}
	return numbers
}

func askServer(h *host, r *request) (reply, error) {
	if r.Op == opGet {
		numbers := listPayments(h, "")
		if numbers == nil {
			return reply{text: "TRYAGAIN", failed: true}, nil
		}
		return reply{text: strings.TrimPrefix(strconv.Itoa(len(numbers)), "0")}, nil
	}
	status, answer, err := callHTTP("POST", h, "payments/"+r.ID, "")
	switch text := strings.TrimSpace(string(answer)); {
	case status == http.StatusOK:
		return reply{text: text}, err
	case text == "node is not the leader": // ErrNotLeader means that the command has no effect.
		return reply{text: "TRYAGAIN " + text, failed: true}, err
	default:
		return reply{text: "UNKNOWN " + text, failed: true}, err
	}
}

// runCashier is a client that stays with one server, and gives up a payment that is refused. If a payment's outcome is
// unknown, it retries that at any server until one answers.
func (c *client) runCashier() {
	for c.rest(think) {
		if c.random.IntN(20) == 0 {
			c.send(c.request(opGet, keyMark, ""), c.home)
			continue
		}
		r := c.identify(c.request(opAdd, keyMark, "1"))
		if a := c.send(r, c.home); !a.refused() && (a.Error != "" || c.random.IntN(10) == 0) {
			c.deliver(r)
		}
	}
}

// serversCatchUp waits until a new payment is done, and every server has as many as the one with the most.
func (r *run) serversCatchUp(promises ...promise) {
	promises = append(promises, pAdapter)
	if r.exercise(promises...); !r.load.resumes(func() {}) {
		r.giveUp(promises, "no payment was done in %v", healLimit)
	}
	most, deadline := 0, now()+healLimit
	for _, h := range r.hosts {
		most = max(most, len(listPayments(h, "?stale")))
	}
	for _, h := range r.hosts {
		for ; len(listPayments(h, "?stale")) <= most; sleep(0.1) {
			if now() > deadline {
				r.giveUp(promises, "server %d did not catch up in %v", h.id, healLimit)
			}
		}
	}
	sleep(1) // The example does not say when a server votes again.
}

func oldFiles(h *host) string {
	shell("cd %s; find . -path ./afloat -prune -o -type f -exec cksum {} + | sort >../contents", h.disk.dir())
	data, err := os.ReadFile(h.disk.root + "/contents")
	must(err)
	return string(data)
}

func adapter(r *run) {
	r.startEmpty(shape{adapter: []string{}})
	l, g := r.newLoad(), &group{id: 1, keys: map[string]bool{}}
	l.groups = []*group{g}
	r.mark("on hashicorp/raft", 0, pAdapterImport)
	defer func() { // There is no fleet for the usual conclusion.
		l.stop()
		r.judge()
		r.load = nil
	}()
	for _, h := range slices.Repeat(r.hosts, 4) {
		l.spawn(l.newClient(g, h, true, ""), (*client).runCashier)
	}
	r.heal()
	sleep(3)

	// Two old logs lack acknowledged writes, and one of those may end in entries that were never committed.
	hosts := shuffled(r, r.hosts...)
	if i := slices.IndexFunc(hosts, func(h *host) bool { return listPayments(h, "") != nil }); i >= 0 {
		hosts[0], hosts[i] = hosts[i], hosts[0]
	}
	r.cutOff(hosts[:2]...)
	sleep(1)
	l.resumes(func() {})
	sleep(2)
	r.mark("a blackout, and the import", 0, pAdapterImport)
	r.powerOff(hosts...)
	r.drop()
	old := map[*host]string{}
	for _, h := range hosts {
		old[h] = oldFiles(h)
	}
	r.adapter = []string{"-afloat"}
	each(hosts[:4], r.boot)
	sleep(1)
	r.boot(hosts[4])
	time.Sleep(r.between(0, 0.3))
	victim := pick(r, hosts...)
	r.stopped(pick(r, true, false), victim)(victim)
	r.heal(pAdapterImport)

	leader := func() *host {
		i := slices.IndexFunc(hosts, func(h *host) bool { return listPayments(h, "") != nil })
		return hosts[max(0, i)]
	}
	for i, f := range shuffled(r, killed, paused, cut, mute, deaf, unpowered, unpowered, restored, blackout, allKilled) {
		if r.inject("the adapter", f, leader(), pAdapter); i%2 == 1 {
			h := hosts[i/2]
			status, answer, err := callHTTP("POST", h, "backend/pebble", "")
			r.expect(pAdapter, status == http.StatusOK && strings.Contains(string(answer), "pebble"), "server %d did not switch to Pebble: %s %v", h.id, answer, err)
		}
	}
	r.copyDisk(victim)
	r.splitAndHeal("an old disk", victim, true, r.restoreDisk, pAdapter)
	r.splitAndHeal("no new folder, beside the old one", pick(r, hosts...), pick(r, true, false), r.wipeDisk, pAdapter)

	r.mark("end", 0)
	l.stop()
	var numbers map[string]int64
	r.await("agreed", func(fleetStatus) bool {
		numbers = listPayments(leader(), "")
		return numbers != nil && !slices.ContainsFunc(hosts, func(h *host) bool { return !maps.Equal(numbers, listPayments(h, "?stale")) })
	}, pAdapter)
	possible, lost := map[string]bool{}, []*attempt{}
	for _, a := range l.history {
		if possible[a.ID] = possible[a.ID] || !a.refused(); a.Op == opAdd && a.Error == "" && numbers[a.ID] != number(a.Reply) {
			lost = append(lost, a)
		}
	}
	if len(lost) > 0 {
		r.broke(r.about(interval{lost[0].Call, lost[0].Return}, pNeverLost), "%d acknowledged payments are missing or have another number; the first is %v", len(lost), lost[0])
	}
	maps.DeleteFunc(numbers, func(id string, _ int64) bool { return possible[id] })
	r.expect(pNotApplied, len(numbers) == 0, "%d payments that got only ErrNotLeader took effect", len(numbers))
	for _, h := range hosts {
		r.expect(pAdapterImport, old[h] == oldFiles(h), "the old folder of server %d has changed", h.id)
	}
}
