package main

// In these stages the new build computes wrong answers. The general checks of the history show whether any reached a client.

import (
	"fmt"
	"net/http"
	"strings"
)

// The build wrongAmount takes a fee from each INCRBY. The build wrongResult stores the right sum, and answers 0.
const wrongAmount, wrongResult = "afloat-fee", "afloat-result"

// alarm is called with any report that replicas differ. Unless a wrong build is running, that breaks a promise.
func (r *run) alarm(format string, args ...any) {
	if !r.wrongBuild.Load() {
		r.falseAlarm.Do(func() { r.broke([]promise{pNoFalseAlarm}, format, args...) })
	}
}

// rollWrongBuild starts a rollout to a wrong build, and rolls back after it has halted. While the canary is on
// probation, faults hit victims of the other hosts in turn, and each gives the canary a chance to win elections. Two
// more faults follow the halt.
func (r *run) rollWrongBuild(flags string, victims int) {
	before, phase := r.settle(), "forward "+flags
	r.wrongBuild.Store(true)
	r.mark(phase, pOneElection, pWrongBuild)
	r.count("wrong build")
	op := r.begin("rollout forward %s", flags)
	op.reach("catching-up")
	op.interrupt()
	var canary *host
	r.await("a canary", func(s fleetStatus) bool {
		for _, h := range r.hosts {
			if s.of(h).Up && s.of(h).Boot != before.of(h).Boot {
				canary = h
			}
		}
		return canary != nil
	}, pWrongBuild)
	strike := func(f fault, h *host) {
		r.mark(phase+": "+f.name+", host "+h.String(), f.bound, pWrongBuild)
		r.count(f.name)
		f.strike(r, h)
		r.await("up again", func(s fleetStatus) bool {
			return s.Groups.Leaderless == 0 && s.all(r.hosts, func(h hostStatus) bool { return h.Replicas.Total > 0 && h.Replicas.Stale+h.Replicas.Unproven == 0 })
		}, pHeals)
		if r.payments && f.bound == 0 { // All were down, so the bound on pauses begins once each group has served.
			from := now()
			served := r.load.resumesWithin(returnLimit, func() {})
			r.expectInTime(pHeals, interval{from, now()}, served, "after %s, a group that had a leader did not serve in %v", f.name, returnLimit)
			r.note("after %s, all groups served %v after they had leaders", f.name, round(now()-from))
		}
		r.mark(phase, pOneElection, pWrongBuild)
		sleep(1)
	}
	sleep(1)
	for others := without(r.hosts, canary); victims > 0; victims-- {
		f, victim := pick(r, killed, paused, cut, unpowered), pick(r, others...)
		strike(f, victim)
		others = without(others, victim)
	}

	out, err := r.offline(newProgram, "rollout forward %s", flags)
	if err == nil || !strings.Contains(out, "replicas differ") {
		r.giveUp([]promise{pWrongBuild}, "the rollout did not halt for a difference: %s", tail(out))
	}
	s := r.await("heard from the other hosts", func(s fleetStatus) bool { // One that does not answer shows no program.
		return s.all(without(r.hosts, canary), func(hostStatus) bool { return true })
	}, pWrongBuild)
	untouched := s.all(without(r.hosts, canary), func(h hostStatus) bool { return h.Program == before.of(r.all[h.ID-1]).Program })
	r.expect(pWrongBuild, untouched && !s.Healthy, "after the halt, only the canary is touched: %v; status is healthy: %v", untouched, s.Healthy)
	if r.afloat("rollout commit --yes --timeout 20s %s", patience) == nil {
		r.giveUp([]promise{pWrongBuild}, "a wrong build was committed")
	}
	strike(pick(r, killed, unpowered), canary)
	strike(pick(r, killed, paused, allKilled), pick(r, without(r.hosts, canary)...))

	r.mark("back from "+flags, pOneElection, pWrongBuild, pUndone)
	r.insist(pUndone, "rollout back")
	r.heal(pUndone)
	r.await("as it began", func(s fleetStatus) bool {
		return s.all(r.hosts, func(h hostStatus) bool {
			was := before.of(r.all[h.ID-1])
			return h.Program == was.Program && h.Release == was.Release && h.Storage.Authority == was.Storage.Authority && h.Replicas.Diverged == 0
		})
	}, pUndone)
	sleep(1) // The canary answers from its own state again.
}

