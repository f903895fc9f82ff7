package main

// These stages have read-only replicas, peeks after an index, and slots of kv that move.

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A peek is one step of a client that hands each answer's index on to the next host.
type peek struct {
	Host         int
	Command      string
	Call, Return time.Duration
	Reply        string
}

// runPeeker adds to a counter that only grows, and then peeks at it on one host after another.
func (c *client) runPeeker(record func(peek)) {
	var index, seen int64
	for c.rest(think) {
		h, way := c.r.all[c.random.IntN(len(c.r.all))], []string{"PROBE.", "PROBE.ROUTE."}[c.random.IntN(2)]
		p, least := peek{Host: h.id, Call: now(), Command: fmt.Sprintf("%sPEEK %s 300 peeked %d", way, c.group.tag, index)}, seen
		if c.random.IntN(3) == 0 {
			p.Command, least = fmt.Sprintf("%sADD %s 300 peeked", way, c.group.tag), seen+1
		}
		p.Reply = ask(h, "%s", p.Command)
		p.Return = now()
		record(p)
		if at, value, _ := strings.Cut(p.Reply, " "); !failed(p.Reply) {
			if number(value) < least || number(at) < index {
				c.r.broke([]promise{pMinimumIndex, pRightAnswers}, "a client had seen %d at index %d, and then got %+v", seen, index, p)
				return
			}
			index, seen = number(at), number(value)
		}
	}
}

func (r *run) startPeekers() {
	var peeks []peek
	for _, g := range r.load.groups {
		for range 6 {
			r.load.spawn(r.load.newClient(g, nil, false, ""), func(c *client) {
				c.runPeeker(func(p peek) { r.locked(func() { peeks = append(peeks, p) }) })
			})
		}
	}
	r.judges = append(r.judges, func([]*attempt) {
		answered := map[string]int{}
		for _, p := range peeks {
			if !failed(p.Reply) {
				answered[strings.Fields(p.Command)[0]]++
				r.Counts["answers"]++
			}
		}
		if r.note("answers with an index: %s", show(answered)); len(answered) < 4 {
			r.doubt("some way of writing or peeking had no answer")
		}
		r.exercise(pMinimumIndex)
		keep(r, "peeks.jsonl.gz", peeks)
	})
}

// readOnlyReplicas gives a fourth host a read-only replica of each group of three, in kv or in the probe.
func readOnlyReplicas(probe bool) func(*run) {
	return func(r *run) {
		if s := (shape{groups: 4, size: 3, voters: 3, spares: 1, start: "committed", noRollout: probe}); probe {
			r.foundProbe(s)
			r.insist(pRunAgain, "rollout commit --yes") // The directory needs level 3.
			r.startPeekers()
			for _, g := range r.load.groups {
				r.load.spawn(r.load.newClient(g, r.all[3], false, streamReader), (*client).runReader)
				r.load.spawn(r.load.newClient(g, r.all[3], false, ""), (*client).runOrdinary)
			}
		} else {
			r.found(s)
			r.ordinaryLoad(8)
		}
		voters, reader := shuffled(r, r.hosts...), r.all[3]
		r.mark("read-only replicas are added", pOneElection, pReadOnly)
		r.join(reader, reader.zone, "")
		r.insist(pReadOnly, "group add-read-only --host %d", reader.id)
		unchanged := func(after string) {
			for _, id := range r.groupIDs()[1:] {
				var v groupView
				r.await("led", func(fleetStatus) bool { v = r.view(id); return v.Leader != 0 }, pHeals)
				r.expect(pReadOnly, v.role(reader) == "learner" && len(v.Members) == 4, "after %s, group %d has the members %v", after, id, v.Members)
			}
		}
		unchanged("they were added")
		added := interval{From: now()}
		for _, f := range shuffled(r, paused, cut, deaf, unpowered, restored, wiped) {
			r.inject("a read-only host", f, reader, pReadOnly)
		}
		for _, f := range shuffled(r, cut, unpowered, restored, blackout) {
			r.inject("a voter", f, r.anyLeader(), pReadOnly)
		}
		unchanged("the faults")

		r.mark("a voter and the read-only host are cut off", pReadOnly, pReadOnly)
		r.cutOff(r.anyLeader(), reader)
		sleep(3)
		r.drop()
		r.heal()
		r.mark("only a voter and the read-only host run", 0, pReadOnly)
		r.kill(voters[:2]...)
		sleep(0.5)
		r.staysDown(pReadOnly, "only a voter and a read-only replica ran")
		each(voters[:2], r.start)
		r.heal()
		for _, line := range []string{"repair --yes", "rebalance --yes", "rollout restart"} {
			r.mark(line, pOneElection, pReadOnly)
			r.insist(pReadOnly, "%s", line)
			unchanged(line)
		}
		added.To = now()
		r.judges = append(r.judges, func(history []*attempt) {
			counts, _ := outcomes(history, added, func(a *attempt) bool { return a.Host == reader.id && a.Op == opGet && !a.Door })
			r.expect(pReadOnly, counts["done"] > 0, "the read-only host answered no read: %s", show(counts))
		})
		r.mark("read-only replicas are removed", pOneElection, pReadOnly)
		r.insist(pReadOnly, "group remove-read-only --host %d", reader.id)
	}
}

