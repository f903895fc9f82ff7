package main

// This stage runs examples/ledger, an application of the library that keeps its state on disk.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

var ledgerClient = http.Client{Timeout: replyTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

func callHTTP(method string, h *host, path, body string) (status int, answer []byte, _ error) {
	request, err := http.NewRequest(method, "http://"+h.ip()+":7001/"+path, strings.NewReader(body))
	must(err)
	resp, err := ledgerClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	answer, err = io.ReadAll(resp.Body)
	return resp.StatusCode, answer, err
}

// askLedger makes an attempt, and translates its answer into a Redis reply. A key is an account, and its value is the
// sum of its credits.
func askLedger(h *host, r *request) (reply, error) {
	method, path, body := "GET", strconv.Itoa(r.Group), ""
	if r.Op == opCredit {
		method, path, body = "PUT", path+"/transfer/"+r.ID, fmt.Sprintf(`{"debit": "bank", "credit": %q, "cents": %s}`, r.Object, r.Value)
	}
	status, answer, err := callHTTP(method, h, "books/"+path, body)
	var accounts map[string]struct{ Credits json.Number }
	switch {
	case err != nil:
		return reply{}, err
	case status == http.StatusNoContent:
		return reply{text: "OK"}, nil
	case status == http.StatusServiceUnavailable:
		return reply{text: "UNKNOWN " + string(answer), failed: true}, nil
	case status != http.StatusOK || json.Unmarshal(answer, &accounts) != nil:
		return reply{text: fmt.Sprint(status, " ", string(answer)), failed: true}, nil
	}
	return reply{text: accounts[r.Object].Credits.String()}, nil
}

// runBookkeeper credits accounts, sends some of that again, and reads the sums.
func (c *client) runBookkeeper() {
	account := func(back int64) string {
		return fmt.Sprint(keyMark, c.group.id, "-", max(0, int64(now()/(2*keyLife))-back))
	}
	var sent []*request
	for c.rest(2 * think) {
		switch dice := c.random.IntN(10); {
		case dice < 5 || sent == nil:
			r := c.request(opCredit, account(0), strconv.Itoa(1+c.random.IntN(1<<30)))
			c.group.mu.Lock()
			c.group.keys[r.Object] = true
			c.group.mu.Unlock()
			sent = append(sent, c.identify(r))
			c.deliver(r)
		case dice < 6:
			c.send(sent[c.random.IntN(len(sent))], c.home)
		default:
			c.send(c.request(opGet, account(c.random.Int64N(3)/2), ""), c.home)
		}
	}
}

func (r *run) foundLedger(diskMiB int, laterReleases ...string) *load {
	r.found(shape{groups: 4, start: "v1", diskMiB: diskMiB, ledger: true, programs: append([]string{r.bin + "/ledger-v1", r.bin + "/ledger-v2"}, laterReleases...)})
	l := r.newLoad()
	for id := 1; id <= r.groups; id++ {
		g := &group{id: id, keys: map[string]bool{}, seen: map[string]string{}}
		l.groups = append(l.groups, g)
		for _, h := range r.hosts {
			l.spawn(l.newClient(g, h, false, ""), (*client).runBookkeeper)
		}
	}
	sleep(1)
	return l
}

// ledger rolls the ledger forward, back and forward, and commits, with faults that leave its books out of step with its
// log.
func ledger(r *run) {
	r.foundLedger(0)
	down := func(name, script string) fault {
		return fault{name: name, bound: pOneElection, about: []promise{pOldDisk}, prepare: (*run).copyDisk, strike: func(r *run, h *host) {
			up := r.stopped(pick(r, true, false), h)
			shell("cd %s; %s; sync -f disk", h.disk.root, script)
			up(h)
		}}
	}
	faults := shuffled(r, killed, paused, cut, unpowered, blackout, wiped, restored, allKilled, blackout,
		down("lost books", "rm -rf disk/book-*"), down("old books", "rm -rf disk/book-*; cp -a copy/book-* disk"),
		down("old log", "rm -rf disk/store; cp -a copy/store disk"))
	reverse := func() int {
		status, _, _ := callHTTP("PUT", pick(r, r.hosts...), "books/1/reverse/none", "")
		return status
	}
	for i, direction := range []string{"forward", "back", "forward"} {
		op := r.begin("rollout %s --soak 1s", direction)
		for _, f := range faults[4*i:][:4] {
			time.Sleep(r.between(0.2, 1))
			r.inject(direction, f, pick(r, r.hosts...), pEmbedded)
		}
		op.finish(pEmbedded)
		r.insist(pEmbedded, "rollout %s", direction) // for a host that has slipped
		r.awaitAllOn(cmp.Or(map[string]string{"back": "v1"}[direction], "v2"), "flat", pEmbedded)
		status := reverse()
		r.expect(pFeatureWaits, status == http.StatusNotImplemented || status == http.StatusServiceUnavailable, "before the commit, a reversal got the status %d", status)
	}
	victim := pick(r, r.hosts...)
	r.copyDisk(victim)
	r.splitAndHeal("v2", victim, pick(r, true, false), r.restoreDisk, pEmbedded)
	r.insist(pEmbedded, "rollout commit --yes")
	r.await("able to reverse", func(fleetStatus) bool { return reverse() == http.StatusConflict }, pFeaturesWork) // there is no such transfer
	r.inject("committed", blackout, victim, pEmbedded)
}
