package main

// These stages run testdata/probe, which makes the library's own calls.

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

func (r *run) foundProbe(s shape) *load {
	s.start, s.probe, s.programs = "v1", true, []string{r.bin + "/probe"}
	r.found(s)
	l := r.newLoad()
	for id := 1; id <= r.groups; id++ {
		g := &group{id: id, tag: fmt.Sprint("{", id, "}", keyMark), keys: map[string]bool{}, seen: map[string]string{}}
		l.groups = append(l.groups, g)
		for _, h := range r.hosts {
			l.spawn(l.newClient(g, h, false, streamReader), (*client).runReader)
			l.spawn(l.newClient(g, h, false, ""), (*client).runOrdinary)
			l.spawn(l.newClient(g, h, true, ""), (*client).runOrdinary)
		}
	}
	r.judges = append(r.judges, func([]*attempt) {
		for _, h := range r.all {
			data, _ := os.ReadFile(r.logFile(h))
			_, complaint, found := strings.Cut(string(data), "PROBE: ")
			complaint, _, _ = strings.Cut(complaint, "\n")
			r.expect(pCallsEnd, !found, "on host %d, %d times: %s", h.id, strings.Count(string(data), "PROBE: "), complaint)
		}
	})
	sleep(1)
	return l
}

// ask sends one command on a connection of its own. An error is returned as its text, behind a minus.
func ask(h *host, format string, args ...any) string {
	l := &line{addr: h.ip() + ":7001", unmarked: true}
	defer l.close()
	var got reply
	err := l.send(pipedTimeout, strings.Fields(fmt.Sprintf(format, args...)))
	if err == nil {
		got, err = l.receive()
	}
	if err != nil {
		return fmt.Sprint("-", noReply, " ", err)
	} else if got.failed {
		return "-" + got.text
	}
	return got.text
}

// A confirmation is a call of ConfirmLeadership that succeeded.
type confirmation struct {
	interval
	group, host int
	term        int64
	within      time.Duration
}

// libraryCalls has every host submit, and ask whether it leads, under faults, under overload and while it closes.
func libraryCalls(r *run) {
	l := r.foundProbe(shape{groups: 2})
	var confirmed []confirmation
	for _, g := range l.groups {
		for _, h := range r.hosts {
			l.spawn(l.newClient(g, h, false, ""), func(c *client) {
				for c.rest(think) {
					within := []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond}[c.random.IntN(3)]
					l.running.Go(func() { // so a frozen host finds questions that were asked after its successor's election
						from := now()
						if term := number(ask(h, "PROBE.CONFIRM %d 2000 %d", g.id, within.Milliseconds())); term > 0 {
							r.locked(func() { confirmed = append(confirmed, confirmation{interval{from, now()}, g.id, h.id, term, within}) })
						}
					})
				}
			})
		}
	}
	closed := func(cutOff bool) fault {
		return fault{name: "close with calls in flight", bound: pImpaired, strike: func(r *run, h *host) {
			if cutOff {
				r.cutOff(h)
				sleep(0.3)
			}
			r.stop(h)
			r.drop()
			r.start(h)
		}}
	}
	longCut := fault{name: "cut", bound: pImpaired, strike: func(r *run, h *host) {
		r.cutOff(h)
		sleep(7) // until a call that the library had forgotten would be overdue
		r.drop()
	}}
	wakesAlone := fault{name: "pause", bound: pImpaired, strike: func(r *run, h *host) {
		r.cutOff(h)
		r.freeze(3*time.Second, h)
		sleep(1)
		r.drop()
	}}
	// The followers store what the leader sends, but cannot say so. Those writes time out, and are committed later.
	unheard := fault{name: "only the leader can send", strike: func(r *run, h *host) {
		r.drop(path(without(r.all, h), r.all))
		sleep(3)
		r.drop()
	}}
	for _, f := range shuffled(r, killed, paused, wakesAlone, unheard, unheard, longCut, mute, deaf, unpowered, wiped, blackout, closed(false), closed(true)) {
		sleep(0.5)
		r.inject("library", f, r.leader(pick(r, 1, 2)))
	}
	r.mark("more is pending than a host allows", 0)
	h := r.leader(1)
	r.cutOff(h)
	l.offer(1, offer{group: l.groups[0], through: h, perSecond: 60, bytes: 256 << 10})
	r.drop()
	r.heal()

	r.judges = append(r.judges, func(history []*attempt) {
		counts, _ := outcomes(history, interval{0, never}, func(a *attempt) bool { return a.Op != opGet })
		r.note("writes: %s", show(counts))
		// A leader has been elected by the time that it first confirms its term.
		type term struct {
			group int
			term  int64
		}
		first := map[term]confirmation{}
		for _, c := range confirmed {
			if known, ok := first[term{c.group, c.term}]; !ok || c.To < known.To {
				first[term{c.group, c.term}] = c
			}
		}
		var wrong []string
		for _, c := range confirmed {
			for _, f := range first {
				if f.group == c.group && (f.term == c.term && f.host != c.host || f.term > c.term && f.To < c.From-c.within) {
					wrong = append(wrong, fmt.Sprintf("%+v, though %+v", c, f))
				}
			}
		}
		if r.Counts["confirmations of leadership"] = len(confirmed); len(first) < 8 {
			r.doubt("only %d terms were confirmed", len(first))
		}
		r.expect(pConfirmed, wrong == nil, "%d confirmations of leadership were wrong: %v", len(wrong), wrong[:min(1, len(wrong))])
	})
}

