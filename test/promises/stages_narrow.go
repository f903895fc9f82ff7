package main

import (
	"fmt"
)

// narrowRefill has snapshots cross links of 10 Mbit/s in groups of three: to a wiped host, and then to one that is behind
// while another is down, so that no write is done until they have arrived.
func narrowRefill(r *run) {
	const kbit, ballastMiB = 10000, 16
	r.found(shape{groups: 2, size: 3, voters: 3, start: pick(r, "v1", "v2", "committed"), placement: map[string]any{"leaders": "concentrated"},
		tuning: "ip link set eth0 gso_max_segs 1"}) // or the queue would see, and drop, bursts of 64 KiB as one
	leader := r.leader(1)
	followers := shuffled(r, without(r.hosts, leader)...)
	behind, other := followers[0], followers[1]
	r.kill(behind)
	l := r.connect()
	l.writeBallast(ballastMiB)
	for _, g := range l.groups {
		for _, h := range r.hosts {
			l.spawn(l.newClient(g, h, true, ""), (*client).runOrdinary)
			l.spawn(l.newClient(g, h, false, streamReader), (*client).runReader)
		}
	}
	sleep(2)
	need := seconds(ballastMiB << 20 * 8 / 1000.0 / kbit)
	limit := 2*need + 10*electionTimeout
	narrow := func(kbit int) { each(r.hosts, func(h *host) { r.capLink(h, kbit) }) }

	r.mark(fmt.Sprintf("host %v is down, and host %v returns over a narrow link", other, behind), 0, pNarrowLink)
	r.count("refill over a narrow link")
	narrow(kbit)
	r.kill(other)
	r.start(behind)
	from := now()
	served := l.resumesWithin(limit, func() {})
	r.note("with one host down, the bytes need %v; writes went on: %v, after %v", round(need), served, round(now()-from))
	r.expectInTime(pNarrowLink, interval{from, now()}, served, "with one host down, no write was done for %v, though the snapshots' bytes need %v", round(limit), round(need))
	narrow(0)
	r.start(other)
	r.settle()

	r.mark(fmt.Sprint("host ", behind, " is wiped, and refilled over a narrow link"), pOneElection, pNarrowLink, pOldDisk)
	r.count("refill over a narrow link")
	narrow(kbit)
	r.kill(behind)
	r.wipeDisk(behind)
	r.start(behind)
	from = now()
	refilled := r.becomes(limit, r.healthy)
	r.note("a wiped host was refilled: %v, after %v", refilled, round(now()-from))
	r.expectInTime(pNarrowLink, interval{from, now()}, refilled, "a wiped host was not refilled in %v, though the snapshots' bytes need %v", round(limit), round(need))
	narrow(0)
	r.heal(pHealsItself)
}
