package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

//go:embed relay.js
var relayScript string

// startRelay runs one Node client, which any number of callers share. That client may send a command several times, and
// to any host, so none of its errors means that a write took no effect.
func (r *run) startRelay(kind string) (do func(key string, args []string) (reply, error)) {
	cmd := exec.Command("node", "-e", relayScript, kind, r.hosts[0].ip())
	cmd.Env, cmd.Stderr = append(os.Environ(), "NODE_PATH="+r.bin+"/node_modules"), r.commands
	in, err := cmd.StdinPipe()
	must(err)
	out, err := cmd.StdoutPipe()
	must(err)
	must(cmd.Start())
	var waiting sync.Map
	go func() {
		for answers := json.NewDecoder(out); ; {
			var a struct {
				N      int64
				Text   string
				Failed bool
			}
			if err := answers.Decode(&a); err != nil {
				r.doubt("%s has ended: %v", kind, cmd.Wait())
				return
			}
			if a.Failed {
				a.Text = "UNKNOWN " + a.Text
			}
			caller, _ := waiting.LoadAndDelete(a.N)
			caller.(chan reply) <- reply{text: a.Text, failed: a.Failed}
		}
	}()
	var calls atomic.Int64
	return func(key string, args []string) (reply, error) {
		n, answered := calls.Add(1), make(chan reply, 1)
		waiting.Store(n, answered)
		json.NewEncoder(in).Encode(map[string]any{"N": n, "Key": key, "Args": args}) // if it has ended, there is no answer
		select {
		case got := <-answered:
			return got, nil
		case <-time.After(replyTimeout):
			return reply{}, os.ErrDeadlineExceeded
		}
	}
}

// nodeClients has ioredis and node-redis share the ordinary clients' keys, through kills, pauses and a power loss.
// Their writes have ids, or may be repeated with no harm. An INCR without one must count, and only once.
func nodeClients(r *run) {
	r.found(shape{groups: 4, start: pick(r, "v1", "v2", "committed")})
	l := r.ordinaryLoad(1)
	kinds := []string{"ioredis", "node-redis"}
	type counter struct {
		key           string
		done, unknown int64
	}
	var counters []*counter
	for _, kind := range kinds {
		do := r.startRelay(kind)
		for _, g := range l.groups {
			for range 3 {
				l.spawn(l.newClient(g, r.hosts[0], true, kind), func(c *client) {
					for c.rest(think) {
						w := c.draw()
						if w.Op == opMSet { // its refusals would all be unknown writes, which the search cannot bear
							continue
						}
						key := w.args[1]
						if w.Op != opGet && !w.Sole {
							c.identify(w)
						}
						// A write with an id is sent until it is answered, since each write whose outcome stays unknown
						// doubles the checker's search.
						for again := true; again; {
							call := now()
							got, err := do(key, w.args)
							again = c.record(w, c.home, call, got, err).Error != "" && w.ID != "" && c.rest(think)
						}
					}
				})
			}
			plain := &counter{key: g.tag + kind}
			counters = append(counters, plain)
			l.spawn(l.newClient(g, r.hosts[0], true, kind), func(c *client) {
				for c.rest(think) {
					if got, err := do(plain.key, []string{"INCR", plain.key}); err == nil && !got.failed {
						plain.done++
					} else {
						plain.unknown++
					}
				}
			})
		}
	}
	for _, f := range shuffled(r, killed, killed, killed, paused, paused, cut, unpowered, allKilled) {
		sleep(1)
		r.inject("Node", f, r.leader(pick(r, 1, 2, 3, 4)))
	}
	s := r.mark("the faults have ended", pOneElection)
	recovered := func() (missing []string) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, kind := range kinds {
			for _, g := range l.groups {
				if counts, _ := outcomes(l.history, s.interval, func(a *attempt) bool { return a.Stream == kind && a.Group == g.id && a.Op != opGet }); counts["done"] == 0 {
					missing = append(missing, fmt.Sprintf("%s in group %d: %s", kind, g.id, show(counts)))
				}
			}
		}
		return missing
	}
	for recovered() != nil && now() < s.From+healLimit {
		sleep(0.5)
	}
	r.expect(pHeals, recovered() == nil, "%v after the faults, these had completed no write: %s", healLimit, strings.Join(recovered(), "; "))
	l.stop()
	var twice int64
	for _, plain := range counters {
		n, ok := r.readCounter(l.newClient(l.groups[0], r.hosts[0], false, ""), plain.key)
		r.expect(pNeverLost, ok && n >= plain.done, "%d INCRs of %s were answered, and it reads %d", plain.done, plain.key, n)
		twice += max(0, n-plain.done-plain.unknown)
	}
	r.expect(pRightAnswers, twice == 0, "at least %d INCRs without an id counted twice", twice)
	r.judges = append(r.judges, func(history []*attempt) {
		for _, kind := range kinds {
			counts, _ := outcomes(history, interval{0, never}, func(a *attempt) bool { return a.Stream == kind })
			r.note("%s: %s", kind, show(counts))
		}
	})
}
