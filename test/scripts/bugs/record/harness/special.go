//go:build ignore

package main

// Faults that come with a judgement of their own.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/kv"
	"github.com/redis/go-redis/v9"
)

var control = os.Getenv("CONTROL") == "1"

// unserved writes once to every part of the keys at each of some hosts, directly, and says where no write was done in time.
func unserved(at []*host, limit time.Duration) (failed []string, longest time.Duration) {
	var wg sync.WaitGroup
	for _, h := range at {
		for part := range *nGroups {
			key := "cq"
			for n := 0; (2*kv.Slot(key)**nGroups+1)/(2*kv.Slots) != part; n++ {
				key = fmt.Sprint("cq", n)
			}
			wg.Go(func() {
				from, done, said := now(), false, ""
				for c := new(conn); !done && now() < from+limit; nap(.02, .02) {
					if *pay {
						p := &call{Kind: "overdraw", N: part, ID: fmt.Sprint("i", serial.Add(1)), Cents: 2 * funds, at: h}
						p.attempt()
						done, said = p.Status == 409, p.Text
						continue
					}
					o := &op{Via: "direct", Key: key, Verb: "incr", Call: now()}
					c.exchange(h, true, o)
					defer c.drop()
					keep(o)
					done, said = o.Fate == 'y', o.Err
				}
				mu.Lock()
				defer mu.Unlock()
				if longest = max(longest, now()-from); !done {
					failed = append(failed, fmt.Sprintf("host %d group %d: %.90s", h.id, part+1, strings.TrimSpace(said)))
				}
			})
		}
	}
	wg.Wait()
	return failed, longest
}

func mustServe(promise int, when string, at []*host, limit time.Duration) {
	failed, longest := unserved(at, limit)
	logf("  %s: served in %.2f s", when, longest.Seconds())
	if count(fmt.Sprint("judged ", promise)); failed != nil {
		afloat("status --timeout 5s")
		broke(promise, "%s: %d of %d writes were not done in %v, such as at %s", when, len(failed), len(at)**nGroups, limit, failed[0])
	}
}

