package main

// These stages read all of the payments' accounts at once, and migrate them. testdata/books.go has their tools.

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	pCut          promise = 470
	pFollowsCut   promise = 471
	pMigration    promise = 472
	pServiceShown promise = 473
	pKitGrows     promise = 474
	pCallerRoles  promise = 475
)

const booksProgram = "payments-books"

type serviceStatus struct {
	Commands   float64 `json:"commands_per_s"`
	Outbox     struct{ Messages int }
	Consumers  []struct{ Events int }
	Migrations []struct{ Keys, Percent int }
}

// clusterFileOf writes a cluster file that names only one party's certificate.
func (r *run) clusterFileOf(party string) string {
	var file map[string]json.RawMessage
	data, err := os.ReadFile(r.clusterFile())
	must(err)
	must(json.Unmarshal(data, &file))
	file["certs"] = json.RawMessage(fmt.Sprintf("%q", r.certs()+"/"+party))
	data, err = json.Marshal(file)
	must(err)
	path := r.out + "/" + party + ".json"
	must(os.WriteFile(path, data, 0o644))
	return path
}

// auditor takes trial balances one after another, until it is stopped. One may fail only if every host has gone down meanwhile, which loses the cut.
type auditor struct {
	balances, withMoneyInFlight atomic.Int64
	// blackouts is odd while a blackout is under way.
	blackouts atomic.Int64
	stopped   atomic.Bool
	working   sync.WaitGroup
}

func (r *run) startAuditor(clusterFile string) *auditor {
	a := new(auditor)
	a.working.Go(func() {
		for ; !a.stopped.Load(); sleep(0.05) {
			before := a.blackouts.Load()
			said, err := r.offline("payments", "-cluster %s -audit", clusterFile)
			if err != nil {
				r.expect(pCut, before%2 == 1 || a.blackouts.Load() != before, "in %q a trial balance failed: %v", r.spanAt(now()).Text, err)
				continue
			}
			r.expect(pCut, strings.HasSuffix(said, "Total: 0\n"), "in %q a trial balance said: %s", r.spanAt(now()).Text, said)
			if a.balances.Add(1); !strings.Contains(said, "and 0 are on their way") {
				a.withMoneyInFlight.Add(1)
			}
		}
	})
	return a
}

// trialPayments has a consumer, with a certificate of its own, take trial balances and keep a copy of the books, while hosts fail and the service grows.
func trialPayments(r *run) {
	l := r.foundPaymentsAs(shape{tls: true})
	r.insist(pCallerRoles, "certs --dir %s --consumer copy --client shop", r.certs())
	consumer := r.clusterFileOf("consumer-copy")
	l.startPayers()
	a := r.startAuditor(consumer)

	var loaded string
	var following *feed
	for i, f := range shuffled(r, killed, killed, paused, cut, unpowered, unpowered, wiped, allKilled) {
		strike := r.ready("growth", f, r.anyLeader(), pMoneyAddsUp, pCut)
		growth := r.begin("grow --groups %d --yes", r.groups+i+1)
		if i == 2 {
			var err error
			loaded, err = r.offline(booksProgram, "copy %s", consumer)
			r.expect(pFollowsCut, err == nil, "the copy was not loaded: %v", err)
			following = &feed{&operation{r: r, program: "payments", line: fmt.Sprintf("-cluster %s -follow copy", consumer)}}
			following.resume()
		} else if i > 2 {
			following.crash()
		}
		time.Sleep(r.between(0.2, 1))
		if f.name == allKilled.name {
			a.blackouts.Add(1)
			strike()
			a.blackouts.Add(1)
		} else {
			strike()
		}
		growth.finish(pKitGrows)
		r.count("growth of a service")
	}
	r.await("100 trial balances in", func(s fleetStatus) bool { return a.balances.Load() >= 100 }, pCut)
	r.await("shown with its commands", func(s fleetStatus) bool { return s.Service.Commands > 0 && len(s.Service.Consumers) == 1 }, pServiceShown)
	a.stopped.Store(true)
	a.working.Wait()
	r.note("%d trial balances, %d of them with money in flight", a.balances.Load(), a.withMoneyInFlight.Load())

	r.mark("the last transfers arrive", 0, pMoneyAddsUp)
	l.stop()
	r.addsUp()
	r.await("shown without lag", func(s fleetStatus) bool {
		return len(s.Service.Consumers) == 1 && s.Service.Consumers[0].Events == 0 && s.Service.Outbox.Messages == 0
	}, pServiceShown)
	r.checkCopy(loaded, following)
	r.checkCallersAreRefused()
}

