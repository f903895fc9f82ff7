package main

// These stages are about the two formats of a store. A fleet that today's command bootstraps on today's hosts has
// format 2.

import (
	"fmt"
	"syscall"
	"time"
)

// inFormat1 runs a stage on today's hosts with stores of format 1, as a fleet from the earlier build has until its
// commit.
func inFormat1(stage func(*run)) func(*run) {
	return func(r *run) {
		r.format1 = true
		stage(r)
		if !r.Formats[1] {
			r.doubt("no store had format 1")
		}
	}
}

func (r *run) allInFormat(format int) {
	r.await(fmt.Sprint("all in format ", format), func(s fleetStatus) bool {
		return s.all(r.hosts, func(h hostStatus) bool { return max(h.Storage.Format, 1) == format })
	}, pFormats)
}

// switchCuts has all hosts switch their backends at once, and cuts the power of all as one of them reaches each stage, in both directions.
// So no peer can make up for what the switch loses.
func switchCuts(r *run) {
	r.found(shape{groups: 4, size: 3, voters: 3, start: "v2-flat"})
	about, format := []promise{pSynced, pOneBackend, pCopiedBatch}, 2
	if r.format1 {
		about, format = about[:2], 1
	}
	r.ordinaryLoad(8)
	sleep(2)
	for _, moment := range shuffled(r, "copying", "verifying", "STORE.tmp", "STORE", "following") {
		for _, target := range []string{"pebble", "flat"} {
			watched, delay := pick(r, r.hosts...), r.between(0, 0.2)
			if moment == "copying" || pick(r, true, false) { // or the old mirror needs no copy
				r.mark("the mirrors are dropped", pOneElection)
				each(r.hosts, func(h *host) {
					if r.status().of(h).Storage.Mirror != "" {
						r.insist(pRunAgain, "storage drop --yes --host %d", h.id)
					}
				})
			}
			r.mark(fmt.Sprintf("to %s: a blackout as host %d is at %s", target, watched.id, moment), 0, about...)
			var reached <-chan bool
			if moment == "STORE.tmp" || moment == "STORE" {
				reached = r.ambush(watched, moment, target)
			} else {
				reached = watched.reaches(moment, target)
			}
			var ops []*operation
			for _, h := range r.hosts {
				ops = append(ops, r.begin("storage migrate --host %d --to %s", h.id, target))
			}
			if <-reached {
				r.count("blackout at " + moment)
			} else {
				r.count("blackout that missed " + moment)
			}
			if moment == "following" {
				time.Sleep(delay)
			}
			r.signal(syscall.SIGSTOP, r.hosts...)
			each(ops, (*operation).interrupt)
			blackout.strike(r, nil)
			each(ops, (*operation).resume)
			for _, op := range ops {
				op.finish(pMigrates)
			}
			r.awaitDualWriting(target)
			r.heal(pOneBackend)
			r.mark("on "+target, pOneElection)
			sleep(0.5)
		}
	}
	r.allInFormat(format)
}

// reaches returns a channel that says whether the host was seen at a stage of its switch within half a minute. Only the
// stage "following" counts after the switch.
func (h *host) reaches(stage, target string) <-chan bool {
	reached := make(chan bool, 1)
	go func() {
		for deadline := now() + 30*time.Second; now() < deadline; {
			var report struct{ Storage storage }
			if h.get("report", &report) != nil {
				continue
			}
			switched := report.Storage.Authority == target
			if there := report.Storage.Stage == stage && switched == (stage == "following"); there || switched && stage != "following" {
				reached <- there
				return
			}
		}
		reached <- false
	}()
	return reached
}
