package main

// This stage has clients that do not show whether a write is a first attempt.

import "strings"

// runUnmarked is a client that is not wrapped. It writes the ordinary clients' keys, so any effect of a refused write spoils their order.
func (c *client) runUnmarked() {
	for c.rest(think) {
		r := c.draw()
		if r.Op != opGet && c.random.IntN(4) == 0 {
			c.identify(r)
		}
		h := c.r.all[c.random.IntN(len(c.r.all))]
		r.Door = c.random.IntN(2) == 0
		l := &line{addr: h.ip() + ":7001", unmarked: r.Door, unwrapped: true}
		call := now()
		got, err := l.do(r.args...)
		l.close()
		a := c.record(r, h, call, got, err)
		if mayRun := r.Op == opGet || r.ID != ""; a.Error == "" || a.Error == "UNSAFE" {
			c.r.expect(pUnmarked, mayRun == (a.Error == ""), "a client that is not wrapped sent %v", a)
			c.r.expect(pUnmarked, mayRun || strings.Contains(a.Text, "no-resend"), "the refusal names no remedy: %v", a)
			if !mayRun {
				c.r.locked(func() { c.r.Counts["unmarked writes refused"]++ })
			}
			if mayRun != (a.Error == "") {
				return
			}
		}
	}
}

// unmarkedWrites sends unmarked writes to proxies and to the hosts themselves, through a rollout and faults.
func unmarkedWrites(r *run) {
	r.found(shape{groups: 4, start: "v1"})
	l := r.ordinaryLoad(1)
	for _, g := range l.groups {
		l.spawn(l.newClient(g, nil, false, streamUnmarked), (*client).runUnmarked)
	}
	faults := shuffled(r, killed, paused, cut, unpowered, allKilled, blackout)
	for i, line := range []string{"forward", "commit --yes"} {
		for _, f := range faults[3*i:][:3] {
			r.inject("before "+line, f, pick(r, r.hosts...), pUnmarked)
		}
		if i == 1 {
			r.featuresFrom = now()
		}
		r.insist(pRunAgain, "rollout %s", line)
	}
	r.inject("committed", killed, pick(r, r.hosts...), pUnmarked)
}