// checkCopy waits until a cut's balances and the events after it give the live ones of the payers and their payees.
func (r *run) checkCopy(loaded string, following *feed) {
	fault := ""
	for deadline := now() + readBackLimit; now() < deadline; sleep(1) {
		books, seen := map[string]int64{}, map[string]bool{}
		for line := range strings.Lines(loaded + following.out.String()) {
			var e struct {
				Name, Key string
				Value     struct {
					To    string
					Cents int64
				}
			}
			if json.Unmarshal([]byte(line), &e) == nil && (e.Name == "" || !seen[e.Name]) {
				seen[e.Name] = true
				books[e.Key] -= e.Value.Cents
				books[e.Value.To] += e.Value.Cents
			}
		}
		fault = ""
		for _, g := range r.load.groups {
			for _, name := range []string{g.tag, payee(g.tag, 0), payee(g.tag, 1), payee(g.tag, 2), payee(g.tag, 3)} {
				if got, _ := callAccount("GET", r.hosts[0], name, ""); number(got.text) != books[name] {
					fault = fmt.Sprintf("%s has %s cents, and %d in the copy", name, got.text, books[name])
				}
			}
		}
		if r.locked(func() { r.Counts["events after a cut"] = len(seen) - 1 }); fault == "" {
			break
		}
	}
	following.cancel()
	<-following.done
	r.expect(pFollowsCut, fault == "", "%s", fault)
}

func (r *run) checkCallersAreRefused() {
	denied := func(party, what string, err error) {
		r.expect(pCallerRoles, err != nil && strings.Contains(err.Error(), "certificate"), "with the certificate %s, %s said %v", party, what, err)
	}
	for _, party := range []string{"consumer-copy", "client-shop"} {
		for _, line := range []string{"backup --to " + r.out + "/refused", "host drain --host 1", "grow --split 1 --yes", "switch fee --off", "rollout commit --yes"} {
			denied(party, line, r.afloat("%s --timeout 10s --certs %s/%s", line, r.certs(), party))
		}
		_, err := r.offline("payments", "-cluster %s -follow another", r.clusterFileOf(party))
		denied(party, "another's feed", err)
	}
	_, err := r.offline("payments", "-cluster %s -audit", r.clusterFileOf("client-shop"))
	denied("client-shop", "a trial balance", err)
}

// migratedPayments migrates a million accounts while payers pay, hosts fail and groups split.
func migratedPayments(r *run) {
	const savers = 1_000_000
	l := r.foundPayments(booksProgram)
	r.mark("the accounts are opened", 0)
	r.insist(pEmbedded, "rollout forward --to-release v3")
	opening := &operation{r: r, program: booksProgram, line: "open " + r.clusterFile()}
	opening.resume()
	<-opening.done
	r.await("done with its messages", func(s fleetStatus) bool { return s.Service.Commands == 0 && s.Service.Outbox.Messages == 0 }, pMoneyAddsUp)
	wantVisits := func(once int) {
		said, err := r.offline(booksProgram, "visits %s", r.clusterFile())
		r.expect(pMigration, err == nil && strings.HasPrefix(said, fmt.Sprint(savers, " ", once, " 0;")), "the savers, those visited once, and the keys visited more often are %s: %v", said, err)
		r.note("savers, those visited once, and keys visited more often: %s", strings.TrimSpace(said))
	}
	wantVisits(0)

	l.startPayers()
	r.mark("the commit", 0)
	r.insist(pEmbedded, "rollout commit --yes")
	began, during := now(), 0
	progress := func(s fleetStatus) int {
		if len(s.Service.Migrations) == 0 {
			return 0
		}
		return s.Service.Migrations[0].Percent
	}
	for i, f := range []fault{killed, blackout, unpowered, allKilled, wiped} {
		percent := progress(r.status())
		if r.logf("the migration is at %d%%", percent); percent < 100 {
			during++
		}
		split := r.beginSplit(i + 1)
		time.Sleep(r.between(0.1, 0.5))
		r.inject("the migration", f, r.leader(i+1), pMoneyAddsUp, pMigration)
		split.finish(pKitSlots)
	}
	r.await("migrated", func(s fleetStatus) bool { return progress(s) == 100 && s.Service.Migrations[0].Keys >= savers }, pMigration, pServiceShown)
	r.note("the migration had ended %.0f s after the commit; %d of 5 splits and faults began before its end", (now() - began).Seconds(), during)
	if during == 0 {
		r.doubt("the migration had ended before any fault")
	}
	r.mark("the last transfers arrive", 0, pMoneyAddsUp)
	wantVisits(savers)
	l.stop()
	r.addsUp()
	r.holdsAreRight()
}