// growing bootstraps kv with two groups, and splits them into sixteen. What the rig calls groups are here eight hash
// tags, spread over the slots, and each moves with its slot.
func growing(r *run) {
	const tags, slots = 8, 1 << 14
	r.found(shape{groups: 2, start: "committed"})
	l, first := r.newLoad(), r.lineTo(r.hosts[0])
	defer first.close()
	for n := 0; len(l.groups) < tags; n++ {
		tag := "{" + strconv.Itoa(n) + "}"
		slot, err := first.do("CLUSTER", "KEYSLOT", tag)
		if must(err); int(number(slot.text))*tags/slots == len(l.groups) {
			l.groups = append(l.groups, &group{id: len(l.groups) + 1, tag: tag + keyMark, keys: map[string]bool{}, seen: map[string]string{}})
		}
	}
	l.writeBallast(24)
	l.startClients()
	r.openDoors()
	grow := func(groups int, f fault) {
		strike := r.ready(fmt.Sprint("growing to ", groups, " groups"), f, r.anyLeader(), pGrows)
		r.mark(fmt.Sprint("growing to ", groups, " groups"), pGrows, pGrows)
		op := r.begin("grow --yes --groups %d", groups)
		op.reach("")
		if time.Sleep(r.between(0.05, 0.5)); pick(r, true, false) {
			op.interrupt()
			op.resume()
		}
		strike()
		op.finish(pGrows)
		r.count("growth")
		r.groups = groups
	}
	for i, f := range []fault{hostKilled, hostFrozen} {
		grow(3+i, f)
	}
	r.mark("the stock clients leave", 0)
	l.stop()
	l.startClients()
	for i, f := range shuffled(r, killed, cut, unpowered, restored, blackout, allKilled) {
		grow(6+2*i, f)
	}
	ranges, err := first.do("CLUSTER", "SLOTS")
	if err != nil { // The host may have lost its power since the last command.
		ranges, _ = first.do("CLUSTER", "SLOTS")
	}
	r.expect(pGrows, len(ranges.items) >= r.groups, "after growing to %d groups, CLUSTER SLOTS has %d ranges", r.groups, len(ranges.items))
	r.inject("grown", wiped, r.anyLeader(), pGrows)
}

// hotLeader writes only to the groups that one host leads, at a known rate.
func hotLeader(r *run) {
	const perSecond, lasting, window = 150, 35, 11
	r.found(shape{groups: 9, size: 3, voters: 3, start: "committed"})
	l, busy := r.connect(), r.anyLeader()
	hot := slices.DeleteFunc(slices.Clone(l.groups), func(g *group) bool { return r.leader(g.id) != busy })
	s := r.mark(fmt.Sprint("only the groups of host ", busy, " are written"), pOneElection, pByLoad)
	for _, g := range hot {
		l.running.Go(func() { l.offer(lasting, offer{group: g, through: busy, roams: true, perSecond: perSecond, bytes: 10}) })
	}
	sleep(window)
	shown, offered := r.status().Traffic.Writes, float64(perSecond*len(hot))
	r.expectInTime(pTraffic, interval{s.From, now()}, math.Abs(shown-offered) < offered/10, "status shows %.0f writes a second, and %.0f are made", shown, offered)
	r.insist(pByLoad, "rebalance --yes")
	leaders := func() (list []int) {
		for _, g := range hot {
			list = append(list, r.leader(g.id).id)
		}
		return list
	}
	spread := leaders()
	r.expect(pByLoad, len(slices.Compact(slices.Sorted(slices.Values(spread)))) == len(r.hosts), "after a rebalance, the hot groups are led by %v", spread)
	sleep(window)
	r.insist(pByLoad, "rebalance --yes")
	r.mark("the writes end, and all hosts restart", 0, pByLoad)
	allKilled.strike(r, nil)
	r.settle()
	r.expect(pByLoad, slices.Equal(spread, leaders()), "after a second rebalance and a restart, the hot groups are led by %v, and not by %v", leaders(), spread)
}