func init() {
	// A majority can exchange messages, and each other direction of each link is cut or not by chance. It needs as many hosts as replicas.
	faults["partial"] = func([]*host) {
		core, deaf, both, share := some(*nReplicas/2+1), map[*host][]*host{}, draws(2) == 0, 30+draws(50)
		for _, a := range hosts {
			for _, b := range hosts {
				if a != b && !(slices.Contains(core, a) && slices.Contains(core, b)) && (!both || a.id < b.id) && draws(100) < share {
					if deaf[a] = append(deaf[a], b); both {
						deaf[b] = append(deaf[b], a)
					}
				}
			}
		}
		each(hosts, func(h *host) { h.deafTo(deaf[h]...) })
		for range 2 {
			nap(0, 3)
			mustServe(701, fmt.Sprint("with the majority ", core, " and hosts deaf to ", deaf), core, 15*time.Second)
		}
		mend()
	}
	// Two hosts lose the link between them.
	faults["link"] = func([]*host) {
		hs := some(2)
		if hs[0].deafTo(hs[1]); draws(2) == 0 {
			hs[1].deafTo(hs[0])
		}
		nap(0, 1)
		mustServe(703, fmt.Sprint("without the link ", hs), live(), 12*time.Second)
		mend()
	}
	// For 8 s every host is frozen, cut off, killed or unpowered again and again, each time for about a timeout or less.
	faults["storm"] = func([]*host) {
		end := now() + 8*time.Second
		each(live(), func(h *host) {
			for nap(0, 2); now() < end; nap(.5, 4) {
				switch rand.IntN(7) {
				case 0, 1, 2:
					h.signal(syscall.SIGSTOP)
					nap(.05, 1.5)
					h.signal(syscall.SIGCONT)
				case 3, 4:
					h.deafTo(anyHost(), anyHost(), anyHost())
					nap(.2, 1.5)
					h.deafTo()
				case 5:
					h.killPart("host")
				case 6:
					unpower(h)
					h.boot()
				}
				count("blows in storms")
			}
		})
	}
	// Hosts 2 and 3 lose the link between them, and host 1 reaches both.
	faults["link23"] = func([]*host) {
		hosts[1].deafTo(hosts[2])
		hosts[2].deafTo(hosts[1])
		nap(1, 1)
		mustServe(703, "without the link between hosts 2 and 3", hosts, 30*time.Second)
		mend()
	}
	// With as many hosts down as can be spared, another reboots, and comes back on its own disk.
	faults["nospare"] = func([]*host) {
		hs := some((*nReplicas + 1) / 2)
		each(hs[1:], (*host).kill)
		if nap(2, 2); control {
			hs[0].kill()
			hs[0].start()
		} else {
			unpower(hs[0])
			hs[0].boot()
		}
		mustServe(map[bool]int{true: 512, false: 9}[*anchors], fmt.Sprint("with ", hs[1:], " down, after a reboot of ", hs[0]), rest(hs[1:]), 15*time.Second)
		each(hs[1:], (*host).start)
	}
	// After a blackout only a majority returns. It needs -anchors.
	faults["barely"] = func([]*host) {
		hs := some(*nReplicas/2 + 1)
		each(live(), sig(syscall.SIGSTOP))
		each(live(), unpower)
		each(hs, (*host).boot)
		mustServe(512, fmt.Sprint("after a blackout, with ", hs), hs, 15*time.Second)
		each(rest(hs), (*host).boot)
	}
	// A majority reboots on old disks, away from the others, and then on its newer ones again. It needs -anchors.
	faults["oldmost"] = func([]*host) {
		hs := some(*nReplicas/2 + 1)
		each(hs, func(h *host) {
			h.signal(syscall.SIGSTOP)
			nap(.1, .1)
			sh("rm -rf %[1]s/copy; cp -a %[2]s %[1]s/copy", h.root(), h.store())
			h.signal(syscall.SIGCONT)
		})
		oldDisks.Add(1)
		unserved(hs, 5*time.Second)
		each(hs, func(h *host) {
			unpower(h)
			h.plug()
			sh("mv %[2]s %[2]s.new; cp -a %[1]s/copy %[2]s; rm -rf %[1]s/copy", h.root(), h.store())
		})
		cut(hs, true, true)
		each(hs, (*host).start)
		nap(5, 6)
		each(hs, func(h *host) { h.kill(); sh("rm -rf %[1]s; mv %[1]s.new %[1]s; sync -f %[1]s", h.store()); h.start() })
		mend()
	}
	// One host of the payments is restarted with a wrong clock, and later with a right one.
	skewed := func(hs []*host, by string) {
		for _, h := range hs {
			h.stop()
			h.extra = []string{"-skew", by}
			h.start()
			heal()
		}
	}
	faults["skew"] = func(hs []*host) {
		skewed(hs, []string{"200h", "-200h", "3s", "-3s"}[rand.IntN(4)])
		strike("mild")
		heal()
		skewed(hs, "0s")
	}
	faults["skewdown"] = func([]*host) {
		hs := some(2)
		skewed(hs[:1], map[bool]string{true: "0s", false: "3s"}[control])
		hs[1].kill()
		nap(3, 3)
		mustServe(9, fmt.Sprint("with host ", hs[1], " down, and the clock of ", hs[0], " off by ", hs[0].extra[1]), rest(hs[1:]), 12*time.Second)
		hs[1].start()
		heal()
		skewed(hs[:1], "0s")
	}
	// A bad time server puts most clocks ahead by 200 hours, and is mended.
	faults["skewmost"] = func([]*host) {
		hs := some(map[bool]int{true: 1, false: *nReplicas/2 + 1}[control])
		hold := (&call{Kind: "hold", ID: fmt.Sprint("i", serial.Add(1)), Cents: 5, Seconds: 3600}).insist().kept()
		skewed(hs, "200h")
		nap(2, 2)
		skewed(hs, "0s")
		(&call{Kind: "capture", ID: hold.ID + "c", Hold: hold.ID, Cents: 5}).insist().kept()
	}
	// One disk is full for 10 s. The host must stay up.
	faults["fullstays"] = func(hs []*host) {
		h := hs[0]
		if !control {
			try("fallocate -l $(df -B1 --output=avail %[1]s | tail -1) %[1]s/filler", h.disk())
		}
		down := 0
		for range 100 {
			if nap(.2, .2); h.get("/healthz") == "" {
				down++
			} else if !control {
				try("dd if=/dev/zero bs=64k >>%s/filler", h.disk())
			}
		}
		if count("judged 41"); down > 0 {
			broke(41, "on its full disk host %d did not answer %d of 100 probes of /healthz", h.id, down)
		}
		sh("rm -f %s/filler", h.disk())
	}
	// Two spares are dead, and all other hosts lose their power and come back. It needs -spares 2, and the step join twice.
	faults["deadspares"] = func([]*host) {
		spares := hosts[*nHosts+map[bool]int{true: 1}[control]:]
		each(spares, func(h *host) { h.away.Store(true); h.kill() })
		nap(2, 2)
		faults["blackout"](nil)
		mustServe(30, fmt.Sprint("after a blackout, with all voters back and the spares ", spares, " dead"), hosts[:*nHosts], 20*time.Second)
		each(spares, func(h *host) { h.start(); h.away.Store(false) })
	}
	// The real go-redis, wrapped, sends one long pipeline of adds to one key.
	operations["longpipe"] = func() {
		c, ctx := goredis.Wrap(redis.NewClient(&redis.Options{Addr: sideDoor.addr()})), context.Background()
		p, n, from := c.Pipeline(), map[bool]int{true: 100, false: 30000}[control], now()
		for range n {
			p.Incr(ctx, "long")
		}
		cmds, err := p.Exec(ctx)
		failed := len(slices.DeleteFunc(cmds, func(c redis.Cmder) bool { return c.Err() == nil }))
		if count("judged 114"); err != nil {
			broke(114, "%d of a pipeline's %d adds failed after %.1f s on a healthy fleet: %.100v", failed, n, (now() - from).Seconds(), err)
		}
	}
	// 5,000 writers each wait for their answer, at the hosts themselves.
	operations["crowd"] = func() {
		var wg sync.WaitGroup
		var refused, unknown, all atomic.Int64
		end := now() + 6*time.Second
		for i := range 5000 {
			wg.Go(func() {
				c := new(conn)
				for ; now() < end; all.Add(1) {
					o := &op{Via: "direct", Key: fmt.Sprint("cb", i%50), Verb: "incr", Call: now()}
					c.exchange(hosts[i%*nHosts], true, o)
					if keep(o); strings.Contains(o.Err, "overload") {
						refused.Add(1)
					} else if o.Fate == '?' {
						unknown.Add(1)
					}
				}
				c.drop()
			})
		}
		wg.Wait()
		if logf("  crowd: %d writes, %d refused as overload, %d unknown", all.Load(), refused.Load(), unknown.Load()); refused.Load() > 0 {
			broke(39, "%d of %d writes were refused as overload", refused.Load(), all.Load())
		}
	}
	// Another program fills a disk.
	faults["full"] = during(func(h *host) { try("fallocate -l $(df -B1 --output=avail %[1]s | tail -1) %[1]s/filler", h.disk()) },
		func(h *host) { nap(3, 3); sh("rm -f %s/filler", h.disk()) })
}