// wrongBuild starts from the old release on flat files, or from a fleet at level 3.
func wrongBuild(start string) func(*run) {
	return func(r *run) {
		r.found(shape{groups: 4, start: start, programs: []string{r.bin + "/" + oldProgram, r.bin + "/" + newProgram, r.bin + "/" + wrongAmount, r.bin + "/" + wrongResult}})
		r.ordinaryLoad(4)
		for _, release := range shuffled(r, "v3", "v4") {
			r.rollWrongBuild("--to-backend pebble --to-release "+release, 1)
		}
	}
}

// earlierWrong starts from the earlier build, which keeps no results to compare.
func earlierWrong(r *run) {
	r.found(shape{groups: 4, start: pick(r, "v1", "committed"), lacksDoors: true, founder: earlier + newProgram,
		programs: []string{r.bin + "/" + earlier + oldProgram, r.bin + "/" + earlier + newProgram, r.bin + "/" + wrongAmount}})
	r.ordinaryLoad(4)
	r.rollWrongBuild("--to-backend pebble --to-release v3", 1)
}

// wrongBooks has a ledger that credits a cent too little. A sound build follows it.
func wrongBooks(r *run) {
	r.foundLedger(0, r.bin+"/ledger-wrong")
	r.rollWrongBuild("--to-release v3", 1)
	r.wrongBuild.Store(false)
	r.mark("forward to a sound build", pOneElection, pUndone)
	r.insist(pEmbedded, "rollout forward --to-release v2")
	r.insist(pEmbedded, "rollout commit --yes")
}

// These builds of examples/payments add a payer's whole funds: to the message, to the payee's row, or to the event. They answer the payer rightly.
var wrongPaymentBuilds = []string{"payments-message", "payments-row", "payments-event"}

// runAuditor reads and peeks at payees on every host. None can rightly get as much as its payer began with.
func (c *client) runAuditor() {
	for c.rest(think) {
		h, name := c.r.all[c.random.IntN(len(c.r.all))], payee(c.group.tag, c.random.Int64N(payees))
		var cents string
		if c.random.IntN(2) == 0 {
			got, err := callAccount("GET", h, name, "")
			if err != nil || got.failed {
				continue
			}
			cents = got.text
		} else {
			status, answer, err := callHTTP("GET", h, "positions/"+name+"/0-0", "")
			if err != nil || status != http.StatusOK {
				continue
			}
			_, cents, _ = strings.Cut(string(answer), " ")
		}
		possible := 0 <= number(cents) && number(cents) < funds
		c.r.expect(pNoMoneyMade, possible, "after %v, host %d showed a payee of payer %d with %s cents", round(now()), h.id, c.group.id, cents)
		if !possible {
			return
		}
		c.r.locked(func() { c.r.Counts["audits of a payee"]++ })
	}
}

func (l *load) startAuditedPayers() {
	l.startPayers()
	for _, g := range l.groups {
		l.spawn(l.newClient(g, nil, false, ""), (*client).runAuditor)
	}
	sleep(1)
}

// wrongPayments pays between groups while each of those builds is tried. A sound build follows them.
func wrongPayments(r *run) {
	l := r.foundPayments(wrongPaymentBuilds...)
	feed := r.followFeed()
	audited := func(do func()) {
		l.startAuditedPayers()
		do()
		r.mark("the last transfers arrive", 0, pMoneyAddsUp, pNoMoneyMade)
		l.stop()
		r.addsUp()
	}
	for i, victims := range []int{4, 1, 1} { // A wrong message is the one that leaves by itself, as soon as its replica leads.
		audited(func() { r.rollWrongBuild(fmt.Sprint("--to-release v", 3+i), victims) })
	}
	r.wrongBuild.Store(false)
	audited(func() {
		r.mark("forward to a sound build", pOneElection, pUndone)
		r.insist(pEmbedded, "rollout forward --to-release v2")
		r.insist(pEmbedded, "rollout commit --yes")
	})
	r.holdsAreRight()
	feed.check()
}

// controlNoCompare rolls to the build with the wrong message, with --no-compare.
func controlNoCompare(r *run) {
	r.foundPayments(wrongPaymentBuilds[0]).startAuditedPayers()
	r.wrongBuild.Store(true)
	r.count("wrong build")
	r.mark("forward with --no-compare", 0)
	r.insist(pEmbedded, "rollout forward --to-release v3 --no-compare")
	sleep(2)
}