// foundings bootstraps groups on a first state, with a fault in the first call. Each later call names another state.
func foundings(r *run) {
	r.foundProbe(shape{groups: 1, size: 3, voters: 3})
	type plan struct {
		fault   string
		founder int
	}
	var plans []plan
	for _, fault := range []string{"kill", "power loss", "cut", "pause"} {
		plans = append(plans, plan{fault, 0}, plan{fault, 0}, plan{fault, 1})
	}
	ends := map[string]int{}
	for i, p := range shuffled(r, plans...) {
		id, founders := 100+i, shuffled(r, r.hosts...)
		victim, key := founders[p.founder], fmt.Sprint("{", id, "}first")
		r.mark(fmt.Sprintf("group %d is founded by hosts %v: %s, host %v", id, founders, p.fault, victim), pImpaired)
		var calls []string
		create := func() string {
			n := len(calls)
			calls = append(calls, ask(founders[0], "PROBE.CREATE %d 1500 %s call%d %s", id, key, n, strings.ReplaceAll(ids(founders), ",", " ")))
			r.logf("call %d: %s", n, calls[n])
			return calls[n]
		}
		ended := make(chan string)
		go func() { ended <- create() }()
		time.Sleep(r.between(0, 0.1))
		switch r.count(p.fault + " in a founding"); p.fault {
		case "cut":
			r.drop(path([]*host{victim}, r.all))
			sleep(1.6)
			r.drop()
		case "pause":
			r.freeze(1600*time.Millisecond, victim)
		default:
			r.stopped(p.fault == "power loss", victim)(victim)
		}
		last := <-ended
		for deadline := now() + healLimit; last != "OK" && !strings.HasPrefix(last, "-EXISTS") && now() < deadline; sleep(0.05) {
			last = create()
		}
		// A call that is told that the group exists has not bootstrapped it, so an earlier one has.
		allowed := []string{fmt.Sprint("call", len(calls)-1)}
		if last != "OK" {
			allowed = nil
			for n := range len(calls) - 1 {
				allowed = append(allowed, fmt.Sprint("call", n))
			}
		}
		var states []string
		for _, h := range founders {
			got := "-"
			for deadline := now() + returnLimit; strings.HasPrefix(got, "-") && now() < deadline; sleep(0.02) {
				got = ask(h, "GET %s", key)
			}
			states = append(states, got)
		}
		ends[map[bool]string{true: "by the last call", false: "by an earlier call"}[last == "OK"]+map[bool]string{true: " of several"}[len(calls) > 1]]++
		r.expect(pFounding, len(slices.Compact(slices.Clone(states))) == 1 && slices.Contains(allowed, states[0]),
			"in %q the last of %d calls ended with %q, and the founders then read %q", r.spanAt(now()).Text, len(calls), last, states)
		r.heal()
	}
	r.note("groups were founded thus: %s", show(ends))
}

