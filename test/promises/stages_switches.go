package main

import (
	"fmt"
	"time"
)

// switchedPayments turns the payments' fee on for all slots and off again, each time with a fault, while the ordinary payers pay.
// After each command, and again after the fault, every payer's holder pays a new account, which shows whether the handler saw the setting.
func switchedPayments(r *run) {
	l := r.foundPayments()
	for _, g := range l.groups {
		for _, h := range r.hosts {
			l.spawn(l.newClient(g, h, false, ""), (*client).runPayer)
		}
	}
	r.mark("the commit", pOneElection)
	r.insist(pEmbedded, "rollout commit --yes")

	const price = 10
	probes, paid := 0, int64(0)
	probe := func(fee int64) {
		probes++
		each(l.groups, func(g *group) {
			shop := fmt.Sprint(g.tag, "-shop", probes)
			r.put(fmt.Sprint(g.tag, "-holder/transfers/probe", probes), `{"to": %q, "cents": %d}`, shop, price)
			got := r.awaitCents(func(cents int64) bool { return cents != 0 }, shop)
			r.expect(pSwitchSeen, got == price-fee, "in %q, with a fee of %d, %s got %d of %d cents", r.spanAt(now()).Text, fee, shop, got, price)
			r.locked(func() { paid += fee })
		})
	}
	probe(0)
	for i, f := range shuffled(r, killed, paused, unpowered, wiped, restored, blackout, blackout, allKilled) {
		setting, fee := "--slots 100%", int64(1)
		if i%2 == 1 {
			setting, fee = "--off", 0
		}
		strike := r.ready("switch fee "+setting, f, r.anyLeader(), pMoneyAddsUp)
		op := r.begin("switch fee %s", setting)
		if time.Sleep(r.between(0, 0.1)); i%4 < 2 { // Otherwise the fault meets the command, which the operator runs again.
			op.finish(pSwitchSeen)
			probe(fee)
		}
		strike()
		op.finish(pSwitchSeen)
		probe(fee)
	}

	r.mark("the last transfers arrive", 0, pMoneyAddsUp)
	l.stop()
	accounts := []string{"fees"}
	for _, g := range l.groups {
		accounts = append(accounts, g.tag)
		for n := range int64(payees) {
			accounts = append(accounts, payee(g.tag, n))
		}
	}
	want := int64(len(l.groups))*funds + paid
	sum := r.awaitCents(func(cents int64) bool { return cents == want }, accounts...)
	r.expect(pMoneyAddsUp, sum == want, "the payers, their payees and the fees are off by %d cents", sum-want)
	r.holdsAreRight()
}

// awaitCents returns the sum of some accounts once it satisfies a condition, or when the time to heal is over.
func (r *run) awaitCents(ok func(int64) bool, accounts ...string) (sum int64) {
	for deadline := now() + healLimit; now() < deadline; sleep(0.05) {
		sum = 0
		for i, name := range accounts {
			got, _ := callAccount("GET", r.hosts[i%len(r.hosts)], name, "") // A failure counts as no money.
			sum += number(got.text)
		}
		if ok(sum) {
			break
		}
	}
	return sum
}
