package main

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A clock is what testdata/clock.go reads.
type clock struct{ Changes, At, Shown, Rate, Wall int64 }

func monotonic() int64 {
	var t unix.Timespec
	must(unix.ClockGettime(unix.CLOCK_MONOTONIC, &t))
	return t.Nano()
}

// clocks lets the hosts' clocks stand still, crawl, race and jump. A leader whose clock has not moved cannot know that it has been replaced.
func clocks(r *run) {
	r.found(shape{groups: 4, start: pick(r, "v2-flat", "committed"), programs: []string{r.bin + "/" + oldProgram, r.bin + "/afloat-clocked"}})
	all := make([]clock, len(r.hosts)+1)
	// bend freezes a host for the time still, and changes its clocks. Its monotonic clock shows none of that time, and
	// advances only by jump.
	bend := func(h *host, still, jump time.Duration, rate int64, wall time.Duration) {
		r.standStill([]*host{h}, func(h *host) {
			c := &all[h.id]
			c.Shown += (monotonic()-c.At)*c.Rate/100 + int64(jump)
			time.Sleep(still)
			c.Changes, c.At, c.Rate, c.Wall = c.Changes+1, monotonic(), rate, int64(wall.Seconds())
			f, err := os.OpenFile(h.runtime()+".clock", os.O_CREATE|os.O_WRONLY, 0o600)
			must(err)
			defer f.Close()
			must(binary.Write(f, binary.NativeEndian, c))
		})
	}
	for _, h := range r.hosts {
		all[h.id] = clock{Rate: 100}
		bend(h, 0, time.Second, 100, 0)
	}
	allKilled.strike(r, nil) // so that they find their clocks
	r.heal()
	r.ordinaryLoad(2)
	const year = 365 * 24 * time.Hour
	wrong := func(name string, bound promise, do func(h *host)) fault {
		return fault{name: name, bound: bound, about: []promise{pNoClock}, strike: func(_ *run, h *host) {
			do(h)
			r.drop()
			each(r.hosts, func(h *host) { bend(h, 0, 0, 100, 0) })
		}}
	}
	stands := wrong("pause that the clock does not see", pImpaired, func(h *host) { r.cutOff(h); bend(h, 3*time.Second, 0, 100, 0); sleep(1.5) })
	for _, f := range shuffled(r, stands, stands,
		wrong("slow clock on a host that is cut off", pImpaired, func(h *host) { bend(h, 0, 0, 5, 0); r.cutOff(h); sleep(4) }),
		wrong("fast clocks on all others", 0, func(h *host) {
			each(without(r.hosts, h), func(h *host) { bend(h, 0, 0, 1000, 0) })
			r.cutOff(h)
			sleep(3)
		}),
		wrong("wall clock that steps back", pImpaired, func(h *host) { r.cutOff(h); bend(h, 0, 0, 100, -time.Hour); sleep(3) }),
		wrong("clock that jumps ahead", pImpaired, func(h *host) { bend(h, 0, time.Hour, 100, time.Hour); sleep(2) }),
		wrong("clocks that all differ", 0, func(*host) {
			for range 12 {
				h, wall := pick(r, r.hosts...), pick(r, -year, -time.Hour, time.Hour, 10*year)
				bend(h, pick(r, 0, 0, time.Second), pick(r, 0, 0, time.Minute), pick[int64](r, 30, 100, 300, 1000), wall)
				if resp, err := admin.Get(fmt.Sprintf("http://%s:7201/healthz", h.ip())); err == nil {
					resp.Body.Close()
					if shown, _ := http.ParseTime(resp.Header.Get("Date")); (time.Until(shown) - wall).Abs() > time.Minute {
						r.doubt("the clock of host %v should be wrong by %v, and shows %v", h, wall, shown)
					}
				}
				sleep(0.4)
			}
		}),
	) {
		r.settle()
		r.inject("clocks", f, r.leader(pick(r, 1, 2, 3, 4)))
	}
}