// brokenRecoveries begins forced recoveries on a leader that is cut off, and so has writes that nobody else has. Each
// is interrupted before its snapshot is stored. In the last case such a leader also has an uncommitted Dissolve, and is
// the only survivor.
func brokenRecoveries(r *run) {
	l := r.foundProbe(shape{groups: 1, size: 3, voters: 3})
	r.leader(1)
	incarnation := r.view(1).Incarnation
	for _, end := range shuffled(r, "is killed", "loses power", "hears a leader", "hears a leader, and its snapshot ends") {
		r.settle()
		h := r.leader(1)
		r.mark(fmt.Sprintf("host %v begins a recovery, and %s", h, end), pImpaired, pCutOffRecovery)
		r.count("recovery that is cut off")
		r.cutOff(h)
		sleep(2.5)
		shell("cd %s; rm -f held; touch hold", h.disk.dir())
		said := ask(h, "PROBE.RECOVER 1 2500")
		if _, err := os.Stat(h.disk.dir() + "/held"); err != nil || !strings.Contains(said, "deadline") {
			r.doubt("the recovery did not wait for its snapshot: %s", said)
		}
		if strings.HasPrefix(end, "hears") {
			r.drop()
			// The replica counts as stopped all through the recovery, so only the reason shows that it has heard the leader.
			heard := r.becomes(returnLimit, func(fleetStatus) bool {
				var its struct{ Stopped string }
				return h.get("groups/1", &its) == nil && strings.Contains(its.Stopped, "has changed nothing")
			})
			r.expect(pCutOffRecovery, heard, "%v after the cut had ended, host %v was still recovering the group", returnLimit, h)
		}
		if strings.HasSuffix(end, "ends") {
			shell("rm %s/hold", h.disk.dir())
			sleep(1.5)
		}
		up := r.stopped(end == "loses power", h)
		shell("rm -f %s/hold", h.disk.dir())
		up(h)
		sleep(1) // its clients ask it before it has heard anyone
		r.drop()
		r.heal(pCutOffRecovery)
		r.leader(1)
		v := r.view(1)
		r.expect(pCutOffRecovery, v.Incarnation == incarnation && len(v.Members) == 3, "after a recovery whose host %s, the group is %+v", end, v)
	}

	// The clients stop first, so the survivor has every acknowledged write.
	r.settle()
	r.mark("a leader is cut off with a Dissolve, and is recovered", 0, pCarefulRecovery)
	l.stop()
	survivor := r.leader(1)
	lost := without(r.hosts, survivor)
	before := r.view(1).Last
	r.cutOff(survivor)
	r.logf("Dissolve: %s", ask(survivor, "PROBE.DISSOLVE 1 1000"))
	var after groupView
	if survivor.get("groups/1", &after); after.Last <= before {
		r.doubt("the Dissolve did not reach the survivor's log")
	}
	r.kill(lost...)
	r.drop()
	sleep(2)
	r.insist(pCarefulRecovery, "group recover --yes --group 1 --dead %s", ids(lost))
	r.count("needed recovery")
	r.readmit(pCarefulRecovery, lost, r.start, r.groupIDs()...)
}

// readmit starts hosts that recoveries have given up, and adds them to those groups again.
func (r *run) readmit(p promise, hosts []*host, up func(*host), groups ...int) {
	for _, h := range hosts {
		up(h)
		for _, id := range groups {
			r.insist(p, "group add-replica --group %d --host %d", id, h.id)
		}
	}
	r.heal(p)
}
