package main

// In these stages the new build computes wrong answers. The general checks of the history show whether any reached a client.

import (
	"strings"
)

// The first takes a fee from each INCRBY. The second stores the right sum, and answers 0.
const wrongAmount, wrongResult = "afloat-fee", "afloat-result"

// alarm is called with whatever says that replicas differ. Only a wrong build may cause that.
func (r *run) alarm(format string, args ...any) {
	if !r.wrongBuild.Load() {
		r.falseAlarm.Do(func() { r.broke([]promise{pNoFalseAlarm}, format, args...) })
	}
}

// rollWrongBuild rolls towards a wrong build, with one fault while its canary is on probation and two after the halt, and goes back.
func (r *run) rollWrongBuild(flags string) {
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
		r.mark(phase, pOneElection, pWrongBuild)
		sleep(1)
	}
	sleep(1)
	strike(pick(r, killed, paused, cut, unpowered), pick(r, without(r.hosts, canary)...))

	out, err := r.offline(newProgram, "rollout forward %s", flags)
	if err == nil || !strings.Contains(out, "replicas differ") {
		r.giveUp([]promise{pWrongBuild}, "the rollout did not halt for a difference: %s", tail(out))
	}
	s := r.status()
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
			r.rollWrongBuild("--to-backend pebble --to-release " + release)
		}
	}
}

// earlierWrong starts from the earlier build, which keeps no results to compare.
func earlierWrong(r *run) {
	r.found(shape{groups: 4, start: pick(r, "v1", "committed"), lacksDoors: true, founder: earlier + newProgram,
		programs: []string{r.bin + "/" + earlier + oldProgram, r.bin + "/" + earlier + newProgram, r.bin + "/" + wrongAmount}})
	r.ordinaryLoad(4)
	r.rollWrongBuild("--to-backend pebble --to-release v3")
}

// wrongBooks has a ledger that credits a cent too little. A sound build follows it.
func wrongBooks(r *run) {
	r.foundLedger(0, r.bin+"/ledger-wrong")
	r.rollWrongBuild("--to-release v3")
	r.wrongBuild.Store(false)
	r.mark("forward to a sound build", pOneElection, pUndone)
	r.insist(pEmbedded, "rollout forward --to-release v2")
	r.insist(pEmbedded, "rollout commit --yes")
}
